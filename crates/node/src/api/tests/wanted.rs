//! Tests of what a stranger can do about the batches that a server wants.

use tidemark_client::Server;

use super::*;

#[tokio::test]
async fn junk_does_not_reach_the_protocol_and_so_cannot_put_off_the_end_of_the_wait_for_entries() {
    let api = Fixture::start();
    api.handle.report.wanted.lock().push(Epoch(0)..Epoch(1));
    let stranger = Server::at(&api.url).unwrap();
    assert_eq!(stranger.wanted().await.unwrap().len(), 1);
    for route in ["wanted", "wanted/pieces"] {
        for run in [Vec::new(), vec![vec![1_u8]]] {
            let reply = stranger.post(route, tidemark_types::encode(&run)).await;
            assert!(matches!(reply, Err(tidemark_client::Error::Problem(_))));
        }
    }
    let last = tidemark_protocol::ShellInput::WantStatement(Epoch(0));
    api.handle.inbox.news(last);
    assert_eq!(api.turn().await.news.len(), 1);
}

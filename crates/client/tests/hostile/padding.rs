//! A liar that pads its replies cannot make the client hold or hash the padding many times over.

use std::future::{pending, poll_fn};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::future::try_join_all;
use futures_util::stream::FuturesUnordered;
use hyper::Response;
use tidemark_client::Server;
use tidemark_types::api::CompactReply;
use tidemark_types::*;
use tokio::net::TcpListener;
use tokio::sync::{Semaphore, watch};
use tokio::time::timeout;

const READS: usize = 40;
const REPLY_BYTES: usize = 2 << 20;

/// The server ends no long reply until the client has let go of all that pass 32 MiB.
#[tokio::test]
async fn unfinished_replies_share_one_budget_and_an_honest_servers_all_arrive() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let server = Server::at(&format!("http://{}", listener.local_addr().unwrap())).unwrap();
    let (may_end, cancelled) = (watch::Sender::new(false), Arc::new(Semaphore::new(0)));
    let (signal, count) = (may_end.subscribe(), cancelled.clone());
    tokio::spawn(async move {
        let socket = listener.accept().await.unwrap().0;
        socket.set_nodelay(true).unwrap();
        let mut connection = h2::server::handshake(socket).await.unwrap();
        let padding = Bytes::from(vec![0; REPLY_BYTES]);
        while let Some(Ok((request, mut reply))) = connection.accept().await {
            let mut body = reply.send_response(Response::new(()), false).unwrap();
            if request.uri().path() == "/v1/short" {
                body.send_data(padding.slice(..1000), true).unwrap();
                continue;
            }
            body.send_data(padding.clone(), false).unwrap();
            let (mut signal, count) = (signal.clone(), count.clone());
            tokio::spawn(async move {
                tokio::select! {
                    _ = poll_fn(|it| body.poll_reset(it)) => count.add_permits(1),
                    _ = signal.wait_for(|&it| it) => drop(body.send_data(Bytes::new(), true)),
                }
            });
        }
    });

    let reads = (0..READS).map(|_| server.download("long", 2 * REPLY_BYTES));
    let let_them_end = async {
        let excess = cancelled.acquire_many(READS as u32 - 16);
        let waited = timeout(Duration::from_secs(30), excess).await;
        assert!(waited.is_ok(), "the client kept them");
        let short = (0..100).map(|_| server.download("short", 1000));
        try_join_all(short).await.unwrap();
        may_end.send_replace(true);
        pending().await
    };
    let replies: Vec<_> = tokio::select! {
        replies = FuturesUnordered::from_iter(reads).collect() => replies,
        never = let_them_end => never,
    };
    assert!(
        replies
            .into_iter()
            .all(|it| it.unwrap().len() == REPLY_BYTES)
    );
}

#[test]
fn a_reply_with_a_padded_parcel_is_refused_before_any_caller_sees_it() {
    let sent: [Submission; 1] = [decode(&[0; 112]).unwrap()];
    for (signatures, is_taken) in [(3, true), (1000, false)] {
        let signers = (0..3).map(ValidatorId).collect();
        let parcel = Arc::new(AckedParcel {
            header: decode(&[0; 83]).unwrap(),
            acks: Acks {
                signers,
                signatures: vec![sent[0].signature; signatures],
                checkers: signers,
            },
        });
        let receipt = Receipt::Acked {
            submission: sent[0],
            index: 0,
            path: Vec::new(),
            parcel,
        };
        let reply = CompactReply::new(&sent, vec![Ok(receipt)]);
        assert_eq!(reply.into_answers(&sent).is_ok(), is_taken);
    }
}

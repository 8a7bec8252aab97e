//! Tests that peers learn of a restart from its answer, and not from a long silence.

use std::time::Duration;

use quinn::ConnectionError;
use tidemark_types::SecretKey;
use tokio::net::UdpSocket;
use tokio::sync::watch;
use tokio::time::timeout;

use super::crew::Crew;
use super::quic;
use super::tests::{socket, stranger};
use super::tls::Tls;

#[tokio::test]
async fn a_validator_that_has_restarted_ends_its_old_connections_at_their_next_packet() {
    let (key, protocol) = (SecretKey::from_seed([1; 32]), b"test".to_vec());
    let [old, new] =
        [(); 2].map(|()| quic::endpoint_of(&key, socket(), Crew::start().unwrap()).unwrap());
    quic::answer_for(&old, &Tls::new(&key), vec![protocol.clone()]);
    let peer = quic::endpoint(socket()).unwrap();

    // One address leads first to the old process, and then to the new.
    let path = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let (address, back) = (path.local_addr().unwrap(), peer.local_addr().unwrap());
    let (lead_to, ahead) = watch::channel(old.local_addr().unwrap());
    tokio::spawn(async move {
        let mut buffer = [0; 2048];
        while let Ok((length, from)) = path.recv_from(&mut buffer).await {
            let to = if from == back { *ahead.borrow() } else { back };
            drop(path.send_to(&buffer[..length], to).await);
        }
    });

    let client = quic::client(&Tls::new(&stranger()), protocol);
    let answer = async { old.accept().await.unwrap().await.unwrap() };
    let (call, _answered) = tokio::join!(quic::call(&peer, &client, address), answer);
    let call = call.unwrap();
    lead_to.send_replace(new.local_addr().unwrap());
    let (mut writer, _reader) = call.open_bi().await.unwrap();
    writer.write_all(&[0; 100]).await.unwrap();
    let end = timeout(Duration::from_secs(25), call.closed()).await;
    assert_eq!(end, Ok(ConnectionError::Reset));
}

//! Tests that a flood of the peer port fills only its sender's queue.

use std::net::{SocketAddr, UdpSocket};
use std::thread;

use quinn::ConnectionError;
use socket2::SockRef;
use tokio::time::Instant;

use super::quic::{self, Port};
use super::tests::{IDS, Listener, bulk, genesis, keys, linked, seatless, socket, stranger, until};
use super::tls::{self, Tls};
use super::{Switchboard, listen};
use crate::timers::INTRODUCTION_GAP;

type Process = (std::sync::Arc<Switchboard>, SocketAddr, Listener);

/// A process, and its shared socket.
fn process(me: usize, listen: &str) -> (Process, UdpSocket) {
    let socket = tidemark_http::bind_udp(listen.parse().unwrap()).unwrap();
    let (shared, listener) = (socket.try_clone().unwrap(), Listener::default());
    let address = ([127, 0, 0, 1], shared.local_addr().unwrap().port()).into();
    let switchboard = Switchboard::start(&genesis(0), &keys()[me], socket, listener.clone());
    ((switchboard.unwrap(), address, listener), shared)
}

/// Has the kernel drop all that comes to a socket, as it does under the heaviest flood.
fn deafen(socket: &UdpSocket) {
    let drop_all = socket2::SockFilter::new(nix::libc::BPF_RET as u16, 0, 0, 0);
    SockRef::from(socket).attach_filter(&[drop_all]).unwrap();
}

#[tokio::test]
async fn links_come_up_and_news_is_heard_although_strangers_leave_the_shared_sockets_no_room() {
    let has_ipv6 = UdpSocket::bind("[::1]:0").is_ok();
    let listens = ["127.0.0.1:0", "0.0.0.0:0", "[::]:0"];
    for listen in &listens[..2 + usize::from(has_ipv6)] {
        let [(low, ours), (high, theirs)] = [0, 1].map(|me| process(me, listen));
        [ours, theirs].iter().for_each(deafen);
        let low = linked(low, 1, high.1);
        let mut high = linked(high, 0, low.address);
        tokio::join!(low.connected(1), high.connected(1));
        low.send(IDS[1], bulk(1 << 20));
        assert!(high.receive().await == (IDS[0], bulk(1 << 20)));

        let (inlet, to) = (
            low.switchboard.inlet(&keys()[1].public()),
            high.address.to_string(),
        );
        let sent = low
            .switchboard
            .introductions
            .send_by(&inlet, &to, |_| vec![0]);
        sent.await.unwrap();
        high.listener.hears(&[0]).await;
        assert_eq!((low.connections(), high.connections()), (1, 1));
    }
}

#[tokio::test]
async fn a_liar_that_floods_its_inlet_with_calls_holds_few_slots_and_none_of_anothers() {
    let (high, _) = process(2, "127.0.0.1:0");
    let [liars, honest] = [0, 1].map(|it| high.0.inlet(&keys()[it].public()));
    let nowhere = socket();
    let high = linked(high, 1, nowhere.local_addr().unwrap());
    let liar = seatless(&keys()[0], 1).0.inlet(&keys()[2].public());
    let port = Port::new(&genesis(0), &keys()[0], socket())
        .unwrap()
        .through(&liar);
    let mut calls = Vec::new();
    for _ in 0..3 * listen::FEW_SLOTS {
        // This protocol waits for a stream, which never comes.
        let client = quic::client(&Tls::new(&stranger()), tls::introductions_in(&genesis(0)));
        calls.push(
            quic::call(&port.endpoint, &liar.badged(&client), high.address)
                .await
                .unwrap(),
        );
    }
    until(|| liars.endpoint.open_connections() <= listen::FEW_SLOTS).await;
    assert_eq!(high.switchboard.endpoint.open_connections(), 0);
    assert_eq!(honest.endpoint.stats().accepted_handshakes, 0);

    let _peer = linked(seatless(&keys()[1], 1), 2, high.address);
    high.connected(1).await;
    assert!(honest.endpoint.stats().accepted_handshakes > 0);
}

#[tokio::test]
async fn a_second_process_cannot_share_the_port() {
    let ((switchboard, address, _), _) = process(0, "127.0.0.1:0");
    switchboard.inlet(&keys()[1].public());
    assert!(tidemark_http::bind_udp(address).is_err());
}

#[tokio::test]
async fn the_reset_from_a_peer_that_has_restarted_reaches_its_inlet() {
    let elsewhere = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(1)
        .enable_all()
        .build()
        .unwrap();
    let start = async |listen: String| {
        let (high, _) = process(1, &listen);
        let nowhere = socket();
        (linked(high, 0, nowhere.local_addr().unwrap()), nowhere)
    };
    let old = elsewhere.spawn(start("127.0.0.1:0".into())).await.unwrap();
    let (inlet, address) = (
        seatless(&keys()[0], 1).0.inlet(&keys()[1].public()),
        old.0.address,
    );
    let port = Port::new(&genesis(0), &keys()[0], socket())
        .unwrap()
        .through(&inlet);
    let call = port.call(address, IDS[1]).await.unwrap();

    // Its thread ends first, so that it closes no connection, as if it were killed.
    thread::spawn(move || drop(elsewhere)).join().unwrap();
    drop(old);
    let _new = start(address.to_string()).await;
    let (mut writer, _reader) = call.open_bi().await.unwrap();
    writer.write_all(&[0; 100]).await.unwrap();
    assert_eq!(call.closed().await, ConnectionError::Reset);
}

#[tokio::test]
async fn a_liars_introductions_are_rationed_and_delay_anothers_by_one_turn() {
    let (_sleeper, address, listener) = seatless(&keys()[2], 1);
    let [liar, honest] = [0, 1].map(|it| seatless(&keys()[it], 1).0);
    let (to, start) = (address.to_string(), Instant::now());
    for _ in 0..100 {
        liar.introduce(&to, |_| vec![0]).await.unwrap();
    }
    honest.introduce(&to, |_| vec![1]).await.unwrap();
    let before = listener.0.lock().len();
    let place = listener.hears(&[1]).await;
    assert!(place <= before + 1, "it waited from {before} to {place}");
    assert!(INTRODUCTION_GAP * place as u32 <= start.elapsed());
}

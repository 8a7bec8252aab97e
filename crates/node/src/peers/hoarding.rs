//! Tests of what a caller with no key can make the QUIC library keep.

use std::io::IoSliceMut;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use quinn::Runtime;
use quinn::udp::{RecvMeta, Transmit};
use tokio::io::AsyncWriteExt;
use tokio::time::{sleep, timeout};

use super::half_speed::HalfSpeed;
use super::listen::{SLOTS, listen};
use super::tests::{genesis, seatless, socket, stranger, until};
use super::tls::{self, Tls};
use super::{MOST_NEWS, quic};
use crate::timers::HANDSHAKE;

/// The first kind of packet in a handshake. It is 19 bytes longer than its token and payload.
fn initial(token: u16, payload: u16) -> Vec<u8> {
    let field = |length: u16| [&(0x4000 | length).to_be_bytes(), &*vec![0; length.into()]].concat();
    let start = [&[0xc0, 0, 0, 0, 1, 8][..], &[7; 8], &[0]].concat();
    [start, field(token), field(payload)].concat()
}

/// Sends datagrams of `each` bytes in one system call, and returns the lengths of the buffers in
/// which the library would keep them.
async fn buffers_for(contents: &[u8], each: Option<usize>) -> Vec<usize> {
    const END: &[u8] = b"end";
    let open = || HalfSpeed::new(None).wrap_udp_socket(socket()).unwrap();
    let (sender, receiver) = (open(), open());
    let mut poller = sender.clone().create_io_poller();
    for (contents, segment_size) in [(contents, each), (END, None)] {
        let transmit = Transmit {
            destination: receiver.local_addr().unwrap(),
            ecn: None,
            contents,
            segment_size,
            src_ip: None,
        };
        let writable = std::future::poll_fn(|it| poller.as_mut().poll_writable(it));
        writable.await.unwrap();
        sender.try_send(&transmit).unwrap();
    }
    let (mut lengths, mut bytes) = (Vec::new(), vec![0; 64 << 10]);
    loop {
        let (buffers, reads) = (
            &mut [IoSliceMut::new(&mut bytes)],
            &mut [RecvMeta::default()],
        );
        let read = std::future::poll_fn(|it| receiver.poll_recv(it, buffers, reads));
        read.await.unwrap();
        match &bytes[..reads[0].len] {
            END => return lengths,
            [] => {}
            read => lengths.push(read.len()),
        }
    }
}

#[tokio::test]
async fn a_packet_keeps_nothing_else_of_its_datagram_alive() {
    let datagram = [initial(0, 21), initial(81, 100), vec![0; 1000]].concat();
    assert_eq!(buffers_for(&datagram, None).await, [40, 200, 1000]);
}

#[tokio::test]
#[cfg(target_os = "linux")]
async fn nor_of_the_datagrams_that_the_kernel_joins_to_it() {
    assert_eq!(buffers_for(&[0; 50_000], Some(1000)).await, [1000; 50]);
}

#[tokio::test]
async fn packets_that_no_validator_would_send_are_dropped() {
    let cut_short = initial(0, 100)[..60].to_vec();
    for datagram in [vec![0; 9000], initial(1200, 21), cut_short, vec![0xc0]] {
        assert_eq!(buffers_for(&datagram, None).await, [0; 0]);
    }
    assert_eq!(buffers_for(&initial(0, 21).repeat(30), None).await, [40; 4]);
}

#[tokio::test]
async fn a_handshake_that_takes_too_many_packets_is_ended_and_not_admitted() {
    let (tls, protocol) = (Tls::new(&stranger()), b"any".to_vec());
    let endpoint = quic::endpoint(socket()).unwrap();
    quic::answer_for(&endpoint, &tls, vec![protocol.clone()]);
    let was_admitted = Arc::new(AtomicBool::new(false));
    let note = was_admitted.clone();
    tokio::spawn(listen(
        endpoint.clone(),
        SLOTS,
        |_| true,
        move |_| async move {
            note.store(true, Relaxed);
            Ok(())
        },
    ));

    // Only a call's first packet gets through, again and again.
    let relay = tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let (caller, client) = (quic::endpoint(socket()), quic::client(&tls, protocol));
    let _call = (caller.unwrap()).connect_with(client, relay.local_addr().unwrap(), "tidemark");
    let (mut first, to) = (Vec::with_capacity(2000), endpoint.local_addr().unwrap());
    relay.recv_buf(&mut first).await.unwrap();
    relay.send_to(&first, to).await.unwrap();
    until(|| endpoint.open_connections() == 1).await;
    let repeat = async {
        // Once the call has been freed, the same packet begins another.
        while endpoint.stats().accepted_handshakes == 1 {
            for _ in 0..20 {
                relay.send_to(&first, to).await.unwrap();
            }
            sleep(Duration::from_millis(1)).await;
        }
    };
    assert!(timeout(HANDSHAKE / 2, repeat).await.is_ok(), "it was kept");
    assert!(!was_admitted.load(Relaxed));
}

#[tokio::test]
async fn an_introduction_in_too_many_pieces_is_ended_but_the_longest_is_heard() {
    let (_sleeper, address, listener) = seatless(&stranger(), 1);
    let endpoint = quic::endpoint(socket()).unwrap();
    let client = quic::client(&Tls::new(&stranger()), tls::introductions_in(&genesis(0)));
    let call = quic::call(&endpoint, &client, address).await.unwrap();
    let (mut writer, _reader) = call.open_bi().await.unwrap();
    while call.stats().frame_tx.stream < 300 && writer.write_u8(0).await.is_ok() {
        tokio::task::yield_now().await;
    }
    let closed = timeout(HANDSHAKE / 2, call.closed()).await;
    assert!(closed.is_ok(), "it was kept");

    let ((peer, ..), to) = (seatless(&stranger(), 1), address.to_string());
    let sent = peer.introduce(&to, |_| vec![1; MOST_NEWS]).await;
    sent.unwrap();
    assert_eq!(listener.hears(&vec![1; MOST_NEWS]).await, 0);
}

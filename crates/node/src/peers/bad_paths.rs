//! Tests of links whose path is faulty. A router stands between two validators, over real sockets.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tidemark_protocol::Message;
use tokio::net::UdpSocket;

use super::tests::{IDS, Node, bulk, keys, linked, seatless, socket, until};
use super::trouble_with;

/// What a router sees of a packet.
struct Packet {
    /// Whether its flow began at the usual port of the validator that called.
    is_usual: bool,
    is_answer: bool,
    bytes: usize,
}

/// Leads to `far`, from a port for each flow as a NAT would, and passes what it is told to.
async fn router(usual: SocketAddr, far: SocketAddr, passes: fn(Packet) -> bool) -> SocketAddr {
    let open = async || Arc::new(UdpSocket::bind("127.0.0.1:0").await.unwrap());
    let front = open().await;
    let address = front.local_addr().unwrap();
    tokio::spawn(async move {
        let (mut flows, mut buffer) = (HashMap::new(), [0; 8192]);
        while let Ok((bytes, near)) = front.recv_from(&mut buffer).await {
            let passes = move |is_answer, bytes| {
                passes(Packet {
                    is_usual: near == usual,
                    is_answer,
                    bytes,
                })
            };
            if let std::collections::hash_map::Entry::Vacant(flow) = flows.entry(near) {
                let (front, back) = (front.clone(), flow.insert(open().await).clone());
                tokio::spawn(async move {
                    while let Ok(bytes) = back.recv(&mut buffer).await {
                        if passes(true, bytes) {
                            _ = front.send_to(&buffer[..bytes], near).await;
                        }
                    }
                });
            }
            if passes(false, bytes) {
                _ = flows[&near].send_to(&buffer[..bytes], far).await;
            }
        }
    });
    address
}

/// Two validators, the lower first. Only the `caller` has a way to the other, through a router.
async fn pair(caller: usize, passes: fn(Packet) -> bool) -> [Node; 2] {
    let [near, far] = [caller, 1 - caller].map(|me| seatless(&keys()[me], 1));
    let nowhere = router(far.1, socket().local_addr().unwrap(), |_| false).await;
    let way = router(near.1, far.1, passes).await;
    let mut nodes = [linked(near, 1 - caller, way), linked(far, caller, nowhere)];
    nodes.rotate_left(caller);
    nodes
}

fn trouble(node: &Node, peer: usize) -> &'static str {
    trouble_with(&node.metrics, &keys()[peer].public().to_string()).unwrap_or_default()
}

#[tokio::test]
async fn a_stale_entry_for_the_usual_ports_is_passed_by_a_call_or_by_a_knock() {
    let play = async |caller| {
        let [mut low, high] = pair(caller, |it| !it.is_usual).await;
        high.connected(1).await;
        high.send(IDS[0], Message::Recall(1));
        assert_eq!(low.receive().await, (IDS[1], Message::Recall(1)));
    };
    tokio::join!(play(0), play(1));
}

#[tokio::test]
async fn a_flow_that_loses_a_third_of_either_direction_is_named_and_left() {
    let play = async |sender: usize, passes| {
        let nodes = pair(0, passes).await;
        let is_named = || {
            nodes[sender].send(IDS[1 - sender], Message::Recall(1));
            trouble(&nodes[sender], 1 - sender).contains("loses many")
        };
        until(is_named).await;
        until(|| !is_named() && nodes[sender].connections() > 1).await;
    };
    tokio::join!(
        play(0, |it| !it.is_usual
            || it.is_answer
            || rand::random_ratio(2, 3)),
        play(1, |it| !it.is_usual
            || !it.is_answer
            || rand::random_ratio(2, 3)),
    );
}

#[tokio::test]
async fn packets_shrink_when_a_path_begins_to_drop_large_ones_in_silence() {
    static IS_NARROW: AtomicBool = AtomicBool::new(false);
    let [low, mut high] = pair(0, |it| it.bytes <= 1250 || !IS_NARROW.load(Relaxed)).await;
    low.connected(1).await;
    for is_narrow in [false, false, true] {
        IS_NARROW.store(is_narrow, Relaxed);
        low.send(IDS[1], bulk(100_000));
        assert!(high.receive().await.1 == bulk(100_000));
    }
}

// Open bug: journal/paths.md#what-is-left
#[tokio::test]
#[should_panic(expected = "the path has no link")]
async fn a_path_that_carries_no_packet_of_1200_bytes_gets_a_link() {
    let [low, _high] = pair(0, |it| it.bytes < 1100).await;
    until(|| low.connections() > 0 || trouble(&low, 1).contains("MTU")).await;
    assert!(low.connections() > 0, "the path has no link");
}

#[tokio::test]
async fn a_path_that_nothing_heals_has_its_cause_named() {
    let play = async |cause, passes| {
        let [low, _high] = pair(0, passes).await;
        until(|| trouble(&low, 1).contains(cause)).await;
    };
    tokio::join!(
        play("MTU", |it| it.bytes < 1100),
        play("one direction", |it| !it.is_answer)
    );
}

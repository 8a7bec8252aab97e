//! Keeps one address's callers from filling the queue for [handshakes](crate::handshakes).
//!
//! An address has one place in that queue, and its other callers wait in its own *lobby*. They hold up nobody
//! else, and do not stop the server from accepting. Their wait is their own doing, and so is no sign of strain.
//!
//! But a whole crowd may share an address. So once many submitters have had receipts there, its lobby is opened, and
//! its callers queue like those of separate addresses.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tidemark_types::SubmitterId;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

use crate::strain::Sharers;

/// The lobby of each address that has a connection with TLS.
#[derive(Clone, Default)]
pub(crate) struct Lobbies(Arc<Mutex<HashMap<IpAddr, Weak<Lobby>>>>);

pub(crate) struct Lobby {
    /// The address's place in the queue. It is closed once nobody needs it.
    place: Semaphore,
    sharers: Sharers,
    address: IpAddr,
    all: Lobbies,
}

impl Lobbies {
    pub fn of(&self, address: IpAddr) -> Arc<Lobby> {
        let mut all = self.0.lock();
        let known = all.entry(address).or_default();
        known.upgrade().unwrap_or_else(|| {
            let lobby = Arc::new(Lobby {
                place: Semaphore::new(1),
                sharers: Sharers::default(),
                address,
                all: self.clone(),
            });
            *known = Arc::downgrade(&lobby);
            lobby
        })
    }
}

impl Lobby {
    /// Waits for the address's place, if it needs one. Also returns the time from which the caller's wait
    /// counts, if it has been waiting `since` then.
    pub async fn pass(&self, since: Instant) -> (Option<SemaphorePermit<'_>>, Instant) {
        if let Ok(place) = self.place.try_acquire() {
            return (Some(place), since);
        }
        match self.place.acquire().await {
            Ok(place) => (Some(place), Instant::now()),
            Err(_) => (None, since),
        }
    }

    /// Notes who has had receipts at this address.
    pub fn add(&self, submitters: impl Iterator<Item = SubmitterId>) {
        if !self.place.is_closed() {
            self.sharers.add(submitters);
            if self.sharers.are_many() {
                self.place.close();
            }
        }
    }
}

impl Drop for Lobby {
    fn drop(&mut self) {
        let mut all = self.all.0.lock();
        // Another caller may have made a new one.
        if (all.get(&self.address)).is_some_and(|it| it.strong_count() == 0) {
            all.remove(&self.address);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::pin::pin;
    use std::task::Poll;
    use std::time::Duration;

    use futures_util::FutureExt;
    use tidemark_admission::KERNEL_CALLERS;
    use tokio::sync::mpsc;
    use tokio::task::{JoinSet, yield_now};
    use tokio::time::sleep;

    use super::*;
    use crate::handshakes::Handshakes;

    #[tokio::test(start_paused = true)]
    async fn a_wait_behind_ones_own_address_counts_only_once_many_submitters_share_that() {
        let (lobbies, began) = (Lobbies::default(), Instant::now());
        {
            let [lobby, same, other] = [1, 1, 2].map(|it| lobbies.of([10, 0, 0, it].into()));
            let first = lobby.pass(began).await;
            let (mut second, mut third) = (pin!(same.pass(began)), pin!(same.pass(began)));
            assert!(second.as_mut().now_or_never().is_none());
            assert!(third.as_mut().now_or_never().is_none());
            tokio::time::advance(Duration::from_secs(2)).await;
            assert_eq!(other.pass(began).await.1, began);

            drop(first);
            let (_place, since) = second.await;
            assert_eq!(since, Instant::now());
            lobby.add((0..99).map(|it| SubmitterId(it % 15)));
            assert!(third.as_mut().now_or_never().is_none());
            lobby.add([SubmitterId(15)].into_iter());
            assert_eq!(third.await.1, began);
        }
        assert!(lobbies.0.lock().is_empty());
    }

    /// For 3 s, strangers at so many addresses make 17 calls a millisecond to a port that is busy, and so begins
    /// 500 handshakes a second. Returns how many of a voter's 20 calls in the last 2 s the kernel drops.
    async fn calls_dropped_in_a_flood_from(addresses: u32) -> usize {
        let handshakes = Arc::new(Handshakes::noting(Arc::default()));
        let (lobbies, mut tasks) = (Lobbies::default(), JoinSet::new());
        let (kernel, mut calls) = mpsc::channel(KERNEL_CALLERS as usize);
        let giver = handshakes.clone();
        tasks.spawn(async move { giver.give_turns(|| Duration::MAX).await });
        // It accepts as the server does.
        tasks.spawn(async move {
            let mut callers = JoinSet::new();
            for accepted in 1.. {
                let call = poll_fn(|it| match handshakes.has_room(it) {
                    true => calls.poll_recv(it),
                    false => Poll::Pending,
                });
                let (lobby, handshakes) = (lobbies.of(call.await.unwrap()), handshakes.clone());
                callers.spawn(async move {
                    let (_place, since) = lobby.pass(Instant::now()).await;
                    handshakes.wait(since).await;
                });
                if accepted % 8 == 0 {
                    yield_now().await;
                }
            }
        });
        let mut strangers = (0..addresses).cycle().map(|it| it.to_be_bytes().into());
        let mut dropped = 0;
        for ms in 0..3_000 {
            (strangers.by_ref().take(17)).for_each(|it| _ = kernel.try_send(it));
            if ms >= 1_000 && ms % 100 == 0 {
                dropped += usize::from(kernel.try_send([10, 0, 0, 1].into()).is_err());
            }
            sleep(Duration::from_millis(1)).await;
        }
        dropped
    }

    // Open bug: journal/bugs/bounds/one-address-shuts-the-tls-port.md
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "a voter's calls were dropped")]
    async fn calls_from_128_addresses_keep_no_voter_out() {
        assert_eq!(calls_dropped_in_a_flood_from(100).await, 0);
        let dropped = calls_dropped_in_a_flood_from(128).await;
        assert!(dropped == 0, "a voter's calls were dropped: {dropped}");
    }
}

//! The answers to our pulls that one peer still owes.
//!
//! An answer can be a megabyte, so on a thin link it may queue for many round trips. Asking others
//! for a copy would only lengthen that queue. So we keep count of what is on its way:
//!
//! - A holder that owes much, or is late, is asked for nothing more.
//! - While more than f holders are late, one of them is honest, so the links are the cause. Every
//!   pull's timeout then [grows](super::Peers::queue_ms) with their lateness.
//!
//! A holder's bulk channel keeps its order. So an answer also settles the earlier pulls, which must have been
//! ignored or lost. For the same purpose a late holder is sent a `Probe`, which it echoes on that channel.

use std::collections::VecDeque;

use crate::context::Context;
use crate::message::Pull;

/// A holder that owes one full answer's worth is asked for no more.
const MUCH: u32 = Pull::MOST_SUBMISSIONS as u32;

#[derive(Default)]
pub(super) struct Debts {
    /// Oldest first.
    owed: VecDeque<Debt>,
    /// How long its last answer took, and when that came.
    took_ms: u64,
    answered_at: u64,
}

struct Debt {
    pull: Pull,
    /// About how many submissions the answer has.
    size: u32,
    asked_at: u64,
}

impl Debts {
    pub fn on_ask(&mut self, cx: &Context, pull: Pull, size: u32) {
        let (size, asked_at) = (size.min(MUCH), cx.now);
        self.owed.push_back(Debt {
            pull,
            size,
            asked_at,
        });
    }

    pub fn on_answer(&mut self, cx: &Context, pull: &Pull) {
        let target = |it: &Pull| (it.epoch, it.lane, it.tip);
        if let Some(place) = (self.owed.iter()).position(|it| target(&it.pull) == target(pull)) {
            (self.took_ms, self.answered_at) = (cx.now - self.owed[place].asked_at, cx.now);
            self.owed.drain(..=place);
        }
    }

    /// Takes in the echo of a probe that was sent at this time.
    pub fn on_probed(&mut self, sent_at: u64) {
        self.owed.retain(|it| it.asked_at >= sent_at);
    }

    /// Forgets how long answers have taken, since a pause or a cut says nothing of the link's speed.
    pub fn on_silence(&mut self, cx: &Context) {
        self.owed.iter_mut().for_each(|it| it.asked_at = cx.now);
        self.took_ms = 0;
    }

    /// For how long its oldest answer has been awaited.
    pub fn waited_ms(&self, cx: &Context) -> u64 {
        self.owed.front().map_or(0, |it| cx.now - it.asked_at)
    }

    /// The longer of that and what its last answer took. That counts for twice as long as it took, so
    /// that it outlasts the answers that shared the link with it.
    pub fn delay_ms(&self, cx: &Context) -> u64 {
        let is_recent = cx.now <= self.answered_at + 2 * self.took_ms;
        self.waited_ms(cx).max(self.took_ms * u64::from(is_recent))
    }

    pub fn are_large(&self) -> bool {
        self.owed.iter().map(|it| it.size).sum::<u32>() >= MUCH
    }
}

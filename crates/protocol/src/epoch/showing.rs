//! Spaces out the certificates that our lane shows, and sends by itself one that no parcel can show.
//!
//! A certificate costs every peer a quorum of signature checks. If each parcel of a busy lane showed
//! one, they would be a quarter of all checks. But a peer that sees no certificate for a parcel must in
//! the end check its submissions, which costs more still. journal/fewer-certificates.md has the figures.

use tidemark_types::{Certificate, Epoch, Height};

use super::certifier::{Certifier, WORTH_SHOWING};
use super::tails::sure_tail;
use crate::beat::is_worth_waiting;
use crate::context::Context;
use crate::lane::{Lane, bundle_bytes};
use crate::message::Message;

#[derive(Default)]
pub(super) struct Showing {
    /// How many bytes we last reckoned that our lane's [tail](super::tails) may have.
    pub allowance: u64,
    packed_at: u64,
    shown_at: Option<u64>,
    /// A certificate has been sent by itself for the parcels below this.
    announced: Height,
}

impl Showing {
    /// The certificate for a parcel of `count` submissions to carry, given the one that it may.
    ///
    /// Until the cutoff is near, a certificate only keeps the tail short, and comes before the peers
    /// recheck what is overdue. So while neither is at stake, it is left for a later parcel.
    pub fn choose(
        &mut self,
        cx: &Context,
        (epoch, lane): (Epoch, &Lane),
        (count, closes): (u32, bool),
        certificate: Option<Certificate>,
    ) -> Option<Certificate> {
        let tail_bytes = lane.tail_bytes() + u64::from(count) * bundle_bytes(1);
        let can_wait = is_worth_waiting(cx)
            && (self.shown_at).is_some_and(|at| cx.now < at + cx.tuning.silence_ms * 2 / 3)
            && !closes
            && sure_tail(cx, epoch) == u64::MAX
            && tail_bytes <= self.allowance / 2
            && count <= lane.room(None)
            && !lane.is_short_of_lead();
        self.packed_at = cx.now;
        let shown = certificate.filter(|_| !can_wait);
        shown.inspect(|_| self.shown_at = Some(cx.now))
    }

    /// Sends our newest certificate by itself, if our lane has closed or fallen idle. After the cutoff the
    /// peers are already checking what it covers, but in a full mesh that takes longer than it does to come.
    pub fn announce(&mut self, cx: &mut Context, (epoch, lane): (Epoch, &Lane), ours: &Certifier) {
        let is_idle = cx.now >= self.packed_at + 2 * cx.tuning.slack_ms;
        if is_worth_waiting(cx)
            && (lane.is_closed() || is_idle)
            && let Some((height, Certificate { acks, .. })) = ours.latest(cx.me)
        {
            let (known, end) = (lane.certified_height(), Height(height.0 + 1));
            if lane.submissions_between(known.max(self.announced), end) >= WORTH_SHOWING {
                self.announced = end;
                cx.broadcast(Message::Quorum(epoch, height, acks));
            }
        }
    }
}

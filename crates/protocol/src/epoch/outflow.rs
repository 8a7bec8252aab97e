//! Streams our own lane to each peer, with flow control.
//!
//! For each peer there is a cursor, which is the height of the next parcel to push. The cursor may
//! run about one lead past what the peer says that it holds, and no further, so neither side's
//! queue can overflow.
//!
//! A parcel is never sent again merely because it is slow. A link delivers in order, so the peer
//! sees for itself when a parcel was lost: a later parcel arrives without it or, if there is no
//! later parcel, a small marker does. The peer then asks us to rewind the cursor.

use tidemark_types::{Epoch, Height, ValidatorId, ValidatorSet};

use crate::context::Context;
use crate::event::Mark;
use crate::lane::Lane;
use crate::message::{Cost, Cursor, Holding, Message, Push};
use crate::peers::Peers;

pub(super) struct Outflow {
    epoch: Epoch,
    /// Indexed by peer.
    streams: Vec<Stream>,
}

#[derive(Clone, Copy, Default)]
struct Stream {
    next: Height,
    rewinds: u32,
    /// How far the peer is known to hold the lane.
    held: Height,
    /// Whether the peer has asked us to pause, because it is pulling our lane from others.
    paused: bool,
    /// Whether a parcel was pushed since the last heartbeat.
    flowing: bool,
}

impl Outflow {
    pub fn new(cx: &Context, epoch: Epoch) -> Self {
        Self {
            epoch,
            streams: vec![Stream::default(); cx.committee().size()],
        }
    }

    /// After a restart, treats every parcel below `end` as already pushed. Each peer will ask for
    /// what it lacks.
    pub fn restore(&mut self, end: Height) {
        self.streams.iter_mut().for_each(|stream| stream.next = end);
    }

    /// Pushes to each peer the parcels below `end` that its flow control allows, and asks the
    /// `checkers` to check them.
    pub fn push(&mut self, cx: &mut Context, lane: &Lane, end: Height, checkers: ValidatorSet) {
        let limits = cx.limits();
        for peer in cx.peers().iter() {
            let stream = &mut self.streams[peer.index()];
            while stream.next < end
                && (!stream.paused || lane.is_closed())
                && stream.next.0 - stream.held.0 <= 2 * limits.lead_parcels
                && lane.submissions_between(stream.held, stream.next) <= limits.lead_submissions
                && let Some(parcel) = lane.at(stream.next)
            {
                let push = Push {
                    rewinds: stream.rewinds,
                    check: checkers.contains(peer),
                };
                cx.send(peer, Message::Parcel(parcel.shared(), push));
                stream.next.0 += 1;
                stream.flowing = true;
            }
        }
    }

    /// Sends a marker on each stream that has been idle since the last heartbeat and has
    /// unconfirmed parcels. The marker lets the peer notice if the last parcels were lost.
    pub fn mark_ends(&mut self, cx: &mut Context, reachable: ValidatorSet) {
        for peer in reachable.iter() {
            let stream = &mut self.streams[peer.index()];
            if !std::mem::take(&mut stream.flowing) && stream.held < stream.next {
                let Stream {
                    rewinds,
                    next: height,
                    ..
                } = *stream;
                cx.send(
                    peer,
                    Message::Pushed(Cursor {
                        epoch: self.epoch,
                        rewinds,
                        height,
                    }),
                );
            }
        }
    }

    pub fn on_holding(&mut self, cx: &Context, lane: &Lane, from: ValidatorId, holding: &Holding) {
        let stream = &mut self.streams[from.index()];
        let stored = holding
            .stored
            .get(cx.me.index())
            .copied()
            .unwrap_or_default();
        stream.held = stored.min(lane.next_height());
        stream.next = stream.next.max(stream.held);
        stream.paused = holding.paused;
    }

    /// An ack also shows that the peer holds a parcel, and it arrives sooner than a heartbeat.
    pub fn on_ack(&mut self, from: ValidatorId, height: Height) {
        let stream = &mut self.streams[from.index()];
        if (stream.held..stream.next).contains(&height) {
            stream.held = Height(height.0 + 1);
        }
    }

    /// Moves a peer's cursor back at its request. The peer is charged for all that is sent again,
    /// or a liar could use rewinds to fill our uplink.
    pub fn on_rewind(
        &mut self,
        cx: &mut Context,
        peers: &mut Peers,
        lane: &Lane,
        from: ValidatorId,
        Cursor {
            rewinds, height, ..
        }: Cursor,
    ) {
        let stream = &mut self.streams[from.index()];
        if rewinds != stream.rewinds || height >= stream.next {
            return;
        }
        let again = lane.submissions_between(height, stream.next) + 2 * (stream.next.0 - height.0);
        if peers.charge(cx, from, Cost::Submissions(again.into())) {
            cx.mark(Mark::Rewound);
            (stream.next, stream.held) = (height, stream.held.min(height));
            stream.rewinds = rewinds.wrapping_add(1);
        }
    }

    /// How far a peer is known to hold the lane.
    pub fn held(&self, peer: ValidatorId) -> Height {
        self.streams[peer.index()].held
    }

    /// How many of the lane's submissions a peer is not known to hold.
    pub fn backlog(&self, lane: &Lane, peer: ValidatorId) -> u32 {
        lane.submissions_between(self.streams[peer.index()].held, lane.next_height())
    }
}

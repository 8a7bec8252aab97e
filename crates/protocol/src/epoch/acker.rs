//! Gives our acks for the peers' parcels, and keeps the promise that those acks make.
//!
//! An ack says: "This parcel and those before it are on my disk and, unless they hold a forgery, my
//! digest will list them." A *valid* ack adds: "They hold no forgery."
//!
//! To keep that promise, we ack only one branch of each lane. We do not seal our digest until every
//! parcel that we acked is known to be valid or forged. After sealing, we ack only what the digest
//! lists.
//!
//! While an earlier epoch is open, we ack only the [start](head_start) of each lane.

use std::sync::Arc;

use tidemark_types::{Ack, Epoch, Height, ValidatorId};

use super::lanes::Lanes;
use crate::context::Context;
use crate::digest::SignedDigest;
use crate::lane::Lane;
use crate::message::Message;

pub(super) struct Acker {
    epoch: Epoch,
    stage: AckStage,
    /// Whether every earlier agreement is final here.
    pub is_first: bool,
    head_start: u32,
    /// Indexed by lane.
    given: Vec<AckedHeights>,
}

enum AckStage {
    Open,
    /// The digest is due. Only parcels that are known to be valid are acked, so that the digest has
    /// no new checks to wait for.
    Sealing,
    Sealed(Arc<SignedDigest>),
}

/// How far one lane has been acked: with either kind of ack, and with valid acks.
#[derive(Clone, Copy, Default)]
struct AckedHeights {
    any: Height,
    valid: Height,
}

impl Acker {
    pub fn new(cx: &Context, epoch: Epoch) -> Self {
        Self {
            epoch,
            stage: AckStage::Open,
            is_first: false,
            head_start: head_start(cx),
            given: vec![AckedHeights::default(); cx.committee().size()],
        }
    }

    /// After a restart, any parcel on the disk may have been acked.
    pub fn restore(&mut self, owner: ValidatorId, lane: &Lane) {
        self.given[owner.index()].any = lane.next_height();
    }

    /// Acks the parcels of a lane that have no ack from us yet, or that can now be acked as valid.
    /// If `rechecked` is set, we are about to check the lane's signatures, so we save the work of a
    /// plain ack and wait to give a valid one.
    pub fn ack_news(&mut self, cx: &mut Context, owner: ValidatorId, lane: &Lane, rechecked: bool) {
        let (given, mut limit) = (self.given[owner.index()], self.limit(owner, lane));
        if rechecked {
            limit.any = limit.valid;
        }
        // A parcel that a certificate already covers seldom needs our ack. Its owner will ask if it
        // does.
        let valid = given.valid.max(lane.certified_height()).0..limit.valid.0;
        let stored = given.any.max(limit.valid).0..limit.any.0;
        valid
            .chain(stored)
            .for_each(|height| self.ack(cx, owner, lane, Height(height)));
        self.given[owner.index()] = AckedHeights {
            any: given.any.max(limit.any),
            valid: limit.valid,
        };
    }

    /// Acks one parcel if we may, and as valid if we know it to be.
    pub fn ack(&mut self, cx: &mut Context, owner: ValidatorId, lane: &Lane, height: Height) {
        let limit = self.limit(owner, lane);
        if let Some(parcel) = lane
            .at(height)
            .filter(|it| height < limit.any && it.header().count > 0)
        {
            let given = &mut self.given[owner.index()].any;
            *given = Height(given.0.max(height.0 + 1));
            let ack = Ack::sign(&cx.genesis, &cx.key, parcel.hash(), height < limit.valid);
            cx.send(owner, Message::Ack(self.epoch, height, ack));
        }
    }

    /// How far we have acked a lane, counting only acks that we would still give if asked again.
    pub fn acked(&self, owner: ValidatorId, lane: &Lane) -> Height {
        self.given[owner.index()]
            .any
            .min(self.limit(owner, lane).any)
    }

    /// Stops acking unchecked parcels. Returns whether every parcel that we acked is now known to
    /// be valid or forged, so that the digest can be sealed.
    pub fn prepare_to_seal(&mut self, cx: &Context, lanes: &Lanes) -> bool {
        assert!(
            self.sealed().is_none(),
            "a sealed digest limits our acks for good"
        );
        self.stage = AckStage::Sealing;
        cx.peers().iter().all(|owner| {
            let undecided = lanes[owner].undecided();
            undecided.is_empty() || undecided.start >= self.given[owner.index()].any.0
        })
    }

    /// Whether a lane is longer than we ack while an earlier epoch is open.
    pub fn is_past_head_start(&self, lane: &Lane) -> bool {
        lane.height_within(self.head_start) < lane.next_height()
    }

    /// Whether the digest is due, or sealed.
    pub fn is_sealing(&self) -> bool {
        !matches!(self.stage, AckStage::Open)
    }

    pub fn seal(&mut self, digest: Arc<SignedDigest>) {
        assert!(self.sealed().is_none(), "we seal one digest in an epoch");
        self.stage = AckStage::Sealed(digest);
    }

    /// Our own digest, once it is sealed.
    pub fn sealed(&self) -> Option<&Arc<SignedDigest>> {
        match &self.stage {
            AckStage::Sealed(digest) => Some(digest),
            AckStage::Open | AckStage::Sealing => None,
        }
    }

    /// How far a lane may be acked now.
    fn limit(&self, owner: ValidatorId, lane: &Lane) -> AckedHeights {
        let end = match self.is_first {
            true => lane.next_height(),
            false => lane.height_within(self.head_start),
        };
        let valid = lane.valid_height().min(end);
        match &self.stage {
            AckStage::Open => AckedHeights {
                any: Height(lane.undecided().end).max(valid).min(end),
                valid,
            },
            AckStage::Sealing => AckedHeights { any: valid, valid },
            AckStage::Sealed(signed) => {
                let listed = signed.digest.height(owner);
                AckedHeights {
                    any: listed,
                    valid: listed,
                }
            }
        }
    }
}

/// How many of a lane's submissions we ack while an earlier epoch is still open.
///
/// A validator that was cut off must fetch whatever has a certificate, and liars could fill their lanes
/// in every open epoch meanwhile. This leaves the f liars two full lanes between them in each epoch but
/// the first. An honest lane of 25 may still carry ten times its share of the usual load.
fn head_start(cx: &Context) -> u32 {
    /// Lanes that are shorter than the default are quick to fetch in any case.
    const USUAL_LANE: u32 = 200_000;
    let lane = cx.limits().lane_submissions.max(USUAL_LANE);
    lane.saturating_mul(2) / cx.committee().faults() as u32
}

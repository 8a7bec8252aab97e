//! The *roll call*, by which an anchor log that has just started learns what its disk lacks.

use std::time::UNIX_EPOCH;

use super::{AnchorStatus, MAX_HANDOVERS_BYTES, json};
use crate::{Approval, Domain, Epoch, Genesis, Handover, Hash, SecretKey, encodable, encode};

encodable! {
    /// How far a validator knows the chain to have got.
    #[derive(Copy)]
    pub struct Progress {
        /// The newest era that it knows of, or a later number if it has left that era.
        pub era: u64,
        /// The first epoch that has never been final there, or the one after if it may have signed that.
        pub next: Epoch,
    }

    /// A validator's answer to one roll call.
    pub struct RollCallAnswer {
        /// What it says.
        pub progress: Progress,
        /// When it says so, in microseconds of Unix time. That only orders its own answers.
        pub at_us: u64,
        /// Its handovers after the log's newest era.
        pub handovers: Vec<Handover>,
        /// Its signature on the roll call's number and on the other fields.
        pub approval: Approval,
    }
}

json! {
    /// What the anchor log says after it has been shown headers.
    pub struct AnchorHeadersReply {
        /// The first epoch that it lacks.
        pub next: Epoch,
        /// The epoch from which it wants the headers, back to `next`. Null if it wants none.
        pub wanted: Option<Epoch>,
    }
}

impl AnchorHeadersReply {
    /// The largest list of headers that the log reads.
    pub const MOST_OFFERED_BYTES: usize = 2 * MAX_HANDOVERS_BYTES;
}

impl RollCallAnswer {
    /// The largest answer that the log reads. It has room for some hundreds of handovers.
    pub const MOST_BYTES: usize = 16 * MAX_HANDOVERS_BYTES;

    /// The answer of a validator that knows these eras, if the log is holding a roll call.
    pub fn new(
        log: &AnchorStatus,
        eras: &Genesis,
        progress: Progress,
        key: &SecretKey,
    ) -> Option<Self> {
        let mut bytes = MAX_HANDOVERS_BYTES;
        let handovers = eras.handovers_after(log.era).take_while(|it| {
            bytes += encode(it).len();
            bytes <= Self::MOST_BYTES
        });
        let handovers: Vec<_> = handovers.cloned().collect();
        let at_us = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        let signed = (log.roll_call?, progress, at_us, &handovers);
        let approval = Approval {
            key: key.public(),
            signature: key.sign(eras, Domain::RollCall, &signed),
        };
        Some(Self {
            progress,
            at_us,
            handovers,
            approval,
        })
    }

    /// Whether its key signed it for this roll call. That key may be anyone's.
    pub fn is_signed_for(&self, genesis: &Genesis, roll_call: Hash) -> bool {
        let Approval { key, signature } = &self.approval;
        let signed = (roll_call, self.progress, self.at_us, &self.handovers);
        key.verify(genesis, Domain::RollCall, &signed, signature)
    }
}

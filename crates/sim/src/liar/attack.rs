//! Every attack, and the functions that make it.

use super::kit::{Kit, Mail};
use super::{ballots, digests, history, lanes, noise};

/// One way to lie.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Attack {
    /// Sends part of the mesh another chain of parcels.
    ForkLane,
    /// Sends parcels that are forged, stale, oversized, or break some other rule of their lane.
    BadParcels,
    /// Fills its lane with copies of what honest lanes carry, as the epoch ends.
    Replay,
    /// Shows its parcels to just enough validators for a receipt, and never answers a pull.
    ShowFew,
    /// Holds back the end of its lane until the cutoff, and then shows it to a few.
    LastMoment,
    /// Spends most of its lead on replays just before the cutoff, and shows them to one validator.
    Dump,
    /// Keeps the acks of its parcels from its peers, and lists nothing that it acked.
    Hoard,
    /// Acks nothing for honest lanes.
    NoAcks,
    /// Sends part of the mesh another digest.
    ForkDigest,
    /// Shows its digest to the favourite alone.
    Lure,
    /// Lists parcels that do not exist, and says that it holds them.
    Phantom,
    /// Carries made-up evidence against honest validators, and calls them all tardy.
    Frame,
    /// Proposes another subset to part of the mesh, or one that is too small or cannot be had.
    ForkPick,
    /// Votes one way to part of the mesh, and the other way to the rest.
    SplitVotes,
    /// Agrees with whatever each validator says, so that each thinks that its side is winning.
    Parrot,
    /// Sends coin shares that are not its own.
    BadShares,
    /// Sends acks, signed echoes and batch signatures that do not verify.
    BadSignatures,
    /// Is always late enough to cost time, and seldom late enough to be left out.
    JustInTime,
    /// Behaves until an agreement prefers it to all others, and then lets it down.
    Abdicate,
    /// Reports a clock that is far out, in heartbeats and in digests.
    FalseClock,
    /// Hides or forges what it remembers of its peers, and misstates its own position.
    FalsePositions,
    /// Says that it is ahead, and then serves batches that are stripped, damaged or stale.
    FalseHistory,
    /// Floods future epochs and rounds, and asks for everything over and over.
    Flood,
    /// Reads what it is sent seconds late.
    ReadSlowly,
}

impl Attack {
    /// All of them.
    pub const ALL: &[Self] = &[
        Self::ForkLane,
        Self::BadParcels,
        Self::Replay,
        Self::ShowFew,
        Self::LastMoment,
        Self::Dump,
        Self::Hoard,
        Self::NoAcks,
        Self::ForkDigest,
        Self::Lure,
        Self::Phantom,
        Self::Frame,
        Self::ForkPick,
        Self::SplitVotes,
        Self::Parrot,
        Self::BadShares,
        Self::BadSignatures,
        Self::JustInTime,
        Self::Abdicate,
        Self::FalseClock,
        Self::FalsePositions,
        Self::FalseHistory,
        Self::Flood,
        Self::ReadSlowly,
    ];

    /// Tampers with mail on its way to the honest core.
    pub(super) fn on_hearing(self, kit: &mut Kit, mail: &mut Mail) {
        match self {
            Self::Replay => lanes::replay(kit, mail),
            Self::Dump => lanes::stock_up(kit, mail),
            Self::Parrot => ballots::parrot(kit, mail),
            Self::FalseHistory => history::serve_false_batches(kit, mail),
            Self::ReadSlowly => noise::read_slowly(kit, mail),
            _ => {}
        }
    }

    /// Tampers with mail on its way out.
    pub(super) fn on_speaking(self, kit: &mut Kit, mail: &mut Mail) {
        match self {
            Self::ForkLane => lanes::fork(kit, mail),
            Self::BadParcels => lanes::spoil(kit, mail),
            Self::ShowFew => lanes::show_few(kit, mail),
            Self::LastMoment => lanes::show_at_the_last_moment(kit, mail),
            Self::Dump => lanes::dump(kit, mail),
            Self::Hoard => digests::hoard(kit, mail),
            Self::NoAcks => lanes::withhold_acks(kit, mail),
            Self::ForkDigest => digests::fork(kit, mail),
            Self::Lure => digests::lure(kit, mail),
            Self::Phantom => digests::list_phantoms(kit, mail),
            Self::Frame => digests::frame(kit, mail),
            Self::ForkPick => ballots::fork_pick(kit, mail),
            Self::SplitVotes => ballots::split(kit, mail),
            Self::Parrot => ballots::keep_own_counsel(kit, mail),
            Self::BadShares => ballots::spoil_shares(kit, mail),
            Self::BadSignatures => noise::spoil_signatures(kit, mail),
            Self::JustInTime => noise::be_just_in_time(kit, mail),
            Self::Abdicate => noise::abdicate(kit, mail),
            Self::FalseClock => history::misreport_clock(kit, mail),
            Self::FalsePositions => history::misreport_positions(kit, mail),
            Self::FalseHistory => history::claim_to_be_ahead(kit, mail),
            Self::Flood => noise::flood(kit, mail),
            Self::Replay | Self::ReadSlowly => {}
        }
    }
}

//! Chooses the connections to close when a server is short of places or of memory.
//!
//! Those that were told to ask elsewhere go first. Then the addresses that use the most are cut down to
//! a common level, and each loses the connections that are worth least. Among the rest, only
//! [worth](Worth) and then burden decide.
//!
//! A newcomer is worth less than a submitter, or a storm of calls would evict the submitters, who would
//! join the storm. But a few places are kept for newcomers, or submitters could lock them out.
//!
//! A validator that has shown its pass counts as an address of its own, and goes last unless it uses far too much.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::net::IpAddr;

use tidemark_types::PublicKey;

use crate::slots::Worth;

/// An address that uses less than this fraction of what is shared out may be one honest machine with
/// a few connections.
const MODEST: usize = 128;
/// An address may have this many times more places for voters, since many honest ones may share it.
/// A validator may have this many times more places and bytes.
const ALLOWANCE: usize = 8;
/// The fractions of a server's places that are kept for the newest of each kind of newcomer.
const KEPT_PLACES: [(Worth, usize); 2] = [(Worth::Calling, 64), (Worth::Unproved, 16)];
const FEWEST_KEPT_PLACES: usize = 64;

/// Whose share of the server a connection comes out of.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Owner {
    Address(IpAddr),
    /// A validator that has shown its pass. Its address does not matter, since strangers may share that.
    Validator(PublicKey),
}

/// What a server is short of.
pub(crate) enum Shortage {
    Places,
    /// Memory, whose budget is so many bytes.
    Bytes(usize),
}

pub(crate) struct Candidate {
    /// A newer connection has a greater one.
    pub id: u64,
    pub owner: Owner,
    pub is_dismissed: bool,
    pub only_reads: bool,
    pub worth: Worth,
    /// Whether it is a voter's, or has one of the places that are kept for newcomers.
    pub is_favoured: bool,
    /// How many places or bytes closing it would free.
    pub frees: usize,
    /// Among connections of equal worth, the one with the greatest goes first.
    pub burden: u128,
}

/// Returns the connections to close so that `wanted` units are freed, and the addresses that are
/// crowding the server: those that lose one, and any other that by itself uses at least `wanted`.
/// Last comes whether even a modest address loses a connection that it may need for a vote now.
/// The server has so many `places` in all.
pub(crate) fn choose(
    mut candidates: Vec<Candidate>,
    mut wanted: usize,
    shortage: Shortage,
    places: usize,
) -> (Vec<u64>, HashSet<Owner>, bool) {
    // Closing one that uses none would free nothing. Thousands may be queued for a handshake.
    candidates.retain(|it| it.frees > 0);
    for it in &mut candidates {
        if let Owner::Validator(_) = it.owner {
            (it.worth, it.is_favoured) = (Worth::Validator, true);
        } else if it.worth == Worth::Reading && matches!(shortage, Shortage::Bytes(_)) {
            it.worth = Worth::Busy;
        }
    }
    for (worth, fraction) in KEPT_PLACES {
        let mut newcomers = Vec::from_iter(candidates.iter_mut().filter(|it| it.worth == worth));
        newcomers.sort_unstable_by_key(|it| Reverse(it.id));
        newcomers.truncate((places / fraction).max(FEWEST_KEPT_PLACES));
        for it in newcomers {
            (it.worth, it.is_favoured) = (Worth::Busy, true);
        }
    }
    // From the last to go, to the first.
    candidates.sort_unstable_by_key(|it| {
        let Candidate { id, worth, .. } = *it;
        (it.is_dismissed, Reverse(worth), it.burden, Reverse(id))
    });

    // A connection's level is what its address would use if only it and its betters were left. Modest
    // levels rank equally. Otherwise an attacker with many addresses could keep each just below an honest
    // client's, and so have every honest client evicted first.
    let all = match shortage {
        Shortage::Places => places,
        Shortage::Bytes(budget) => budget,
    };
    let (modest, mut levels) = (all / MODEST * ALLOWANCE, HashMap::<Owner, usize>::new());
    let rank = |(place, it): (usize, &Candidate)| {
        let level = levels.entry(it.owner).or_default();
        let has_allowance = match shortage {
            Shortage::Places => it.is_favoured,
            Shortage::Bytes(_) => it.worth == Worth::Validator,
        };
        *level += it.frees * if has_allowance { 1 } else { ALLOWANCE };
        (it.is_dismissed, modest.max(*level), place)
    };
    let mut ranks = Vec::from_iter(candidates.iter().enumerate().map(rank));
    ranks.sort_unstable();

    let large = levels
        .iter()
        .filter(|(_, level)| **level >= wanted * ALLOWANCE);
    let mut crowding: HashSet<_> = large.map(|(&owner, _)| owner).collect();
    let (mut victims, mut harms_the_modest) = (Vec::new(), false);
    while wanted > 0
        && let Some((_, level, place)) = ranks.pop()
    {
        let victim = &candidates[place];
        let is_needed = !victim.only_reads && !matches!(victim.worth, Worth::Unused | Worth::Idle);
        harms_the_modest |= is_needed && level == modest;
        wanted = wanted.saturating_sub(victim.frees);
        crowding.insert(victim.owner);
        victims.push(victim.id);
    }
    (victims, crowding, harms_the_modest)
}

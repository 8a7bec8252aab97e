//! Lanes: each submission crosses to each validator once.
//!
//! A validator packs the submissions that it is given into a chain of parcels, its lane, and pushes
//! each parcel to every peer. Nobody forwards. A parcel passes through the [`inbox`], where its
//! signatures are checked, and then joins a [`Lane`], where the rules that read its ancestors are
//! applied. Whoever misses one gets it by [`repair`].
//!
//! Validity reads only the genesis, the epoch's terms and the lane's earlier parcels. So it is the
//! same everywhere, and an honest validator never refuses an honest parcel.

pub mod inbox;
pub mod progress;
pub mod repair;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use foldhash::HashMap;
use tidemark_types::{Evidence, Hash, Height, Limits, SubmitterId};

use self::inbox::Verified;
use crate::Tip;

/// The valid parcels that are held of one lane in one epoch.
pub(crate) struct Lane {
    limits: Limits,
    barred: bool,
    held: BTreeMap<Hash, Link>,
    /// The one chain that this validator acks and lists: the first parcel that it got at each height.
    chain: Vec<Hash>,
    /// Submissions by submitter, up to the end of the chain.
    usage: Usage,
    /// The same for the fork that last grew, so that a long fork is not counted afresh at each parcel.
    fork_usage: Option<(Hash, Usage)>,
}

type Usage = HashMap<SubmitterId, u32>;

struct Link {
    parcel: Verified,
    /// The chain up to and including this parcel.
    total: Extent,
    /// The chain up to the last parcel whose quorum of acks has been shown.
    shown: Extent,
}

/// The size of a stretch of lane.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Extent {
    parcels: u32,
    submissions: u32,
}

/// How a parcel stands to those that are held.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fit {
    Held,
    /// It follows the end of the chain.
    Extends,
    /// It follows a held parcel, off the chain.
    Forks,
    /// The parcel before it is not held.
    Orphan,
}

/// The rule that a parcel breaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Breach {
    Height,
    AfterClose,
    Shown,
    Room,
    Quota,
}

impl Lane {
    pub fn new(limits: Limits, barred: bool) -> Self {
        Self {
            limits,
            barred,
            held: BTreeMap::new(),
            chain: Vec::new(),
            usage: Usage::default(),
            fork_usage: None,
        }
    }

    /// The height of the next parcel of the chain.
    pub fn next_height(&self) -> Height {
        Height(self.chain.len() as u32)
    }

    /// The end of the chain.
    pub fn tip(&self) -> Option<Tip> {
        self.end().map(|link| Tip { height: link.parcel.header().height, hash: link.parcel.hash() })
    }

    /// What the chain's next parcel must name as the one before it.
    pub fn previous(&self) -> Hash {
        self.chain.last().copied().unwrap_or(Hash::ZERO)
    }

    pub fn is_closed(&self) -> bool {
        self.end().is_some_and(|link| link.parcel.header().closes)
    }

    pub fn has(&self, hash: &Hash) -> bool {
        self.held.contains_key(hash)
    }

    /// Whether this parcel and all before it are held.
    pub fn holds(&self, tip: Tip) -> bool {
        self.held.get(&tip.hash).is_some_and(|link| link.parcel.header().height == tip.height)
    }

    /// The chain's parcel at a height.
    pub fn at(&self, height: Height) -> Option<&Verified> {
        self.chain.get(height.index()).map(|hash| &self.held[hash].parcel)
    }

    /// A held parcel and those before it, last first.
    pub fn ancestry(&self, hash: Hash) -> impl Iterator<Item = &Verified> {
        let parcel = |hash: &Hash| self.held.get(hash).map(|link| &link.parcel);
        std::iter::successors(parcel(&hash), move |child| parcel(&child.header().previous))
    }

    pub fn fit(&self, parcel: &Verified) -> Fit {
        let previous = parcel.header().previous;
        if self.has(&parcel.hash()) {
            Fit::Held
        } else if previous == self.previous() {
            Fit::Extends
        } else if previous == Hash::ZERO || self.has(&previous) {
            Fit::Forks
        } else {
            Fit::Orphan
        }
    }

    /// The evidence that a parcel makes together with the chain, if any.
    pub fn contradiction(&self, parcel: &Verified) -> Option<Evidence> {
        let ours = self.at(parcel.header().height).filter(|ours| ours.hash() != parcel.hash())?;
        Some(Evidence { first: ours.signed, second: parcel.signed })
    }

    /// Holds a parcel that [extends or forks](Fit) the lane, if it keeps the rules.
    pub fn add(&mut self, parcel: Verified) -> Result<(), Breach> {
        let header = *parcel.header();
        let parent = self.held.get(&header.previous);
        let before = parent.map_or_else(Extent::default, |link| link.total);
        if header.height.0 != before.parcels {
            return Err(Breach::Height);
        }
        if parent.is_some_and(|link| link.parcel.header().closes) {
            return Err(Breach::AfterClose);
        }
        let shown =
            self.shown_after(header.previous, parcel.shown.as_ref().map(|shown| shown.parcel))?;
        // A lane can always be closed, however full or barred it is.
        let exempt = header.closes && header.count == 0;
        if !exempt && !(1..=self.room_after(before, shown)).contains(&header.count) {
            return Err(Breach::Room);
        }

        let hash = parcel.hash();
        let quota = self.limits.submitter_quota;
        if header.previous == self.previous() {
            charge(&mut self.usage, &parcel, quota)?;
            self.chain.push(hash);
        } else {
            let cached = self.fork_usage.take().filter(|(end, _)| *end == header.previous);
            let mut usage =
                cached.map_or_else(|| self.count_usage(header.previous), |(_, usage)| usage);
            charge(&mut usage, &parcel, quota)?;
            self.fork_usage = Some((hash, usage));
        }
        let total =
            Extent { parcels: before.parcels + 1, submissions: before.submissions + header.count };
        self.held.insert(hash, Link { parcel, total, shown });
        Ok(())
    }

    /// How many submissions the chain's next parcel may carry, if it shows the acks of `showing`.
    pub fn room(&self, showing: Option<Hash>) -> u32 {
        let shown = self
            .shown_after(self.previous(), showing)
            .expect("the packer shows only its own parcels");
        self.room_after(self.end().map_or_else(Extent::default, |link| link.total), shown)
    }

    /// Whether the chain can take no more submissions, whatever it shows.
    pub fn is_full(&self) -> bool {
        self.room(self.chain.last().copied()) == 0
    }

    /// Whether half of the lead is used. Showing acks costs every peer a quorum of signature
    /// checks, so the packer puts it off until then.
    pub fn should_show(&self) -> bool {
        self.end().is_some_and(|Link { total, shown, .. }| {
            total.parcels - shown.parcels >= self.limits.lead_parcels.div_ceil(2)
                || total.submissions - shown.submissions >= self.limits.lead_submissions.div_ceil(2)
        })
    }

    /// How many more of a submitter's submissions the chain may carry.
    pub fn quota_left(&self, submitter: SubmitterId) -> u32 {
        self.limits.submitter_quota - self.usage.get(&submitter).copied().unwrap_or(0)
    }

    fn end(&self) -> Option<&Link> {
        self.chain.last().map(|hash| &self.held[hash])
    }

    /// How much of a chain has been shown, once the parcel after `previous` shows the acks of `showing`.
    fn shown_after(&self, previous: Hash, showing: Option<Hash>) -> Result<Extent, Breach> {
        let inherited = self.held.get(&previous).map_or_else(Extent::default, |link| link.shown);
        match showing {
            None => Ok(inherited),
            Some(hash) if self.ancestry(previous).any(|ancestor| ancestor.hash() == hash) => {
                Ok(inherited.max(self.held[&hash].total))
            }
            Some(_) => Err(Breach::Shown),
        }
    }

    /// Two forks cannot both gather a quorum of acks, so the lead caps the size of every fork.
    fn room_after(&self, before: Extent, shown: Extent) -> u32 {
        let limits = &self.limits;
        if self.barred
            || before.parcels >= limits.lane_parcels
            || before.parcels - shown.parcels >= limits.lead_parcels
        {
            return 0;
        }
        let lead = limits.lead_submissions - (before.submissions - shown.submissions);
        lead.min(limits.lane_submissions - before.submissions).min(limits.parcel_submissions)
    }

    fn count_usage(&self, end: Hash) -> Usage {
        let mut usage = Usage::default();
        for parcel in self.ancestry(end) {
            charge(&mut usage, parcel, u32::MAX).expect("nothing exceeds no quota");
        }
        usage
    }
}

/// Counts a parcel against its submitters, or leaves the counts as they were.
fn charge(usage: &mut Usage, parcel: &Verified, quota: u32) -> Result<(), Breach> {
    let submitters = || parcel.submissions.iter().map(|submission| submission.claim.submitter);
    let mut over = false;
    for submitter in submitters() {
        let used = usage.entry(submitter).or_default();
        *used += 1;
        over |= *used > quota;
    }
    if over {
        submitters().for_each(|submitter| *usage.entry(submitter).or_default() -= 1);
        return Err(Breach::Quota);
    }
    Ok(())
}

//! One lane of one epoch: the parcels that are held of it, and the rules that read their ancestors.
//!
//! A validator packs the submissions that it is given into a chain of parcels, its lane. A peer
//! [checks](crate::check) that each parcel is authentic, and then adds it here. A parcel is *valid*
//! if neither it nor any before it holds a forged submission. A validator knows that either from
//! checking the signatures itself, or from a certificate for a later parcel, since one of the f + 1
//! who vouch in a certificate is honest.
//!
//! The rules read only the epoch's terms, its membership and the lane's earlier parcels. So they give
//! the same answer everywhere, and an honest validator never refuses an honest parcel.

#[cfg(test)]
mod tests;

use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;
use tidemark_types::{Evidence, Hash, Height, Limits, Parcel, Registry, SubmitterId};

use crate::check::Authentic;
use crate::digest::Tip;
use crate::message::Pull;

pub(crate) struct Lane {
    limits: Limits,
    barred: bool,
    registry: Arc<Registry>,
    held: HashMap<Hash, HeldParcel>,
    /// The one chain that this validator acks and lists: the first parcel that it got at each height.
    chain: Vec<Hash>,
    /// How many of the chain's parcels we are willing to ack and list. The rest are only held.
    accepted: u32,
    /// How many submissions beyond its last certificate we are willing to accept of a fork.
    fork_tail: u64,
    /// How many of the chain's parcels are known to be valid.
    valid: u32,
    /// The first of the chain's parcels that was found to hold a forged submission.
    forged: Option<Height>,
    /// Submissions by submitter, up to the end of the chain.
    usage: Usage,
    /// The same for the fork that last grew, so that a long fork is not counted afresh at each parcel.
    fork_usage: Option<(Hash, Usage)>,
}

type Usage = HashMap<SubmitterId, u32>;

struct HeldParcel {
    parcel: Authentic,
    /// Whether its own submissions have been checked here.
    checked: bool,
    /// It is valid once this many of the chain's parcels are. A parcel off the chain is always checked.
    rests_on: u32,
    /// The chain up to and including this parcel.
    total: LaneSize,
    /// The chain up to the last parcel whose quorum of acks has been shown.
    shown: LaneSize,
}

/// The size of a stretch of lane.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct LaneSize {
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
    pub fn new(limits: Limits, barred: bool, registry: Arc<Registry>) -> Self {
        Self {
            limits,
            barred,
            registry,
            held: HashMap::default(),
            chain: Vec::new(),
            accepted: 0,
            fork_tail: 0,
            valid: 0,
            forged: None,
            usage: Usage::default(),
            fork_usage: None,
        }
    }

    /// The height of the next parcel of the chain.
    pub fn next_height(&self) -> Height {
        Height(self.chain.len() as u32)
    }

    /// The height of the first parcel of the chain that is not both accepted and known to be valid.
    pub fn valid_height(&self) -> Height {
        Height(self.valid.min(self.accepted))
    }

    /// The height of the first parcel of the chain that no certificate shown in it covers.
    pub fn certified_height(&self) -> Height {
        Height(self.end().map_or(0, |link| link.shown.parcels))
    }

    /// The heights of the accepted parcels that may yet turn out to be valid.
    pub fn undecided(&self) -> Range<u32> {
        self.valid
            ..self
                .forged
                .map_or(self.accepted, |forged| forged.0.min(self.accepted))
    }

    /// How many submissions the chain has beyond its last certificate.
    pub fn tail(&self) -> u64 {
        self.submissions_between(self.certified_height(), self.next_height())
            .into()
    }

    /// Whether some of the chain is held and not accepted.
    pub fn is_held_back(&self) -> bool {
        self.accepted < self.next_height().0
    }

    /// Accepts the chain below a height, and any branch up to so many submissions beyond its last
    /// certificate. What has been accepted stays so.
    pub fn accept(&mut self, below: Height, tail: u64) {
        self.fork_tail = self.fork_tail.max(tail);
        let certified = self.certified_height();
        self.accepted = self.accepted.max(below.min(self.next_height()).0);
        while self.is_held_back()
            && u64::from(self.submissions_between(certified, Height(self.accepted + 1))) <= tail
        {
            self.accepted += 1;
        }
    }

    /// The last parcel of the chain below a height.
    pub fn tip_below(&self, height: Height) -> Option<Tip> {
        let height = Height(height.0.checked_sub(1)?);
        Some(Tip {
            height,
            hash: *self.chain.get(height.index())?,
        })
    }

    /// How many submissions the chain has from one height up to another.
    pub fn submissions_between(&self, from: Height, to: Height) -> u32 {
        let below = |height: Height| {
            let tip = self.tip_below(height.min(self.next_height()));
            tip.map_or(0, |tip| self.held[&tip.hash].total.submissions)
        };
        below(to).saturating_sub(below(from))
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

    /// Whether this parcel and all before it are held, accepted, and known to be valid.
    pub fn holds(&self, tip: Tip) -> bool {
        self.held.get(&tip.hash).is_some_and(|link| {
            let is_fork = self.chain.get(tip.height.index()) != Some(&tip.hash);
            let tail = link.total.submissions - link.shown.submissions;
            link.parcel.header().height == tip.height
                && link.rests_on <= self.valid_height().0
                && !(is_fork && u64::from(tail) > self.fork_tail)
        })
    }

    /// The chain's parcel at a height, if its submissions have yet to be checked.
    pub fn unchecked_at(&self, height: Height) -> Option<&Authentic> {
        let link = &self.held[self.chain.get(height.index())?];
        (!link.checked).then_some(&link.parcel)
    }

    /// Notes whether the submissions of the chain's parcel at a height are all genuine.
    pub fn judge(&mut self, height: Height, genuine: bool) {
        if genuine {
            self.held
                .entry(self.chain[height.index()])
                .and_modify(|link| link.checked = true);
            self.extend_valid();
        } else {
            self.forged = Some(self.forged.map_or(height, |earlier| earlier.min(height)));
        }
    }

    /// The answer to a peer's pull. Only what is valid is passed on, so a forgery is its sender's fault.
    pub fn answer(&self, pull: &Pull) -> Vec<Arc<Parcel>> {
        let tip = pull
            .tip
            .or(self.tip_below(self.valid_height()))
            .filter(|tip| self.holds(*tip));
        let ancestry = tip.into_iter().flat_map(|tip| self.ancestry(tip.hash));
        let mut stretch: Vec<_> = ancestry
            .take_while(|parcel| parcel.header().height >= pull.from)
            .collect();
        let mut answer = Vec::new();
        while !Pull::is_full(&answer)
            && let Some(parcel) = stretch.pop()
        {
            answer.push(parcel.shared());
        }
        answer
    }

    /// The chain's parcel at a height.
    pub fn at(&self, height: Height) -> Option<&Authentic> {
        self.chain
            .get(height.index())
            .map(|hash| &self.held[hash].parcel)
    }

    /// A held parcel and those before it, last first.
    pub fn ancestry(&self, hash: Hash) -> impl Iterator<Item = &Authentic> {
        let parcel = |hash: &Hash| self.held.get(hash).map(|link| &link.parcel);
        std::iter::successors(parcel(&hash), move |child| parcel(&child.header().previous))
    }

    pub fn fit(&self, parcel: &Authentic) -> Fit {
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
    pub fn contradiction(&self, parcel: &Authentic) -> Option<Evidence> {
        let ours = self
            .at(parcel.header().height)
            .filter(|ours| ours.hash() != parcel.hash())?;
        Some(Evidence {
            first: ours.signed,
            second: parcel.signed,
        })
    }

    /// Holds a parcel that [extends or forks](Fit) the lane, if it keeps the rules. The caller says
    /// whether its submissions have been `checked`, as those of a fork must have been.
    pub fn add(&mut self, parcel: Authentic, checked: bool) -> Result<(), Breach> {
        let header = *parcel.header();
        let parent = self.held.get(&header.previous);
        let before = parent.map_or_else(LaneSize::default, |link| link.total);
        if header.height.0 != before.parcels {
            return Err(Breach::Height);
        }
        if parent.is_some_and(|link| link.parcel.header().closes) {
            return Err(Breach::AfterClose);
        }
        let shown = self.shown_after(
            header.previous,
            parcel.shown.as_ref().map(|shown| shown.parcel),
        )?;
        // A lane can always be closed, however full or barred it is.
        let exempt = header.closes && header.count == 0;
        if !exempt && !(1..=self.room_after(before, shown)).contains(&header.count) {
            return Err(Breach::Room);
        }

        let hash = parcel.hash();
        let mut rests_on = parent.map_or(0, |link| link.rests_on);
        let (limits, registry) = (&self.limits, &self.registry);
        let is_allowed = |submitter, used| {
            used <= limits.least_allowance() || used <= registry.allowance(submitter, limits)
        };
        if header.previous == self.previous() {
            charge(&mut self.usage, &parcel, is_allowed)?;
            self.chain.push(hash);
            rests_on += 1;
        } else {
            let cached = self
                .fork_usage
                .take()
                .filter(|(end, _)| *end == header.previous);
            let mut usage =
                cached.map_or_else(|| self.count_usage(header.previous), |(_, usage)| usage);
            charge(&mut usage, &parcel, is_allowed)?;
            self.fork_usage = Some((hash, usage));
        }
        let total = LaneSize {
            parcels: before.parcels + 1,
            submissions: before.submissions + header.count,
        };
        let checked = checked || header.count == 0;
        self.held.insert(
            hash,
            HeldParcel {
                parcel,
                checked,
                rests_on,
                total,
                shown,
            },
        );
        self.extend_valid();
        Ok(())
    }

    /// How many submissions the chain's next parcel may carry, if it shows the acks of `showing`.
    pub fn room(&self, showing: Option<Hash>) -> u32 {
        let shown = self
            .shown_after(self.previous(), showing)
            .expect("the packer shows only its own parcels");
        self.room_after(
            self.end().map_or_else(LaneSize::default, |link| link.total),
            shown,
        )
    }

    /// Whether the chain can take no more submissions, whatever it shows.
    pub fn is_full(&self) -> bool {
        self.room(self.chain.last().copied()) == 0
    }

    /// Whether half of the lead is used, so that the packer should show a newer certificate.
    pub fn is_short_of_lead(&self) -> bool {
        self.end().is_some_and(|HeldParcel { total, shown, .. }| {
            total.parcels - shown.parcels >= self.limits.lead_parcels.div_ceil(2)
                || total.submissions - shown.submissions >= self.limits.lead_submissions.div_ceil(2)
        })
    }

    /// How many more of a submitter's submissions the chain may carry.
    pub fn quota_left(&self, submitter: SubmitterId) -> u32 {
        self.quota(submitter) - self.usage.get(&submitter).copied().unwrap_or(0)
    }

    /// How many of a submitter's submissions the chain may carry in all.
    pub fn quota(&self, submitter: SubmitterId) -> u32 {
        self.registry.allowance(submitter, &self.limits)
    }

    /// How many more submissions the chain is sure to have room for, once its next parcel has so many
    /// `drafted`. Each may come in a beat of its own, so it is no more than the parcels that are left.
    pub fn places_left(&self, drafted: u32) -> u32 {
        let used = self.end().map_or_else(LaneSize::default, |link| link.total);
        let parcels = self.limits.lane_parcels.saturating_sub(used.parcels);
        parcels.min(self.limits.lane_submissions - used.submissions - drafted)
    }

    fn extend_valid(&mut self) {
        self.valid = self.valid.max(self.certified_height().0);
        while self
            .chain
            .get(self.valid as usize)
            .is_some_and(|hash| self.held[hash].checked)
        {
            self.valid += 1;
        }
    }

    fn end(&self) -> Option<&HeldParcel> {
        self.chain.last().map(|hash| &self.held[hash])
    }

    /// How much of a chain has been shown, once the parcel after `previous` shows the acks of `showing`.
    fn shown_after(&self, previous: Hash, showing: Option<Hash>) -> Result<LaneSize, Breach> {
        let inherited = self
            .held
            .get(&previous)
            .map_or_else(LaneSize::default, |link| link.shown);
        match showing {
            None => Ok(inherited),
            Some(hash)
                if self
                    .ancestry(previous)
                    .any(|ancestor| ancestor.hash() == hash) =>
            {
                Ok(inherited.max(self.held[&hash].total))
            }
            Some(_) => Err(Breach::Shown),
        }
    }

    /// Two forks cannot both gather a quorum of acks, so the lead caps the size of every fork.
    fn room_after(&self, before: LaneSize, shown: LaneSize) -> u32 {
        let limits = &self.limits;
        if self.barred
            || before.parcels >= limits.lane_parcels
            || before.parcels - shown.parcels >= limits.lead_parcels
        {
            return 0;
        }
        let lead = limits.lead_submissions - (before.submissions - shown.submissions);
        lead.min(limits.lane_submissions - before.submissions)
            .min(limits.parcel_submissions)
    }

    fn count_usage(&self, end: Hash) -> Usage {
        let mut usage = Usage::default();
        for parcel in self.ancestry(end) {
            charge(&mut usage, parcel, |_, _| true).expect("nothing exceeds no quota");
        }
        usage
    }
}

/// Counts a parcel against its submitters, or leaves the counts as they were.
fn charge(
    usage: &mut Usage,
    parcel: &Authentic,
    is_allowed: impl Fn(SubmitterId, u32) -> bool,
) -> Result<(), Breach> {
    let submitters = || {
        parcel
            .submissions
            .iter()
            .map(|submission| submission.claim.submitter)
    };
    let mut over = false;
    for submitter in submitters() {
        let used = usage.entry(submitter).or_default();
        *used += 1;
        over |= !is_allowed(submitter, *used);
    }
    if over {
        submitters().for_each(|submitter| *usage.entry(submitter).or_default() -= 1);
        return Err(Breach::Quota);
    }
    Ok(())
}

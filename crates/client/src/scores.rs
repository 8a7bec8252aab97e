//! Counts what became of many keys' votes over a range of epochs.
//!
//! Only a whole batch shows that a key has no further vote in it. So every batch is read and
//! verified whole, and no server can change a count by leaving something out.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::Serialize;
use tidemark_types::{Claim, Epoch, Fate, FinalBatch, PublicKey, SubmitterId};

use crate::numbers::Subject;
use crate::{Client, Error};

/// How many of one submitter's votes had each [`Fate`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Score {
    /// Its hash is the result.
    pub backed: u64,
    /// Another hash is.
    pub outvoted: u64,
    /// No hash is.
    pub no_consensus: u64,
    /// Those of `no_consensus` whose project had a majority, which a troubled epoch withheld.
    pub withheld: u64,
    /// It signed two hashes or more, each of which counts here.
    pub conflict: u64,
    /// A later batch than its own lists it.
    pub late: u64,
    /// This counts epochs: those for which no batch lists any vote of the submitter.
    pub missed: u64,
    /// The place of an earlier key in the list that is the same submitter's. That one has all the
    /// counts and this has none, so that a sum has each vote once.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub counted_with: Option<usize>,
}

impl Client {
    /// The last epoch whose score needs no batch that has yet to reach its cutoff.
    pub fn last_settled_epoch(&self) -> Epoch {
        (self.current_epoch()).minus(self.genesis().limits().late_window + 1)
    }

    /// Each key's verified score for these epochs, or none if it is not registered. A score is its
    /// submitter's, whichever key signed, and goes to the [first](Score::counted_with) of its keys here.
    ///
    /// Late votes are in later batches, which this waits for if the range goes beyond
    /// [`last_settled_epoch`](Self::last_settled_epoch). `progress` is told how many batches have
    /// been read, and of how many. The call fails if no server gives one of them.
    ///
    /// Any later batch may list a [redeemable](Fate::Redeemable) vote. So if the range has an epoch from
    /// around a rescue, every batch up to the present is read too.
    pub async fn scores(
        &self,
        keys: &[PublicKey],
        epochs: RangeInclusive<Epoch>,
        mut progress: impl FnMut(u64, u64),
    ) -> Result<Vec<Option<Score>>, Error> {
        if epochs.is_empty() || *epochs.end() > self.current_epoch() {
            return Err(Error::Range(self.current_epoch()));
        }
        let late_window = self.genesis().limits().late_window;
        loop {
            self.find_committee().await;
            let rescue = self.last_rescue();
            let mut redeemable = self.eras().redeemable_epochs();
            for restart in Vec::from_iter(self.eras().redeemable_restarts()) {
                let first = (restart.schedule.newest().epoch.next()).max(*epochs.start());
                if epochs.contains(&first) {
                    let end = self.keep_trying(|| self.end_of_given_up(first)).await?;
                    redeemable.extend((first.0..end.unwrap_or(first).0).map(Epoch));
                }
            }
            redeemable.retain(|it| epochs.contains(it));
            let mut last = epochs.end().plus(late_window);
            if !redeemable.is_empty() {
                let newest = || async { self.newest_settled(self.recent_epoch().await?).await };
                last = last.max(self.keep_trying(newest).await?.unwrap_or_default());
            }
            let (batches, total) = (epochs.start().0..=last.0, last.0 - epochs.start().0 + 1);
            let numbers = self.keep_trying(|| self.proved_numbers(keys)).await?;
            let places = Arc::new(Places::new(&numbers));
            let (mut tally, mut read) =
                (Tally::new(keys.len(), &epochs, late_window, redeemable), 0);
            let ours = places.clone();
            let count = |epoch, votes: Vec<_>| {
                tally.add(epoch, &votes);
                read += 1;
                progress(read, total);
            };
            self.scan(batches, true, move |it| ours.votes_in(it), count)
                .await?;
            // Otherwise some of those batches may have been replaced.
            if self.last_rescue() == rescue {
                let scores = tally.finish();
                let score = |(place, number): (_, Option<_>)| match places.of(number?)? {
                    first if first == place => Some(scores[place]),
                    first => Some(Score {
                        counted_with: Some(first),
                        ..Score::default()
                    }),
                };
                return Ok(numbers.into_iter().enumerate().map(score).collect());
            }
        }
    }

    async fn proved_numbers(&self, keys: &[PublicKey]) -> Result<Vec<Option<SubmitterId>>, Error> {
        let (keys, founding) = (
            Vec::from_iter(keys.iter().map(Subject::Key)),
            self.genesis().registry(),
        );
        let mut numbers = Vec::from_iter(keys.iter().map(|it| it.number_in(founding)));
        if numbers.contains(&None) {
            let is_sure;
            (numbers, is_sure) = self.look_up_all(&keys).await?;
            if numbers.contains(&None) && !is_sure {
                return Err(Error::Stale);
            }
        }
        Ok(numbers.into_iter().map(|it| it.map(SubmitterId)).collect())
    }
}

/// A listed vote: its submitter's place among the keys, its claim, its fate, and whether its project's
/// result is withheld.
type Listed = (usize, Claim, Fate, bool);

/// For each submitter's number, its first place among the keys that are being scored.
struct Places(Vec<Option<u32>>);

impl Places {
    fn new(numbers: &[Option<SubmitterId>]) -> Self {
        let highest = numbers.iter().flatten().max();
        let mut places = vec![None; highest.map_or(0, |it| it.0 as usize + 1)];
        for (place, number) in (0..).zip(numbers) {
            if let Some(number) = number {
                places[number.0 as usize].get_or_insert(place);
            }
        }
        Self(places)
    }

    fn of(&self, submitter: SubmitterId) -> Option<usize> {
        Some((*self.0.get(submitter.0 as usize)?)? as usize)
    }

    fn votes_in(&self, batch: &FinalBatch) -> Vec<Listed> {
        let listed = batch.entries.iter().filter_map(|entry| {
            let (claim, place) = (entry.claim, self.of(entry.claim.submitter)?);
            let result = (batch.results).binary_search_by_key(&claim.project, |it| it.project);
            let result = result.ok().map(|at| batch.results[at]);
            let fate = Fate::of(&entry, result.and_then(|it| it.hash));
            Some((
                place,
                claim,
                fate,
                result.is_some_and(|it| it.is_withheld()),
            ))
        });
        listed.collect()
    }
}

/// Adds up batches that come in any order.
struct Tally {
    scores: Vec<Score>,
    epochs: RangeInclusive<Epoch>,
    late_window: u32,
    /// Those of the epochs whose votes any later batch may list.
    redeemable: BTreeSet<Epoch>,
    /// For each epoch whose votes have partly been seen: in how many batches, and those votes.
    open: HashMap<Epoch, (u32, Vec<Listed>)>,
}

impl Tally {
    fn new(
        keys: usize,
        epochs: &RangeInclusive<Epoch>,
        late_window: u32,
        redeemable: BTreeSet<Epoch>,
    ) -> Self {
        Self {
            scores: vec![Score::default(); keys],
            epochs: epochs.clone(),
            late_window,
            redeemable,
            open: HashMap::new(),
        }
    }

    fn add(&mut self, batch: Epoch, votes: &[Listed]) {
        let oldest = batch.minus(self.late_window);
        let older = votes.iter().map(|it| it.1.epoch);
        let older =
            BTreeSet::from_iter(older.filter(|it| *it < oldest && self.redeemable.contains(it)));
        let may_list = (oldest.0..=batch.0).map(Epoch).chain(older);
        let epochs = self.epochs.clone();
        for epoch in may_list.filter(|it| epochs.contains(it)) {
            let (batches, listed) = self.open.entry(epoch).or_default();
            listed.extend(votes.iter().filter(|it| it.1.epoch == epoch));
            *batches += 1;
            if *batches > self.late_window && !self.redeemable.contains(&epoch) {
                let listed = std::mem::take(listed);
                self.open.remove(&epoch);
                self.add_epoch(each_once(listed));
            }
        }
    }

    /// The scores, once every batch has been added.
    fn finish(mut self) -> Vec<Score> {
        for (_, listed) in std::mem::take(&mut self.open).into_values() {
            self.add_epoch(each_once(listed));
        }
        self.scores
    }

    fn add_epoch(&mut self, votes: Vec<Listed>) {
        let mut has_voted = vec![false; self.scores.len()];
        for (place, _, fate, is_withheld) in votes {
            let score = &mut self.scores[place];
            has_voted[place] = true;
            match fate {
                Fate::Backed => score.backed += 1,
                Fate::Outvoted => score.outvoted += 1,
                Fate::NoConsensus => {
                    score.no_consensus += 1;
                    score.withheld += u64::from(is_withheld);
                }
                Fate::Conflict => score.conflict += 1,
                Fate::Late => score.late += 1,
                Fate::Pending | Fate::Absent | Fate::Redeemable | Fate::Unknown => {
                    unreachable!("it is listed")
                }
            }
        }
        for (score, has_voted) in self.scores.iter_mut().zip(has_voted) {
            score.missed += u64::from(!has_voted);
        }
    }
}

/// After a rescue, a batch may list a claim again, as late. Only its first listing counts.
fn each_once(mut votes: Vec<Listed>) -> Vec<Listed> {
    let late = votes.extract_if(.., |it| it.2 == Fate::Late);
    let mut late = BTreeMap::from_iter(late.map(|it| (it.1, it)));
    for (_, claim, ..) in &votes {
        late.remove(claim);
    }
    votes.extend(late.into_values());
    votes
}

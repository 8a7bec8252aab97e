//! What the batches that have been read say of each project's last agreed hash.
//!
//! A result is the last with at least some number of backers only if every later one has fewer. So
//! of results with 5, 9, 7, 8 and 3 backers, only those with 9, 8 and 3 are kept. That is a few for
//! each project however long the history is, and never more than the project has had backers.

use std::collections::HashMap;
use std::ops::Range;

use tidemark_types::{Epoch, ProjectId, ProjectResult};

/// How many runs of epochs are remembered as read. Past that the shortest is forgotten, which costs
/// only reading it again.
const MOST_RUNS: usize = 256;

#[derive(Default)]
pub(super) struct Index {
    /// Each project's epochs and backers, with the epochs rising and the backers falling. Its withheld
    /// results are kept apart, under `true`.
    kept: HashMap<(ProjectId, bool), Vec<(Epoch, u32)>>,
    /// The epochs that have been added, in order. No two runs touch.
    read: Vec<Range<Epoch>>,
}

pub(super) enum Lookup {
    Known(Option<Epoch>),
    /// The answer depends on this batch, which is the newest that has not been added.
    Needs(Epoch),
}

impl Index {
    pub fn look_up(
        &self,
        Question {
            project,
            backers,
            epochs,
            withheld,
        }: &Question,
    ) -> Lookup {
        let mut kept = self.kept.get(&(*project, *withheld)).into_iter().flatten();
        let last = kept
            .rfind(|it| it.1 >= *backers && it.0 >= epochs.start)
            .map(|it| it.0);
        let newest_run = self
            .read
            .iter()
            .rfind(|it| it.contains(&epochs.end.minus(1)));
        let read_from = newest_run.map_or(epochs.end, |it| it.start);
        match read_from <= last.unwrap_or(epochs.start) {
            true => Lookup::Known(last),
            false => Lookup::Needs(read_from.minus(1)),
        }
    }

    /// Adds a batch that a lookup needs.
    pub fn add(&mut self, epoch: Epoch, results: &[ProjectResult]) {
        for result in results
            .iter()
            .filter(|it| it.hash.is_some() || it.is_withheld())
        {
            let kept = self
                .kept
                .entry((result.project, result.is_withheld()))
                .or_default();
            let later = kept.partition_point(|it| it.0 < epoch);
            if kept.get(later).is_none_or(|it| it.1 < result.backers) {
                let outdone = kept.partition_point(|it| it.1 > result.backers);
                kept.splice(outdone..later, [(epoch, result.backers)]);
            }
        }
        let place = self.read.partition_point(|it| it.start < epoch);
        self.read.insert(place, epoch..epoch.next());
        self.read.dedup_by(|later, earlier| {
            let touch = earlier.end == later.start;
            if touch {
                earlier.end = later.end;
            }
            touch
        });
        if self.read.len() > MOST_RUNS {
            let length = |&place: &usize| self.read[place].end.0 - self.read[place].start.0;
            let others = (0..self.read.len()).filter(|&it| !self.read[it].contains(&epoch));
            self.read
                .remove(others.min_by_key(length).expect("there are many"));
        }
    }
}

#[derive(Clone)]
pub struct Question {
    pub project: ProjectId,
    pub backers: u32,
    pub epochs: Range<Epoch>,
    pub withheld: bool,
}

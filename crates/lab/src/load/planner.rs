//! Groups a trace's rows into requests, and distributes them to the sending threads in short slices
//! of time.

use std::collections::BTreeMap;
use std::time::Duration;
use std::{mem, thread};

use anyhow::{Result, ensure};
use foldhash::HashMap;
use tidemark_client::unix_ms;
use tidemark_types::{Claim, Epoch, ProjectId, SubmitterId, ValidatorId, ValidatorSet};
use tokio::sync::mpsc;

use super::Plan;
use super::crew::Crew;
use super::pipe::Slice;
use super::request::PlannedRequest;
use crate::workload::{Collector, Row, content_hash};

/// How far the planner runs ahead of the senders.
pub(super) const AHEAD_MS: u64 = 5_000;
/// How far a flood may fall behind before the planner waits for it, and so delays the others.
pub(super) const FLOOD_BEHIND_MS: u64 = 60_000;
/// A sender signs a whole slice at once, which must be too brief to hold up the answers that it
/// awaits.
pub(super) const SLICE_MS: u64 = 20;
/// How many of a collector's requests in one slice go to one sender, before the next is used too.
const COLLECTED_PER_SLICE: usize = 64;

/// The way to one sender.
pub(super) type SenderQueue = mpsc::Sender<Vec<PlannedRequest>>;

/// Tells ordinary submitters from those that flood, and gives each its sender.
struct Dealer<'a> {
    plan: &'a Plan,
    /// Some for ordinary submitters, and as many for those that flood.
    senders: &'a [SenderQueue],
    /// If it has workers, they take every lone submitter's requests.
    crew: &'a Crew,
    /// The trace's epoch in progress, and how many submissions each submitter has sent in it.
    epoch: u64,
    sent: HashMap<SubmitterId, usize>,
    /// Those that have ever sent more in an epoch than their quota, numbered as they were found.
    flooders: HashMap<SubmitterId, usize>,
    /// The collectors, numbered likewise, and how many requests each has in this slice.
    collectors: HashMap<Collector, (usize, usize)>,
}

impl<'a> Dealer<'a> {
    fn new(plan: &'a Plan, senders: &'a [SenderQueue], crew: &'a Crew) -> Self {
        let (sent, flooders, collectors) = Default::default();
        Self {
            plan,
            senders,
            crew,
            epoch: 0,
            sent,
            flooders,
            collectors,
        }
    }

    fn deal(&mut self, mut rows: Vec<Row>) -> Result<()> {
        let mut hands: Vec<_> = self.senders.iter().map(|_| Vec::new()).collect();
        let mut slices = BTreeMap::<_, Vec<_>>::new();
        self.collectors.values_mut().for_each(|it| it.1 = 0);
        rows.sort_by_key(|row| (row.at_ms, row.submitter));
        for own in rows.chunk_by(|a, b| (a.at_ms, a.submitter) == (b.at_ms, b.submitter)) {
            // Every shard reads the whole trace, so the other shards' rows must cost little.
            let mut runs = own.chunk_by(|a, b| a.validator == b.validator);
            if !runs.any(|rows| self.may_play(&rows[0])) {
                continue;
            }
            let mut requests = requests(self.plan, own);
            requests.retain(|it| self.plan.shard.plays(it.submitter, it.first, it.collector));
            if requests.is_empty() {
                continue;
            }
            self.count(&own[0], requests.iter().map(|it| it.claims.len()).sum());
            for request in requests {
                match self.worker_for(&request) {
                    Some(worker) => slices.entry(worker).or_default().push(request),
                    None => hands[self.sender_for(&request)].push(request),
                }
            }
        }
        for ((worker, is_flood), requests) in slices {
            self.crew.deal(worker, Slice { is_flood, requests })?;
        }
        for (sender, hand) in self
            .senders
            .iter()
            .zip(hands)
            .filter(|(_, hand)| !hand.is_empty())
        {
            sender.blocking_send(hand)?;
        }
        Ok(())
    }

    /// Whether this shard would send a request that began with this row.
    fn may_play(&self, row: &Row) -> bool {
        let (plan, submitter) = (self.plan, SubmitterId(row.submitter));
        let beside = validator_of(plan, row);
        let collector = plan.manners.collector(plan.seed, submitter, beside);
        plan.shard.plays(submitter, beside, collector)
    }

    /// Waits until a row is due in [`AHEAD_MS`]. If the planner waited only for room in the queues, it
    /// would prepare each wave while the senders were busy with the one before.
    fn wait_until_near(&self, row: &Row) -> Result<()> {
        let start_ms = self.plan.genesis.start_ms(self.plan.first_epoch);
        while unix_ms() + AHEAD_MS < start_ms.saturating_add(row.at_ms) {
            ensure!(!self.senders[0].is_closed(), "the load was stopped");
            thread::sleep(Duration::from_millis(SLICE_MS));
        }
        Ok(())
    }

    /// Notes how many submissions this row's submitter sends at this row's moment.
    fn count(&mut self, row: &Row, submissions: usize) {
        let submitter = SubmitterId(row.submitter);
        let epoch = row.at_ms / self.plan.trace.spec.epoch_ms;
        if mem::replace(&mut self.epoch, epoch) != epoch {
            self.sent.clear();
        }
        let sent = self.sent.entry(submitter).or_default();
        *sent += submissions;
        if *sent > self.plan.genesis.limits().submitter_quota as usize {
            let found = self.flooders.len();
            self.flooders.entry(submitter).or_insert(found);
        }
    }

    /// Which worker takes a request, if any does, and whether it is part of a flood.
    fn worker_for(&self, request: &PlannedRequest) -> Option<(usize, bool)> {
        let turn = self.plan.shard.turn_of(request.submitter);
        let worker = turn.checked_rem(self.crew.size())?;
        let is_flood = self.flooders.contains_key(&request.submitter);
        request.collector.is_none().then_some((worker, is_flood))
    }

    /// Which sender takes a request. A flood leaves its collector, so as not to delay the others.
    fn sender_for(&mut self, request: &PlannedRequest) -> usize {
        let each = self.senders.len() / 2;
        if let Some(nth) = self.flooders.get(&request.submitter) {
            return each + nth % each;
        }
        let Some(collector) = request.collector else {
            return self.plan.shard.turn_of(request.submitter) % each;
        };
        let found = self.collectors.len();
        let (nth, dealt) = self.collectors.entry(collector).or_insert((found, 0));
        *dealt += 1;
        (*nth + *dealt / COLLECTED_PER_SLICE) % each
    }
}

/// Deals out the whole trace, to senders that are in the order which a [`Dealer`] expects.
pub(super) fn run(plan: &Plan, senders: &[SenderQueue], crew: &Crew) -> Result<()> {
    let mut dealer = Dealer::new(plan, senders, crew);
    let mut slice: Vec<Row> = Vec::new();
    for row in plan.trace.rows()? {
        let row = row?;
        if slice
            .first()
            .is_some_and(|first| row.at_ms - first.at_ms >= SLICE_MS)
        {
            dealer.deal(mem::take(&mut slice))?;
            dealer.wait_until_near(&row)?;
        }
        slice.push(row);
    }
    dealer.deal(slice)?;
    crew.finish()
}

fn validator_of(plan: &Plan, row: &Row) -> ValidatorId {
    ValidatorId((row.validator % plan.genesis.committee().size()) as u8)
}

/// The requests for one submitter's rows at one moment. Rows that differ only in their validator
/// are one submission fanned out, and submissions bound for the same validators share a request.
fn requests(plan: &Plan, rows: &[Row]) -> Vec<PlannedRequest> {
    let mut submissions: Vec<(Row, ValidatorId, ValidatorSet)> = Vec::new();
    let mut places = HashMap::<Row, usize>::default();
    for row in rows {
        let validator = validator_of(plan, row);
        let row = Row {
            validator: 0,
            ..*row
        };
        let place = *places.entry(row).or_insert_with(|| {
            submissions.push((row, validator, ValidatorSet::EMPTY));
            submissions.len() - 1
        });
        submissions[place].2.insert(validator);
    }

    let mut requests: Vec<PlannedRequest> = Vec::new();
    for (row, first, validators) in submissions {
        // An epoch from before the genesis has no number, so nobody could name it.
        let Some(epoch) = plan.first_epoch.0.checked_add_signed(row.epoch) else {
            continue;
        };
        let (project, epoch) = (ProjectId(row.project), Epoch(epoch));
        let submitter = SubmitterId(row.submitter);
        let hash = content_hash(project, epoch, row.variant);
        let claim = (
            Claim {
                project,
                epoch,
                submitter,
                hash,
            },
            row.forged != 0,
        );
        match requests
            .iter_mut()
            .find(|request| request.validators == validators)
        {
            Some(request) => request.claims.push(claim),
            None => {
                let at_ms = plan
                    .genesis
                    .start_ms(plan.first_epoch)
                    .saturating_add(row.at_ms);
                requests.push(PlannedRequest {
                    at_ms,
                    submitter,
                    first,
                    validators,
                    collector: plan.manners.collector(plan.seed, submitter, first),
                    claims: vec![claim],
                });
            }
        }
    }
    requests
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::load::Shard;
    use crate::mesh::Network;
    use crate::workload::{Trace, Workload};

    const ROW: Row = Row {
        at_ms: 5,
        submitter: 0,
        project: 0,
        epoch: 0,
        variant: 0,
        validator: 2,
        forged: 0,
    };

    fn plan(workload: Workload) -> Plan {
        let folder = tempfile::tempdir().unwrap();
        let spec = workload.spec(4, 2).scaled(0.005);
        let network = Network::found(folder.path(), &spec, 1, || 1_000).unwrap();
        Plan::new(
            network.genesis,
            Vec::new(),
            Trace::generate(workload, spec, 1),
            1,
            Epoch(1),
        )
    }

    /// Each request's first validator, how many it goes to, and its projects.
    fn outline(rows: &[Row]) -> Vec<(u8, usize, Vec<u32>)> {
        let outline = |request: PlannedRequest| {
            assert_eq!(request.at_ms, 13_005);
            let projects = request
                .claims
                .iter()
                .map(|(claim, _)| claim.project.0)
                .collect();
            (request.first.0, request.validators.len(), projects)
        };
        requests(&plan(Workload::Quarry), rows)
            .into_iter()
            .map(outline)
            .collect()
    }

    #[test]
    fn rows_for_the_same_validators_share_a_request_and_equal_rows_fan_out() {
        let row = |project, validator| Row {
            project,
            validator,
            ..ROW
        };
        let rows = [
            row(0, 2),
            row(1, 2),
            row(2, 3),
            row(2, 1),
            row(3, 1),
            row(3, 3),
            row(4, 0),
        ];
        assert_eq!(
            outline(&rows),
            [(2, 1, vec![0, 1]), (3, 2, vec![2, 3]), (0, 1, vec![4])]
        );
    }

    #[test]
    fn a_row_may_name_any_epoch_since_the_genesis() {
        let rows = [-2, -1, 900].map(|epoch| Row {
            epoch,
            project: (epoch + 2) as u32,
            ..ROW
        });
        assert_eq!(outline(&rows), [(2, 1, vec![1, 902])]);
    }

    #[test]
    fn a_submitter_that_floods_is_moved_away_from_the_others_for_good() {
        let plan = plan(Workload::Quarry);
        let (senders, mut hands): (Vec<_>, Vec<_>) = (0..4).map(|_| mpsc::channel(9)).unzip();
        let crew = Crew::default();
        let mut dealer = Dealer::new(&plan, &senders, &crew);
        let mut send = |at_ms, submitter, count| {
            let row = |variant| Row {
                at_ms,
                submitter,
                variant,
                ..ROW
            };
            dealer.deal((0..count).map(row).collect()).unwrap();
            hands
                .iter_mut()
                .position(|hand| hand.try_recv().is_ok())
                .unwrap()
        };
        assert_eq!([send(0, 0, 40), send(0, 2, 40), send(1, 0, 40)], [0, 0, 2]);
        assert_eq!(send(2, 4, 100_000), 3);
        assert_eq!([send(12_000, 0, 1), send(12_000, 2, 40)], [2, 0]);
    }

    #[test]
    fn shards_together_send_just_what_one_process_would() {
        for (workload, fleets) in [(Workload::Fanout, 0.0), (Workload::Wave, 0.75)] {
            let mut whole = plan(workload);
            whole.manners.fleets = fleets;
            let sorted = |mut requests: Vec<PlannedRequest>| {
                requests.sort_by_key(|request| (request.at_ms, request.submitter, request.first));
                requests
            };
            for per_region in [&[3][..], &[1, 1, 1], &[2, 1]] {
                let shards = (0..3).flat_map(|index| dealt(&whole, index, per_region));
                let merged = sorted(shards.flatten().collect());
                assert!(merged.len() > 300);
                assert_eq!(merged, sorted(dealt(&whole, 0, &[1]).flatten().collect()));
            }
            let mut second = dealt(&whole, 1, &[1, 1, 1]).flatten();
            assert!(second.all(|request| request.first == ValidatorId(1)));
        }
    }

    #[test]
    fn a_collector_is_whole_in_one_of_its_regions_shards() {
        let mut whole = plan(Workload::Wave);
        whole.manners.fleets = 0.75;
        let mut shards = HashMap::default();
        for (index, region) in [(0, 0), (1, 0), (2, 1)] {
            let requests = Vec::from_iter(dealt(&whole, index, &[2, 1]).flatten());
            assert!(requests.iter().all(|it| it.first.0 % 2 == region));
            assert!(requests.iter().any(|it| it.collector.is_none()));
            for collector in requests.iter().filter_map(|it| it.collector) {
                assert_eq!(*shards.entry(collector).or_insert(index), index);
            }
        }
        assert!(shards.len() > 12);
        assert!(whole.collectors().map(Collector::index).eq(0..16));
    }

    #[test]
    fn a_collector_uses_one_sender_until_it_is_busy() {
        let mut plan = plan(Workload::Wave);
        plan.manners.fleets = 1.0;
        let (senders, mut hands): (Vec<_>, Vec<_>) = (0..16).map(|_| mpsc::channel(9)).unzip();
        let crew = Crew::default();
        let mut dealer = Dealer::new(&plan, &senders, &crew);
        let mut senders_of_the_largest = |submitters| {
            let rows = (0..submitters).map(|submitter| Row { submitter, ..ROW });
            dealer.deal(rows.collect()).unwrap();
            let hands = hands.iter_mut().filter_map(|it| it.try_recv().ok());
            hands
                .filter(|hand| hand.iter().any(|it| it.collector.unwrap().rank == 0))
                .count()
        };
        assert_eq!(
            [100, 2_000, 100].map(&mut senders_of_the_largest),
            [1, 8, 1]
        );
    }

    /// What each sender of one shard is dealt.
    fn dealt(
        whole: &Plan,
        index: u16,
        per_region: &[u16],
    ) -> impl Iterator<Item = Vec<PlannedRequest>> + use<> {
        let count: u16 = per_region.iter().sum();
        let shard: Shard = format!("{index}/{count}").parse().unwrap();
        let shard = shard.in_regions(per_region.into()).unwrap();
        assert_eq!(shard.index(), u32::from(index));
        let queues = (0..2).map(|_| mpsc::channel(1 << 16));
        let (senders, hands): (Vec<_>, Vec<_>) = queues.unzip();
        run(
            &Plan {
                shard,
                ..whole.clone()
            },
            &senders,
            &Crew::default(),
        )
        .unwrap();
        hands.into_iter().map(|mut it| {
            std::iter::from_fn(|| it.try_recv().ok())
                .flatten()
                .collect()
        })
    }
}

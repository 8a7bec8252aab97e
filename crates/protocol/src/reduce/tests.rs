use std::collections::BTreeSet;

use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidemark_types::{
    Catalogue, Claim, Commitment, Entry, Listing, ProjectId, ProjectResult, Signature, Submission,
    Totals, ValidatorId, decode, encode,
};

use super::*;
use crate::Digest;
use crate::fixtures::{Network, claim, no_signatures};

/// Reduces the next epoch from one parcel for each list of claims, under three digests with these clocks.
fn reduce(
    net: &Network,
    ledger: &mut Ledger,
    lanes: &[&[Claim]],
    clocks: [u64; 3],
    evidence: &[Evidence],
) -> Batch {
    reduce_edited(net, ledger, lanes, |digest| {
        (digest.clock, digest.evidence) = (Epoch(clocks[digest.owner.index()]), evidence.to_vec());
    })
}

fn reduce_edited(
    net: &Network,
    ledger: &mut Ledger,
    lanes: &[&[Claim]],
    edit: impl Fn(&mut Digest),
) -> Batch {
    let parcel = |(lane, claims): (u8, &&[Claim])| {
        net.edit(&net.parcel(None, claims), |parcel| {
            parcel.signed.header.lane = ValidatorId(lane % 4)
        })
    };
    let digest = |owner: u8| {
        let mut digest = Digest {
            proposal: None,
            handover: None,
            epoch: ledger.next_epoch(),
            owner: ValidatorId(owner),
            tips: Vec::new(),
            clock: Epoch(0),
            hint: Default::default(),
            evidence: Vec::new(),
            redeemed: Vec::new(),
            cause: None,
            width: None,
        };
        edit(&mut digest);
        Arc::new(digest.sign(&net.genesis, &net.validators[usize::from(owner)]))
    };
    let reduction = Reduction {
        ledger: ledger.clone(),
        digests: (0..3).map(digest).collect(),
        parcels: (0..).zip(lanes).map(parcel).collect(),
        registry: net.genesis.registry().clone(),
        order: ledger.schedule().into(),
    };
    let (batch, _) = reduction.run(&net.genesis);
    ledger.push(Arc::new(batch.clone().with_signatures(no_signatures())));
    batch
}

fn first_batch(lanes: &[&[Claim]]) -> Batch {
    let net = Network::new();
    reduce(&net, &mut Ledger::new(&net.genesis), lanes, [1; 3], &[])
}

fn result(batch: &Batch) -> (Option<u8>, u32, u32) {
    let result = batch.results[0];
    (
        result.hash.map(|hash| hash.0[0]),
        result.backers,
        result.submitters,
    )
}

#[test]
fn a_strict_majority_wins_and_a_half_does_not() {
    let claims = [
        claim(0, 0, 1),
        claim(1, 0, 1),
        claim(2, 0, 2),
        claim(3, 0, 3),
    ];
    assert_eq!(result(&first_batch(&[&claims[..3]])), (Some(1), 2, 3));
    assert_eq!(result(&first_batch(&[&claims])), (None, 2, 4));
}

#[test]
fn a_submission_in_several_lanes_counts_once() {
    let repeated = claim(0, 0, 1);
    let batch = first_batch(&[&[repeated], &[repeated, claim(1, 0, 2)], &[repeated]]);
    assert_eq!((batch.entries.len(), result(&batch)), (2, (None, 1, 2)));
}

#[test]
fn a_submitter_in_conflict_counts_once_and_backs_nothing() {
    let batch = first_batch(&[&[claim(0, 0, 1), claim(1, 0, 1)], &[claim(0, 0, 2)]]);
    assert_eq!(
        (batch.header.totals.conflict, result(&batch)),
        (2, (None, 1, 2))
    );
}

#[test]
fn a_late_submission_is_listed_once_and_changes_no_result() {
    let net = Network::new();
    let ledger = &mut Ledger::new(&net.genesis);
    let (on_time, late) = (claim(0, 0, 1), claim(1, 0, 1));
    reduce(&net, ledger, &[&[on_time]], [1; 3], &[]);
    let second = reduce(&net, ledger, &[&[on_time, late]], [2; 3], &[]);
    assert_eq!(
        second.entries.to_vec(),
        [Entry {
            claim: late,
            listing: Listing::Late
        }]
    );
    assert!(second.results.is_empty());
    assert!(
        reduce(&net, ledger, &[&[on_time, late]], [3; 3], &[])
            .entries
            .is_empty()
    );
}

#[test]
fn after_a_rescue_the_next_batch_is_the_same_with_or_without_the_last_entries() {
    let net = Network::new();
    let (old, new) = (claim(0, 0, 1), claim(1, 1, 1));
    let first = reduce(&net, &mut Ledger::new(&net.genesis), &[&[old]], [1; 3], &[]);
    let rescued = net.rescued_after(&first.header);
    let first = Arc::new(first.with_signatures(no_signatures()));

    let [whole, hollow] = [vec![first], Vec::new()].map(|archive| {
        let mut ledger = Ledger::restore(&rescued, archive);
        assert!(ledger.is_whole());
        let second = reduce(&net, &mut ledger, &[&[old, new]], [2; 3], &[]);
        assert!(
            reduce(&net, &mut ledger, &[&[old, new]], [3; 3], &[])
                .entries
                .is_empty()
        );
        second
    });
    assert_eq!(whole, hollow);
}

#[test]
fn the_mesh_jumps_as_far_as_an_honest_clock_and_no_further() {
    let net = Network::new();
    let opened = |clocks| {
        reduce(&net, &mut Ledger::new(&net.genesis), &[], clocks, &[])
            .header
            .schedule
            .open[2]
            .epoch
            .0
    };
    assert_eq!(opened([1, u64::MAX, 1]), 3);
    assert_eq!(opened([0, 41, 40]), 40);
}

#[test]
fn as_many_epochs_are_open_as_an_honest_digest_asks_and_only_the_last_has_an_amendment() {
    let net = Network::new();
    let (ledger, from) = (&mut Ledger::new(&net.genesis), net.genesis.editions());
    let mut open_after = |widths: [Option<u8>; 3], clock, number| {
        let (from, mut to) = (ledger.schedule().newest().editions, from);
        to.registry.number = number;
        let batch = reduce_edited(&net, ledger, &[], |digest| {
            (digest.width, digest.clock) = (widths[digest.owner.index()], Epoch(clock));
            digest.proposal = Some(crate::Proposal { from, to });
            assert_eq!(decode(&encode(digest)).as_ref(), Ok(&*digest));
        });
        let open = batch.header.schedule.open.into_iter();
        Vec::from_iter(open.map(|it| it.epoch.0 + 100 * it.editions.registry.number))
    };
    assert_eq!(open_after([Some(255), None, None], 1, 0), [1, 2, 3]);
    assert_eq!(
        open_after([Some(255), Some(6), None], 2, 1),
        [2, 3, 4, 5, 6, 107]
    );
    // The last release can read these digests, and opens one epoch for them.
    assert_eq!(open_after([None; 3], 3, 1), [3, 4, 5, 6, 107, 108]);
    assert_eq!(
        open_after([Some(0), Some(3), Some(3)], 4, 1),
        [4, 5, 6, 107, 108]
    );
    assert_eq!(open_after([Some(3); 3], 5, 2), [5, 6, 107, 108, 209]);
    assert_eq!(open_after([Some(3); 3], 50, 2), [6, 107, 108, 209, 250]);
}

#[test]
fn a_fork_bars_its_lane_from_the_epoch_opened_next_and_false_evidence_does_not() {
    let net = Network::new();
    let barred = |batch: Batch| {
        batch
            .header
            .schedule
            .open
            .iter()
            .map(|terms| terms.barred.len())
            .collect::<Vec<_>>()
    };
    let carrying = |evidence| {
        reduce(
            &net,
            &mut Ledger::new(&net.genesis),
            &[],
            [1; 3],
            &[evidence],
        )
    };
    let (first, mut second) = (
        net.parcel(None, &[claim(0, 0, 1)]).signed,
        net.parcel(None, &[claim(1, 0, 1)]).signed,
    );
    assert_eq!(barred(carrying(Evidence { first, second })), [0, 0, 1]);
    assert_eq!(
        barred(carrying(Evidence {
            first,
            second: first
        })),
        [0, 0, 0]
    );
    second.signature = first.signature;
    assert_eq!(barred(carrying(Evidence { first, second })), [0, 0, 0]);

    // The fifth parcel is lane 0's again, at the same height.
    assert_eq!(
        barred(first_batch(&[
            &[claim(0, 0, 1)],
            &[],
            &[],
            &[],
            &[claim(1, 0, 1)]
        ])),
        [0, 0, 1]
    );
}

/// The rules of the count as plainly as they can be written, with no thought for speed.
fn plain_count(ledger: &Ledger, parcels: &[Authentic]) -> (Vec<Entry>, Vec<ProjectResult>, Totals) {
    let claims: BTreeSet<_> = parcels
        .iter()
        .flat_map(|p| p.submissions.iter())
        .map(|s| s.claim)
        .collect();
    let is_late = |claim: &Claim| claim.epoch < ledger.next_epoch();
    let entry = |&claim: &Claim| {
        let rivals = |other: &Claim| {
            *other != claim
                && Claim {
                    hash: claim.hash,
                    ..*other
                } == claim
        };
        let listing = match (is_late(&claim), claims.iter().any(rivals)) {
            (true, _) => Listing::Late,
            (false, true) => Listing::Conflict,
            (false, false) => Listing::Counted,
        };
        Entry { claim, listing }
    };
    let entries: Vec<_> = claims
        .iter()
        .filter(|c| !ledger.lists_since_rescue(c))
        .map(entry)
        .collect();

    let result = |project| {
        let on_time = || {
            entries
                .iter()
                .filter(|e| e.claim.project == project && !is_late(&e.claim))
        };
        let submitters = on_time()
            .map(|e| e.claim.submitter)
            .collect::<BTreeSet<_>>()
            .len() as u32;
        let backers = |hash| {
            on_time()
                .filter(|e| e.listing == Listing::Counted && e.claim.hash == hash)
                .count() as u32
        };
        let (backers, hash) = on_time()
            .map(|e| (backers(e.claim.hash), e.claim.hash))
            .max()?;
        let hash = (2 * backers > submitters).then_some(hash);
        Some(ProjectResult {
            project,
            hash,
            backers,
            submitters,
        })
    };
    let results: Vec<_> = (0..PROJECTS).map(ProjectId).filter_map(result).collect();

    let listed = |listing| {
        entries
            .iter()
            .filter(|entry| entry.listing == listing)
            .count() as u32
    };
    let totals = Totals {
        late: listed(Listing::Late),
        conflict: listed(Listing::Conflict),
        no_consensus: results
            .iter()
            .filter(|result| result.hash.is_none())
            .count() as u32,
    };
    (entries, results, totals)
}

const PROJECTS: u32 = 5;

/// Claims from so few choices that repeats, conflicts, ties and late copies are all common.
fn random_claims(rng: &mut ChaCha8Rng, epoch: u64) -> Vec<Claim> {
    let count = rng.random_range(0..12);
    let draw = |_| {
        let epoch = if rng.random_bool(0.3) {
            rng.random_range(0..=epoch)
        } else {
            epoch
        };
        let hash = if rng.random_bool(0.5) {
            rng.random_range(0..30)
        } else {
            6
        };
        let project = ProjectId(rng.random_range(0..PROJECTS));
        Claim {
            project,
            ..claim(rng.random_range(0..10), epoch, hash)
        }
    };
    (0..count).map(draw).collect()
}

#[test]
fn however_the_parcels_were_numbered_the_count_is_the_plain_one() {
    let net = Network::new();
    for seed in 0..100 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let ledger = &mut Ledger::new(&net.genesis);
        for epoch in 0..3 {
            let claims: Vec<_> = (0..12).map(|_| random_claims(rng, epoch)).collect();
            let mut parcels: Vec<_> = claims
                .iter()
                .map(|claims| net.parcel(None, claims))
                .collect();

            // Parcels come in any order, and some are then left out of the batch. All are numbered
            // together, or else some are numbered apart and some not at all.
            parcels.shuffle(rng);
            let mut catalogues = [Catalogue::default(), Catalogue::default()];
            for parcel in &mut parcels {
                if let Some(catalogue) = catalogues.get_mut(rng.random_range(0..=seed as usize % 3))
                {
                    parcel.number(catalogue);
                }
            }
            for agreed in [&parcels[..], &parcels[1..], &parcels[6..]] {
                let Contents {
                    entries,
                    results,
                    totals,
                } = count(
                    GroupedClaims::new(agreed, &[]),
                    ledger.next_epoch(),
                    Rule::Calm,
                    |it| ledger.lists_since_rescue(it),
                );
                let found = (entries.to_vec(), results, totals);
                assert_eq!(found, plain_count(ledger, agreed), "seed {seed}");
            }
            let lanes: Vec<_> = claims.iter().map(Vec::as_slice).collect();
            reduce(&net, ledger, &lanes, [epoch; 3], &[]);
        }
    }
}

/// One project has more hashes than a part has rows, and the others fill several parts. Claims repeat,
/// conflict, and name epochs from long ago, of which some are listed already.
#[test]
fn an_epoch_of_many_parts_is_counted_as_each_project_would_be_alone() {
    const PROJECTS: u32 = 40;
    let (net, rng, epoch) = (
        Network::new(),
        &mut ChaCha8Rng::seed_from_u64(1),
        Epoch(1000),
    );
    let draw = |_| {
        let project = rng.random_range(0..2 * PROJECTS).saturating_sub(PROJECTS);
        let content = rng.random_range(0..if project == 0 { u32::MAX } else { 9 });
        let age = rng.random_range(0..10_000u64).saturating_sub(9000);
        Claim {
            project: ProjectId(project),
            hash: Hash::of(&content.saturating_sub(6).to_le_bytes()),
            ..claim(rng.random_range(0..5000), epoch.0 - age, 0)
        }
    };
    let claims = Vec::from_iter((0..10 * count::PART_ROWS).map(draw));
    let is_listed = |claim: &Claim| claim.submitter.0.is_multiple_of(3);
    let counted = |claims: Vec<Claim>| {
        let signature = Signature([0; 64]);
        let submissions = claims
            .into_iter()
            .map(|claim| Submission { claim, signature });
        let mut parcel = net.parcel_of(None, submissions.collect());
        parcel.number(&mut Catalogue::default());
        count(
            GroupedClaims::new(&[parcel], &[]),
            epoch,
            Rule::Calm,
            is_listed,
        )
    };
    let of_project = |project| claims.iter().filter(move |it| it.project.0 == project);
    let alone = Vec::from_iter((0..PROJECTS).map(|it| counted(of_project(it).copied().collect())));

    let whole = counted(claims.clone());
    let entries = Vec::from_iter(alone.iter().flat_map(|it| it.entries.iter()));
    assert!(whole.entries.iter().eq(entries.iter().copied()));
    assert_eq!(whole.entries.commitment(), Commitment::of(&entries));
    let kept = claims
        .iter()
        .filter(|it| it.epoch == epoch || !is_listed(it));
    assert!(
        entries
            .iter()
            .map(|it| &it.claim)
            .eq(BTreeSet::from_iter(kept))
    );
    assert!(
        whole
            .results
            .iter()
            .eq(alone.iter().flat_map(|it| &it.results))
    );
    let sum = |field: fn(&Totals) -> u32| alone.iter().map(|it| field(&it.totals)).sum();
    let totals = Totals {
        late: sum(|it| it.late),
        conflict: sum(|it| it.conflict),
        no_consensus: sum(|it| it.no_consensus),
    };
    assert_eq!(whole.totals, totals);
}

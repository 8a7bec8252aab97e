//! Measures what a batch's tree of outcomes costs to build, and what its proofs cost to make and to send.
//! Each submitter has three votes. Times are the least of five runs. The tree uses every core that it is
//! given, so run this under `taskset` to see fewer.

use std::hint::black_box;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidemark_types::api::ClaimProof;
use tidemark_types::attestation::ShortSignature;
use tidemark_types::outcome::{OutcomeTree, Outcomes, SignedStatement};
use tidemark_types::*;

const PROOFS: u32 = 20_000;

/// Spreads consecutive numbers over a range.
fn scatter(number: u32, range: u32) -> u32 {
    ((u64::from(number).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) % u64::from(range)) as u32
}

fn claims_of(submitter: u32, projects: u32) -> [Claim; 3] {
    [0, 1, 2].map(|vote| Claim {
        project: ProjectId(3 * scatter(3 * submitter + vote, projects / 3) + vote),
        epoch: Epoch(0),
        submitter: SubmitterId(submitter),
        hash: Hash::ZERO,
    })
}

/// One in every `step` numbers votes.
fn batch(voters: u32, step: u32) -> Arc<FinalBatch> {
    let mut claims = Vec::from_iter((0..voters).flat_map(|it| claims_of(step * it, voters / 20)));
    claims.sort_unstable();
    let listing = Listing::Counted;
    let entries = Entries::from_iter(claims.into_iter().map(|claim| Entry { claim, listing }));
    let result = |project| ProjectResult {
        hash: Some(Hash::ZERO),
        ..ProjectResult::unsubmitted(ProjectId(project))
    };
    let results = Paged::new((0..voters / 20).map(result).collect());
    let header = BatchHeader {
        epoch: Epoch(0),
        previous: Hash::ZERO,
        results: results.commitment(),
        entries: entries.commitment(),
        totals: Totals::default(),
        digests: ValidatorSet::EMPTY,
        schedule: decode(&[0; 32]).expect("that is an empty schedule"),
        handover: None,
    };
    let signatures = Quorum {
        signers: ValidatorSet::EMPTY,
        signatures: vec![Signature([0; 64]); 17],
    };
    let signed = SignedHeader { header, signatures }.into();
    Arc::new(FinalBatch {
        signed,
        results,
        entries,
    })
}

fn least<T>(work: impl Fn() -> T) -> Duration {
    let once = |_| {
        let start = Instant::now();
        black_box(work());
        start.elapsed()
    };
    (0..5).map(once).min().expect("there are runs")
}

fn main() {
    for (voters, step) in [(40_000, 1), (400_000, 1), (400_000, 10)] {
        let batch = batch(voters, step);
        let building = least(|| OutcomeTree::new(batch.clone()));
        let tree = Arc::new(OutcomeTree::new(batch.clone()));
        let statement = SignedStatement {
            statement: tree.statement(),
            signature: ShortSignature([0; 48]),
        };
        let outcomes = Outcomes { statement, tree };
        let asked = |count| (0..count).map(move |it| SubmitterId(step * scatter(it, voters)));
        let size = |asked: &[_]| encode(&outcomes.prove(asked, usize::MAX)).len() - 1;
        let by_statement = || asked(PROOFS).map(|it| size(&[it])).sum::<usize>();
        let by_batch = || {
            let claims = asked(PROOFS).flat_map(|it| claims_of(it.0, voters / 20));
            let proofs = claims.map(|it| encode(&ClaimProof::new(&batch, &it)).len());
            proofs.sum::<usize>() + PROOFS as usize * encode(&batch.signed).len()
        };
        println!("{voters} voters, one number in {step}: the tree takes {building:.1?}");
        for (name, proofs) in [
            ("the statement", &by_statement as &dyn Fn() -> usize),
            ("the batch", &by_batch),
        ] {
            let (bytes, time) = (proofs() / PROOFS as usize, least(proofs) / PROOFS);
            println!("  three votes from {name}: {bytes} bytes, {time:.1?}");
        }
        let fleet = size(&Vec::from_iter(asked(340))) / 340;
        println!("  340 scattered submitters together: {fleet} bytes each");
    }
}

//! How a client sends claims that share a signature.

use tidemark_client::{Failure, Submitter, Suspects};
use tidemark_types::*;

use crate::eras::log_in_touch;
use crate::mesh::{ANCHOR, Asked, Mesh, NOW, Network, Reply, submitter_key};

/// A project that the registry does not have.
const UNKNOWN: u32 = 1_000;

/// Answers as a real validator does.
fn honest(network: &Network, asked: &Asked) -> Vec<Result<Receipt, Refusal>> {
    let (genesis, mut answers) = (&network.genesis, Vec::new());
    for bundle in bundles(&asked.submit.submissions) {
        let objection = |it: &Submission| genesis.registry().signer(&it.claim).err();
        let is_allowed = bundle.iter().all(|it| objection(it).is_none());
        let is_genuine = bundle.verify(genesis, &submitter_key().public());
        for (submission, receipt) in bundle.iter().zip(network.receipts(&bundle, NOW)) {
            answers.push(match objection(submission) {
                Some(code) => Err(code.into()),
                None if !is_allowed => Err(RefusalCode::Unbundle.into()),
                None if !is_genuine => Err(RefusalCode::BadSignature.into()),
                None => Ok(receipt),
            });
        }
    }
    answers
}

/// Four validators, of which the first that is asked changes its answers.
fn mesh(lie: fn(&mut [Result<Receipt, Refusal>])) -> Mesh {
    Mesh::start(Network::new(4, 300_000), &[], move |network, asked| {
        if asked.server == ANCHOR {
            return log_in_touch(network, asked);
        }
        let mut answers = honest(network, asked);
        if asked.turn == 0 {
            lie(&mut answers);
        }
        Reply::answers(answers)
    })
}

fn signed(submitter: &Submitter, projects: impl IntoIterator<Item = u32>) -> Vec<Submission> {
    let hashes = Vec::from_iter(projects.into_iter().map(|it| (ProjectId(it), Hash::ZERO)));
    submitter
        .sign_all(NOW, &hashes)
        .into_iter()
        .map(Result::unwrap)
        .collect()
}

fn refusals(answers: Vec<Result<Receipt, Failure>>) -> Vec<Option<RefusalCode>> {
    let code = |failure| match failure {
        Failure::Refused(refusal) => refusal.code,
        why => panic!("a submission got no refusal: {why}"),
    };
    answers.into_iter().map(|it| it.err().map(code)).collect()
}

#[tokio::test(start_paused = true)]
async fn a_long_list_is_cut_into_requests_only_between_bundles() {
    // While blocking work is under way a paused clock stands still, so a slow machine sets off no copy.
    let (_running, ended) = std::sync::mpsc::channel::<()>();
    tokio::task::spawn_blocking(move || ended.recv());
    let mesh = mesh(|_| ());
    let submitter = mesh.submitter();
    let submissions = [signed(&submitter, 0..3), signed(&submitter, 3..300)].concat();
    assert_eq!(refusals(submitter.submit(&submissions).await), [None; 300]);
    assert_eq!(mesh.log().len(), 2);
}

#[tokio::test]
async fn no_lie_about_a_bundle_or_a_part_of_it_costs_a_vote() {
    let lies: [fn(&mut [_]); 4] = [
        |answers| answers.fill(Err(RefusalCode::BadSignature.into())),
        |answers| answers[1] = Err(RefusalCode::BadSignature.into()),
        |answers| answers[2] = Err(RefusalCode::Busy.retry_after(1)),
        |answers| answers[0] = Err(RefusalCode::Unbundle.into()),
    ];
    for lie in lies {
        let submitter = mesh(lie).submitter();
        let answers = submitter.submit(&signed(&submitter, 0..3)).await;
        assert_eq!(refusals(answers), [None; 3]);
    }
}

#[tokio::test]
async fn a_disallowed_claim_costs_its_bundle_no_other_vote() {
    let submitter = mesh(|_| ()).submitter();
    let answers = submitter.submit(&signed(&submitter, [0, UNKNOWN, 1])).await;
    assert_eq!(
        refusals(answers),
        [None, Some(RefusalCode::UnknownProject), None]
    );
}

#[tokio::test]
async fn a_gateway_without_the_key_learns_which_claims_are_wanted_alone() {
    let mesh = mesh(|_| ());
    let submissions = signed(&mesh.submitter(), [0, UNKNOWN]);
    let (first, suspects) = (ValidatorSet::of(ValidatorId(0)), Suspects::default());
    let answers = mesh.client.submit(&submissions, first, &suspects).await;
    assert_eq!(
        refusals(answers),
        [RefusalCode::Unbundle, RefusalCode::UnknownProject].map(Some)
    );
}

#[tokio::test]
async fn a_retry_keeps_a_bundle_apart_from_a_forgery_that_copies_its_signature() {
    let mesh = mesh(|answers| {
        for place in [0, 1, 3] {
            answers[place] = Err(RefusalCode::Busy.retry_after(1));
        }
    });
    let submitter = mesh.submitter();
    let mut submissions = [signed(&submitter, 0..2), signed(&submitter, [2])].concat();
    let mut forgery = submissions[0];
    forgery.claim.project = ProjectId(3);
    submissions.push(forgery);
    let (first, suspects) = (ValidatorSet::of(ValidatorId(0)), Suspects::default());
    let answers = mesh.client.submit(&submissions, first, &suspects).await;
    assert_eq!(
        refusals(answers),
        [None, None, None, Some(RefusalCode::BadSignature)]
    );
}

#[tokio::test]
async fn a_forged_bundle_is_not_made_genuine_by_signing_its_claims_alone() {
    let submitter = mesh(|answers| answers.fill(Err(RefusalCode::Unbundle.into()))).submitter();
    let mut submissions = signed(&submitter, 0..2);
    submissions[1].claim.hash = Hash::of(b"another");
    let answers = submitter.submit(&submissions).await;
    assert_eq!(refusals(answers), [Some(RefusalCode::BadSignature); 2]);
}

#[tokio::test]
async fn a_second_hash_is_left_out_of_a_bundle() {
    let submitter = mesh(|_| ()).submitter();
    submitter
        .sign(ProjectId(1), NOW, Hash::of(b"first"))
        .unwrap();
    let signed = submitter.sign_all(NOW, &[0, 1, 2].map(|it| (ProjectId(it), Hash::ZERO)));
    let [Ok(first), Err(_), Ok(last)] = signed[..] else {
        panic!("{signed:?}");
    };
    assert_eq!(first.signature, last.signature);
    assert_eq!(refusals(submitter.submit(&[first, last]).await), [None; 2]);
}

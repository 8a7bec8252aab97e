use tidemark_types::api::{RequestCode, StatementRequest};
use tidemark_types::attestation::ShortSignature;
use tidemark_types::outcome::{OutcomeProof, OutcomeTree, Outcomes, SignedStatement};
use tokio::time::timeout;

use super::*;

const MOMENT: Duration = Duration::from_millis(300);

impl Fixture {
    async fn statement(&self, epoch: u64, submitters: u32) -> Result<OutcomeProof, Problem> {
        let request = StatementRequest {
            epoch: Epoch(epoch),
            submitters: (0..submitters).map(SubmitterId).collect(),
        };
        parse(self.post("/v1/statement", serde_json::json!(request)).await).await
    }
}

#[tokio::test]
async fn requests_wait_for_the_batch_and_then_for_its_statement() {
    let api = Fixture::start();
    let listed = Vec::from_iter((0..100).map(|it| (claim(0, it, 1), Listing::Conflict)));
    let batch = api.batch(&listed, &[]);
    let mut asking =
        std::pin::pin!(async { tokio::join!(api.statement(0, 1), api.statement(0, 99)) });
    assert!(timeout(MOMENT, &mut asking).await.is_err());
    api.archive(batch.clone());
    assert!(timeout(MOMENT, &mut asking).await.is_err());

    let tree = Arc::new(OutcomeTree::new(batch.into()));
    let statement = SignedStatement {
        statement: tree.statement(),
        signature: ShortSignature([0; 48]),
    };
    (api.handle.history.outcomes).add(Outcomes { statement, tree });
    let (one, many) = asking.await;
    let [one, many] = [one, many].map(|it| it.unwrap().unfold().unwrap());
    assert_eq!(one.read(&listed[0].0), Ok(Some(Fate::Conflict)));
    assert_eq!((one.leaves().count(), many.leaves().count()), (1, 99));
}

#[tokio::test]
async fn those_who_wait_are_refused_only_when_a_second_look_finds_the_validator_behind() {
    let api = Fixture::start();
    let mut asking = std::pin::pin!(api.statement(1, 1));
    assert!(timeout(MOMENT, &mut asking).await.is_err());
    api.enter(Phase::Recovering, true);
    // Any new batch makes it look.
    api.archive(api.batch(&[], &[]));
    assert!(timeout(MOMENT, &mut asking).await.is_err());
    assert!(asking.await.unwrap_err().is(RefusalCode::Recovering));
}

#[tokio::test]
async fn a_statement_that_does_not_come_is_refused_and_so_is_one_of_a_batch_without_entries() {
    let api = Fixture::start();
    let batch = || api.batch(&[(claim(0, 0, 1), Listing::Late)], &[]);
    api.archive(batch());
    let hollow = FinalBatch::hollow(SignedHeader::clone(&batch().signed), Vec::new());
    assert!(!outcome::Statement::is_made_for(api.genesis(), &hollow));
    api.archive(hollow);
    for epoch in [0, 1] {
        let refusal = api.statement(epoch, 1).await.unwrap_err();
        assert!(refusal.is(RequestCode::NoStatement));
    }
}

#[tokio::test]
async fn requests_for_nobody_for_too_many_or_far_ahead_or_to_one_that_is_behind_are_refused() {
    let api = Fixture::start();
    let refusal = async |epoch, submitters| api.statement(epoch, submitters).await.unwrap_err();
    assert!(refusal(0, 0).await.is(RefusalCode::Malformed));
    assert!(refusal(0, 1025).await.is(RefusalCode::TooLarge));
    assert!(refusal(u64::MAX, 1).await.is(RequestCode::NotFinal));
    api.enter(Phase::Recovering, true);
    assert!(refusal(0, 1).await.is(RefusalCode::Recovering));
    // It may be that far behind.
    assert!(refusal(109, 1).await.is(RefusalCode::Recovering));
}

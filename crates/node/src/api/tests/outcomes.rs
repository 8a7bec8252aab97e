use tidemark_client::{Client, Directory, Options};
use tidemark_types::api::{MAX_CLAIMS, OutcomesReply, OutcomesRequest, Proved, RequestCode};
use tokio::time::{sleep, timeout};

use super::*;

const BACKED: ProjectResult = ProjectResult {
    project: ProjectId(0),
    hash: Some(Hash([1; 32])),
    backers: 1,
    submitters: 1,
};

impl Fixture {
    async fn outcomes(
        &self,
        claims: &[Claim],
        wait_for: Option<Epoch>,
    ) -> Result<OutcomesReply, Problem> {
        let request = OutcomesRequest {
            claims: claims.to_vec(),
            wait_for,
        };
        parse(self.post("/v1/outcomes", serde_json::json!(request)).await).await
    }

    /// A client whose validators are these servers, in order. The last server stands in for all the
    /// remaining validators.
    fn client(servers: &[&Self]) -> Client {
        let url = |index: usize| servers[index.min(servers.len() - 1)].url.clone();
        let validators = (0..4).map(url).collect();
        let directory = Directory {
            genesis: "unused".into(),
            validators,
            anchor: url(0),
            newcomers: Default::default(),
        };
        Client::new(
            servers[0].handle.genesis().clone(),
            &directory,
            Options::default(),
        )
        .unwrap()
    }
}

#[tokio::test]
async fn one_request_waits_for_the_batch_and_proves_every_claim_under_one_header() {
    let api = Fixture::start();
    let claims = [claim(0, 0, 1), claim(1, 0, 1), claim(2, 0, 1)];
    let mut asking = std::pin::pin!(api.outcomes(&claims, Some(Epoch(0))));
    assert!(
        timeout(Duration::from_millis(200), &mut asking)
            .await
            .is_err()
    );
    let listed = [
        (claims[0], Listing::Counted),
        (claims[1], Listing::Conflict),
    ];
    api.archive(api.batch(&listed, &[BACKED]));

    let reply = asking.await.unwrap();
    assert_eq!(reply.batches.len(), 1);
    let proved = [
        Proved::Settled(Fate::Backed),
        Proved::Settled(Fate::Conflict),
        Proved::NotBefore(Epoch(1)),
    ];
    assert_eq!(reply.read(api.genesis(), &claims).unwrap(), proved);
}

#[tokio::test]
async fn a_client_follows_each_claim_until_it_is_settled_however_old_the_batch() {
    let api = Fixture::start();
    let next_epochs = Claim {
        epoch: Epoch(1),
        ..claim(0, 0, 1)
    };
    let claims = [
        claim(2, 0, 1),
        next_epochs,
        claim(1, 0, 1),
        claim(0, 0, 1),
        claim(0, 0, 1),
    ];
    let fates = [
        Fate::Absent,
        Fate::Backed,
        Fate::Late,
        Fate::Backed,
        Fate::Backed,
    ];
    let batches = async {
        let second = [(next_epochs, Listing::Counted), (claims[2], Listing::Late)];
        for entries in [&[(claims[3], Listing::Counted)][..], &second, &[], &[], &[]] {
            sleep(Duration::from_millis(50)).await;
            api.archive(api.batch(entries, &[BACKED]));
        }
    };
    let client = Fixture::client(&[&api]);
    assert_eq!(
        tokio::join!(client.outcomes(&claims, ValidatorId(0)), batches)
            .0
            .unwrap(),
        fates
    );
    assert_eq!(
        client.outcomes(&claims, ValidatorId(0)).await.unwrap(),
        fates
    );
}

#[tokio::test]
async fn a_client_leaves_a_validator_that_is_silent_recovering_hollow_or_forging() {
    let (honest, claim) = (Fixture::start(), claim(0, 0, 1));
    let batch = honest.batch(&[(claim, Listing::Counted)], &[BACKED]);
    honest.archive(batch.clone());
    // A client believes the batch only once it has a successor.
    honest.archive(honest.batch(&[], &[]));

    let [silent, recovering, hollow, forging] = [(); 4].map(|()| Fixture::start());
    recovering.enter(Phase::Recovering, true);
    hollow.archive(FinalBatch::hollow(
        SignedHeader::clone(&batch.signed),
        vec![BACKED],
    ));
    let mut forged = forging.batch(&[(claim, Listing::Conflict)], &[]);
    Arc::make_mut(&mut forged.signed).signatures = batch.signed.signatures.clone();
    forging.archive(forged);

    for faulty in [&silent, &recovering, &hollow, &forging] {
        let client = Fixture::client(&[faulty, &honest]);
        let fates = timeout(
            Duration::from_secs(20),
            client.outcomes(&[claim], ValidatorId(0)),
        )
        .await;
        assert_eq!(fates.unwrap().unwrap(), [Fate::Backed]);
    }
    assert!(
        Fixture::client(&[&forging])
            .outcomes(&[claim], ValidatorId(0))
            .await
            .is_err()
    );
}

#[tokio::test]
async fn proofs_that_skip_a_batch_or_are_for_another_claim_establish_nothing() {
    let api = Fixture::start();
    let claims: Vec<_> = (0..100).map(|submitter| claim(0, submitter, 1)).collect();
    let entries: Vec<_> = claims
        .iter()
        .map(|&claim| (claim, Listing::Counted))
        .collect();
    api.archive(api.batch(&entries, &[BACKED]));
    (0..2).for_each(|_| api.archive(api.batch(&[], &[])));

    let reply = api.outcomes(&claims[..1], None).await.unwrap();
    assert!(reply.read(api.genesis(), &claims[99..]).is_err());
    let mut reply = api.outcomes(&[claim(1, 0, 1)], None).await.unwrap();
    reply.batches[0] = reply.batches[1].clone();
    reply.proofs[0][0] = reply.proofs[0][1].clone();
    assert!(reply.read(api.genesis(), &claims[..1]).is_err());
}

#[tokio::test]
async fn one_request_cannot_ask_about_many_claims_or_several_epochs() {
    let (api, one) = (Fixture::start(), claim(0, 0, 1));
    let many = api.outcomes(&[one; MAX_CLAIMS + 1], None).await;
    assert!(many.unwrap_err().is(RefusalCode::TooLarge));
    let mixed = api
        .outcomes(
            &[
                one,
                Claim {
                    epoch: Epoch(1),
                    ..one
                },
            ],
            None,
        )
        .await;
    assert!(mixed.unwrap_err().is(RefusalCode::Malformed));
}

/// Proofs that stop short are how this route says that the next batch is not final.
#[tokio::test]
async fn a_batch_whose_entries_are_lost_does_not_pass_for_one_that_is_not_final() {
    let (api, claims) = (Fixture::start(), [claim(0, 0, 1)]);
    api.archive(api.batch(&[], &[]));
    let batch = api.batch(&[(claims[0], Listing::Late)], &[]);
    api.archive(FinalBatch::hollow(
        SignedHeader::clone(&batch.signed),
        Vec::new(),
    ));
    for wait_for in [None, Some(Epoch(1))] {
        let refusal = api.outcomes(&claims, wait_for).await.map(drop).unwrap_err();
        assert!(refusal.is(RequestCode::EntriesLost));
    }
    let earlier = api.outcomes(&claims, Some(Epoch(0))).await.unwrap();
    assert_eq!(earlier.batches.len(), 1);
}

use serde_json::json;
use tidemark_http::{Account, RETRY_MS};
use tidemark_protocol::Queues;
use tidemark_types::api::{
    BINARY, CompactReply, DEFAULT_WAIT_MS, MAX_SUBMISSIONS, SubmitReply, SubmitRequest,
};

use super::*;
use crate::inbox::Call;

impl Fixture {
    fn submission(&self, project: u32) -> Submission {
        claim(project, 0, 1).sign(self.genesis(), &self.keys[0])
    }

    /// Sends these submissions in the binary encoding.
    fn post_binary(
        &self,
        submissions: &[Submission],
    ) -> impl Future<Output = reqwest::Response> + use<> {
        let body = encode(&SubmitRequest {
            submissions: submissions.to_vec(),
            sole: true,
        });
        let request = self.http.post(format!("{}/v1/submissions", self.url));
        let sending = request.header("content-type", BINARY).body(body).send();
        async { sending.await.unwrap() }
    }

    fn set_queues(&self, stated_ms: u64, unstated_ms: u64) {
        let mut process = self.process(Phase::Serving, true, Vec::new());
        process.seat.as_mut().unwrap().1.queues = Queues {
            stated_ms,
            unstated_ms,
        };
        self.handle.report.stands(self.genesis(), &process);
    }

    fn counted_busy(&self, reason: &str, times: u32) -> bool {
        self.handle
            .metrics()
            .contains(&format!("busy_total{{reason=\"{reason}\"}} {times}\n"))
    }

    /// Packs the next request into one parcel, and answers with its receipts. Returns whether the
    /// request was `sole`.
    async fn pack(&self) -> bool {
        self.pack_call(self.turn().await.calls.remove(0))
    }

    fn pack_call(&self, call: Call) -> bool {
        let tree = merkle::Tree::new(&call.submissions);
        let header = ParcelHeader {
            epoch: Epoch(0),
            lane: ValidatorId(0),
            height: Height(0),
            previous: Hash::ZERO,
            count: call.submissions.len() as u32,
            root: tree.root(),
            shown: None,
            closes: false,
        };
        let Quorum {
            signers,
            signatures,
        } = self.quorum(Domain::Ack, header.hash());
        let acks = tidemark_types::Acks {
            signers,
            signatures,
            checkers: signers,
        };
        let parcel = Arc::new(AckedParcel { header, acks });
        let receipt = |(submission, index)| {
            let path = tree.path(index as usize);
            Ok(Receipt::Acked {
                submission,
                index,
                path,
                parcel: parcel.clone(),
            })
        };
        call.answer
            .send(call.submissions.into_iter().zip(0..).map(receipt).collect())
            .unwrap();
        call.sole
    }
}

#[tokio::test]
async fn malformed_items_fail_alone_and_the_rest_share_one_copy_of_their_acks() {
    let api = Fixture::start();
    let sent = [0, 1, 2, 3, 4].map(|project| api.submission(project));
    let mut items = json!(sent);
    items[0] = json!([[[null]]]);
    items[3]["claim"]["epoch"] = json!(-1);

    let request = api.post(
        "/v1/submissions",
        json!({"submissions": items, "sole": true}),
    );
    let (response, sole) = tokio::join!(request, api.pack());
    let reply: SubmitReply = parse(response).await.unwrap();
    assert!(sole);
    assert_eq!(reply.parcels.len(), 1);

    let answers = reply.into_answers(&sent).unwrap();
    for bad in [0, 3] {
        assert!(
            answers[bad]
                .as_ref()
                .unwrap_err()
                .is(RefusalCode::Malformed)
        );
    }
    for good in [1, 2, 4] {
        let receipt = answers[good].as_ref().unwrap();
        assert_eq!(
            (receipt.claim(), receipt.verify(api.genesis())),
            (&sent[good].claim, Ok(()))
        );
    }
}

#[tokio::test]
async fn a_malformed_item_keeps_a_bundle_apart_from_a_forgery_that_copies_its_signature() {
    let api = Fixture::start();
    let claims = [claim(0, 0, 1), claim(1, 0, 1)];
    let bundle = sign_bundles(&claims, api.genesis(), &api.keys[0]);
    let forgery = Submission {
        claim: claim(2, 0, 1),
        ..bundle[0]
    };
    let last = api.submission(3);
    let items = json!([forgery, 0, bundle[0], bundle[1], 0, 0, forgery, 0, last]);

    let desk = async {
        let call = api.turn().await.calls.remove(0);
        let answers = bundles(&call.submissions).flat_map(|it| {
            let code = match it.verify(api.genesis(), &api.keys[0].public()) {
                true => RefusalCode::TooLate,
                false => RefusalCode::BadSignature,
            };
            vec![Err(code.into()); it.len()]
        });
        call.answer.send(answers.collect()).unwrap();
    };
    let request = api.post("/v1/submissions", json!({"submissions": items}));
    let reply: serde_json::Value = parse(tokio::join!(request, desk).0).await.unwrap();
    let outcomes = reply["outcomes"].as_array().unwrap().iter();
    let codes = Vec::from_iter(outcomes.map(|it| it["refused"]["code"].as_str().unwrap()));
    let (forged, junk, signed) = ("bad_signature", "malformed", "too_late");
    assert_eq!(codes[..4], [forged, junk, signed, signed]);
    assert_eq!(codes[4..], [junk, junk, forged, junk, signed]);
}

#[tokio::test]
async fn one_submission_gets_a_whole_receipt_and_may_name_its_content_by_cid() {
    let api = Fixture::start();
    let claim = Claim {
        hash: Hash::of(b"hello world"),
        ..claim(0, 0, 0)
    };
    let mut body = json!(claim.sign(api.genesis(), &api.keys[0]));
    body["claim"]["hash"] = json!("bafkreifzjut3te2nhyekklss27nh3k72ysco7y32koao5eei66wof36n5e");

    let (response, sole) = tokio::join!(api.post("/v1/submission", body), api.pack());
    let receipt: Receipt = parse(response).await.unwrap();
    assert_eq!(
        (receipt.claim(), receipt.verify(api.genesis()), sole),
        (&claim, Ok(()), false)
    );
}

#[tokio::test]
async fn a_refusal_has_its_status_and_says_when_to_retry() {
    let api = Fixture::start();
    let refusal = RefusalCode::TooEarly.retry_after(1500);
    let refuse = async {
        api.turn()
            .await
            .calls
            .remove(0)
            .answer
            .send(vec![Err(refusal)])
    };
    let (response, _) = tokio::join!(api.post("/v1/submission", json!(api.submission(0))), refuse);

    assert_eq!(response.status(), 425);
    assert_eq!(response.headers()["retry-after"], "2");
    assert_eq!(
        parse::<()>(response).await.unwrap_err().refusal(),
        Some(refusal)
    );
}

#[tokio::test]
async fn a_reply_says_how_long_after_its_cutoff_the_latest_vote_came() {
    let api = Fixture::start();
    let (genesis, sent_ms) = (api.genesis(), tidemark_client::unix_ms());
    let (mut timely, late) = (api.submission(0), api.submission(1));
    timely.claim.epoch = genesis.epoch_at(sent_ms).plus(1000);
    let late_ms = |(response, _): (reqwest::Response, _)| -> Option<u64> {
        let header = response.headers().get("tidemark-late-ms")?;
        header.to_str().ok()?.parse().ok()
    };
    assert_eq!(
        late_ms(tokio::join!(api.post_binary(&[timely]), api.pack())),
        None
    );
    let many = json!({"submissions": [timely, late]});
    for said_ms in [
        late_ms(tokio::join!(api.post_binary(&[timely, late]), api.pack())),
        late_ms(tokio::join!(api.post("/v1/submissions", many), api.pack())),
        late_ms(tokio::join!(
            api.post("/v1/submission", json!(late)),
            api.pack()
        )),
    ] {
        let arrived_ms = genesis.cutoff_ms(Epoch(0)) + said_ms.unwrap();
        assert!((sent_ms..=tidemark_client::unix_ms()).contains(&arrived_ms));
    }
}

#[tokio::test]
async fn a_request_that_is_unreadable_or_too_long_is_refused_whole_and_briefly() {
    let api = Fixture::start();
    let problem = async |body: String| {
        parse::<()>(api.post("/v1/submissions", body).await)
            .await
            .unwrap_err()
    };
    let long = json!({"submissions": "x".repeat(100_000)}).to_string();
    for body in [String::new(), "{}".into(), "[".repeat(100_000), long] {
        let problem = problem(body).await;
        assert!(problem.is(RefusalCode::Malformed) && problem.message.len() < 300);
    }
    let many = json!({"submissions": vec![api.submission(0); MAX_SUBMISSIONS + 1]});
    assert!(problem(many.to_string()).await.is(RefusalCode::TooLarge));
}

#[tokio::test]
async fn with_every_reader_stuck_receipts_and_the_newest_batch_still_go_out() {
    let api = Fixture::start();
    (0..2).for_each(|_| api.archive(api.batch(&[], &[])));
    let mut releases = Vec::new();
    for _ in 0..8 {
        let ((release, stuck), reader) = (std::sync::mpsc::channel::<()>(), api.reader.clone());
        let account = Account::stranger([10, 0, 0, 1].into());
        tokio::spawn(async move { reader.pool.run(&account, move || Ok(stuck.recv())).await });
        releases.push(release);
    }

    let (response, _) = tokio::join!(
        api.post("/v1/submission", json!(api.submission(0))),
        api.pack()
    );
    assert_eq!(response.status(), 200);
    let line = api
        .request("/v1/stream?from=1")
        .await
        .chunk()
        .await
        .unwrap()
        .unwrap();
    assert!(line.starts_with(br#"{"epoch":1,"#));
    assert!(
        api.get::<()>("/v1/batches/0")
            .await
            .unwrap_err()
            .is(RefusalCode::Busy)
    );
    assert!(api.counted_busy("readers", 1));
}

#[tokio::test]
async fn a_binary_reply_gives_the_same_receipts_in_far_fewer_bytes() {
    let api = Fixture::start();
    let sent: Vec<_> = (0..100).map(|project| api.submission(project)).collect();
    let request = api.post("/v1/submissions", json!({"submissions": sent}));
    let text = tokio::join!(request, api.pack()).0.bytes().await.unwrap();
    let binary = tokio::join!(api.post_binary(&sent), api.pack())
        .0
        .bytes()
        .await
        .unwrap();
    assert!(
        binary.len() * 5 < text.len(),
        "{} against {}",
        binary.len(),
        text.len()
    );

    let expected = serde_json::from_slice::<SubmitReply>(&text)
        .unwrap()
        .into_answers(&sent)
        .unwrap();
    let mut answers: Vec<_> = expected
        .into_iter()
        .map(|answer| Ok(answer.unwrap()))
        .collect();
    assert_eq!(
        decode::<CompactReply>(&binary)
            .unwrap()
            .into_answers(&sent)
            .unwrap(),
        answers
    );

    // A refusal among the receipts, and a claim that was packed with another signature.
    answers[1] = Err(RefusalCode::TooEarly.retry_after(5));
    let mut resent = sent.clone();
    resent[2].signature = sent[3].signature;
    let reply = encode(&CompactReply::new(&resent, answers.clone()));
    assert_eq!(
        decode::<CompactReply>(&reply)
            .unwrap()
            .into_answers(&resent)
            .unwrap(),
        answers
    );
    assert_eq!(
        api.post_binary(&[sent[0]; MAX_SUBMISSIONS + 1])
            .await
            .status(),
        413
    );
}

#[tokio::test]
async fn a_request_that_will_not_wait_out_the_queue_is_refused_without_the_protocol() {
    let api = Fixture::start();
    let one = json!(api.submission(0));
    let many = json!({ "submissions": [one] });
    for (route, body) in [("/v1/submission", one), ("/v1/submissions", many)] {
        for (header, wait_ms) in [
            (Some("9000"), 9000),
            (Some("0"), 0),
            (Some("-1"), DEFAULT_WAIT_MS),
            (None, DEFAULT_WAIT_MS),
        ] {
            let send = || {
                let request = api.http.post(format!("{}{route}", api.url));
                let request = header
                    .iter()
                    .fold(request, |it, ms| it.header("tidemark-wait", *ms));
                request.body(body.to_string()).send()
            };
            api.set_queues(wait_ms + 1, wait_ms + 1);
            let problem = parse::<()>(send().await.unwrap()).await.unwrap_err();
            let busy = RefusalCode::Busy.retry_after(RETRY_MS.max(wait_ms + 1));
            assert_eq!(problem.refusal(), Some(busy));

            api.set_queues(wait_ms, wait_ms);
            let take = async {
                let mut calls = api.turn().await.calls;
                let stated_ms = header.and_then(|it| it.parse().ok());
                assert_eq!((calls.len(), calls[0].wait_ms), (1, stated_ms));
                api.pack_call(calls.remove(0))
            };
            assert_eq!(tokio::join!(send(), take).0.unwrap().status(), 200);
        }
    }
    assert!(api.counted_busy("too_many_waiting", 8));
}

#[tokio::test]
async fn a_request_may_name_the_validators_that_are_asked_at_once() {
    let api = Fixture::start();
    let one = json!(api.submission(0));
    let many = json!({ "submissions": [one] });
    for (route, body) in [("/v1/submission", one), ("/v1/submissions", many)] {
        for (named, crowd) in [("3,0", 0b1001), ("3,x", 0)] {
            let take = async {
                let call = api.turn().await.calls.remove(0);
                assert_eq!(call.crowd.0, crowd);
                api.pack_call(call)
            };
            let request = api.http.post(format!("{}{route}", api.url));
            let request = request
                .header("tidemark-crowd", named)
                .body(body.to_string());
            let (response, _) = tokio::join!(request.send(), take);
            assert_eq!(response.unwrap().status(), 200);
        }
    }
}

#[tokio::test]
async fn new_connections_do_not_wait_for_the_receipts_of_what_is_already_packed() {
    let api = Fixture::start();
    let (request, mut unanswered) = ([api.submission(0); MAX_SUBMISSIONS], Vec::new());
    // Together they borrow twice what the rate limit's buckets hold.
    for _ in 0..32 {
        let mut response = tokio::spawn(api.post_binary(&request));
        let mut call = tokio::select! {
            mut turn = api.turn() => turn.calls.remove(0),
            refusal = &mut response => panic!("{refusal:?}"),
        };
        call.deposit.as_mut().unwrap().repay(request.len());
        unanswered.push(call);
    }
}

/// The driver holds its answers until its disk has synced, and here it never gives them.
#[tokio::test(start_paused = true)]
async fn a_validator_whose_disk_hangs_refuses_in_time() {
    let api = Fixture::start();
    let submit = api.handle.submit(
        vec![api.submission(0)],
        false,
        ValidatorSet::EMPTY,
        None,
        false,
        None,
    );
    let both = async { tokio::join!(submit, api.handle.evidence()) };
    let (answers, evidence) = tokio::time::timeout(Duration::from_secs(17), both)
        .await
        .unwrap();
    let refusals = [answers[0].clone().unwrap_err(), evidence.unwrap_err()];
    assert_eq!(refusals, [RefusalCode::Recovering.retry_after(250); 2]);
}

/// In a scheduled upgrade, all the validators stop together.
#[tokio::test]
async fn a_validator_that_is_stopping_is_not_busy() {
    let api = Fixture::start();
    api.handle.inbox.close();
    let votes = vec![api.submission(0)];
    let answers = (api.handle).submit(votes, false, ValidatorSet::EMPTY, None, false, None);
    let refusal = answers.await.remove(0).unwrap_err();
    assert_eq!(refusal.code, RefusalCode::Recovering);
}

#[tokio::test]
async fn a_request_that_is_refused_unparsed_counts_as_all_its_submissions() {
    let api = Fixture::start();
    api.set_queues(9_000, 9_000);
    let (submissions, sole) = (vec![api.submission(0); 100], true);
    let request = api.http.post(format!("{}/v1/submissions", api.url));
    let request = request.header("content-type", BINARY);
    request
        .body(encode(&SubmitRequest { submissions, sole }))
        .send()
        .await
        .unwrap();
    let metrics = api.request("/metrics").await.text().await.unwrap();
    assert!(
        metrics.contains("tidemark_refusals_total{code=\"busy\"} 100\n"),
        "{metrics}"
    );
}

//! What a server answers, checked as a client checks it. Only the truth may pass.

#![no_main]

use libfuzzer_sys::fuzz_target;
use tidemark_fuzz::mesh::{SAMPLE, batches};
use tidemark_fuzz::network::{GENESIS, submission};
use tidemark_fuzz::{json, sow, to_json};
use tidemark_types::api::{
    AnchorStatus, BatchReply, ClaimProof, CompactReply, EntriesReply, FateReply, OutcomesReply,
    Problem, Proved, ResultReply, Settlement, SignedRefusal, Status, SubmitReply,
};
use tidemark_types::{
    Epoch, Fate, FateProof, RefusalCode, SignedHeader, ValidatorId, decode, encode,
};

fuzz_target!(init: sow("reply", seeds()), |bytes: &[u8]| {
    let sent = submission(Epoch(0), 0);
    if let Some(reply) = json::<SubmitReply>(bytes) {
        let sent = vec![sent; reply.outcomes.len()];
        let receipts = reply.into_answers(&sent).into_iter().flatten().flatten();
        for receipt in receipts.filter(|receipt| receipt.verify(&GENESIS).is_ok()) {
            assert_eq!(receipt.deadline(), Epoch(0));
        }
    }
    if let Ok((reply, refusals)) = SignedRefusal::after_reply(bytes) {
        // No validator has signed one.
        assert!(SignedRefusal::signers(&refusals, &GENESIS, 0..=u64::MAX).is_empty());
        let receipts = reply.into_answers(&[sent; 2]).into_iter().flatten().flatten();
        for receipt in receipts.filter(|receipt| receipt.verify(&GENESIS).is_ok()) {
            assert_eq!(receipt.deadline(), Epoch(0));
        }
    }
    if let Ok(reply) = decode::<OutcomesReply>(bytes)
        && reply.batches.iter().all(|batch| batch.verify(&GENESIS).is_ok())
    {
        assert_ne!(reply.read(&GENESIS, &[sent.claim]), Ok(vec![Proved::Settled(Fate::Absent)]));
    }
    if let Some(reply) = json::<BatchReply>(bytes).filter(|reply| reply.verify(&GENESIS).is_ok()) {
        let real = &batches()[reply.epoch.0 as usize];
        assert_eq!(reply.hash, real.header().hash());
        assert!(reply.results.is_none_or(|results| results == *real.results));
    }
    if let Some(reply) = json::<ResultReply>(bytes)
        && let Ok(result) = batches()[0].header().result(reply.result.project, &reply.proof)
    {
        let real = batches()[0].results.iter().find(|real| real.project == result.project);
        assert_eq!(real, Some(&result).filter(|result| result.submitters > 0));
    }
    if let Some(reply) = json::<FateReply>(bytes) {
        assert_ne!(Fate::verify(&GENESIS, &sent.claim, &reply.proofs), Ok(Fate::Absent));
    }
    // The sample has no attestation, and its last batch no successor.
    let with_outcomes = decode::<(OutcomesReply, Settlement)>(bytes).ok();
    if let Some(settlement) = json::<Settlement>(bytes).or(with_outcomes.map(|it| it.1)) {
        assert!(settlement.verify(&GENESIS, batches().last().unwrap().header()).is_err());
    }
    json::<EntriesReply>(bytes);
    json::<Problem>(bytes);
    // These hold no proofs, and need only not panic.
    let _ = serde_json::from_slice::<Status>(bytes);
    let _ = serde_json::from_slice::<AnchorStatus>(bytes);
});

fn seeds() -> [Vec<u8>; 11] {
    let (batch, claim) = (&batches()[0], submission(Epoch(0), 0).claim);
    let signed = || SignedHeader::clone(&batch.signed);
    let problem = Problem::from(RefusalCode::Busy.retry_after(400));
    let mut submitted = SubmitReply::default();
    let receipts = SAMPLE
        .receipts
        .iter()
        .filter(|receipt| *receipt.claim() == claim);
    receipts.for_each(|receipt| submitted.push(Ok(receipt.clone())));
    submitted.push(Err(problem.clone()));
    let proof = batch.prove_result(claim.project);
    let proofs = FateProof::new(batch, &claim).into_iter().collect();
    let receipt = SAMPLE
        .receipts
        .iter()
        .find(|receipt| *receipt.claim() == claim)
        .cloned();
    let answer = receipt.ok_or(RefusalCode::Busy.into());
    let listing = ClaimProof::new(batch, &claim)
        .into_iter()
        .map(|(proof, _)| proof)
        .collect();
    let outcomes = OutcomesReply {
        batches: vec![batch.signed.clone()],
        proofs: vec![listing],
    };
    let forged = SignedRefusal {
        validator: ValidatorId(0),
        at_ms: 1,
        signature: submission(Epoch(0), 0).signature,
    };
    let settlement = Settlement::Followed(batches().last().unwrap().signed.clone());
    [
        encode(&CompactReply::new(
            &[submission(Epoch(0), 0); 2],
            vec![answer; 2],
        )),
        encode(&(CompactReply::default(), vec![forged])),
        encode(&outcomes),
        encode(&(&outcomes, &settlement)),
        to_json(&settlement),
        to_json(&submitted),
        to_json(&BatchReply::new(signed(), Some(batch.results.to_vec()))),
        to_json(&ResultReply {
            result: batch.results[0],
            batch: signed(),
            proof,
        }),
        to_json(&FateReply {
            claim,
            fate: Fate::Conflict,
            held: false,
            proofs,
        }),
        to_json(&EntriesReply {
            total: 2,
            offset: 0,
            entries: batch.entries.range(0..2).collect(),
        }),
        to_json(&problem),
    ]
}

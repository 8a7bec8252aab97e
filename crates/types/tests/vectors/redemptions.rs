//! What a reader makes of a claim that no batch of its window lists, after each kind of rescue.

use serde_json::{Value, json};
use tidemark_types::*;

use crate::chain::Chain;

/// The rescue reopens the epochs 10 to 12, and the late window is one epoch. `later` says whether there is a
/// proof from batch 40 too, and whether that batch lists the claim.
fn case(why: &str, redeemable: bool, epoch: u64, later: Option<bool>, fate: Option<Fate>) -> Value {
    let mut chain = Chain::new();
    let mut record = Rescue::after(&chain.0, Some(chain.header(9)));
    record.redeemable = redeemable;
    assert_eq!(decode(&encode(&record)), Ok(record.clone()));
    let (encoding, hash) = (const_hex::encode(encode(&record)), record.hash());
    let rescue = Handover::Rescue(chain.approved(record).into());
    let relabelled = crate::rescues::doctored(&rescue, |it| it.rescue.redeemable ^= true);
    assert_eq!(chain.0.believe(&[relabelled], Teller::Log), []);
    chain.0.believe(std::slice::from_ref(&rescue), Teller::Log);

    let (claim, listing) = (*chain.receipt(epoch).claim(), Listing::Late);
    let prove = |(epoch, lists): (u64, bool)| {
        let entries = Entries::from_iter(lists.then_some(Entry { claim, listing }));
        let mut header = chain.header(epoch);
        (header.entries, header.totals.late) = (entries.commitment(), lists.into());
        FateProof {
            batch: chain.sign(header),
            entries: entries.prove(&claim),
            results: RangeProof(Vec::new()),
        }
    };
    let window = [(epoch, false), (epoch + 1, false)].into_iter();
    let proofs = Vec::from_iter(window.chain(later.map(|it| (40, it))).map(prove));
    assert_eq!(Fate::verify(&chain.0, &claim, &proofs).ok(), fate, "{why}");
    // The keys of an earlier epoch may have been retired, so its batch cannot be the one that lists the claim.
    let earlier = [&proofs[..2], &[prove((epoch - 1, true))]].concat();
    assert_ne!(Fate::verify(&chain.0, &claim, &earlier), Ok(Fate::Late));
    json!({
        "why": why, "rescue": rescue, "encoding": encoding, "hash": hash,
        "claim": claim, "proofs": proofs, "fate": fate,
    })
}

pub fn vectors() -> Vec<Value> {
    use Fate::{Absent, Late, Redeemable};
    vec![
        case("its window ended before", true, 8, None, Some(Absent)),
        case("its window was reopened", true, 9, None, Some(Redeemable)),
        case("its epoch was reopened", true, 12, None, Some(Redeemable)),
        case("its epoch opened later", true, 13, None, Some(Absent)),
        case("a later batch lists it", true, 12, Some(true), Some(Late)),
        case("the later batch does not", true, 12, Some(false), None),
        case("an older kind of rescue", false, 12, None, Some(Absent)),
    ]
}

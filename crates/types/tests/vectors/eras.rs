//! A handover from the four validators of the genesis to five, and what each committee may sign.

use std::sync::Arc;

use serde_json::{Value, json};
use tidemark_types::*;

use crate::network::{self, Network};

/// A header moved to an epoch, and signed under an era by these keys.
fn signed(
    mut header: BatchHeader,
    epoch: u64,
    era: &Membership,
    keys: &[SecretKey],
) -> SignedHeader {
    header.epoch = Epoch(epoch);
    let signers = keys
        .iter()
        .map(|key| era.validator_with(&key.public()).unwrap())
        .collect();
    let signatures = keys
        .iter()
        .map(|key| key.sign(era, Domain::Batch, &header.hash()))
        .collect();
    SignedHeader {
        header,
        signatures: Quorum {
            signers,
            signatures,
        },
    }
}

pub fn vectors(
    Network {
        genesis, batches, ..
    }: &Network,
) -> Vec<Value> {
    let (old, newcomer) = (network::validators(), SecretKey::from_seed([0xc0; 32]));
    let mut council = Council {
        coin: b"another".into(),
        ..genesis.council().clone()
    };
    council.validators.push(Member {
        name: "fir".into(),
        key: newcomer.public(),
    });
    council.validators.sort_by_key(|member| member.key);
    let (peer, api) = (
        "fir.example.org:7400".into(),
        "https://fir.example.org".into(),
    );
    council.contacts.push(Contact {
        name: "fir".into(),
        peer,
        api,
    });
    let next = genesis.draft(Change::Committee(council.clone()), Epoch(50));
    let next = genesis.apply(&next).unwrap();

    // Batch 0 leaves epochs 1 and 2 to the old committee.
    let plain = batches[0].header();
    let mut header = BatchHeader {
        handover: Some(Arc::new(council)),
        ..plain.clone()
    };
    header.schedule.open[2].editions = next.editions();
    let (sound, short) = (
        signed(header.clone(), 0, genesis, &old[..3]),
        signed(header, 0, genesis, &old[..2]),
    );
    let by_old = |epoch| signed(plain.clone(), epoch, genesis, &old[..3]);
    let by_new = |epoch, count| signed(plain.clone(), epoch, &next, &old[..count]);

    let cases = [
        (
            "the old committee's last epoch",
            Some(&sound),
            by_old(2),
            true,
        ),
        (
            "the new committee's first epoch",
            Some(&sound),
            by_new(3, 4),
            true,
        ),
        (
            "the old committee signs too late",
            Some(&sound),
            by_old(3),
            false,
        ),
        (
            "the new committee signs too soon",
            Some(&sound),
            by_new(2, 4),
            false,
        ),
        (
            "only the old quorum of the new committee",
            Some(&sound),
            by_new(3, 3),
            false,
        ),
        (
            "the same, for a reader who lacks the handover",
            None,
            by_new(3, 3),
            false,
        ),
        (
            "a handover that no quorum signed",
            Some(&short),
            by_new(3, 4),
            false,
        ),
    ];
    let case = |(why, handover, batch, valid): (_, Option<&SignedHeader>, SignedHeader, bool)| {
        let mut reader = genesis.clone();
        let followed = handover.map_or(Ok(false), |handover| reader.follow(handover));
        assert_eq!(followed.and(batch.verify(&reader)).is_ok(), valid, "{why}");
        json!({ "why": why, "handovers": Vec::from_iter(handover), "batch": batch, "valid": valid })
    };
    cases.map(case).into()
}

//! Lists of handovers and rescues, from the anchor log and from anyone else.
//!
//! Each list is believed as it came, and again after a quorum has signed every item, so that the
//! items' contents are reached. Without such help only real handovers may pass. Either way the eras
//! must stay in order, and what was believed must give the same eras when it is read from a disk.

#![no_main]

use std::sync::{Arc, LazyLock};

use libfuzzer_sys::fuzz_target;
use tidemark_fuzz::mesh::batches;
use tidemark_fuzz::network::{GENESIS, KEYS};
use tidemark_fuzz::{binary, json, sow, to_json};
use tidemark_types::{
    BatchHeader, Domain, Edition, Epoch, Genesis, Handover, Hash, News, Quorum, Rescue,
    SignedHeader, SignedRescue, Teller, encode,
};

/// A handover, a rescue while that is under way, a second handover, and a rescue that replaces it.
static REAL: LazyLock<Vec<Handover>> = LazyLock::new(|| {
    let (mut eras, mut real) = (Genesis::clone(&GENESIS), Vec::new());
    let mut add = |eras: &mut Genesis, handover| {
        real.extend(eras.believe(&[signed(eras, handover)], Teller::Log));
    };
    let first = handing_over(&eras, 1);
    add(&mut eras, batch(first.clone()));
    let during = Rescue::after(&eras, Some(first));
    add(&mut eras, rescue(during));
    let replacing = Rescue::after(&eras, Some(header(&eras, 8)));
    let second = handing_over(&eras, 9);
    add(&mut eras, batch(second));
    add(&mut eras, rescue(replacing));
    assert_eq!(real.len(), 4);
    real
});

fuzz_target!(init: sow("handover", seeds()), |bytes: &[u8]| check(bytes));

fn seeds() -> impl Iterator<Item = Vec<u8>> {
    (1..=REAL.len()).flat_map(|count| {
        let (mut eras, handovers) = (Genesis::clone(&GENESIS), REAL[..count].to_vec());
        eras.believe(&handovers, Teller::Log);
        let latest = Some(sign(&eras, header(&eras, 20)));
        let news = News { handovers, latest };
        [encode(&news), to_json(&news)]
    })
}

fn check(bytes: &[u8]) {
    let Some(News { handovers, latest }) = binary(bytes).or_else(|| json(bytes)) else {
        return;
    };
    for teller in [Teller::Log, Teller::Other(latest.as_deref())] {
        for handover in believe(&mut Genesis::clone(&GENESIS), &handovers, teller) {
            assert!(REAL.iter().any(|real| hash(real) == hash(&handover)));
        }
    }
    let mut eras = Genesis::clone(&GENESIS);
    for handover in handovers.into_iter().take(6) {
        let handover = [signed(&eras, handover)];
        let latest = latest.as_ref().map(|it| it.header.clone());
        let mut rescued = eras.clone();
        believe(&mut rescued, &handover, Teller::Log);
        let latest = latest.map(|header| sign(&rescued, header));
        believe(&mut eras, &handover, Teller::Other(latest.as_deref()));
        eras = rescued;
    }
}

fn believe(eras: &mut Genesis, handovers: &[Handover], teller: Teller) -> Vec<Handover> {
    let before = eras.clone();
    let believed = eras.believe(handovers, teller);
    assert!(names(eras).is_sorted_by(|a, b| a.number < b.number));
    if let Teller::Other(_) = teller {
        assert!(names(eras).starts_with(&names(&before)));
    }

    let (mut restarted, mut newcomer) = (before, Genesis::clone(&GENESIS));
    for handover in &believed {
        assert_eq!(restarted.restore(handover), Ok(true));
    }
    for handover in eras.handovers_after(0) {
        assert_eq!(newcomer.restore(handover), Ok(true));
    }
    assert_eq!(
        [names(&restarted), names(&newcomer)],
        [names(eras), names(eras)]
    );

    for era in eras.eras() {
        for epoch in [era.first_epoch.minus(1), era.first_epoch] {
            let number = eras.in_era(eras.at(epoch)).era().number();
            assert!(eras.lanes_of(epoch).editions().committee.number <= number);
        }
    }
    believed
}

fn names(eras: &Genesis) -> Vec<Edition> {
    let eras = eras.eras().iter();
    eras.map(|it| it.membership.editions().committee).collect()
}

fn hash(handover: &Handover) -> Hash {
    match handover {
        Handover::Batch(signed) => signed.header.hash(),
        Handover::Rescue(signed) => signed.rescue.hash(),
    }
}

fn header(eras: &Genesis, epoch: u64) -> BatchHeader {
    let mut header = batches()[0].header().clone();
    header.epoch = Epoch(epoch);
    for (terms, epoch) in header.schedule.open.iter_mut().zip(epoch + 1..) {
        terms.epoch = Epoch(epoch);
        terms.editions = eras.at(terms.epoch).membership.editions();
    }
    header
}

fn handing_over(eras: &Genesis, epoch: u64) -> BatchHeader {
    let mut header = header(eras, epoch);
    header.handover = Some(Arc::new(GENESIS.council().clone()));
    header.schedule.open[2].editions.committee = Edition {
        number: eras.newest().number() + 1,
        hash: header.hash(),
    };
    header
}

fn batch(header: BatchHeader) -> Handover {
    Handover::Batch(sign(&GENESIS, header))
}

fn rescue(rescue: Rescue) -> Handover {
    let approve = |key| rescue.approve(&GENESIS, key);
    let signatures = KEYS.iter().map(approve).collect();
    Handover::Rescue(Arc::new(SignedRescue { rescue, signatures }))
}

fn sign(eras: &Genesis, header: BatchHeader) -> Arc<SignedHeader> {
    let (era, hash) = (&eras.at(header.epoch).membership, header.hash());
    let signatures = Quorum {
        signers: GENESIS.committee().everyone(),
        signatures: (KEYS.iter().map(|key| key.sign(era, Domain::Batch, &hash))).collect(),
    };
    Arc::new(SignedHeader { header, signatures })
}

/// The same handover, signed by every validator for a reader who knows these eras.
fn signed(eras: &Genesis, handover: Handover) -> Handover {
    match handover {
        Handover::Batch(it) => Handover::Batch(sign(eras, it.header.clone())),
        Handover::Rescue(it) => rescue(it.rescue.clone()),
    }
}

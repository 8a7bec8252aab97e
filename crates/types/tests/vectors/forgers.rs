//! More attempts to mislead a reader about rescues, which other languages need not repeat.

use tidemark_types::*;

use crate::chain::{Chain, keys};
use crate::rescues::{R, Reader, doctored};

#[test]
fn a_retired_committee_cannot_undo_later_eras_without_the_log() {
    let (mut chain, mut forged) = (Chain::new(), Chain::new());
    let handovers = [10, 20].map(|epoch| Handover::Batch(chain.hand_over(epoch)));
    let rescue = forged.rescue_after(5);
    let next = Handover::Batch(forged.clone().hand_over(30));
    let again = forged.clone().rescue_after(6);
    (Reader::new().log_tells(&handovers.each_ref()))
        .other_tells(&[&rescue], Some(forged.batch(99)))
        .other_tells(&[&rescue, &next], None)
        .other_tells(&[&rescue, &again], None)
        .knows(&[(1, 13), (2, 23)]);
}

#[test]
fn a_retired_committee_cannot_rescue_a_later_era_even_through_the_log() {
    let mut chain = Chain::new();
    let handover = Handover::Batch(chain.hand_over(10));
    for last in [None, Some(chain.header(5)), Some(chain.header(50))] {
        let rescue = Rescue::after(&chain.0, last);
        let retired = keys(chain.0.council()).into_iter();
        let signatures = retired.map(|it| rescue.approve(&chain.0, &it)).collect();
        let forged = Handover::Rescue(SignedRescue { rescue, signatures }.into());
        (Reader::new().log_tells(&[&handover, &forged])).knows(&[(1, 13)]);
    }
}

#[test]
fn nothing_from_before_a_rescue_can_undo_it() {
    let (old, mut chain) = (Chain::new(), Chain::new());
    let rescue = chain.rescue_after(9);
    let outranking = old.approved(Rescue {
        era: 2 * R,
        ..Rescue::after(&old.0, Some(old.header(3)))
    });
    (Reader::new().log_tells(&[&rescue]))
        .log_tells(&[&Handover::Rescue(outranking.into())])
        .log_tells(&[&Handover::Batch(old.clone().hand_over(5))])
        .log_tells(&[&Handover::Batch(old.clone().hand_over(50))])
        .knows(&[(R, 10)]);
}

#[test]
fn a_rescue_that_the_log_did_not_take_is_proved_by_nothing_that_honest_keys_signed() {
    let (mut chain, mut rival) = (Chain::new(), Chain::new());
    let (taken, not_taken) = (chain.rescue_after(9), rival.rescue_after(8));
    let replaced = Handover::Batch(Chain::new().hand_over(10));
    let handover = Handover::Batch(chain.clone().hand_over(20));
    let second = chain.clone().rescue_after(12);
    for next in [&not_taken, &taken, &replaced, &handover, &second] {
        (Reader::new().other_tells(&[&not_taken, next], Some(chain.batch(30)))).knows(&[]);
    }
}

#[test]
fn signatures_for_another_purpose_or_network_approve_no_rescue() {
    let mut chain = Chain::new();
    let rescue = chain.rescue_after(9);
    let mut charter = chain.0.charter().clone();
    charter.start_ms += 1;
    let other = Genesis::new(charter).unwrap();
    for (network, domain) in [(&chain.0, Domain::Amendment), (&other, Domain::Rescue)] {
        let forged = doctored(&rescue, |it| {
            let approve = |key: &SecretKey| Approval {
                key: key.public(),
                signature: key.sign(network, domain, &it.rescue.hash()),
            };
            it.signatures = keys(chain.0.council()).iter().map(approve).collect();
        });
        Reader::new().log_tells(&[&forged]).knows(&[]);
    }
}

#[test]
fn each_header_is_cut_at_the_first_rescue_that_came_after_its_era() {
    let (old, mut handed, mut once) = (Chain::new(), Chain::new(), Chain::new());
    let announced = handed.hand_over(10);
    once.rescue_after(9);
    let mut twice = once.clone();
    twice.rescue_after(19);
    let cases = [
        (old.header(9), None),
        (old.header(10), Some(10)),
        (old.header(25), Some(10)),
        (announced.header.clone(), Some(10)),
        (handed.header(15), Some(10)),
        (once.header(10), None),
        (once.header(19), None),
        (once.header(20), Some(20)),
        (twice.header(20), None),
    ];
    for (header, cut) in cases {
        assert_eq!(twice.0.replaced_from(&header), cut.map(Epoch), "{header:?}");
        assert_eq!(old.0.replaced_from(&header), None);
    }
}

#[test]
fn an_epoch_keeps_the_lanes_of_the_era_that_first_opened_it_through_any_rescues() {
    let mut chain = Chain::new();
    let mut last = chain.hand_over(10).header.clone();
    // After an outage, the epochs 13 to 19 are gaps.
    last.schedule.open[2].epoch = Epoch(20);
    for rescues in 1..=3 {
        chain.rescue(Some(last.clone()));
        let lanes = |epoch| chain.0.lanes_of(Epoch(epoch)).editions().committee.number;
        assert_eq!(
            [10, 11, 12, 20, 21].map(lanes),
            [0, 0, 0, 1, rescues * R + 1]
        );
    }
}

/// Even a quorum, with the log's help, must not be able to crash a reader.
#[test]
fn no_field_of_a_rescue_makes_a_reader_panic() {
    let edits: [fn(&mut Rescue, &mut BatchHeader); 9] = [
        |rescue, _| rescue.era = u64::MAX,
        |rescue, _| rescue.era = 0,
        |rescue, _| rescue.previous = Hash::ZERO,
        |_, last| last.epoch = Epoch(u64::MAX),
        |_, last| last.epoch = Epoch(0),
        |_, last| last.schedule.agreements = u64::MAX,
        |_, last| last.schedule.open.clear(),
        |_, last| last.schedule.open[0].epoch = Epoch(0),
        |_, last| last.schedule.open[2].epoch = Epoch(u64::MAX),
    ];
    let mut chain = Chain::new();
    chain.hand_over(10);
    for (edit, epoch) in edits.into_iter().flat_map(|it| [(it, 11), (it, 30)]) {
        let (mut rescue, mut last) = (Rescue::after(&chain.0, None), chain.header(epoch));
        edit(&mut rescue, &mut last);
        rescue.last = Some(last.clone());
        let signed = chain.approved(rescue);
        let _ = (signed.lacks(&chain.0), signed.rescue.eras(&chain.0));

        let mut reader = chain.0.clone();
        reader.believe(&[Handover::Rescue(signed.into())], Teller::Log);
        assert!(reader.eras().is_sorted_by(|a, b| a.number() < b.number()));
        for epoch in [0, 12, 31, u64::MAX].map(Epoch) {
            let _ = (reader.in_era(reader.at(epoch)), reader.lanes_of(epoch));
        }
        let _ = reader.last_restart().map(|it| it.schedule.newest());
        let _ = (
            reader.replaced_from(&last),
            chain.sign(last).verify(&reader),
        );
    }
}

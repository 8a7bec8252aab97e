//! Tests of the comparison of results with the votes that were sent.

use tidemark_types::RefusalCode;

use super::*;
use crate::audit::{ResultFigures, figures};

/// A vote of epoch 3 that was sent this far into it, and never got through.
fn lost(project: u32, submitter: u32, hash: Hash, ms: u64) -> Sent {
    Sent {
        outcome: SendOutcome::Refused(RefusalCode::NoQuorum),
        ..receipted(claim(3, project, submitter, hash), at(3, ms))
    }
}

/// The results that are wrong, wrong in ties and withheld, if these votes were sent too.
fn counts_with(sends: impl IntoIterator<Item = Sent>) -> [u64; 3] {
    let mut record = honest();
    record.sends.extend(sends);
    let figures = figures(&record);
    let counts = |it: ResultFigures| {
        [
            it.results_wrong,
            it.results_wrong_in_ties,
            it.results_withheld,
        ]
    };
    assert_eq!(
        counts(figures.clients_by_epoch[3].results),
        counts(figures.results)
    );
    counts(figures.results)
}

#[test]
fn a_hash_is_wrong_if_the_votes_that_were_kept_out_outvote_it_or_tie_with_it() {
    assert_eq!(counts_with([]), [0, 0, 0]);
    assert_eq!(counts_with([lost(0, 5, RED, 0)]), [0, 0, 0]);
    assert_eq!(counts_with([lost(0, 5, BLUE, 0)]), [1, 1, 0]);
    assert_eq!(
        counts_with([5, 6].map(|it| lost(0, it, BLUE, 0))),
        [1, 0, 0]
    );
}

#[test]
fn a_result_is_withheld_if_the_votes_that_were_sent_give_a_hash_and_the_batch_none() {
    assert_eq!(counts_with([lost(1, 5, RED, 0)]), [0, 0, 1]);
    assert_eq!(counts_with([lost(7, 5, RED, 0)]), [0, 0, 1]);
    assert_eq!(figures(&honest()).results.results_due, EPOCHS);
}

#[test]
fn a_lost_vote_weighs_only_if_it_really_left_a_quarter_of_an_epoch_before_the_cutoff() {
    assert_eq!(counts_with([lost(0, 5, BLUE, 750)]), [1, 1, 0]);
    assert_eq!(counts_with([lost(0, 5, BLUE, 751)]), [0, 0, 0]);
    let held_up = Sent {
        lateness_us: 1_000,
        ..lost(0, 5, BLUE, 750)
    };
    assert_eq!(counts_with([held_up]), [0, 0, 0]);
}

#[test]
fn a_later_vote_weighs_if_the_batch_counts_it() {
    let mut record = honest();
    (record.sends.iter_mut().filter(|it| it.claim.hash == RED)).for_each(|it| it.at_ms += 899);
    assert_eq!(figures(&record).results.results_wrong, 0);
}

#[test]
fn forgeries_repeats_and_votes_that_a_client_had_no_right_to_send_weigh_nothing() {
    let vote = lost(0, 5, BLUE, 0);
    let refused = |code, at_ms| Sent {
        outcome: SendOutcome::Refused(code),
        at_ms,
        ..vote
    };
    for sent in [
        Sent {
            forged: true,
            ..vote
        },
        lost(0, 2, BLUE, 0),
        refused(RefusalCode::NotAssigned, at(3, 0)),
        refused(RefusalCode::TooEarly, at(2, 999)),
    ] {
        assert_eq!(counts_with([sent]), [0, 0, 0], "{sent:?}");
    }
    assert_eq!(
        counts_with([refused(RefusalCode::TooEarly, at(3, 0))]),
        [1, 1, 0]
    );
}

#[test]
fn the_votes_of_a_void_epoch_are_not_on_time_and_its_results_are_withheld() {
    let mut record = honest();
    make_void(&mut record, 3);
    let figures = figures(&record);
    let row = &figures.clients_by_epoch[3];
    assert_eq!((row.on_time, row.results.results_withheld), (0, 1));
    assert_eq!(figures.all_clients.on_time_share, Some(0.9));
}

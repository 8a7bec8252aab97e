use tidemark_types::api::UpgradeStage;
use tidemark_types::{Epoch, Hash};

use super::*;
use crate::upgrade::contact::Look;
use crate::upgrade::contact::Reach::{self, All, Few, Quorum};

pub const EPOCH: u64 = 12_000;
/// An eighth into epoch 10.
pub const SWITCH: u64 = 121_500;
const AFTER_A_LONG_TRIAL: (u64, Step) = (60 * EPOCH, Step::Adopt);

fn program(version: &str, formats: &str) -> Program {
    let release = Release {
        version: version.into(),
        formats: formats.into(),
    };
    Program {
        release,
        hash: Hash::ZERO,
    }
}

pub fn old() -> Program {
    program("1", "a")
}

pub fn new() -> Program {
    program("2", "b")
}

fn planned(stage: Option<Stage>) -> Programs {
    let mut plan = Plan::new(new(), Epoch(10), 10 * EPOCH, EPOCH as u32);
    Programs {
        current: Some(old()),
        next: stage.map(|stage| {
            plan.stage = stage;
            plan
        }),
        ..Programs::default()
    }
}

fn look(ms: u64, reach: Reach, next: u64) -> Look {
    Look {
        ms,
        reach,
        epoch: Epoch(ms / EPOCH),
        next: Epoch(next),
    }
}

/// The step of a validator that is ready. `quorum` is since when it has had one, and its next epoch.
fn step(me: Program, now_ms: u64, quorum: Option<(u64, u64)>) -> Step {
    let mut contact = Contact::default();
    if let Some((ms, next)) = quorum {
        contact = Contact::new(false, ms);
        for ms in (ms..now_ms).step_by(500) {
            contact.note(look(ms, Quorum, next));
        }
        contact.note(look(now_ms, Quorum, next));
    }
    decide(&planned(Some(Stage::Ready)), &me.release, now_ms, contact)
}

fn ready() -> Programs {
    planned(Some(Stage::Ready))
}

/// Plays one run for up to 100 epochs, and returns when and how it ends. `sees` gives its reach and
/// its next epoch at each time.
fn run(
    programs: &mut Programs,
    me: Program,
    from_ms: u64,
    sees: impl Fn(u64) -> Option<(Reach, u64)>,
) -> Option<(u64, Step)> {
    let mut contact = Contact::new(false, from_ms);
    contact.peers_reach_all = true;
    (from_ms..from_ms + 100 * EPOCH)
        .step_by(500)
        .find_map(|ms| {
            let (reach, next) = sees(ms)?;
            contact.note(look(ms, reach, next));
            match decide(programs, &me.release, ms, contact) {
                Step::Stay => {}
                Step::Note(findings) => programs.next.as_mut()?.findings = findings,
                step => return Some((ms, step)),
            }
            None
        })
}

#[test]
fn an_installed_program_of_another_format_runs_only_once_it_is_ready_and_due() {
    let refused = Stage::Refused(String::new());
    for stage in [
        None,
        Some(Stage::Asked),
        Some(refused),
        Some(Stage::WentBack),
    ] {
        let step = decide(&planned(stage), &new().release, SWITCH, Contact::default());
        assert_eq!(step, Step::Run(old()));
    }
    assert_eq!(step(new(), SWITCH - 1, None), Step::Run(old()));
    assert_eq!(step(new(), SWITCH, None), Step::Stay);
}

#[test]
fn one_of_the_same_formats_takes_over_at_a_restart_unless_an_upgrade_is_ready() {
    let mended = program("1.1", "a").release;
    assert_eq!(
        decide(&planned(None), &mended, 0, Contact::default()),
        Step::Adopt
    );
    let ready = planned(Some(Stage::Ready));
    assert_eq!(
        decide(&ready, &mended, 0, Contact::default()),
        Step::Run(old())
    );
}

#[test]
fn so_does_one_that_differs_only_in_what_it_stores() {
    let stores_more = program("1.1", "a, more").release;
    let step = decide(&planned(None), &stores_more, 0, Contact::default());
    assert_eq!(step, Step::Adopt);
}

#[test]
fn and_one_that_mends_a_release_whose_upgrade_waits_for_an_absent_member() {
    let (mut programs, mended) = (ready(), program("2.1", "b"));
    let at_start = |it: &Programs| decide(it, &mended.release, SWITCH, Contact::default());
    assert_eq!(at_start(&programs), Step::Run(new()));
    run(&mut programs, new(), SWITCH, |ms| {
        Some((Quorum, ms / EPOCH))
    });
    assert_eq!(at_start(&programs), Step::Adopt);
    programs.adopt(mended.clone());
    assert_eq!(at_start(&programs), Step::Stay);
    // Nor does it end the plan that the current program renews its copy.
    programs.adopt(old());
    for (reach, step) in [(Few, Step::Run(old())), (All, Step::Adopt)] {
        let sees = |ms| Some((reach, ms / EPOCH));
        let end = run(&mut programs.clone(), mended.clone(), SWITCH, sees);
        assert_eq!(end.unwrap().1, step);
    }
    assert!(programs.adopt(mended.clone()));
    assert_eq!(at_start(&programs), Step::Stay);
}

#[test]
fn but_not_one_whose_plan_was_replaced_nor_one_whose_data_format_is_left_behind() {
    let (mut programs, withdrawn, later) = (
        planned(None),
        program("1.1", "a"),
        program("1.2", "a, more"),
    );
    for it in [&withdrawn, &later] {
        programs.schedule(Plan::new(it.clone(), Epoch(10), 10 * EPOCH, EPOCH as u32));
    }
    programs.adopt(later.clone());
    for installed in [withdrawn, old()] {
        assert_eq!(
            decide(&programs, &installed.release, 0, Contact::default()),
            Step::Run(later.clone())
        );
    }
}

#[test]
fn a_validator_switches_at_the_agreed_time_although_it_has_a_quorum() {
    assert_eq!(step(old(), SWITCH - 1, Some((0, 10))), Step::Stay);
    assert_eq!(step(old(), SWITCH, Some((0, 10))), Step::Run(new()));
}

#[test]
fn but_not_to_a_program_that_it_has_yet_to_check() {
    let asked = planned(Some(Stage::Asked));
    assert_eq!(
        decide(&asked, &old().release, SWITCH, Contact::default()),
        Step::Check
    );
}

#[test]
fn without_a_quorum_it_goes_back_after_an_epoch_and_later_tries_again() {
    assert_eq!(step(new(), SWITCH + EPOCH - 1, None), Step::Stay);
    assert_eq!(step(new(), SWITCH + EPOCH, None), Step::Run(old()));
    assert_eq!(step(old(), SWITCH + 2 * EPOCH - 1, None), Step::Stay);
    assert_eq!(step(old(), SWITCH + 2 * EPOCH, None), Step::Run(new()));
    assert_eq!(step(new(), SWITCH + 3 * EPOCH, None), Step::Run(old()));
}

#[test]
fn only_three_batches_from_after_it_linked_with_everyone_settle_the_matter() {
    for (me, from, step) in [(new(), 14, Step::Adopt), (old(), 11, Step::GiveUp)] {
        let end = run(&mut ready(), me, from * EPOCH + 2_000, |ms| {
            Some((All, ms / EPOCH))
        });
        assert_eq!(end, Some(((from + 3) * EPOCH, step)));
    }
}

#[test]
fn with_a_mere_quorum_it_stays_and_restarts_with_that_program_and_the_next_one_settles_at_last() {
    for (me, from, stage, end) in [
        (new(), 0, None, Some(AFTER_A_LONG_TRIAL)),
        (old(), 1, Some(UpgradeStage::WentBack), None),
    ] {
        let (mut programs, from) = (ready(), SWITCH + from * EPOCH);
        assert_eq!(
            run(&mut programs, me.clone(), from, |ms| Some((
                Quorum,
                ms / EPOCH
            ))),
            end
        );
        assert_eq!(programs.status(&me.release).map(|it| it.stage), stage);
        for epoch in 200..206 {
            assert_eq!(
                decide(&programs, &me.release, epoch * EPOCH, Contact::default()),
                Step::Stay
            );
        }
    }
}

#[test]
fn it_goes_back_when_that_quorum_ends_however_late() {
    let sees = |ms| {
        Some(if ms < 60 * EPOCH {
            (Quorum, ms / EPOCH)
        } else {
            (Few, 59)
        })
    };
    let end = run(&mut ready(), new(), SWITCH, sees);
    assert_eq!(end, Some((SWITCH + 51 * EPOCH, Step::Run(old()))));
}

/// On waking, its peers seem to be there for a moment, and it fetches what the other program has made.
#[test]
fn a_pause_settles_nothing() {
    for (me, other, from) in [(old(), new(), SWITCH - 9_000), (new(), old(), SWITCH)] {
        for wake in (SWITCH + EPOCH..SWITCH + 12 * EPOCH).step_by(3_000) {
            let sees = |ms| {
                let reach = if ms < wake + 1_500 { All } else { Few };
                (ms < from + 8_000 || ms >= wake).then_some((reach, ms / EPOCH))
            };
            let (ms, step) = run(&mut ready(), me.clone(), from, sees).unwrap();
            assert_eq!(step, Step::Run(other.clone()));
            assert!(
                ms <= wake + EPOCH + 2 * MEETING_MS,
                "{ms} after waking at {wake}"
            );
        }
    }
}

#[test]
fn one_that_was_down_at_the_switch_has_tried_both_programs_an_epoch_after_its_start() {
    for start in (SWITCH + 4 * EPOCH..SWITCH + 16 * EPOCH).step_by(500) {
        let is_new = ready().turn_at(start, 1) == Some(Side::Next);
        let (me, other) = if is_new {
            (new(), old())
        } else {
            (old(), new())
        };
        let (ms, step) = run(&mut ready(), me, start, |ms| Some((Few, ms / EPOCH))).unwrap();
        assert!(
            step == Step::Run(other) && ms <= start + EPOCH,
            "{ms} after {start}"
        );
    }
}

/// The switch is in an odd epoch, so that the two epochs after the first are both the current program's.
fn ready_in_an_odd_epoch() -> Programs {
    let mut programs = ready();
    programs.next.as_mut().unwrap().epoch = Epoch(11);
    programs
}

#[test]
fn liars_who_connect_in_the_new_format_and_never_vote_hold_it_for_two_epochs() {
    let end = run(&mut ready_in_an_odd_epoch(), new(), SWITCH, |_| {
        Some((Quorum, 10))
    });
    assert_eq!(end, Some((SWITCH + 2 * EPOCH, Step::Run(old()))));
}

#[test]
fn a_quorum_that_falters_neither_sends_it_back_at_once_nor_holds_it_longer() {
    let sees = |ms| Some((if ms == SWITCH + EPOCH { Few } else { Quorum }, 10));
    let end = run(&mut ready_in_an_odd_epoch(), new(), SWITCH, sees);
    assert_eq!(end, Some((SWITCH + 2 * EPOCH, Step::Run(old()))));
}

/// With a bare quorum, one slow peer breaks the contact. The others would stay, and lack this one.
#[test]
fn batches_keep_it_although_its_quorum_falters_at_each() {
    let sees = |ms| Some((if ms % EPOCH < 1_000 { Few } else { Quorum }, ms / EPOCH));
    assert_eq!(
        run(&mut ready(), new(), SWITCH, sees),
        Some(AFTER_A_LONG_TRIAL)
    );
}

/// It restarted during the trial, so a peer that did not may have settled.
#[test]
fn one_that_goes_back_late_in_a_long_trial_tries_the_next_program_again() {
    for (last, retries) in [(50, false), (59, true)] {
        let mut programs = ready();
        let sees = |ms| (ms < last * EPOCH + 1000).then_some((Quorum, ms / EPOCH));
        assert_eq!(run(&mut programs, new(), 40 * EPOCH, sees), None);
        assert_eq!(programs.next.unwrap().findings.retry_at.is_some(), retries);
    }
}

#[test]
fn the_next_program_settles_at_once_if_more_than_f_peers_have() {
    let mut contact = Contact::new(false, SWITCH);
    contact.note(look(SWITCH, Few, 10));
    let step = |contact| decide(&ready(), &new().release, SWITCH, contact);
    assert_eq!(step(contact), Step::Stay);
    contact.is_left_on_trial = true;
    assert_eq!(step(contact), Step::Adopt);
}

#[test]
fn a_clock_that_is_ahead_does_not_call_the_upgrade_off() {
    let mut contact = Contact::new(false, SWITCH + EPOCH);
    contact.peers_reach_all = true;
    for ms in (SWITCH + EPOCH..SWITCH + 4 * EPOCH).step_by(500) {
        let epoch = Epoch(ms / EPOCH - 6);
        contact.note(Look {
            epoch,
            ..look(ms, All, epoch.0)
        });
        assert_eq!(decide(&ready(), &old().release, ms, contact), Step::Stay);
    }
}

#[test]
fn the_record_keeps_the_form_that_other_releases_read() {
    let program = |version, formats| serde_json::json!({"release": {"version": version, "formats": formats}, "hash": "0".repeat(64)});
    let next = serde_json::json!({
        "program": program("2", "b"), "stage": "asked", "epoch": 10, "switch_ms": SWITCH, "epoch_ms": EPOCH
    });
    assert_eq!(
        serde_json::to_value(planned(Some(Stage::Asked))).unwrap(),
        serde_json::json!({"current": program("1", "a"), "next": next})
    );
}

/// The operator may cancel with either release, postpone, or schedule a third, at any moment.
#[test]
fn a_trial_whose_plan_is_no_longer_ready_goes_back_whatever_it_has_seen() {
    for me in [new(), program("1.1", "a")] {
        let asked = |program| Plan::new(program, Epoch(10), 10 * EPOCH, EPOCH as u32);
        let mut withdrawn = asked(me.clone());
        assert_eq!(withdrawn.withdraw(), Some(Epoch(10)));
        assert_eq!(withdrawn.withdraw(), None);
        let cases = [
            (Some(withdrawn), false),
            (Some(asked(me.clone())), false),
            (Some(asked(program("3", "a"))), true),
            (None, true),
        ];
        for (next, is_copy) in cases {
            let current = Some(old());
            let (programs, mut contact) = (
                Programs {
                    current,
                    next,
                    ..ready()
                },
                Contact::new(is_copy, 0),
            );
            contact.peers_reach_all = true;
            for now_ms in (SWITCH - EPOCH..SWITCH + 8 * EPOCH).step_by(500) {
                contact.note(look(
                    now_ms,
                    if now_ms > SWITCH { All } else { Few },
                    now_ms / EPOCH,
                ));
                let step = decide(&programs, &me.release, now_ms, contact);
                assert_eq!(step, Step::Run(old()), "{programs:?} at {now_ms}");
            }
        }
    }
}

#[test]
fn between_programs_that_speak_alike_it_gives_up_only_after_another_try() {
    let (next, sees) = (program("2", "a, more"), |ms| Some((All, ms / EPOCH)));
    for start in (SWITCH + EPOCH..SWITCH + 16 * EPOCH).step_by(1_500) {
        let mut programs = ready();
        programs.next.as_mut().unwrap().program = next.clone();
        if programs.turn_at(start, 1) == Some(Side::Next) {
            continue;
        }
        let (ms, step) = run(&mut programs, old(), start, sees).unwrap();
        assert_eq!(step, Step::Run(next.clone()), "from {start}");
        assert!(ms <= start + 7 * EPOCH, "{ms} after {start}");
        let shown = programs.status(&old().release).unwrap();
        assert_eq!(shown.stage, UpgradeStage::Ready);
        programs.leave(ms);
        let end = run(&mut programs.clone(), next.clone(), ms, sees).unwrap();
        assert_eq!(end.1, Step::Adopt, "from {start}");

        // If the next program crashes each time instead, the tries come to an end.
        let mut end = (ms, step);
        for _ in 0..3 {
            if end.1 != Step::GiveUp {
                let is_back = |it: &u64| programs.turn_at(*it, LONG_TURN) == Some(Side::Current);
                let back = (end.0..).step_by(500).find(is_back).unwrap();
                end = run(&mut programs, old(), back, sees).unwrap();
                programs.leave(end.0);
            }
        }
        assert_eq!(end.1, Step::GiveUp, "from {start}");
    }
}

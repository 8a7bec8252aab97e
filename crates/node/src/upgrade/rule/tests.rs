use super::*;

const EPOCH: u64 = 12_000;
/// An eighth into epoch 10.
const SWITCH: u64 = 121_500;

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

fn old() -> Program {
    program("1", "a")
}

fn new() -> Program {
    program("2", "b")
}

fn planned(stage: Option<Stage>) -> Programs {
    let plan = Plan::new(new(), Epoch(10), 10 * EPOCH, EPOCH as u32);
    Programs {
        current: Some(old()),
        next: stage.map(|stage| Plan { stage, ..plan }),
    }
}

/// The step of a validator that is ready. `quorum` is since when it has had one, and its next epoch.
fn step(me: Program, now_ms: u64, quorum: Option<(u64, u64)>) -> Step {
    let mut contact = Contact::default();
    if let Some((ms, next)) = quorum {
        contact.note(ms, true, Epoch(ms / EPOCH), Epoch(next));
    }
    decide(&planned(Some(Stage::Ready)), &me.release, now_ms, contact)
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
    assert_eq!(step(old(), SWITCH + 4 * EPOCH - 1, None), Step::Stay);
    assert_eq!(step(old(), SWITCH + 4 * EPOCH, None), Step::Run(new()));
    assert_eq!(step(new(), SWITCH + 7 * EPOCH, None), Step::Run(old()));
}

#[test]
fn only_a_batch_from_after_it_found_its_quorum_settles_the_matter() {
    let later = SWITCH + 4 * EPOCH;
    assert_eq!(step(new(), later, Some((later, 14))), Step::Stay);
    assert_eq!(step(new(), later + EPOCH, Some((later, 15))), Step::Adopt);
    let back = SWITCH + EPOCH;
    assert_eq!(step(old(), back, Some((back, 11))), Step::Stay);
    assert_eq!(step(old(), back + EPOCH, Some((back, 12))), Step::GiveUp);
}

#[test]
fn liars_who_connect_in_the_new_format_and_never_vote_hold_it_for_two_epochs() {
    let (idle, end) = (Some((SWITCH, 10)), SWITCH + 2 * EPOCH);
    assert_eq!(step(new(), end - 1, idle), Step::Stay);
    assert_eq!(step(new(), end, idle), Step::Run(old()));
}

#[test]
fn a_quorum_that_falters_neither_sends_it_back_at_once_nor_holds_it_longer() {
    let (ready, mut contact) = (planned(Some(Stage::Ready)), Contact::default());
    let mut look = |now_ms, has_quorum, next| {
        contact.note(now_ms, has_quorum, Epoch(now_ms / EPOCH), Epoch(next));
        decide(&ready, &new().release, now_ms, contact)
    };
    assert_eq!(look(SWITCH, true, 10), Step::Stay);
    assert_eq!(look(SWITCH + EPOCH, false, 10), Step::Stay);
    assert_eq!(look(SWITCH + EPOCH + 1, true, 11), Step::Stay);
    assert_eq!(look(SWITCH + 2 * EPOCH, true, 11), Step::Run(old()));
}

/// With a bare quorum, one slow peer breaks the contact. The others would stay, and lack this one.
#[test]
fn a_batch_with_its_own_digest_settles_the_matter_although_its_quorum_faltered() {
    let (ready, end) = (planned(Some(Stage::Ready)), SWITCH + 2 * EPOCH);
    let after = |had_quorum, own| {
        let mut contact = Contact::default();
        contact.note(SWITCH, had_quorum, Epoch(10), Epoch(10));
        contact.note(end, false, Epoch(12), Epoch(12));
        contact.note_own_digest(Epoch(own));
        decide(&ready, &new().release, end, contact)
    };
    assert_eq!(after(true, 10), Step::Adopt);
    assert_eq!(after(true, 9), Step::Run(old()));
    assert_eq!(after(false, 10), Step::Run(old()));
}

#[test]
fn a_clock_that_is_ahead_does_not_call_the_upgrade_off() {
    let now = SWITCH + 2 * EPOCH;
    let mut contact = Contact::default();
    contact.note(now - EPOCH, true, Epoch(5), Epoch(6));
    let ready = planned(Some(Stage::Ready));
    assert_eq!(decide(&ready, &old().release, now, contact), Step::Stay);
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
            let (programs, mut contact) = (Programs { current, next }, Contact::new(is_copy));
            for now_ms in (SWITCH - EPOCH..SWITCH + 8 * EPOCH).step_by(500) {
                let epoch = Epoch(now_ms / EPOCH);
                contact.note(now_ms, now_ms > SWITCH, epoch, epoch);
                let step = decide(&programs, &me.release, now_ms, contact);
                assert_eq!(step, Step::Run(old()), "{programs:?} at {now_ms}");
            }
        }
    }
}

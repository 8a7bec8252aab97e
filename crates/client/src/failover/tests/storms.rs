//! A crowd whose calls, handshakes and votes all take the validators' time, so that a storm can feed
//! itself. Add `--nocapture` to see each epoch's figures.

mod machine;
mod path;
mod voter;
mod world;

use self::world::{FAILURE, Fault, NEWER, OLDER, Scene};

const FREEZE: Scene = Scene {
    crowd: 300_000,
    played: 5_000,
    hardware: NEWER,
    fault: Fault::Freeze,
    epochs: 5,
    wave_ms: 2_600,
    seed: 1,
};

#[test]
fn when_eight_freeze_at_a_crest_only_their_clients_need_a_handshake_and_votes_still_count() {
    let waves = FREEZE.play();
    assert!(waves.iter().all(|it| it.receipted >= 0.999));
    assert!(waves[0].handshakes < 1.1 && waves[1].calls < 0.01);
    assert!(waves[FAILURE..].iter().map(|it| it.handshakes).sum::<f64>() < 0.5);
    assert!(waves[FAILURE..].iter().all(|it| it.calls < 0.6));
}

#[test]
fn a_crowd_of_400_000_is_counted_when_eight_freeze() {
    let waves = Scene {
        crowd: 400_000,
        ..FREEZE
    }
    .play();
    assert!(
        waves[..=FAILURE + 1]
            .iter()
            .all(|it| it.counted >= 0.999 && it.seconds() < 9.0)
    );
    assert!(waves[0].calls < 1.5);
}

#[test]
fn a_crowd_that_is_somewhat_too_large_loses_a_few_votes_and_does_not_collapse() {
    let waves = Scene {
        crowd: 400_000,
        wave_ms: 4_700,
        ..FREEZE
    }
    .play();
    assert!(waves.iter().any(|it| it.receipted < 0.999));
    assert!(waves.iter().all(|it| it.receipted > 0.9));
}

// Open bug: journal/one-call.md
#[test]
#[should_panic(expected = "the crowd collapsed")]
fn nor_does_one_that_is_an_eighth_larger() {
    let waves = Scene {
        crowd: 450_000,
        ..FREEZE
    }
    .play();
    let holds = waves.iter().all(|it| it.receipted > 0.9);
    assert!(holds, "the crowd collapsed");
}

#[test]
fn a_crowd_makes_few_calls_in_an_outage_and_is_counted_as_soon_as_that_is_over() {
    let waves = Scene {
        fault: Fault::Outage,
        epochs: FAILURE + 5,
        ..FREEZE
    }
    .play();
    let (outage, after) = waves[FAILURE..].split_at(3);
    assert!(outage.iter().all(|it| it.calls < 2.0));
    assert!(outage[1..].iter().all(|it| it.handshakes < 0.05));
    assert!(after.iter().all(|it| it.counted >= 0.999));
}

#[test]
#[ignore = "it only prints the runs of journal/storm-model.md"]
fn the_fields_runs() {
    for seed in 1..=4 {
        let usual = Scene { seed, ..FREEZE };
        let older = Scene {
            hardware: OLDER,
            ..usual
        };
        usual.play();
        older.play();
        Scene {
            crowd: 350_000,
            wave_ms: 4_700,
            ..usual
        }
        .play();
        Scene {
            crowd: 400_000,
            wave_ms: 1_400,
            ..usual
        }
        .play();
        Scene {
            fault: Fault::Outage,
            epochs: 9,
            ..older
        }
        .play();
    }
}

//! The benchmark's workloads in full, on 25 honest validators around the world.

use tidemark_lab::workload::Workload;
use tidemark_protocol::Channel;
use tidemark_sim::Scenario;
use tidemark_sim::liar::AttackPlan;
use tidemark_sim::scenario::{Blow, Choke, Harm};
use tidemark_types::ValidatorSet;

/// The load begins with the second of these epochs.
fn playing(workload: Workload, epochs: u64) -> Scenario {
    let honest = Scenario::full_scale(0, epochs, ValidatorSet::EMPTY, &AttackPlan::Mix);
    Scenario {
        workload: Some(workload),
        ..honest
    }
}

#[test]
fn the_busiest_lane_is_not_held_back_for_long_after_half_the_mesh_was_cut_off_from_it() {
    let (from, to) = (ValidatorSet(1), ValidatorSet(0xfff << 13));
    let choke = Choke {
        from,
        to,
        channel: Some(Channel::Bulk),
        delay_ms: None,
    };
    let blows = vec![Blow {
        span: 17_000..20_000,
        harm: Harm::Choke(choke),
    }];
    let outcome = Scenario {
        blows,
        calm_at: 20_000,
        ..playing(Workload::Quarry, 3)
    }
    .run();
    println!("{}, lags {:?}", outcome.pace, outcome.pace.lags_ms);
    assert_eq!(outcome.failures, []);
    assert!(outcome.pace.lags_ms[2] <= 550 && outcome.pace.last_moment.late == 0);
}

/// The benchmark's links have no limit, and the busiest lane's rush needs about 900 Mbit/s.
fn keeps_up_with(workload: Workload, last_moment: f64) {
    let outcome = Scenario {
        mbit_per_s: 10_000,
        ..playing(workload, 4)
    }
    .run();
    let pace = outcome.pace;
    println!("{pace}, lags {:?}", pace.lags_ms);
    assert_eq!(outcome.failures, []);
    assert_eq!((pace.in_good_time.late, pace.refused), (0, 0));
    assert!(pace.last_moment.on_time() >= last_moment);
    assert!(pace.worst_lag_ms() <= 900 && pace.receipt_p99_ms() <= 600);
}

#[test]
fn a_quarter_of_an_epoch_sent_in_its_last_200_ms_is_counted() {
    keeps_up_with(Workload::Cutoff, 0.97);
}

#[test]
fn half_of_an_epoch_sent_in_one_second_is_neither_refused_nor_late() {
    keeps_up_with(Workload::Burst, 0.95);
}

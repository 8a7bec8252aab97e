//! The benchmark's workloads in full, on 25 honest validators around the world.

use tidemark_lab::workload::Workload;
use tidemark_protocol::Channel;
use tidemark_sim::Scenario;
use tidemark_sim::liar::Plan;
use tidemark_sim::scenario::{Blow, Choke, Harm};
use tidemark_types::ValidatorSet;

/// The load begins with the second of these epochs.
fn playing(workload: Workload, epochs: u64) -> Scenario {
    let honest = Scenario::full_scale(0, epochs, ValidatorSet::EMPTY, &Plan::Mix);
    Scenario { workload: Some(workload), ..honest }
}

#[test]
fn the_busiest_lane_is_not_held_back_for_long_after_half_the_mesh_was_cut_off_from_it() {
    let (from, to) = (ValidatorSet(1), ValidatorSet(0xfff << 13));
    let choke = Choke { from, to, channel: Some(Channel::Bulk), delay_ms: None };
    let blows = vec![Blow { span: 17_000..20_000, harm: Harm::Choke(choke) }];
    let outcome = Scenario { blows, calm_at: 20_000, ..playing(Workload::Quarry, 3) }.run();
    println!("{}, lags {:?}", outcome.pace, outcome.pace.lags_ms);
    assert_eq!(outcome.failures, []);
    assert!(outcome.pace.lags_ms[2] <= 600 && outcome.pace.last_moment.late == 0);
}

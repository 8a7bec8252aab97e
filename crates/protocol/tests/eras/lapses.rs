//! A validator that stops serving for a moment takes up its work again.

use tidemark_protocol::{Horizon, Input};

use crate::world::World;

/// One validator is down, so the one that lapses is needed. It lapses as each of its jobs ends, in turn.
#[test]
fn no_job_is_lost_for_good_because_it_ended_while_its_validator_was_not_serving() {
    for jobs in 1..12 {
        let mut world = World::new();
        world.run_for(2);
        world.stop(&[3]);
        world.run_for(2);
        world.send(1, &[world.epoch()]);
        for _ in 0..jobs {
            world.tick();
            world.run_until(|it| {
                (it.hosts[0].inbox.iter()).any(|it| matches!(it.1, Input::Done(_)))
            });
        }
        for is_disputed in [true, false] {
            let mut horizon = Horizon::default();
            horizon.is_disputed = is_disputed;
            world.hosts[0].inbox.insert(0, (0, Input::Horizon(horizon)));
            world.tick();
        }
        world.assert_resumes(&[0, 1, 2]);
    }
}

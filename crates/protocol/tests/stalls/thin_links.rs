//! As in `full_lanes`, but on links that are far slower than operators are told to provide. Resuming
//! must then take little longer than one copy of the lanes does, and one more answer from each holder:
//! until more than f are late, a thin link looks like liars that do not answer.

use tidemark_protocol::Pull;

use crate::full_lanes::fill_while_away;
use crate::hauls::with_forks;
use crate::mesh::{Mesh, SUBMISSIONS_PER_TICK, TICK_MS};

/// The default `lane_submissions`.
const FULL: u32 = 200_000;

fn assert_resumes_at_the_links_speed(mut mesh: Mesh, slowness: i64) {
    let held = Vec::from_iter(mesh.hosts.values().map(|it| it.data.open_bytes()));
    let lacked = held.iter().max().unwrap() - held.iter().min().unwrap();
    let lacked = lacked / size_of::<tidemark_types::Submission>() as u64;
    let takes_ms = |count| count * TICK_MS / (SUBMISSIONS_PER_TICK / slowness) as u64;
    let copies = (mesh.hosts.len() - 1) * Pull::MOST_SUBMISSIONS;
    let (least_ms, most_ms) = (takes_ms(lacked), takes_ms(lacked * 9 / 8 + copies as u64));
    mesh.link_slowness = slowness;
    let (_, all_ms) = mesh.heal();
    println!("one copy takes {least_ms} ms");
    assert!(
        all_ms <= most_ms,
        "it took {all_ms} ms, and one copy takes {least_ms} ms"
    );
}

fn assert_resumes_after_lanes_of(length: u32, slowness: i64, interleaves: bool) {
    let mut mesh = Mesh::sound(25);
    fill_while_away(&mut mesh, length, 1);
    mesh.interleaves = interleaves;
    assert_resumes_at_the_links_speed(mesh, slowness);
}

#[test]
fn full_lanes_come_at_the_speed_of_a_fifth_of_the_usual_link() {
    assert_resumes_after_lanes_of(FULL, 5, false);
}

/// The senders share it, so each answer takes longer than an epoch.
#[test]
fn and_at_the_speed_of_a_twentieth() {
    assert_resumes_after_lanes_of(FULL, 20, true);
}

#[test]
fn lanes_that_are_too_short_to_be_hauled_come_at_the_speed_of_a_fiftieth() {
    assert_resumes_after_lanes_of(4000, 50, true);
}

#[test]
fn forks_of_one_lead_come_at_the_speed_of_a_twentieth() {
    let mut mesh = Mesh::sound(25);
    with_forks(&mut mesh, 1, FULL / 16);
    assert_resumes_at_the_links_speed(mesh, 20);
}

#[test]
fn liars_that_offer_their_lanes_and_never_supply_them_add_little_on_a_thin_link() {
    for size in [4, 7, 25] {
        let mut mesh = Mesh::sound(size);
        mesh.liars.starved = with_forks(&mut mesh, 1, FULL);
        assert_resumes_at_the_links_speed(mesh, 10);
    }
}

//! As in `full_lanes`, but the liars also do what they can to slow the fetching of their lanes.

use tidemark_types::{Hash, ValidatorSet};

use crate::liars::Liars;
use crate::mesh::{EPOCH_MS, Mesh, OPEN};

/// The default `lane_submissions`.
const FULL: u32 = 200_000;

/// Cuts so many validators off for three epochs, and returns them. Each is given another first parcel
/// of each liar's lane, so that the long lanes are forks to it. No honest lane has their submissions.
pub fn with_forks(mesh: &mut Mesh, away: usize, length: u32) -> ValidatorSet {
    let away: ValidatorSet = mesh.honest().iter().take(away).collect();
    let began_ms = mesh.now_ms;
    mesh.split(away);
    for epoch in OPEN {
        for lane in mesh.liars.members().iter() {
            let branch = mesh.liars.small_branch(epoch, lane, 1);
            mesh.liars.push(branch[0], away);
        }
    }
    mesh.liars.replays = mesh.sign(Hash([2; 32]));
    for epoch in OPEN {
        mesh.fill_lanes(epoch, mesh.honest() - away, length);
    }
    mesh.run_for(began_ms + 3 * EPOCH_MS - mesh.now_ms);
    (mesh.interleaves, mesh.liars.claim_to_hold) = (true, true);
    away
}

/// Checking them all would take one core 34 s.
#[test]
fn epochs_resume_in_time_on_two_cores_although_no_signature_in_the_full_lanes_is_known() {
    let mut mesh = Mesh::sound(25);
    with_forks(&mut mesh, 1, FULL);
    mesh.work_takes_time = true;
    mesh.assert_resumes();
}

#[test]
fn epochs_resume_in_time_although_liars_answer_with_the_start_of_each_lane() {
    let mut mesh = Mesh::sound(25);
    with_forks(&mut mesh, 1, FULL);
    mesh.liars.repeat_the_start = true;
    mesh.assert_resumes();
}

#[test]
fn epochs_resume_in_time_although_liars_answer_with_new_forks() {
    let mut mesh = Mesh::sound(25);
    with_forks(&mut mesh, 1, FULL);
    mesh.liars.mislead = true;
    mesh.work_takes_time = true;
    mesh.assert_resumes();
}

#[test]
fn epochs_resume_in_time_on_two_cores_although_eight_were_away_and_liars_trickle() {
    let mut mesh = Mesh::sound(25);
    mesh.liars.starved = with_forks(&mut mesh, 8, FULL);
    mesh.liars.trickle_ms = Some(190);
    mesh.work_takes_time = true;
    mesh.assert_resumes();
}

/// No certificate covers these, so every signature must be checked, but not in every copy.
#[test]
fn epochs_resume_in_time_on_two_cores_after_forks_of_one_lead() {
    let mut mesh = Mesh::sound(25);
    with_forks(&mut mesh, 1, FULL / 16);
    mesh.work_takes_time = true;
    mesh.assert_resumes();
}

#[test]
fn epochs_resume_in_time_after_forks_of_one_lead_although_liars_list_them_and_supply_others() {
    let mut mesh = Mesh::sound(25);
    let away = with_forks(&mut mesh, 8, FULL / 16);
    for epoch in OPEN {
        mesh.liars.list_filled_lanes(epoch, away);
    }
    (mesh.liars.mislead, mesh.work_takes_time) = (true, true);
    mesh.assert_resumes();
}

/// The nine honest holders get only 9/17 of each link, on which three epochs of full lanes take 26 s.
#[test]
fn epochs_resume_in_time_after_full_lanes_although_liars_flood_the_links_of_those_who_were_away() {
    let mut mesh = Mesh::sound(25);
    mesh.liars.flood = with_forks(&mut mesh, 8, FULL);
    mesh.work_takes_time = true;
    let (first_ms, all_ms) = mesh.heal();
    assert!(
        first_ms <= 2 * EPOCH_MS && all_ms <= 32_000,
        "worse than the known bug"
    );
    assert!(
        all_ms <= 2 * EPOCH_MS,
        "after the healing, it took {all_ms} ms"
    );
}

#[test]
fn small_meshes_resume_in_time_after_full_lanes_whatever_the_liars_do_to_the_hauls() {
    let tricks: [fn(&mut Liars, ValidatorSet); 5] = [
        |liars, away| liars.starved = away,
        |liars, away| (liars.starved, liars.trickle_ms) = (away, Some(190)),
        |liars, away| liars.flood = away,
        |liars, _| liars.repeat_the_start = true,
        |liars, _| liars.mislead = true,
    ];
    for (size, trick) in [4, 7]
        .into_iter()
        .flat_map(|size| tricks.map(|it| (size, it)))
    {
        let mut mesh = Mesh::sound(size);
        let faults = mesh.liars.members().len();
        let away = with_forks(&mut mesh, faults, FULL);
        trick(&mut mesh.liars, away);
        mesh.work_takes_time = true;
        mesh.assert_resumes();
    }
}

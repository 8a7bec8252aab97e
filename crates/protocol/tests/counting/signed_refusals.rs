//! Who signs that it can give no receipts, and what a client makes of the list.

use std::sync::LazyLock;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tidemark_protocol::Message;
use tidemark_types::api::{CompactReply, LARGE_CROWD, SignedRefusal};
use tidemark_types::{Cause, Hash, PublicKey, SecretKey, ValidatorSet, encode};

use crate::mesh::Mesh;
use crate::outages::EPOCH_MS;

const FIRST_FOUR: ValidatorSet = ValidatorSet(0b1111);

/// Validators with a large crowd's keys.
fn crowded(size: u8) -> Mesh {
    static KEYS: LazyLock<Vec<PublicKey>> = LazyLock::new(|| {
        let key = |number| SecretKey::from_seed(Hash::tagged("bystander", &number).0).public();
        (0..LARGE_CROWD).map(key).collect()
    });
    Mesh::with_bystanders(size, EPOCH_MS, &KEYS)
}

/// Cuts off the validators from `first` on.
fn split(mesh: &mut Mesh, first: usize) {
    let passes = move |(from, to)| (from < first) == (to < first);
    mesh.network = Box::new(move |now, ends, _| passes(ends).then_some(now));
}

/// The validators whose fresh refusals this one would show a client.
fn shown_by(mesh: &Mesh, host: usize) -> ValidatorSet {
    let fresh = mesh.now_ms.saturating_sub(2000)..=mesh.now_ms;
    SignedRefusal::signers(&mesh.status(host).refusals, &mesh.genesis, fresh)
}

/// Seven validators, of which those from `first` on have been cut off since the middle of epoch 1, for 2.4 s.
fn split_at(first: usize) -> Mesh {
    let mut mesh = crowded(7);
    mesh.run_to(1, 50);
    split(&mut mesh, first);
    mesh.run_to(1, 70);
    mesh
}

#[test]
fn nobody_signs_in_a_healthy_mesh_even_while_it_starts() {
    let mut mesh = crowded(7);
    mesh.network = Box::new(|now, (from, to), message| {
        assert!(!matches!(message, Message::Refusing(..)));
        Some(now + 20 * (from + to) as u64)
    });
    mesh.run_to(3, 0);
}

#[test]
fn a_minority_that_is_cut_off_speaks_only_for_itself() {
    let mesh = split_at(5);
    assert_eq!(shown_by(&mesh, 6), ValidatorSet(0b110_0000));
    assert!(mesh.status(0).refusals.is_empty());
}

#[test]
fn all_in_touch_sign_from_the_loss_of_the_quorum_until_an_epoch_is_open_again() {
    let mut mesh = split_at(4);
    assert!((0..4).all(|host| shown_by(&mesh, host) == FIRST_FOUR));
    mesh.run_to(7, 10);
    assert_eq!(shown_by(&mesh, 0), FIRST_FOUR);

    // The old epochs' agreements are slow, so the quorum is back long before epoch 7 opens.
    mesh.network = Box::new(|now, _, message| {
        Some(now + 500 * u64::from(matches!(message, Message::Ballot(..))))
    });
    mesh.run_to(7, 18);
    assert!(mesh.status(0).quorum && mesh.status(0).is_shut);
    assert_eq!(shown_by(&mesh, 0).len(), mesh.genesis.committee().quorum());

    mesh.network = Box::new(|now, _, _| Some(now));
    mesh.run_to(7, 60);
    assert!((0..7).all(|host| mesh.status(host).refusals.is_empty()));
}

#[test]
fn an_epoch_is_stopped_if_liars_could_show_its_last_clients_an_outage_that_is_over() {
    let cause = |mut mesh: Mesh, first, until| {
        mesh.run_to(1, 5);
        split(&mut mesh, first);
        mesh.run_to(1, until);
        split(&mut mesh, 0);
        mesh.run_to(3, 0);
        mesh.outcome(1).0
    };
    assert_eq!(cause(crowded(7), 4, 55), Some(Cause::Stopped));
    assert_eq!(cause(crowded(7), 4, 35), Some(Cause::Strained));
    assert_eq!(cause(Mesh::new(7, EPOCH_MS), 4, 55), Some(Cause::Strained));

    // A bare quorum is not stopped by one link's lapse.
    let mut bare = crowded(10);
    bare.run_to(0, 50);
    bare.stop(7..10);
    bare.run_to(1, 30);
    bare.network = Box::new(|now, ends, _| (ends != (1, 0)).then_some(now));
    bare.run_to(1, 55);
    assert!(!shown_by(&bare, 0).is_empty());
    split(&mut bare, 0);
    bare.run_to(3, 0);
    assert_eq!(bare.outcome(1).0, Some(Cause::Strained));
}

#[test]
fn the_epoch_after_it_is_calm() {
    let mut mesh = crowded(7);
    mesh.run_to(1, 5);
    split(&mut mesh, 4);
    mesh.run_to(1, 55);
    split(&mut mesh, 0);
    mesh.run_to(4, 0);
    let causes = [1, 2].map(|epoch| mesh.outcome(epoch).0);
    assert_eq!(causes, [Some(Cause::Stopped), None]);
}

#[test]
fn old_repeated_or_altered_refusals_add_no_signer() {
    let mesh = split_at(4);
    let (real, now) = (mesh.status(0).refusals, mesh.now_ms);
    let signers = |list: &[_], fresh| SignedRefusal::signers(list, &mesh.genesis, fresh);
    assert!(signers(&real, now + 1..=u64::MAX).is_empty());
    assert_eq!(signers(&real.repeat(9), 0..=now), FIRST_FOUR);

    let bare = encode(&CompactReply::default());
    assert_eq!(SignedRefusal::after_reply(&bare).unwrap().1, []);
    let bytes = [bare, encode(&real)].concat();
    assert_eq!(SignedRefusal::after_reply(&bytes).unwrap().1, real);
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..2000 {
        let mut bytes = bytes.clone();
        let at = random.random_range(0..bytes.len());
        match random.random_range(0..4) {
            0 => bytes.truncate(at),
            _ => bytes[at] ^= 1 << random.random_range(0..8),
        }
        if let Ok((_, list)) = SignedRefusal::after_reply(&bytes) {
            let intact = list.iter().filter(|it| real.contains(it));
            let intact: ValidatorSet = intact.map(|it| it.validator).collect();
            assert!(signers(&list, 0..=u64::MAX).is_subset(intact));
        }
    }
}

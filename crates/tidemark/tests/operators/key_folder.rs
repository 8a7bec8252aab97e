//! The shares beside a validator's key: who can read them, and who says so.
//!
//! If the tests run as root, each validator runs as another user, and its operator is root.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use crate::committee::{hold_ceremony, refuses, share_the_directory};
use crate::desk::{Desk, error_of, eventually};
use crate::network::{Network, get, whole_reply};

const SIGN: &str = "amend sign 1.json --ceremony next";

fn installed() -> Network {
    let network = Network::founded();
    share_the_directory(&network);
    network
        .operators
        .iter()
        .for_each(Desk::give_to_a_user_of_its_own);
    network
}

/// Drafts `1.json`, which gives the same four validators a new coin.
fn draft_a_new_coin(network: &Network) {
    hold_ceremony(&network.operators.each_ref());
    network
        .outsider
        .run("amend draft 1.json --ceremony ../ash/next");
}

/// These operators sign the outsider's `1.json` in turn.
fn pass_round<'a>(network: &Network, desks: impl IntoIterator<Item = &'a Desk>, line: &str) {
    for desk in desks {
        desk.write("1.json", network.outsider.read("1.json"));
        desk.run(line);
        network.outsider.write("1.json", desk.read("1.json"));
    }
}

/// Submits `1.json`, and waits until its era has a batch in the anchor log.
fn put_in_force(network: &Network, options: &str) {
    let reply = network
        .outsider
        .json(&format!("amend submit 1.json {options}"));
    let route = format!("/v1/batches/{}", reply["in_force"]);
    eventually("the new era has a batch", || {
        get(network.ports.anchor(), &route).is_some()
    });
}

fn set_mode(desk: &Desk, file: &str, mode: u32) {
    fs::set_permissions(desk.folder.join(file), Permissions::from_mode(mode)).unwrap();
}

/// Waits until a validator's reply on a route holds these words.
#[track_caller]
fn await_words(network: &Network, seat: usize, route: &str, words: &str) {
    eventually(&format!("{route} says {words}"), || {
        whole_reply(network.ports.api(seat), route).is_some_and(|it| it.contains(words))
    });
}

#[test]
fn shares_that_root_writes_take_validators_that_run_as_another_user_through_a_handover() {
    let network = installed();
    let _processes = network.start();
    draft_a_new_coin(&network);
    let [signers @ .., elm] = &network.operators;
    pass_round(&network, signers, SIGN);

    // One that does not sign is not benched, once it says that it has its share.
    elm.run("amend share --ceremony next");
    eventually("nobody would be benched", || {
        !network.outsider.run("amend show 1.json").contains("bench")
    });
    put_in_force(&network, "");
    for (seat, desk) in network.operators.iter().enumerate() {
        await_words(&network, seat, "/metrics", "tidemark_era 1");
        await_words(&network, seat, "/readyz", "200 OK");
        assert!(!network.log(desk).contains("WARN"), "{}", network.log(desk));
    }
}

#[test]
fn a_share_that_its_validator_cannot_read_is_named_is_not_signed_for_and_benches_it_openly() {
    let network = installed();
    let _processes = network.start();
    draft_a_new_coin(&network);
    let ([signers @ .., elm], outsider) = (&network.operators, &network.outsider);
    elm.run("amend share --ceremony next");
    let share = &elm.files_named("coin-")[0];
    set_mode(elm, share, 0);
    await_words(&network, 3, "/metrics", "tidemark_key_folder_faults 1");
    assert!(
        network
            .log(elm)
            .contains(&format!("{share}: Permission denied"))
    );
    elm.write("1.json", outsider.read("1.json"));
    refuses(elm, SIGN, "your validator has no share of that coin");

    pass_round(&network, signers, SIGN);
    let warning = "bench elm (has no share of that coin), so the next committee could bear 0 more \
                   faults, and not 1";
    assert!(outsider.run("amend show 1.json").contains(warning));
    refuses(outsider, "amend submit 1.json", warning);
    put_in_force(&network, "--allow-benching");
    await_words(&network, 3, "/v1/status", r#""state":"benched""#);
    await_words(
        &network,
        3,
        "/readyz",
        "is in the committee, but it has no share",
    );
    assert!(
        network
            .log(elm)
            .contains("cannot take its seat: it has no share")
    );
    assert!(
        outsider
            .run("status")
            .contains("elm cannot take its seat: it has no share")
    );

    set_mode(elm, share, 0o600);
    await_words(&network, 3, "/readyz", "200 OK");
    await_words(&network, 3, "/metrics", "tidemark_key_folder_faults 0");
}

#[test]
fn a_validator_that_is_down_and_has_not_signed_counts_as_benched() {
    let network = installed();
    let mut processes = network.start();
    draft_a_new_coin(&network);
    processes.pop();
    pass_round(&network, &network.operators[..3], SIGN);
    refuses(
        &network.outsider,
        "amend submit 1.json",
        "bench elm (has not signed, and does not answer)",
    );
}

#[test]
fn a_validator_starts_only_as_the_keys_owner_with_a_writable_key_folder_outside_its_data() {
    let network = installed();
    let ash = &network.operators[0];
    if ash.has_a_user_of_its_own() {
        ash.refuses("init --data-dir new", "run this as that user");
    }

    fs::copy(
        ash.folder.join("validator.key"),
        ash.folder.join("data/validator.key"),
    )
    .unwrap();
    ash.give_to_a_user_of_its_own();
    let error = error_of(&mut ash.service("validator --key data/validator.key"));
    assert!(error.contains("out of the data folder"), "{error}");

    set_mode(ash, ".", 0o500);
    let error = error_of(&mut ash.service("validator"));
    set_mode(ash, ".", 0o700);
    assert!(error.contains("must be able to write"), "{error}");
}

//! Tests of founding a network with the ceremony's commands.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};

use crate::desk::{Desk, contents};
use crate::network::{Network, terminate};

#[test]
fn strangers_found_a_mesh_that_keeps_a_promise_across_a_clean_stop_and_leaks_no_secret() {
    let network = Network::founded();
    for desk in &network.operators {
        assert_eq!(
            desk.json("genesis")["hash"],
            network.outsider.json("genesis")["hash"]
        );
    }

    let mut processes = network.start();
    network
        .outsider
        .run("submit --block-time NOW --key 0.key --project 1 --file mesh.json --out receipt.json");
    for process in &mut processes {
        assert!(terminate(process).success());
    }
    let _processes = network.start();
    assert_eq!(
        network.outsider.json("verify receipt.json --wait")["verdict"],
        "kept"
    );

    for desk in &network.operators {
        let log = network.log(desk);
        assert!(
            log.lines()
                .all(|line| serde_json::from_str::<serde_json::Value>(line).is_ok()),
            "{log}"
        );
        assert!(log.contains("stopping"), "{log}");
        for file in ["validator.key", "coin.share"] {
            let path = desk.folder.join(file);
            assert_eq!(
                fs::metadata(&path).unwrap().permissions().mode() & 0o777,
                0o600
            );
            let hex = desk.read(file);
            let hex = &hex[hex.len() - 65..][..64];
            let raw = hex.parse::<tidemark_types::Hash>().unwrap().0;
            for (other, bytes) in contents(desk.folder.parent().unwrap()) {
                let holds =
                    |secret: &[u8]| bytes.windows(secret.len()).any(|window| window == secret);
                assert!(
                    other == path || !(holds(&raw) || holds(hex.as_bytes())),
                    "{other:?} holds {path:?}"
                );
            }
        }
    }
}

/// The ceremony's folder comes from other operators, and an archive of it can hold links.
#[test]
fn a_link_in_the_ceremonys_folder_cannot_make_a_step_overwrite_the_key() {
    let network = Network::introduced();
    let ash = &network.operators[0];
    let (key, link) = (ash.read("validator.key"), "ceremony/ash.dealing");
    symlink("../validator.key", ash.folder.join(link)).unwrap();
    ash.run("ceremony deal");
    let is_kept = fs::read(ash.folder.join("validator.key")).unwrap() == key.as_bytes();
    assert!(is_kept, "the key was overwritten");
}

#[test]
fn a_step_names_who_is_missing_or_wrong_and_can_be_taken_again() {
    let network = Network::introduced();
    let [ash, birch, cedar, _] = &network.operators;
    for desk in [ash, birch, cedar] {
        desk.run("ceremony deal");
    }
    network.exchange();
    ash.refuses("ceremony accept", "error: elm's dealing is missing\n");

    network.everyone("ceremony deal");
    ash.write(
        "ceremony/cedar.dealing",
        fs::read(birch.folder.join("ceremony/birch.dealing")).unwrap(),
    );
    ash.refuses(
        "ceremony accept",
        "error: cedar's dealing is damaged, or was not signed by them\n",
    );

    network.exchange();
    network.everyone("ceremony accept");
}

#[test]
fn a_deleted_share_cannot_be_rebuilt_from_the_key_and_the_public_files() {
    let network = Network::founded();
    let ash = &network.operators[0];
    assert_eq!(ash.files_named(".secret"), [""; 0]);
    ash.run(&network.finish);
    fs::remove_file(ash.folder.join("coin.share")).unwrap();
    for line in [
        &network.finish,
        "amend share --ceremony ceremony",
        "ceremony card --name ash",
    ] {
        ash.refuses(line, "is gone");
    }
}

#[test]
fn a_founder_that_has_lost_its_share_is_told_what_to_do() {
    let network = Network::founded();
    let ash = &network.operators[0];
    fs::remove_file(ash.folder.join("coin.share")).unwrap();
    ash.refuses("init", "restore it from your backup");
}

#[test]
fn a_card_keeps_its_secret_when_repeated_and_each_ceremony_has_a_new_one() {
    let network = Network::introduced();
    let ash = &network.operators[0];
    let before = contents(&ash.folder);
    ash.run("ceremony card --name ash");
    assert!(before == contents(&ash.folder));

    ash.refuses("ceremony card --name ash --dir .", "your key is in it");
    ash.run("ceremony card --name ash --dir next");
    assert_ne!(ash.read("next/ash.card"), ash.read("ceremony/ash.card"));
    assert_eq!(ash.files_named(".secret").len(), 2);
}

#[test]
fn the_last_step_can_be_repeated_after_a_crash_at_any_point() {
    let network = Network::introduced();
    for step in ["ceremony deal", "ceremony accept", "ceremony close"] {
        network.everyone(step);
    }
    let ash = &network.operators[0];
    let secret_file = ash.files_named(".secret").remove(0);
    let secret = (&*secret_file, &*ash.read(&secret_file));
    ash.run(&network.finish);
    let (share, finished) = (ash.read("coin.share"), contents(&ash.folder));

    let unfinished = |length| ("coin.unfinished", &share[..length]);
    let whole = unfinished(share.len());
    for left in [&[secret, unfinished(10)][..], &[secret, whole], &[whole]] {
        fs::remove_file(ash.folder.join("coin.share")).unwrap();
        left.iter().for_each(|(file, text)| ash.write(file, text));
        ash.run(&network.finish);
        assert!(finished == contents(&ash.folder));
    }
}

#[test]
fn a_card_or_a_genesis_that_a_kill_left_empty_is_written_again() {
    let network = Network::founded();
    let ash = &network.operators[0];
    let genesis = ash.read("genesis.json");
    ash.write("genesis.json", "");
    ash.run(&network.finish);
    assert_eq!(ash.read("genesis.json"), genesis);

    fs::create_dir(ash.folder.join("next")).unwrap();
    ash.write("next/ash.card", "");
    ash.run("ceremony card --name ash --dir next");
}

#[test]
fn each_hint_of_a_later_ceremony_keeps_to_its_folder() {
    let network = Network::founded();
    let ash = &network.operators[0];
    let hint = ash.run("ceremony card --name ash --dir next");
    assert!(hint.contains("ceremony deal --dir next"), "{hint}");

    let network = Network::introduced();
    for step in ["ceremony deal", "ceremony accept"] {
        network.everyone(step);
    }
    let ash = &network.operators[0];
    fs::rename(ash.folder.join("ceremony"), ash.folder.join("next")).unwrap();
    let hint = ash.run("ceremony close --dir next");
    assert!(hint.contains("amend share --ceremony next"), "{hint}");
}

#[test]
fn no_command_replaces_a_key_a_genesis_or_a_data_folder() {
    let network = Network::founded();
    let ash = &network.operators[0];
    ash.refuses("keygen validator.key", "already holds another secret");
    ash.refuses(
        &network.finish.replace("--projects 10", "--projects 11"),
        "already holds another genesis",
    );
    ash.refuses("init", "initialised or used already");
    ash.refuses("rescue sign rescue.json", "honoured only if");
}

#[test]
fn a_start_long_past_is_refused_unless_it_is_meant_or_the_network_exists() {
    let network = Network::introduced();
    for step in ["ceremony deal", "ceremony accept", "ceremony close"] {
        network.everyone(step);
    }
    let ash = &network.operators[0];
    let finish =
        "ceremony finish --submitters registry.txt --projects 1 --start 2020-01-01T00:00:00Z";
    ash.refuses(finish, "empty batches");
    ash.run(&format!("{finish} --allow-past-start"));
    ash.run(finish);
}

#[test]
fn layout_says_when_its_servers_will_listen_on_every_interface() {
    let root = tempfile::tempdir().unwrap();
    let desk = Desk::new(root.path(), "tester");
    let layout = "--hosts a,b,c,d --anchor e --scale 0.001";
    assert!(
        desk.run(&format!("layout open {layout}"))
            .contains("every network interface")
    );
    assert!(
        !desk
            .run(&format!("layout closed {layout} --listen 127.0.0.1"))
            .contains("interface")
    );
    for settings in [
        "closed/validator-0/validator.toml",
        "closed/anchor/anchor.toml",
    ] {
        assert!(!desk.read(settings).contains("0.0.0.0"));
    }
}

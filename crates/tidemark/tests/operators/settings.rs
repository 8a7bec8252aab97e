//! Tests of a validator's settings, and of what it says when they are wrong.

use std::fs;
use std::net::{TcpListener, UdpSocket};

use crate::committee::{prepare_newcomer, share_the_directory};
use crate::desk::{Desk, error_of, eventually};
use crate::network::{Network, get};

#[test]
fn each_mistake_gets_one_sentence_and_changes_nothing_on_disk() {
    let network = Network::founded();
    let ash = &network.operators[0];
    ash.write(
        "other.json",
        ash.read("genesis.json")
            .replace("\"projects\": 10", "\"projects\": 11"),
    );
    ash.write("typo.toml", "threads = 2\ndata-dir = 'data'");
    ash.write("appended.toml", "[peers]\ngateways = []");
    fs::create_dir(ash.folder.join("photos")).unwrap();
    ash.write("photos/cat.jpg", "the only copy");
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    let taken = taken.local_addr().unwrap();
    let taken_udp = UdpSocket::bind("127.0.0.1:0").unwrap();
    let taken_udp = taken_udp.local_addr().unwrap();

    let birch = "--key ../birch/validator.key --coin-share ../birch/coin.share";
    for (line, words) in [
        (
            "validator --genesis other.json",
            "belongs to another genesis",
        ),
        (
            "validator --genesis registry.txt",
            "registry.txt is not a valid genesis",
        ),
        ("validator --key ../outsider/0.key", "is not a validator's"),
        (
            "validator --coin-share ../birch/coin.share",
            "is not this validator's coin share",
        ),
        (&format!("validator {birch}"), "belongs to another key"),
        (
            "validator --data-dir photos",
            "is not in a format that this program knows",
        ),
        (
            "validator --peers oak=localhost:1",
            "no validator named oak",
        ),
        (
            "validator --config typo.toml",
            "line 2 of typo.toml is wrong: unknown field `data-dir`",
        ),
        (
            "validator --config appended.toml",
            "It is under `[peers]`: move it above",
        ),
        (
            &format!("validator --data-dir new --api-listen {taken}"),
            "free that port",
        ),
        (
            &format!("validator --data-dir new --peer-listen {taken_udp}"),
            "free that port",
        ),
        ("validator --peers birch=localhost:0", "host:port"),
        ("validator --peers birch=:7400", "host:port"),
        ("validator --tls-key validator.key", "TLS needs both"),
        (&format!("anchor --listen {taken}"), "free that port"),
        (
            "anchor --listen 127.0.0.1:0 --data-dir data",
            "is not in a format that this program knows",
        ),
    ] {
        ash.refuses(line, words);
    }
}

#[test]
fn a_switch_in_the_environment_takes_the_usual_words() {
    let root = tempfile::tempdir().unwrap();
    let desk = Desk::new(root.path(), "empty");
    for (line, name) in [
        ("validator", "TIDEMARK_LOG_JSON"),
        ("validator", "TIDEMARK_WITHOUT_ENTRIES"),
        ("anchor", "TIDEMARK_LOG_JSON"),
    ] {
        for value in ["1", "0", "yes", "True"] {
            let error = error_of(desk.command(line).env(name, value));
            assert!(error.contains("cannot read genesis.json"), "{error}");
        }
    }
}

#[test]
fn a_second_validator_cannot_use_a_data_folder() {
    let network = Network::founded();
    let ash = &network.operators[0];
    let _first = network.spawn(ash, "validator");
    eventually("the first is up", || {
        get(network.ports.api(0), "/livez").is_some()
    });
    let error =
        error_of(&mut ash.command("validator --peer-listen 127.0.0.1:0 --api-listen 127.0.0.1:0"));
    assert!(error.contains("is in use by another process"), "{error}");
}

#[test]
fn a_key_file_mistaken_for_another_file_is_not_quoted() {
    let network = Network::introduced();
    let ash = &network.operators[0];
    let secret = "abcdef0123456789".repeat(4);
    ash.write("secret.key", &secret);
    for line in [
        "validator --config secret.key",
        "validator --genesis secret.key",
    ] {
        assert!(!error_of(&mut ash.command(line)).contains(&secret[..16]));
    }
}

#[test]
fn flags_override_the_environment_which_overrides_the_file() {
    let network = Network::introduced();
    let outsider = &network.outsider;
    network.operators[0].write("local.toml", "genesis = 'from-file'");
    for role in ["validator", "anchor"] {
        let sought = |flags: &str, environment: &[(&str, &str)]| {
            let error = error_of(
                outsider
                    .command(&format!("{role} {flags}"))
                    .envs(environment.iter().copied()),
            );
            error
                .split([' ', ':'])
                .find(|word| word.contains("from-") || word.ends_with(".json"))
                .unwrap()
                .to_owned()
        };
        let environment = [("TIDEMARK_GENESIS", "from-environment")];
        assert_eq!(sought("", &[]), "genesis.json");
        assert_eq!(
            sought("--config ../ash/local.toml", &[]),
            "../ash/from-file"
        );
        assert_eq!(
            sought("--config ../ash/local.toml", &environment),
            "from-environment"
        );
        assert_eq!(
            sought(
                "--config ../ash/local.toml --genesis from-flag",
                &environment
            ),
            "from-flag"
        );
    }
}

#[test]
fn a_validator_with_the_wrong_genesis_says_what_to_check_even_if_it_calls_nobody() {
    let network = Network::founded();
    let [others @ .., last] = &network.in_genesis_order()[..] else {
        unreachable!()
    };
    let genesis = last.read("genesis.json");
    last.write(
        "other.json",
        genesis.replace("\"projects\": 10", "\"projects\": 11"),
    );
    let _others: Vec<_> = others
        .iter()
        .map(|desk| network.spawn(desk, "validator"))
        .collect();
    share_the_directory(&network);
    let fir = &prepare_newcomer(&network);
    let _newcomer = network.spawn(fir, "validator");
    eventually("the newcomer observes", || {
        network.log(fir).contains("Observing")
    });
    let _last = network.spawn(last, "validator --genesis other.json --data-dir other");

    eventually("it warns", || {
        network.log(last).contains("same genesis hash")
    });
    assert!(
        others
            .iter()
            .chain([&fir])
            .all(|desk| !network.log(desk).contains("cannot reach a quorum"))
    );
}

#[test]
fn a_second_process_with_a_validators_key_is_reported_and_a_move_is_not() {
    let network = Network::founded();
    let (victim, mut processes) = (network.in_genesis_order()[0], network.start());
    let seat = network
        .operators
        .iter()
        .position(|desk| desk.name == victim.name)
        .unwrap();
    let status = || String::from_utf8(network.outsider.attempt("status").stdout).unwrap();

    // Killed, it says no goodbye, so its peers still hold the connections from its old address.
    drop(processes.remove(1 + seat));
    let _moved = network.spawn(
        victim,
        &format!("validator --peer-listen {}", network.ports.peer(4)),
    );
    eventually("it is back", || {
        get(network.ports.api(seat), "/readyz").is_some()
    });
    assert!(!status().contains("WARNING"));

    let thief = Desk::new(victim.folder.parent().unwrap(), "thief");
    for file in [
        "genesis.json",
        "validator.key",
        "coin.share",
        "validator.toml",
    ] {
        thief.write(file, victim.read(file));
    }
    let _twin = network.spawn(
        &thief,
        "validator --peer-listen 127.0.0.1:0 --api-listen 127.0.0.1:0",
    );
    eventually("it warns", || {
        network
            .log(victim)
            .contains("another process is using our key")
    });
    let warning = format!(
        "WARNING: a second process has used the key of {}",
        victim.name
    );
    assert!(status().contains(&warning), "{}", status());
}

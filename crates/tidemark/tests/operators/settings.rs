use std::fs;
use std::net::{TcpListener, UdpSocket};

use crate::desk::{error_of, eventually};
use crate::network::{Network, get};

#[test]
fn each_mistake_gets_one_sentence_and_changes_nothing_on_disk() {
    let network = Network::founded();
    let ash = &network.operators[0];
    ash.write(
        "other.json",
        ash.read("genesis.json").replace("\"projects\": 10", "\"projects\": 11"),
    );
    ash.write("typo.toml", "threads = 2\ndata-dir = 'data'");
    fs::create_dir(ash.folder.join("photos")).unwrap();
    ash.write("photos/cat.jpg", "the only copy");
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    let taken = taken.local_addr().unwrap();
    let taken_udp = UdpSocket::bind("127.0.0.1:0").unwrap();
    let taken_udp = taken_udp.local_addr().unwrap();

    let birch = "--key ../birch/validator.key --coin-share ../birch/coin.share";
    for (line, words) in [
        ("validator --genesis other.json", "belongs to another genesis"),
        ("validator --genesis registry.txt", "registry.txt is not a valid genesis"),
        ("validator --key ../outsider/0.key", "is not a validator's"),
        ("validator --coin-share ../birch/coin.share", "is not this validator's coin share"),
        (&format!("validator {birch}"), "belongs to another key"),
        ("validator --data-dir photos", "is not in a format that this program knows"),
        ("validator --peers oak=localhost:1", "no validator named oak"),
        ("validator --config typo.toml", "line 2 of typo.toml is wrong: unknown field `data-dir`"),
        (&format!("validator --data-dir new --api-listen {taken}"), "free that port"),
        (&format!("validator --data-dir new --peer-listen {taken_udp}"), "free that port"),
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
fn a_second_validator_cannot_use_a_data_folder() {
    let network = Network::founded();
    let ash = &network.operators[0];
    let _first = network.spawn(ash, "validator");
    eventually("the first is up", || get(network.ports.api(0), "/livez").is_some());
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
    for line in ["validator --config secret.key", "validator --genesis secret.key"] {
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
                outsider.command(&format!("{role} {flags}")).envs(environment.iter().copied()),
            );
            error
                .split([' ', ':'])
                .find(|word| word.contains("from-") || word.ends_with(".json"))
                .unwrap()
                .to_owned()
        };
        let environment = [("TIDEMARK_GENESIS", "from-environment")];
        assert_eq!(sought("", &[]), "genesis.json");
        assert_eq!(sought("--config ../ash/local.toml", &[]), "../ash/from-file");
        assert_eq!(sought("--config ../ash/local.toml", &environment), "from-environment");
        assert_eq!(
            sought("--config ../ash/local.toml --genesis from-flag", &environment),
            "from-flag"
        );
    }
}

//! Settings that can never work are refused at once, and ordinary ones are not.

use std::fs;
use std::process::Command;

use tempfile::TempDir;

fn layout() -> TempDir {
    let folder = tempfile::tempdir().unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_tidemark"));
    command.args("layout mesh --anchor 127.0.0.1 --scale 0.001 --hosts".split(' '));
    let output = command
        .arg(["127.0.0.1"; 4].join(","))
        .current_dir(&folder)
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    folder
}

/// The error of a command of the first validator's operator, if it fails.
fn error(folder: &TempDir, line: &str, variables: &[(&str, &str)]) -> Option<String> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tidemark"));
    command
        .args(line.split(' '))
        .envs(variables.iter().copied());
    let output = command
        .current_dir(folder.path().join("mesh/validator-0"))
        .output()
        .unwrap();
    (!output.status.success()).then(|| String::from_utf8(output.stderr).unwrap())
}

#[test]
fn a_peers_ipv6_address_needs_brackets_and_a_port() {
    let folder = layout();
    assert_eq!(error(&folder, "init", &[]), None);
    let check = |address| {
        error(
            &folder,
            &format!("validator --check --peers validator-1={address}"),
            &[],
        )
    };
    for address in ["::1", "2001:db8::5:1", "[::1:7400", "me@host:7400"] {
        assert!(check(address).unwrap().contains("in brackets"));
    }
    for address in ["[::1]:7400", "ash_1.example.:7400"] {
        assert_eq!(check(address), None);
    }
}

#[test]
fn a_variable_that_is_set_but_empty_counts_as_unset() {
    let names = "CONFIG DATA_DIR KEEP_EPOCHS KEEP_PROGRAM DIRECTORY THREADS PEERS TLS_KEY TLS_CERTIFICATE LOG";
    let names = Vec::from_iter(names.split(' ').map(|it| format!("TIDEMARK_{it}")));
    let (folder, empty) = (
        layout(),
        Vec::from_iter(names.iter().map(|it| (it.as_str(), ""))),
    );
    assert_eq!(error(&folder, "init", &empty), None);
    assert_eq!(error(&folder, "validator --check", &empty), None);
    assert_eq!(error(&folder, "validator --check", &[]), None);
}

#[test]
fn no_network_begins_with_a_control_character_in_a_name() {
    let folder = layout();
    for file in
        ["mesh/genesis.json", "mesh/validator-0/validator.toml"].map(|it| folder.path().join(it))
    {
        let text = fs::read_to_string(&file)
            .unwrap()
            .replace("validator-1 =", "\"validator-1\" =");
        fs::write(file, text.replace("validator-1", "ash\\u001b[2J")).unwrap();
    }
    let said = error(&folder, "init", &[]).unwrap();
    assert!(
        said.contains("control character") && !said.contains('\x1b'),
        "{said}"
    );
}

#[test]
fn such_a_name_fails_the_check_of_a_genesis_but_keeps_nobody_out_of_an_old_network() {
    let folder = layout();
    let file = folder.path().join("mesh/genesis.json");
    let mut genesis: serde_json::Value = serde_json::from_slice(&fs::read(&file).unwrap()).unwrap();
    genesis["validators"][1]["name"] = "ash\n\u{1b}[2J".into();
    fs::write(&file, genesis.to_string()).unwrap();
    assert_eq!(error(&folder, "genesis ../genesis.json", &[]), None);
    assert_eq!(error(&folder, "keygen new.key", &[]), None);
    let config = folder.path().join("mesh/validator-0/validator.toml");
    let settings = fs::read_to_string(&config)
        .unwrap()
        .replace("newcomer = false\n", "");
    fs::write(config, format!("newcomer = true\n{settings}")).unwrap();
    assert_eq!(error(&folder, "init --key new.key", &[]), None);

    genesis["start_ms"] = 4_000_000_000_000u64.into();
    fs::write(&file, genesis.to_string()).unwrap();
    let said = error(&folder, "genesis ../genesis.json", &[]).expect("it passed");
    assert!(said.contains("cannot be a validator's name"), "{said}");
}

//! A command that succeeds has synced its secrets, however an earlier run ended.

use std::os::unix::fs::MetadataExt;
use std::process::Command;

use crate::desk::Desk;

/// Fails each sync of `first` in turn, and then runs `second`. The file and then its folder must have
/// been synced by the end.
fn is_synced_after_any_failure(first: &str, second: &str, file: &str) {
    let root = tempfile::tempdir().unwrap();
    let library = root.path().join("syncs.so");
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/operators/syncs.c");
    let mut compile = Command::new("cc");
    compile
        .args(["-shared", "-fPIC", source, "-o"])
        .arg(&library);
    assert!(compile.status().unwrap().success());
    for nth in 1.. {
        let desk = Desk::new(&root.path().join(nth.to_string()), "ash");
        let run = |line, fail: u32| {
            let mut command = desk.command(line);
            command
                .env("LD_PRELOAD", &library)
                .env("FAIL", fail.to_string());
            command.output().unwrap()
        };
        let failed = run(first, nth);
        if failed.status.success() {
            return assert!(nth > 2, "it made too few syncs");
        }
        let (again, file) = (run(second, 0), desk.folder.join(file));
        assert_eq!(again.status.success(), file.exists(), "{again:?}");
        if file.exists() {
            let syncs = String::from_utf8([failed.stderr, again.stderr].concat()).unwrap();
            let [bytes, name] = [&*file, file.parent().unwrap()].map(|path| {
                let about = path.metadata().unwrap();
                syncs.rfind(&format!("synced {} {}\n", about.dev(), about.ino()))
            });
            assert!(
                bytes.is_some() && bytes < name,
                "unsynced after failure {nth}"
            );
        }
    }
}

#[test]
fn a_fleets_key_is_synced_before_it_is_printed() {
    let keygen = "keygen keys/fleet --count 1";
    is_synced_after_any_failure(keygen, keygen, "keys/fleet/0.key");
}

#[test]
fn a_validators_key_is_synced_before_it_is_published() {
    for publish in [
        "keygen --show validator.key",
        "ceremony card --name ash",
        "ceremony enrol --name ash --peer localhost:1 --api http://localhost:2",
    ] {
        is_synced_after_any_failure("keygen validator.key", publish, "validator.key");
    }
}

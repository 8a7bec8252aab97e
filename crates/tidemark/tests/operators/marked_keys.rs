//! A key is published only if it is marked as public.

use tidemark_types::PublicKey;

use crate::desk::Desk;
use crate::wrong_answers::founded_with_a_registrar;

#[test]
fn no_command_publishes_an_old_key_file_that_is_also_a_valid_public_key() {
    let mut seeds = (0..=u8::MAX).map(|byte| PublicKey([byte; 32]));
    let old_file = seeds.find(PublicKey::could_be_generated).unwrap();
    let network = founded_with_a_registrar();
    let (outsider, _processes) = (&network.outsider, network.start());
    // The anchor log writes in the outsider's folder, where a refusal could not be seen to change nothing.
    let desk = Desk::new(outsider.folder.parent().unwrap(), "registrar");
    for file in ["mesh.json", "genesis.json", "registrar.key"] {
        std::fs::copy(outsider.folder.join(file), desk.folder.join(file)).unwrap();
    }
    desk.write("old.key", old_file.to_string());
    desk.write("add.txt", format!("add {old_file}"));
    desk.write("replace.txt", format!("replace 0 {old_file}"));
    let finish = "ceremony finish --projects 1 --start 2099-01-01T00:00:00Z";
    for line in [
        "registry apply add.txt --key registrar.key".into(),
        "registry apply replace.txt --key registrar.key".into(),
        format!("amend draft change.json --registrar {old_file}"),
        format!("{finish} --registrar {old_file}"),
        format!("{finish} --submitters old.key"),
    ] {
        desk.refuses(&line, "not marked as public");
    }

    // The way that the refusal offers works.
    let (marked, bare) = (
        desk.run("keygen --show old.key"),
        old_file.if_it_were_secret(),
    );
    assert_eq!(marked, format!("tidemark-public-{bare}\n"));
    desk.write("add.txt", format!("add {marked}"));
    desk.run("registry apply add.txt --dry-run");

    // No setting turns the rule off.
    desk.write("add.txt", format!("add {old_file}"));
    for flag in ["", " --unmarked-keys"] {
        let mut command = desk.command(&format!("registry apply add.txt --dry-run{flag}"));
        let output = command.env("TIDEMARK_UNMARKED_KEYS", "1").output().unwrap();
        assert!(!output.status.success(), "{output:?}");
    }
}

//! Files as editors save them: with a byte order mark, other line ends, or in UTF-16.

use crate::wrong_answers::founded_with_a_registrar;

pub fn saved_forms(text: &str) -> [Vec<u8>; 3] {
    let windows = format!("\u{feff}{}", text.replace('\n', "\r\n"));
    let wide = windows.encode_utf16().flat_map(u16::to_le_bytes).collect();
    [text.replace('\n', "\r").into(), wide, windows.into()]
}

#[test]
fn a_file_means_the_same_however_it_was_saved_and_one_without_orders_is_refused() {
    let network = founded_with_a_registrar();
    let (desk, _processes) = (&network.outsider, network.start());
    desk.run("submit --block-time NOW --key 0.key --project 0 --file mesh.json --out receipt.json");
    desk.write("orders.txt", "# This key has leaked.\nrevoke 1\n");
    let (ash, apply) = (&network.operators[0], "registry apply --dry-run");
    let sign = "submit --block-time NOW --sign-only --project 0 --file mesh.json --key";
    for (desk, file, command, words) in [
        (
            desk,
            "orders.txt",
            apply,
            "changes 0 projects and 1 submitters",
        ),
        (desk, "2.key", sign, r#""submitter":2"#),
        (
            desk,
            "mesh.json",
            "submit --block-time NOW --sign-only --project 0 --file 0.key --key 1.key --mesh",
            r#""submitter":1"#,
        ),
        (desk, "genesis.json", "genesis", "4 validators"),
        (
            desk,
            "receipt.json",
            "verify --json --offline genesis.json",
            "valid",
        ),
        (
            ash,
            "validator.toml",
            "init --data-dir scratch --config",
            "scratch",
        ),
    ] {
        for bytes in saved_forms(&desk.read(file)) {
            let _ = std::fs::remove_dir_all(desk.folder.join("scratch"));
            desk.write("saved", bytes);
            let printed = desk.run(&format!("{command} saved"));
            assert!(printed.contains(words), "{file}: {printed}");
        }
    }

    desk.write("orders.txt", "# This key has leaked. revoke 1\n");
    crate::committee::refuses(
        desk,
        "registry apply orders.txt --key registrar.key",
        "no orders",
    );
    desk.write("orders.txt", b"# Zo\xeb\nrevoke 1\n");
    crate::committee::refuses(
        desk,
        "registry apply orders.txt --key registrar.key",
        "UTF-8",
    );
    desk.write("keys.txt", "\n");
    let finish = "ceremony finish --submitters keys.txt --projects 1 --start 2099-01-01T00:00:00Z";
    crate::committee::refuses(desk, finish, "has no keys");
    let coloured = desk
        .read("genesis.json")
        .replace("birch", r"\u001b[32mbirch");
    desk.write("coloured.json", coloured);
    assert!(!desk.attempt("genesis coloured.json").stdout.contains(&0x1b));
}

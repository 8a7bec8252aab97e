//! A client's files, changed by hand. A vote then fails, or is the same vote: it never becomes another.

use std::time::{Duration, SystemTime};

use serde_json::{Value, json};

use crate::desk::{Desk, error_of};
use crate::network::Network;

/// The JSON pointer of each number, string and null in a value.
fn fields(value: &Value, at: &str) -> Vec<String> {
    match value {
        Value::Object(all) => (all.iter())
            .flat_map(|(name, it)| fields(it, &format!("{at}/{name}")))
            .collect(),
        Value::Array(all) => (all.iter().enumerate())
            .flat_map(|(place, it)| fields(it, &format!("{at}/{place}")))
            .collect(),
        _ => vec![at.into()],
    }
}

fn read(desk: &Desk, file: &str) -> Value {
    serde_json::from_str(&desk.read(file)).unwrap()
}

/// Writes `edited.json`, and an `edited-mesh.json` that names it.
fn write_edited(desk: &Desk, genesis: &Value) {
    let mut mesh = read(desk, "mesh.json");
    mesh["genesis"] = json!("edited.json");
    desk.write("edited-mesh.json", mesh.to_string());
    desk.write("edited.json", genesis.to_string());
}

const VOTE: &str =
    "submit --block-time NOW --key 0.key --project 0 --file 0.key --mesh edited-mesh.json";

#[test]
fn a_summary_with_any_field_edited_or_left_out_is_refused() {
    let network = Network::founded_with(SystemTime::now(), " --compute-time 4s");
    let desk = &network.outsider;
    desk.run("genesis --summary summary.json");
    let summary = read(desk, "summary.json");
    let key = read(desk, "genesis.json")["submitters"][0].clone();
    for field in fields(&summary, "") {
        let mut edited = summary.clone();
        let value = edited.pointer_mut(&field).unwrap();
        *value = value.as_u64().map_or(key.clone(), |it| json!(it + 1));
        write_edited(desk, &edited);
        for command in [VOTE, "genesis edited.json"] {
            desk.refuses(command, "changed after it was written");
        }

        let (parent, name) = field.rsplit_once('/').unwrap();
        let parent = edited.pointer_mut(parent).unwrap();
        parent.as_object_mut().unwrap().remove(name);
        write_edited(desk, &edited);
        // A null means the same when it is left out.
        let is_same = summary.pointer(&field).unwrap().is_null();
        assert_eq!(
            desk.attempt("genesis edited.json").status.success(),
            is_same,
            "{field}"
        );
    }
}

#[test]
fn a_summary_that_was_only_saved_again_is_the_same_summary() {
    let network = Network::founded();
    let desk = &network.outsider;
    let shown = desk.json("genesis --summary summary.json");
    let reordered = read(desk, "summary.json").to_string().replace(',', ",\n\t");
    for bytes in crate::saved_files::saved_forms(&reordered) {
        desk.write("summary.json", bytes);
        let read = desk.json("genesis summary.json");
        assert_eq!(read["summary_hash"], shown["summary_hash"]);
        desk.run("genesis --summary summary.json");
    }
    desk.refuses("genesis --summary mesh.json", "is not this summary");
    std::os::unix::fs::symlink("/dev/null", desk.folder.join("stdout")).unwrap();
    desk.refuses("genesis --summary stdout", "is not this summary");
}

#[test]
fn a_slip_in_a_summarys_json_is_not_blamed_on_its_hash() {
    let network = Network::founded();
    let desk = &network.outsider;
    desk.run("genesis --summary summary.json");
    desk.write(
        "slip.json",
        desk.read("summary.json").replace("\n}", ",\n}"),
    );
    desk.refuses("genesis slip.json", "trailing comma");
}

#[test]
fn a_vote_under_an_edited_genesis_gets_no_receipt() {
    let network = Network::founded();
    let (desk, _servers) = (&network.outsider, network.start());
    let genesis = read(desk, "genesis.json");
    let mut later = genesis.clone();
    later["limits"]["compute_ms"] = json!(1000);
    let mut swapped = genesis.clone();
    swapped["submitters"].as_array_mut().unwrap().swap(0, 1);
    for edited in [later, swapped] {
        write_edited(desk, &edited);
        let error = error_of(&mut desk.command(VOTE));
        assert!(error.contains("signature"), "{error}");
    }
    write_edited(desk, &genesis);
    desk.run(VOTE);
}

/// After the first epochs, a client believes refusals only beside a header that verifies.
#[test]
fn an_edited_genesis_is_named_as_the_cause_in_an_older_network() {
    let network = Network::founded_for(SystemTime::now() - Duration::from_secs(20));
    let (desk, _servers) = (&network.outsider, network.start());
    let mut genesis = read(desk, "genesis.json");
    genesis["projects"] = json!(11);
    write_edited(desk, &genesis);
    let error = error_of(&mut desk.command(VOTE));
    assert!(error.contains("have another genesis"), "{error}");
}

#[test]
fn a_server_that_gives_no_summary_is_named_as_such() {
    let network = Network::founded();
    let (desk, server) = (&network.outsider, network.ports.api(0));
    let _servers = network.start();
    let shown = desk.json("genesis");
    let hash = shown["summary_hash"].as_str().unwrap();
    let read = format!("batch --mesh http://{server}/v1 --network {hash}");
    // The anchor log writes in the outsider's folder.
    let reader = Desk::new(desk.folder.parent().unwrap(), "reader");
    reader.refuses(&read, "give the genesis's hash");
}

#[test]
fn no_command_prints_the_escape_codes_in_a_validators_name() {
    let network = Network::founded();
    let (desk, _servers) = (&network.outsider, network.start());
    let steering = r"\u001b[2J\u009b\r\nFORGED\u2028\u202e";
    desk.write(
        "genesis.json",
        desk.read("genesis.json").replace("birch", steering),
    );
    let mut by_name = read(desk, "mesh.json");
    let (others, url) = (
        ["ash", "cedar", "elm"],
        format!("http://{}", network.ports.api(0)),
    );
    by_name["validators"] = others.into_iter().map(|it| (it, url.clone())).collect();
    desk.write("by-name.json", by_name.to_string());
    let commands = [
        "genesis",
        "status",
        "status --mesh by-name.json",
        "registry show",
        "amend draft change.json --limit window=4",
    ];
    for command in commands {
        let output = desk.attempt(command);
        let printed = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        let steers = printed.contains(['\u{1b}', '\u{9b}', '\r', '\u{2028}', '\u{202e}']);
        assert!(
            !steers && !printed.contains("\nFORGED"),
            "{command}: {printed:?}"
        );
    }
}

//! A registrar of two keys in three, whose holders each work in a folder of their own.

use std::fs;
use std::time::SystemTime;

use serde_json::{Value, json};
use tidemark_lab::workload::registry;
use tidemark_types::files::{read_genesis, read_key};
use tidemark_types::{Approval, SignedAmendment};

use crate::desk::{Desk, eventually};
use crate::network::{Network, get};

/// Three people with a key each, and the flags that name all three keys.
fn holders(root: &tempfile::TempDir) -> ([Desk; 3], String) {
    let desks = ["ann", "bob", "cat"].map(|name| Desk::new(root.path(), name));
    let flag = |desk: &Desk| format!(" --registrar {}", desk.run("keygen my.key"));
    let flags = desks.iter().map(flag).collect();
    (desks, flags)
}

fn introduce<'a>(network: &Network, desks: impl IntoIterator<Item = &'a Desk>) {
    for desk in desks {
        for file in ["genesis.json", "mesh.json"] {
            desk.write(file, network.outsider.read(file));
        }
    }
}

/// Has a holder sign the outsider's draft, and send the copy back under the holder's name.
fn have_signed(network: &Network, holder: &Desk) -> String {
    holder.write("draft.json", network.outsider.read("draft.json"));
    let said = holder.run("registry sign draft.json --key my.key");
    let copy = format!("{}.json", holder.name);
    network.outsider.write(&copy, holder.read("draft.json"));
    said
}

#[test]
fn a_registrar_that_could_never_sign_or_needs_no_signature_is_refused() {
    let root = tempfile::tempdir().unwrap();
    let ([desk, ..], keys) = holders(&root);
    let finish = "ceremony finish --start 2027-03-01T12:00:00Z";
    for (flags, words) in [
        (keys.clone(), "--registrar-threshold"),
        (format!("{keys} --registrar-threshold 0"), "from 1 to"),
        (format!("{keys} --registrar-threshold 4"), "from 1 to"),
        (format!("{keys}{keys} --registrar-threshold 2"), "twice"),
    ] {
        desk.refuses(&format!("{finish}{flags}"), words);
    }
}

#[test]
fn two_holders_see_and_sign_a_change_and_nothing_less_is_taken() {
    let root = tempfile::tempdir().unwrap();
    let ([ann, bob, cat], keys) = &holders(&root);
    let flags = format!("{keys} --registrar-threshold 2");
    let network = Network::founded_with(SystemTime::now(), &flags);
    let (desk, _processes) = (&network.outsider, network.start());
    introduce(&network, [ann, bob, cat]);
    assert!(desk.run("genesis").contains("any 2 of the 3 keys"));

    ann.write("orders.txt", "revoke 0");
    ann.refuses("registry apply orders.txt --key my.key", "registry draft");
    ann.run("registry draft orders.txt other.json");
    desk.write("other.json", ann.read("other.json"));
    desk.write("orders.txt", "project near restricted\nrevoke 1");
    desk.run("registry draft orders.txt draft.json");
    crate::committee::refuses(desk, "registry sign draft.json --key 0.key", "may not sign");
    let review = desk.attempt("registry review draft.json");
    assert_eq!(review.status.code(), Some(1));
    let review = String::from_utf8(review.stdout).unwrap();
    for said in [
        review,
        have_signed(&network, ann),
        have_signed(&network, bob),
    ] {
        for line in [
            "+ Project 10 (near) is restricted",
            "- Submitter 1 has the key",
            "+ Submitter 1 has no key",
        ] {
            assert!(said.contains(line), "{said}");
        }
    }
    ann.refuses("registry sign draft.json --key my.key", "signed it already");
    crate::committee::refuses(
        desk,
        "registry submit ann.json ann.json",
        "1 of the 2 signatures",
    );
    crate::committee::refuses(desk, "registry submit ann.json other.json", "another draft");

    let [anns]: [SignedAmendment; 1] = serde_json::from_str(&desk.read("ann.json")).unwrap();
    let genesis = read_genesis(&desk.folder.join("genesis.json")).unwrap();
    let stranger = read_key(&desk.folder.join("0.key")).unwrap();
    let foreign = anns
        .amendment
        .clone()
        .sign(&genesis, [&stranger])
        .signatures[0];
    let key = read_key(&cat.folder.join("my.key")).unwrap().public();
    for (second, words) in [
        (anns.signatures[0], "twice"),
        (foreign, "may not sign"),
        (Approval { key, ..foreign }, "does not verify"),
    ] {
        let mut bad = anns.clone();
        bad.signatures.push(second);
        bob.write("bad.json", json!([bad]).to_string());
        bob.refuses("registry submit bad.json", words);
        bob.refuses("registry sign bad.json --key my.key", words);
    }

    desk.run("registry review ann.json bob.json");
    assert_eq!(desk.json("registry submit ann.json bob.json")["number"], 1);
    eventually("everyone can read the change", || {
        let has_it = |at| get(at, "/v1/submitters/1").is_some_and(|it| it.contains("null"));
        (0..4).all(|seat| has_it(network.ports.api(seat))) && has_it(network.ports.anchor())
    });
    let again = desk.run("registry submit ann.json bob.json");
    assert!(again.contains("applied already"), "{again}");
    ann.refuses("registry sign other.json --key my.key", "make it again");

    // A review for the record names those who signed, whatever else the file claims.
    let mut padded = anns.clone();
    (padded.signatures).extend([foreign, Approval { key, ..foreign }]);
    desk.write("padded.json", json!([padded]).to_string());
    let review = desk.json("registry review padded.json");
    assert_eq!(review["signed_by"], json!([anns.signatures[0].key]));
    assert_eq!(review["signatures_needed"], 0);
    let both = desk.json("registry review ann.json bob.json");
    assert_eq!(both["signed_by"].as_array().unwrap().len(), 2);
}

#[test]
fn a_draft_that_is_submitted_again_is_awaited_until_no_rescue_can_undo_it() {
    let root = tempfile::tempdir().unwrap();
    let ([ann, bob, _], keys) = &holders(&root);
    // The second run must have time to end within the epoch, or it could not end too soon.
    let mut network = Network::introduced();
    let flags = format!("--epoch-ms 6000{keys} --registrar-threshold 2");
    network.finish = network.finish.replace("--epoch-ms 2000", &flags);
    let network = network.found();
    let (desk, mut processes) = (&network.outsider, network.start());
    introduce(&network, [ann, bob]);
    desk.write("orders.txt", "revoke 1");
    desk.run("registry draft orders.txt draft.json");
    have_signed(&network, ann);
    have_signed(&network, bob);

    crate::network::terminate(&mut processes[0]);
    let in_force_in = || {
        let terms = |seat| {
            let latest = get(network.ports.api(seat), "/v1/batches/latest?results=false")?;
            let latest: Value = latest.parse().ok()?;
            let open = latest["batch"]["header"]["schedule"]["open"].as_array()?;
            let is_amended = |it: &&Value| it["editions"]["registry"]["number"] == 1;
            Some(open.iter().filter(is_amended).count())
        };
        (0..4).filter_map(terms).max()
    };
    let interrupted = network.spawn(desk, "registry submit ann.json bob.json");
    eventually("a batch applies it", || in_force_in() >= Some(1));
    drop(interrupted);
    desk.run("registry submit ann.json bob.json");
    assert!(in_force_in() >= Some(2), "that batch has no successor");
}

#[test]
fn a_network_moves_from_one_key_to_several_and_a_new_disk_gets_what_each_signed() {
    let root = tempfile::tempdir().unwrap();
    let (holders, keys) = &holders(&root);
    let ann = &holders[0];
    let alone = format!(" --registrar {}", ann.run("keygen --show my.key"));
    let network = Network::founded_with(SystemTime::now(), &alone);
    let (desk, mut processes) = (&network.outsider, network.start());
    introduce(&network, holders.iter().chain(&network.operators));
    ann.write("orders.txt", "project near restricted");
    ann.run("registry apply orders.txt --key my.key");

    desk.run(&format!("amend draft 1.json{keys} --registrar-threshold 2"));
    for operator in &network.operators {
        operator.write("1.json", desk.read("1.json"));
        eventually("its validator is ready to sign", || {
            let said = operator.attempt("amend sign 1.json").stdout;
            String::from_utf8_lossy(&said).contains("to any 2 of the 3 keys")
        });
        desk.write("1.json", operator.read("1.json"));
    }
    let first = &desk.json("amend submit 1.json --allow-benching")["in_force"];
    eventually("the new era has a batch", || {
        get(network.ports.anchor(), &format!("/v1/batches/{first}")).is_some()
    });
    ann.write("orders.txt", "revoke 0");
    ann.refuses("registry apply orders.txt --key my.key", "registry draft");

    // These fill one amendment to the brim, and need a second.
    let newcomers = registry(77, 25_000).into_iter();
    let orders = newcomers.map(|key| format!("add {} near\n", key.marked()));
    desk.write("orders.txt", String::from_iter(orders));
    let draft = desk.json("registry draft orders.txt draft.json");
    assert_eq!(draft["amendments"][1]["number"], 3);
    have_signed(&network, &holders[1]);
    desk.write("draft.json", desk.read("bob.json"));
    have_signed(&network, &holders[2]);
    // As if `submit` had been interrupted after the first.
    let whole: Value = desk.read("cat.json").parse().unwrap();
    desk.write("first.json", json!([whole[0]]).to_string());
    desk.run("registry submit first.json");
    desk.run("registry submit cat.json");

    let elm = &network.operators[3];
    crate::network::terminate(&mut processes[4]);
    fs::remove_dir_all(elm.folder.join("data")).unwrap();
    processes[4] = network.spawn(elm, "validator");
    for server in [network.ports.api(3), network.ports.anchor()] {
        eventually("it has the whole registry", || {
            let reply = get(server, "/v1/registry").and_then(|it| it.parse::<Value>().ok());
            reply.is_some_and(|it| it["submitters"] == 25_003 && it["registrar"]["threshold"] == 2)
        });
    }
}

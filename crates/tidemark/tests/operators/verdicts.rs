//! What the commands say of an amendment goes by the chain, and not by a note, a file or a clock.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use axum::routing::post;
use serde_json::{Value, json};
use tidemark_client::{Client, Directory, unix_ms};
use tidemark_types::Epoch;
use tidemark_types::files::read_genesis;

use crate::desk::{Desk, error_of, eventually};
use crate::network::{Network, get, stand_in};
use crate::wrong_answers::founded_with_a_registrar;

fn signed_draft(desk: &Desk, orders: &str, file: &str) -> Value {
    desk.write("drafted.txt", orders);
    desk.run(&format!("registry draft drafted.txt {file}"));
    desk.run(&format!("registry sign {file} --key registrar.key"));
    desk.read(file).parse::<Value>().unwrap()[0].take()
}

#[test]
fn nothing_that_was_signed_earlier_undoes_a_revocation_that_was_confirmed() {
    let network = founded_with_a_registrar();
    let (desk, _processes) = (&network.outsider, network.start());
    desk.write("copy.key", desk.read("registrar.key"));
    desk.write("orders.txt", "revoke 1");
    let mistake = format!("replace 1 {}", desk.run("keygen leaked.key"));
    for key in ["registrar.key", "copy.key"] {
        let revoke = format!("registry apply orders.txt --key {key}");
        desk.run(&revoke);
        signed_draft(desk, &mistake, &format!("{key}.json"));
        desk.run(&revoke);
        let error = error_of(&mut desk.command(&format!("registry submit {key}.json")));
        assert!(error.contains("does not follow"), "{error}");
    }
}

#[test]
fn a_draft_is_called_applied_just_when_the_chain_has_all_of_it() {
    let network = founded_with_a_registrar();
    let (desk, _processes) = (&network.outsider, network.start());
    let applied = signed_draft(desk, "revoke 0", "first.json");
    desk.run("registry submit first.json");
    let revocation = signed_draft(desk, "revoke 1", "second.json");
    desk.write("padded.json", json!([revocation, applied]).to_string());
    let error = error_of(&mut desk.command("registry submit padded.json"));
    assert!(error.contains("do not follow each other"), "{error}");
    desk.run("registry submit second.json");
    assert!(
        desk.run("registry submit first.json")
            .contains("applied already")
    );
}

#[test]
fn an_amendment_is_sent_again_to_validators_that_took_it_and_lost_it() {
    let network = founded_with_a_registrar();
    let (desk, _processes) = (&network.outsider, network.start());
    signed_draft(desk, "revoke 1", "draft.json");
    let (forgetful, copies) = (network.ports.api(5), Arc::new(AtomicUsize::new(0)));
    let counter = copies.clone();
    let take = async move |_: axum::body::Bytes| {
        counter.fetch_add(1, Relaxed);
        json!({ "hash": "0".repeat(64) }).to_string()
    };
    let routes = axum::Router::new().route("/{seat}/v1/amendments", post(take));
    let _server = stand_in(forgetful, routes);
    let mesh = (0..4).fold(desk.read("mesh.json"), |mesh, seat| {
        mesh.replace(
            &network.ports.api(seat).to_string(),
            &format!("{forgetful}/{seat}"),
        )
    });
    desk.write("forgetful.json", mesh);
    let _submit = network.spawn(desk, "registry submit draft.json --mesh forgetful.json");
    eventually("it is sent again", || copies.load(Relaxed) > 4);
}

#[test]
fn a_proposal_is_called_expired_only_once_an_anchored_batch_shows_it() {
    let network = Network::founded();
    let (ash, mut processes) = (&network.operators[0], network.start());
    ash.write("mesh.json", network.outsider.read("mesh.json"));
    eventually("the log has a batch", || {
        get(network.ports.anchor(), "/v1/batches/0").is_some()
    });
    processes.truncate(1);
    let propose = "amend propose --limit submitter_quota=9 --wait 0s --expires-in 1s --dir mail";
    let hash = ash.json(propose)["proposal"].take();
    let join = format!(
        "ceremony join mail --once --proposal {}",
        hash.as_str().unwrap()
    );
    let proposal: Value = ash.read("mail/proposal.json").parse().unwrap();
    let expires = Epoch(proposal["succession"]["expires"].as_u64().unwrap());
    let genesis = read_genesis(&ash.folder.join("genesis.json")).unwrap();
    eventually("its time is up", || genesis.epoch_at(unix_ms()) > expires);
    let output = ash.attempt(&join);
    assert_eq!(output.status.code(), Some(3), "{output:?}");

    processes.extend(
        network
            .operators
            .iter()
            .map(|it| network.spawn(it, "validator")),
    );
    eventually("it has expired", || {
        String::from_utf8_lossy(&ash.attempt(&join).stderr).contains("it expired with epoch")
    });
}

#[test]
fn a_server_that_is_listed_twice_vouches_for_the_registry_only_once() {
    let network = Network::founded();
    let (desk, mut processes) = (&network.outsider, network.start());
    eventually("the log has a batch", || {
        get(network.ports.anchor(), "/v1/batches/0").is_some()
    });
    processes.truncate(4);
    let liar = network.ports.api(5);
    let lie = async || json!({ "project": 3, "name": "near", "access": "open" }).to_string();
    let server = stand_in(
        liar,
        axum::Router::new().route("/v1/projects/near", axum::routing::get(lie)),
    );
    let mesh = desk
        .read("mesh.json")
        .replace(&network.ports.api(2).to_string(), &liar.to_string());
    desk.write(
        "twice.json",
        mesh.replace(&network.ports.api(3).to_string(), &format!("{liar}/")),
    );
    let client = Client::open(&Directory::load(&desk.folder.join("twice.json")).unwrap()).unwrap();
    let answer = server.block_on(client.project("near"));
    assert!(answer.is_err(), "{answer:?}");
}

#[test]
fn a_name_in_a_draft_cannot_steer_the_signers_terminal() {
    let network = Network::founded();
    let (ash, _processes) = (&network.operators[0], network.start());
    ash.write("mesh.json", network.outsider.read("mesh.json"));
    ash.run("amend draft 1.json --limit submitter_quota=9");
    let name = json!("\r\x1b[2KSigned.\n\u{9b}8m").to_string();
    ash.write("1.json", ash.read("1.json").replace("\"elm\"", &name));
    let error = error_of(&mut ash.command("amend sign 1.json"));
    assert!(
        error.contains("Signed.") && !error.trim_end().contains(char::is_control),
        "{error:?}"
    );
}

#[test]
fn without_the_anchor_log_no_command_claims_what_only_it_could_show() {
    let network = founded_with_a_registrar();
    let (desk, mut processes) = (&network.outsider, network.start());
    processes.remove(0);
    desk.write("orders.txt", "revoke 0");
    desk.run("registry apply orders.txt --key registrar.key");
    // Each batch opens one epoch, so a second epoch with the amendment shows that its batch has a successor.
    let has_a_successor = |seat| {
        let latest = get(network.ports.api(seat), "/v1/batches/latest").unwrap_or_default();
        let latest = latest.parse::<Value>().unwrap_or_default();
        let open = latest["batch"]["header"]["schedule"]["open"].as_array();
        let amended = |it: &&Value| it["editions"]["registry"]["number"] == 1;
        open.into_iter().flatten().filter(amended).count() > 1
    };
    assert!((0..4).any(has_a_successor), "the command returned too soon");

    desk.run("registry draft orders.txt old.json --expires-in 5s");
    desk.run("amend draft 1.json --no-registrar --expires-in 5s");
    let draft: Value = desk.read("1.json").parse().unwrap();
    let expires = Epoch(draft["amendment"]["expires"].as_u64().unwrap());
    let genesis = read_genesis(&desk.folder.join("genesis.json")).unwrap();
    eventually("its time is up", || genesis.epoch_at(unix_ms()) > expires);
    for line in [
        "registry review old.json",
        "registry submit old.json",
        "amend show 1.json",
        "amend submit 1.json",
    ] {
        let output = desk.attempt(line);
        assert!(!output.status.success(), "{output:?}");
        assert!(
            format!("{output:?}").contains("its time was up"),
            "{output:?}"
        );
    }
}

//! Whoever holds the signatures cannot put in office a committee that could not work.

use std::fs;

use serde_json::{Value, json};
use tidemark_client::{Error, Server, unix_ms};
use tidemark_types::files::{read_genesis, read_key};
use tidemark_types::{Change, SignedAmendment};

use crate::committee::{hold_ceremony, prepare_newcomer, share_the_directory};
use crate::desk::{Desk, error_of, eventually};
use crate::key_folder::{SIGN, draft_a_new_coin, draft_for_a_newcomer, pass_round, put_in_force};
use crate::network::{Network, get, stand_in, terminate};

#[tokio::test]
async fn validators_hold_back_a_handover_until_its_newcomers_are_back() {
    let network = Network::founded();
    share_the_directory(&network);
    let (desk, _processes) = (&network.outsider, network.start());
    let ([ash, birch, cedar, _], ports) = (&network.operators, &network.ports);
    let mut draft = "amend draft 1.json --ceremony ../ash/next".to_owned();
    let [fir, oak] = &[("fir", 4), ("oak", 5)].map(|(name, seat)| {
        let new = Desk::new(ash.folder.parent().unwrap(), name);
        let (peer, api) = (ports.peer(seat).to_string(), ports.api(seat).to_string());
        for file in ["genesis.json", "mesh.json"] {
            fs::copy(ash.folder.join(file), new.folder.join(file)).unwrap();
        }
        let settings = (ash.read("validator.toml"))
            .replace(&ports.peer(0).to_string(), &peer)
            .replace(&ports.api(0).to_string(), &api);
        new.write("validator.toml", format!("newcomer = true\n{settings}"));
        new.run("keygen validator.key");
        new.run("init");
        draft += &format!(" --address {name}={peer},http://{api}");
        new
    });
    let start = || [fir, oak].map(|it| network.spawn(it, "validator"));
    let newcomers = start();
    hold_ceremony(&[ash, birch, fir, oak]);
    desk.run(&draft);
    eventually("they answer", || {
        (4..6).all(|it| get(ports.api(it), "/v1/status").is_some())
    });
    pass_round(&network, [ash, birch, cedar, fir, oak], SIGN);
    drop(newcomers);

    assert_is_held_back(&network).await;
    let _newcomers = start();
    put_in_force(&network, "--allow-benching");
}

#[test]
fn validators_that_are_cut_off_or_run_another_release_are_not_counted_as_ready() {
    let network = Network::founded();
    share_the_directory(&network);
    let (desk, ports, _processes) = (&network.outsider, &network.ports, network.start());
    draft_a_new_coin(&network);
    pass_round(&network, &network.operators, SIGN);
    let cases = [
        ("state", "starting", "does not reach a quorum"),
        ("state", "no_quorum", "does not reach a quorum"),
        ("formats", "", "runs a release that cannot connect"),
        ("formats", "tidemark/0, validator 4", "runs a release"),
    ];
    for (field, value, words) in cases {
        let (mut mesh, mut routes) = (desk.read("mesh.json"), axum::Router::new());
        for seat in 2..4 {
            let (real, false_one) = (ports.api(seat), format!("{}/{seat}", ports.api(5)));
            let mut status: Value = get(real, "/v1/status").unwrap().parse().unwrap();
            status[field] = json!(value);
            let reply = axum::routing::get(status.to_string());
            routes = routes.route(&format!("/{seat}/v1/status"), reply);
            mesh = mesh.replace(&real.to_string(), &false_one);
        }
        let _server = stand_in(ports.api(5), routes);
        desk.write("other.json", mesh);
        let error = error_of(&mut desk.command("amend submit 1.json --mesh other.json"));
        assert!(
            error.contains(words) && error.contains("would have no quorum"),
            "{error}"
        );
    }
}

#[tokio::test]
async fn neither_a_command_nor_a_validator_goes_back_to_a_retired_coin() {
    let network = Network::founded();
    share_the_directory(&network);
    let (ash, _processes) = (&network.operators[0], network.start());
    draft_a_new_coin(&network);
    pass_round(&network, &network.operators, SIGN);
    put_in_force(&network, "");
    let refuses = |line| assert!(error_of(&mut ash.command(line)).contains("retired coin"));
    refuses("amend draft 2.json --ceremony ceremony");

    ash.run("amend draft 2.json --limit submitter_quota=9");
    let genesis = read_genesis(&ash.folder.join("genesis.json")).unwrap();
    let mut back: SignedAmendment = serde_json::from_str(&ash.read("2.json")).unwrap();
    back.amendment.change = Change::Committee(genesis.council().clone());
    ash.write("2.json", json!(back).to_string());
    refuses("amend sign 2.json --ceremony ceremony");

    let key = |it: &Desk| read_key(&it.folder.join("validator.key")).unwrap();
    let signed = (back.amendment).sign(&genesis, &network.operators.each_ref().map(key));
    let server = Server::at(&format!("http://{}", network.ports.api(0))).unwrap();
    let answer = loop {
        match server.hand_in(&signed).await {
            Err(Error::Problem(it)) if it.retry_after_ms.is_some() => {}
            answer => break answer,
        }
    };
    assert!(answer.unwrap_err().to_string().contains("retired coin"));
}

#[test]
fn a_new_key_in_an_old_key_folder_can_become_ready() {
    let network = Network::founded();
    share_the_directory(&network);
    let (elm, mut processes) = (&network.operators[3], network.start());
    eventually("it has recorded a batch", || {
        !elm.files_named(".final-before-").is_empty()
    });
    terminate(&mut processes[4]);
    fs::remove_dir_all(elm.folder.join("data")).unwrap();
    fs::remove_file(elm.folder.join("validator.key")).unwrap();
    elm.run("keygen validator.key");
    elm.write(
        "validator.toml",
        format!("newcomer = true\n{}", elm.read("validator.toml")),
    );
    elm.run("init");
    let _newcomer = network.spawn(elm, "validator");
    let status = || get(network.ports.api(3), "/v1/status").unwrap_or_default();
    eventually("it observes", || {
        status().contains(r#""state":"observing""#)
    });
}

/// Hands in the outsider's `1.json` as anyone could, and sees the mesh go on.
async fn assert_is_held_back(network: &Network) {
    let (desk, ports) = (&network.outsider, &network.ports);
    let server = Server::at(&format!("http://{}", ports.api(0))).unwrap();
    let signed = serde_json::from_str(&desk.read("1.json")).unwrap();
    server.hand_in(&signed).await.unwrap();
    let genesis = read_genesis(&desk.folder.join("genesis.json")).unwrap();
    let later = format!("/v1/batches/{}", genesis.epoch_at(unix_ms()).plus(6));
    eventually("the old committee has gone on", || {
        get(ports.anchor(), &later).is_some()
    });
}

#[tokio::test]
async fn a_founder_that_cannot_be_asked_and_has_not_signed_is_not_taken_to_have_its_share() {
    let network = Network::founded();
    let ([ash, birch, _, elm], _processes) = (&network.operators, network.start());
    // The founders have started without it, and so do not know each other's URLs.
    share_the_directory(&network);
    let fir = &prepare_newcomer(&network);
    let newcomer = draft_for_a_newcomer(&network, fir);
    eventually("it answers", || {
        get(network.ports.api(4), "/v1/status").is_some()
    });
    pass_round(&network, [ash, birch, elm, fir], SIGN);
    drop(newcomer);
    assert_is_held_back(&network).await;
    assert!(network.log(ash).contains("cedar cannot be asked"));

    let _newcomer = network.spawn(fir, "validator");
    put_in_force(&network, "--allow-benching");
}

//! Tests of the commands that submit, read and verify, against a running network.

use serde_json::Value;
use tidemark_types::Fate;

use crate::desk::{Desk, error_of, eventually};
use crate::network::{Network, get, terminate};

const CID: &str = "bafkreifzjut3te2nhyekklss27nh3k72ysco7y32koao5eei66wof36n5e";
const HEX: &str = "b94d27b9934d3e08a52e52d7da7dabfac484efe37a5380ee9088f7ace2efcde9";

#[test]
fn a_snapshotter_submits_reads_and_verifies_and_a_doctored_copy_fails() {
    let network = Network::founded();
    let (desk, _processes) = (&network.outsider, network.start());
    let printed = desk.run(&format!(
        "submit --block-time NOW --key 1.key --project 7 --hash {CID} --out receipt.json --wait"
    ));
    assert!(
        printed.contains(HEX) && printed.contains("Kept"),
        "{printed}"
    );

    let epoch = &desk.json("verify receipt.json")["epoch"];
    assert!(
        desk.run(&format!("batch {epoch}"))
            .contains("1 submissions")
    );
    desk.write("batch.json", desk.run(&format!("batch {epoch} --json")));
    desk.write(
        "result.json",
        desk.run(&format!("batch {epoch} --project 7 --json")),
    );
    for (file, field) in [
        ("receipt.json", "/submission/claim/project"),
        ("batch.json", "/batch/header/totals/late"),
        ("result.json", "/result/backers"),
    ] {
        assert!(
            desk.run(&format!("verify {file} --offline genesis.json"))
                .starts_with("Valid.")
        );
        let mut doctored: Value = serde_json::from_str(&desk.read(file)).unwrap();
        *doctored.pointer_mut(field).unwrap() = 9.into();
        desk.write("doctored.json", doctored.to_string());
        assert!(error_of(&mut desk.command("verify doctored.json")).contains("is not valid"));
    }

    let refusal = |line: &str| {
        error_of(&mut desk.command(&format!("submit --block-time NOW --hash {HEX} {line}")))
    };
    let kept = desk.read("receipt.json");
    assert!(refusal("--key 1.key --project 8 --out receipt.json").contains("exists"));
    assert_eq!(desk.read("receipt.json"), kept);
    assert!(refusal("--key 1.key --project 10").contains("no such project"));
    assert!(refusal("--key ../ash/validator.key --project 1").contains("not in the registry"));
    assert!(error_of(&mut desk.command("batch 1000000")).contains("not final yet"));
}

#[test]
fn a_file_is_the_same_vote_as_its_raw_identifier_and_not_as_its_qm_one_as_the_help_says() {
    const QM: &str = "Qmf412jQZiuVUtdgnB36FXFX7xg5V6KEbSJ4dpQuhkLyfD";
    let network = Network::founded();
    let (desk, _processes) = (&network.outsider, network.start());
    desk.write("snapshot", "hello world");
    let vote = |project: u32, content: &str| {
        let file = format!("receipt-{project}.json");
        desk.run(&format!(
            "submit --block-time NOW --key 1.key --project {project} {content} --out {file}"
        ));
        let receipt: Value = serde_json::from_str(&desk.read(&file)).unwrap();
        receipt.pointer("/submission/claim/hash").unwrap().clone()
    };
    assert_eq!(vote(1, "--file snapshot"), HEX);
    assert_eq!(vote(2, &format!("--hash {CID}")), HEX);
    assert_ne!(vote(3, &format!("--hash {QM}")), HEX);

    let help = desk.run("submit --help");
    let truth = "the same vote as its raw identifier (bafkrei…), but not as its Qm…";
    assert!(help.contains(truth), "{help}");
}

#[test]
fn a_promise_is_pending_until_the_anchor_log_has_its_batch() {
    let network = Network::founded();
    let (desk, mut processes) = (&network.outsider, network.start());
    terminate(&mut processes[0]);
    desk.run(&format!(
        "submit --block-time NOW --key 0.key --project 0 --hash {HEX} --out receipt.json"
    ));

    // An anchor log where no validator looks for it stays empty.
    let elsewhere = network.ports.api(4);
    let _empty = network.spawn(
        desk,
        &format!("anchor --listen {elsewhere} --data-dir empty"),
    );
    desk.write(
        "empty.json",
        desk.read("mesh.json")
            .replace(&network.ports.anchor().to_string(), &elsewhere.to_string()),
    );
    let _anchor = network.spawn(desk, "anchor");
    let verdict = || desk.attempt("verify receipt.json").stdout;
    eventually("it is kept", || {
        verdict().starts_with(b"Kept: the anchored batch")
    });
    assert_eq!(
        desk.attempt("verify receipt.json --mesh empty.json")
            .status
            .code(),
        Some(3)
    );
}

#[test]
fn a_receipt_is_verified_with_the_anchor_log_down_and_a_failed_submit_says_why() {
    let network = Network::founded();
    let (desk, mut processes) = (&network.outsider, network.start());
    terminate(&mut processes[0]);
    let submit = format!("submit --block-time NOW --key 0.key --project 0 --hash {HEX}");
    let waited = desk.run(&format!("{submit} --out receipt.json --wait"));
    let mut printed = String::new();
    // Validators differ a little in when they can settle the batch.
    eventually("it is no longer pending", || {
        let output = desk.attempt("verify receipt.json");
        assert!(matches!(output.status.code(), Some(0 | 3)), "{output:?}");
        printed = String::from_utf8(output.stdout).unwrap();
        output.status.success()
    });
    assert!(printed.starts_with("Kept"), "{printed}");
    for text in [waited, printed] {
        assert!(text.contains("could not be reached"), "{text}");
    }

    drop(processes);
    let error = error_of(&mut desk.command(&submit));
    assert!(error.contains("Connection refused"), "{error}");
}

#[test]
fn one_url_and_the_networks_hash_are_enough_and_another_hash_is_refused() {
    let network = Network::founded();
    let (desk, publisher) = (&network.outsider, &network.operators[0]);
    publisher.write("mesh.json", desk.read("mesh.json"));
    let config = publisher.read("validator.toml");
    publisher.write(
        "validator.toml",
        format!("directory = 'mesh.json'\n{config}"),
    );
    let _processes = network.start();

    let submit = |seat, hash: &str| {
        let mesh = format!("--mesh http://{} --network {hash}", network.ports.api(seat));
        format!("submit --block-time NOW --key 0.key --project 0 --hash {HEX} --wait {mesh}")
    };
    let genesis = desk.json("genesis");
    let hash = genesis["hash"].as_str().unwrap();
    assert!(
        desk.run(&submit(0, hash))
            .contains("Kept: the anchored batch")
    );
    assert!(error_of(&mut desk.command(&submit(0, HEX))).contains("does not serve the network"));
    assert!(error_of(&mut desk.command(&submit(1, hash))).contains("publishes no directory"));
}

#[test]
fn status_names_who_is_down_and_fails_without_a_quorum() {
    let network = Network::founded();
    let (desk, mut processes) = (&network.outsider, network.start());
    terminate(&mut processes[4]);
    let table = desk.run("status");
    assert!(
        table
            .lines()
            .any(|line| line.starts_with("elm") && line.contains("no answer")),
        "{table}"
    );
    assert!(table.contains("3 of 4 validators are ready"), "{table}");

    terminate(&mut processes[3]);
    assert_eq!(desk.attempt("status").status.code(), Some(1));
}

#[test]
fn the_proof_that_the_status_page_links_to_verifies_and_a_doctored_one_does_not() {
    let network = Network::founded();
    let (desk, _processes) = (&network.outsider, network.start());
    desk.run(&format!(
        "submit --block-time NOW --key 1.key --project 7 --hash {HEX} --out receipt.json --wait"
    ));
    let receipt: Value = serde_json::from_str(&desk.read("receipt.json")).unwrap();
    let epoch = receipt["submission"]["claim"]["epoch"].as_u64().unwrap();
    let proof = |epoch| {
        get(
            network.ports.api(0),
            &format!("/v1/submissions/{epoch}/7/1/{HEX}"),
        )
    };
    eventually("it has the batch", || {
        proof(epoch).is_some_and(|it| !it.contains("pending"))
    });

    desk.write("proof.json", proof(epoch).unwrap());
    let printed = desk.run("verify proof.json --offline genesis.json");
    assert!(
        printed.starts_with("Valid.") && printed.contains(HEX),
        "{printed}"
    );
    for (field, lie) in [
        ("/fate", Value::from("outvoted")),
        ("/claim/submitter", 2.into()),
    ] {
        let mut doctored: Value = serde_json::from_str(&desk.read("proof.json")).unwrap();
        *doctored.pointer_mut(field).unwrap() = lie;
        desk.write("doctored.json", doctored.to_string());
        assert!(error_of(&mut desk.command("verify doctored.json")).contains("is not valid"));
    }
    desk.write("future.json", proof(epoch + 1000).unwrap());
    assert_eq!(desk.attempt("verify future.json").status.code(), Some(3));
}

#[test]
fn sending_again_gives_a_listed_receipt_and_after_the_late_window_says_where_to_ask() {
    let network = Network::founded();
    let (desk, _processes) = (&network.outsider, network.start());
    let epoch = desk.json("status")["epoch"].as_u64().unwrap();
    let submit = format!("submit --key 1.key --project 7 --hash {HEX} --epoch {epoch}");
    desk.run(&format!("{submit} --wait"));
    eventually("the receipt is a listed one", || {
        desk.json(&submit)["kind"] == "listed"
    });

    eventually("it is too late", || !desk.attempt(&submit).status.success());
    let error = error_of(&mut desk.command(&submit));
    assert!(error.contains("GET /v1/submissions/{epoch}/"), "{error}");
    let fate = get(
        network.ports.api(0),
        &format!("/v1/submissions/{epoch}/7/1/{HEX}"),
    )
    .unwrap();
    // The first epoch has no results if the mesh started in its last quarter.
    let listed = ["backed", "late", "no_consensus"].map(|it| format!(r#""fate":"{it}""#));
    assert!(listed.iter().any(|it| fate.contains(it)), "{fate}");
}

#[test]
fn a_mesh_file_may_give_the_urls_by_name_and_says_whose_is_missing() {
    let network = Network::founded();
    let (desk, _processes) = (&network.outsider, network.start());
    let mut mesh: Value = serde_json::from_str(&desk.read("mesh.json")).unwrap();
    let url = |(seat, desk): (_, &Desk)| (desk.name, format!("http://{}", network.ports.api(seat)));
    mesh["validators"] = network.operators.iter().enumerate().map(url).collect();
    desk.write("mesh.json", mesh.to_string());
    // A validator passes `/readyz` while it is only `voting`, too.
    eventually("all four are ready", || desk.json("status")["ready"] == 4);

    mesh["validators"].as_object_mut().unwrap().remove("cedar");
    desk.write("mesh.json", mesh.to_string());
    assert!(error_of(&mut desk.command("status")).contains("no URL for the validator cedar"));
}

#[tokio::test]
async fn the_rust_clients_example_gets_a_receipt_and_learns_its_fate() {
    let network = Network::founded();
    let (folder, _processes) = (&network.outsider.folder, network.start());
    let (mesh, key) = (folder.join("mesh.json"), folder.join("0.key"));
    // The mesh may have started too late in the present epoch for that to have results.
    let next_epoch = std::time::SystemTime::now() + std::time::Duration::from_secs(2);
    let fate = crate::example::snapshot(&mesh, &key, next_epoch, b"my snapshot")
        .await
        .unwrap();
    // It is late if the epoch happened to end just then.
    assert!(matches!(fate, Fate::Backed | Fate::Late), "{fate:?}");
}

#[test]
fn offline_a_rescue_replaces_only_the_receipts_of_epochs_that_it_did_not_reopen() {
    let vectors: Value =
        serde_json::from_str(include_str!("../../../../docs/vectors.json")).unwrap();
    let (case, root) = (&vectors["rescues"][0], tempfile::tempdir().unwrap());
    let desk = Desk::new(root.path(), "reader");
    desk.write("genesis.json", vectors["genesis"][0]["value"].to_string());
    desk.write("log.json", case["told"][0]["handovers"].to_string());
    let verify = "verify receipt.json --offline genesis.json --handovers log.json";

    let shown = case["shown"].as_array().unwrap().iter();
    for shown in shown.filter(|it| it["receipt"].is_object()) {
        desk.write("receipt.json", shown["receipt"].to_string());
        let output = desk.attempt(&format!("{verify} --json"));
        let printed = serde_json::from_slice(&output.stdout).unwrap_or(Value::Null);
        let verdict = printed["verdict"].as_str().unwrap_or("invalid");
        assert_eq!(verdict, shown["verdict"]);
        assert_eq!(output.status.success(), verdict == "valid");
    }

    desk.write(
        "log.json",
        desk.read("log.json").replace("1000000", "2000000"),
    );
    desk.refuses(verify, "does not list this network's handovers");
}

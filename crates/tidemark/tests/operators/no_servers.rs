//! What the commands that read say when no server of their network answers.

use serde_json::Value;
use tidemark_types::files::read_genesis;

use crate::desk::{error_of, eventually};
use crate::network::{Network, get};

#[test]
fn a_read_that_no_server_answers_exits_with_3_and_a_mistake_with_1() {
    let network = Network::founded();
    let desk = &network.outsider;
    std::thread::scope(|scope| {
        for line in [
            "batch",
            "batch 0",
            "batch --project later",
            "registry show",
            "projects",
            "agreed 0",
            "score 0.key --from 0 --to 0",
        ] {
            scope.spawn(move || {
                let output = desk.attempt(line);
                assert_eq!(output.status.code(), Some(3), "{line}: {output:?}");
                desk.refuses(&format!("{line} --mesh missing.json"), "missing.json");
            });
        }
    });
}

#[test]
fn a_read_with_a_wrong_url_or_another_networks_genesis_exits_with_1() {
    let (other, network) = (Network::founded(), Network::founded());
    let (_running, desk) = (network.start(), &network.outsider);
    eventually("a batch", || desk.attempt("batch 0").status.success());
    // A server that has no batch yet says the same as one of any other network.
    let validators = (0..4).map(|seat| network.ports.api(seat));
    for server in validators.chain([network.ports.anchor()]) {
        eventually("every server has it", || {
            let status = get(server, "/v1/status").map_or(Value::Null, |it| it.parse().unwrap());
            status["next"].as_u64() > Some(0)
        });
    }
    let hash = read_genesis(&desk.folder.join("genesis.json"))
        .unwrap()
        .hash();
    let mesh: Value = serde_json::from_str(&desk.read("mesh.json")).unwrap();
    for path in ["", "/wrong"] {
        let log = mesh["anchor"].as_str().unwrap();
        error_of(&mut desk.command(&format!("batch --network {hash} --mesh {log}{path}")));
        // A liar could fail in the same way, and 1 would say that there is no such hash.
        let agreed = desk.attempt(&format!("agreed 0 --network {hash} --mesh {log}{path}"));
        assert_eq!(agreed.status.code(), Some(3), "{agreed:?}");
    }
    desk.write("genesis.json", other.outsider.read("genesis.json"));
    for line in ["batch 0", "registry show", "agreed 0"] {
        error_of(&mut desk.command(line));
    }
}

//! Clients go on finding the validators when those, or their URLs, change.

use serde_json::{Value, json};

use crate::committee::{prepare_newcomer, share_the_directory};
use crate::desk::{error_of, eventually};
use crate::key_folder::{SIGN, draft_for_a_newcomer, pass_round, put_in_force};
use crate::network::{Network, get};

#[test]
fn a_mesh_file_that_names_a_newcomer_needs_no_founder_and_no_log_to_find_it() {
    let network = Network::founded();
    share_the_directory(&network);
    let ([ash, birch, cedar, _], desk) = (&network.operators, &network.outsider);
    let (founders, fir) = (network.start(), &prepare_newcomer(&network));
    let _newcomer = draft_for_a_newcomer(&network, fir);
    let api = network.ports.api(4);
    eventually("fir answers", || get(api, "/v1/status").is_some());
    pass_round(&network, [ash, birch, cedar, fir], SIGN);
    put_in_force(&network, "");
    eventually("fir is ready", || get(api, "/readyz").is_some());
    drop(founders);

    let mut mesh: Value = desk.read("mesh.json").parse().unwrap();
    let url = |seat| format!("http://{}", network.ports.api(seat));
    mesh["validators"] = json!({ "ash": url(0), "birch": url(1), "cedar": url(2), "fir": url(4) });
    desk.write("mesh.json", mesh.to_string());
    eventually("the status lists fir, and not elm", || {
        let status = String::from_utf8(desk.attempt("status").stdout).unwrap();
        status.contains("fir") && !status.contains("elm")
    });
}

#[test]
fn more_than_f_validators_are_not_moved_to_urls_that_lead_nowhere() {
    let network = Network::founded();
    share_the_directory(&network);
    let (desk, ports, _processes) = (&network.outsider, &network.ports, network.start());
    let sign_with_slips = |slips| {
        _ = std::fs::remove_file(desk.folder.join("1.json"));
        let mut draft = "amend draft 1.json".to_owned();
        for (seat, operator) in network.operators.iter().enumerate() {
            let (name, peer, port) = (&operator.name, ports.peer(seat), ports.api(seat).port());
            let scheme = if seat < slips { "https" } else { "http" };
            draft += &format!(" --address {name}={peer},{scheme}://localhost:{port}");
        }
        desk.run(&draft);
        pass_round(&network, &network.operators, "amend sign 1.json");
    };
    let assert_two_are_refused = || {
        sign_with_slips(2);
        let error = error_of(&mut desk.command("amend submit 1.json"));
        assert!(error.contains("ash (does not answer at https:"), "{error}");
    };
    assert_two_are_refused();
    sign_with_slips(1);
    put_in_force(&network, "");
    assert_two_are_refused();
}

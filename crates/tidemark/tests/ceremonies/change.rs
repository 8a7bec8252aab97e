//! Changing a network that was founded by hand, with one command for each operator.

use serde_json::{Value, json};
use tidemark_lab::mesh::Tether;

use crate::company::{
    MAILBOX_SEAT, board_in, enrol, patiently, printed, spawn, succeeds, take_a_turn,
};
use crate::desk::{Desk, error_of};
use crate::network::{Network, get, terminate};

/// Writes an altered copy of the proposal in a desk's folder `mail`, to its folder `altered`.
fn alter(desk: &Desk, change: impl FnOnce(&mut Value)) {
    let mut proposal = serde_json::from_str(&desk.read("mail/proposal.json")).unwrap();
    change(&mut proposal);
    Desk::new(&desk.folder, "altered").write("proposal.json", proposal.to_string());
}

#[test]
fn a_proposer_can_put_no_other_text_where_an_address_belongs() {
    let network = Network::founded();
    let (ash, _servers) = (&network.operators[0], network.start());
    ash.write("mesh.json", network.outsider.read("mesh.json"));
    ash.run("amend propose --new-coin --dir mail");
    let reader = Desk::new(ash.folder.parent().unwrap(), "reader");
    let decoy = format!("127.0.0.1:1 and http://127.0.0.1:1{}", " ".repeat(400));
    let moved = json!([{ "name": "birch", "peer": decoy, "api": "http://127.0.0.1:2" }]);
    for (place, value, words) in [
        ("next/contacts", moved, "is not a HOST:PORT"),
        ("peers", json!({ decoy: "127.0.0.1:2" }), "is no validator"),
        ("urls", json!([]), "one URL for each founder"),
    ] {
        let place = format!("/succession/{place}");
        alter(ash, |it| *it.pointer_mut(&place).unwrap() = value);
        reader.refuses("ceremony show ../ash/altered", words);
    }
    alter(ash, |it| {
        let moved =
            json!([{ "name": "birch", "peer": "127.0.0.1:1", "api": "http://127.0.0.1:2" }]);
        it["succession"]["next"]["contacts"] = moved;
        it["succession"]["peers"] = json!({ "birch": "127.0.0.1:3" });
    });
    reader.refuses("ceremony show ../ash/altered", "gives birch two addresses");
}

#[test]
fn a_validator_is_replaced_while_an_operator_is_away_who_takes_its_seat_later() {
    let (network, tether) = (Network::founded(), Tether::new().unwrap());
    let ([ash, birch, cedar, elm], ports) = (&network.operators, &network.ports);
    let mut servers = network.start();
    let fir = &Desk::new(ash.folder.parent().unwrap(), "fir");
    enrol(fir, ports, 4, ash);
    ash.write("mesh.json", network.outsider.read("mesh.json"));
    let propose = |mailbox: &str, flags: &str| {
        let proposed = ash.json(&format!("amend propose {flags}"));
        format!(
            "ceremony join {mailbox} --proposal {}",
            proposed["proposal"].as_str().unwrap()
        )
    };
    let says =
        |seat, words| get(ports.api(seat), "/v1/status").is_some_and(|it| it.contains(words));

    let address = ports.api(MAILBOX_SEAT);
    let overtaken = propose("../ash/rival", "--new-coin --dir rival");
    let join = propose(
        &format!("http://{address}"),
        "--add fir.enrolment --remove elm --wait 0s --dir mail",
    );
    let _mailbox = spawn(
        &tether,
        &network.outsider,
        &format!("ceremony mailbox ../ash/mail --listen {address}"),
    );
    patiently("the mailbox answers", || {
        get(address, "/v1/ceremony").is_some()
    });
    let mut joins = [ash, birch, elm, fir].map(|desk| (desk, spawn(&tether, desk, &join)));

    // The newcomer approves only once its validator runs, on the settings that `join` wrote.
    let waiting = "Approvals: 3 of 5. Missing: cedar, fir.";
    patiently(waiting, || printed(fir).contains(waiting));
    fir.run("init");
    servers.push(network.spawn(fir, "validator"));
    for (desk, process) in &mut joins {
        succeeds(desk, process);
        assert!(printed(desk).contains("Applied. Era 1"));
    }

    patiently("cedar is benched", || says(2, "\"state\":\"benched\""));
    patiently("cedar is told what to run", || says(2, "ceremony join"));
    assert!(cedar.run(&join).contains("Applied. Era 1"));
    patiently("cedar votes", || get(ports.api(2), "/readyz").is_some());
    assert!(error_of(&mut birch.command(&overtaken)).contains("does not fit the network"));

    // The same terms were proposed twice, and the coin of the second ceremony is not the network's.
    alter(ash, |it| it["nonce"] = "0".repeat(64).into());
    let twin = board_in(&ash.folder.join("altered")).hash();
    let twin = format!("ceremony join ../ash/altered --proposal {twin}");
    for desk in [ash, birch, fir, ash, birch, ash, birch] {
        ash.run("ceremony mailbox altered --once");
        take_a_turn(desk, &twin);
    }
    assert!(error_of(&mut fir.command(&twin)).contains("does not fit the network"));

    // A change of limits needs no coin. Without birch, it needs the votes of both cedar and fir.
    terminate(&mut servers[2]);
    let join = propose("../ash/limit", "--limit submitter_quota=9 --dir limit");
    for (desk, mut process) in [ash, cedar, fir].map(|desk| (desk, spawn(&tether, desk, &join))) {
        succeeds(desk, &mut process);
        assert!(printed(desk).contains("Applied. Era 2"));
    }
}

#[test]
fn no_validator_is_given_the_address_of_a_founder_that_stays() {
    let network = Network::founded();
    let (ash, ports, _servers) = (&network.operators[0], &network.ports, network.start());
    ash.write("mesh.json", network.outsider.read("mesh.json"));
    let url = format!("--address birch=127.0.0.1:1,http://{}", ports.api(2));
    let peer = format!(
        "--address birch=localhost:{},http://127.0.0.1:1",
        ports.peer(2).port()
    );
    ash.run(&format!("amend draft 1.json {peer}"));
    for line in [
        format!("amend draft 2.json {url}"),
        format!("amend propose {url}"),
        "amend sign 1.json".into(),
    ] {
        let error = error_of(&mut ash.command(&line));
        assert!(
            error.contains("birch and cedar have the same address"),
            "{error}"
        );
    }
}

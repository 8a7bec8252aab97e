//! Joining from a folder in which something has been left.

use std::fs;

use crate::company::{Company, board_in, take_a_turn};
use crate::desk::Desk;

#[test]
fn what_an_earlier_founding_left_is_refused_before_a_card_is_sent() {
    let company = Company::propose(4, "");
    let (desk, join) = (&company.operators[0], company.join_by_hand());
    let mail = company.proposer.folder.join("mail");
    let mut charter = board_in(&mail).proposal().charter.clone();
    charter.coin = vec![1];
    let mesh = r#"{"genesis": "genesis.json", "validators": [], "anchor": "http://127.0.0.1:1"}"#;
    for (file, text) in [
        ("genesis.json", &*serde_json::to_string(&charter).unwrap()),
        ("coin.share", "00"),
        ("mesh.json", mesh),
    ] {
        desk.write(file, text);
        desk.refuses(&join, file);
        fs::remove_file(desk.folder.join(file)).unwrap();
    }
    assert_eq!(board_in(&mail).letters().count(), 0);

    desk.write(
        "validator.toml",
        "anchor = 'http://127.0.0.1:1'\n[peers]\nv01 = '127.0.0.1:2'",
    );
    let printed = take_a_turn(desk, &join);
    for name in ["v01", "the anchor log"] {
        assert!(
            printed.contains(&format!("keeps its address for {name}")),
            "{printed}"
        );
    }
}

#[test]
fn two_keys_in_one_folder_have_a_secret_each() {
    let company = Company::propose(4, "");
    let (desk, join) = (&company.operators[0], company.join_by_hand());
    desk.write("second.key", company.operators[1].read("validator.key"));
    take_a_turn(desk, &join);
    take_a_turn(desk, &format!("{join} --key second.key"));
    let secrets = desk.files_named(".secret");
    assert_eq!(secrets.len(), 2);
    assert!(secrets.iter().all(|it| it.contains(&company.proposal)));
}

#[test]
fn a_proposal_whose_hash_begins_like_an_earlier_ones_gets_its_own_folder() {
    let company = Company::propose(4, "");
    let (desk, _mailbox) = (&company.operators[0], company.start_mailbox("mail"));
    let earlier =
        (company.proposer.read("mail/proposal.json")).replace("\"projects\": 1", "\"projects\": 2");
    let taken = format!("ceremony-{:.8}", company.proposal);
    Desk::new(&desk.folder, taken.leak()).write("proposal.json", earlier);
    take_a_turn(desk, &company.join());
    let own = desk.folder.join(format!("ceremony-{}", company.proposal));
    assert_eq!(board_in(&own).letters().count(), 1);
}

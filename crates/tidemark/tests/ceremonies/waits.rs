//! `join` stays until its letters have arrived, however slowly, and says what it waits for.

use std::fs;
use std::io::{Read, Write, copy};
use std::net::{TcpListener, TcpStream};
use std::thread::{sleep, spawn};
use std::time::Duration;

use axum::routing::get;
use serde_json::Value;

use crate::company::{Company, take_a_turn};
use crate::desk::Desk;
use crate::network::{self, stand_in};

/// Four founders have dealt, and the first two have endorsed the mailbox's choice.
fn with_two_endorsements() -> (Company, Desk) {
    let company = Company::propose(4, "");
    let (all, join) = (&company.operators, company.join_by_hand());
    all.iter()
        .chain(all)
        .for_each(|it| drop(take_a_turn(it, &join)));
    company.proposer.run("ceremony mailbox mail --once");
    all[..2].iter().for_each(|it| drop(take_a_turn(it, &join)));
    let mail = Desk::new(&company.proposer.folder, "mail");
    (company, mail)
}

#[test]
fn a_founder_has_not_finished_while_the_others_lack_its_endorsement() {
    let (company, mail) = with_two_endorsements();
    let (last, mailbox) = (&company.operators[2], company.start_mailbox("mail"));
    let (address, proposal) = (company.mailbox(), &company.proposal);
    last.run(&format!(
        "ceremony carry http://{address} ceremony-{proposal:.8}"
    ));
    let index = network::get(address, "/v1/ceremony").unwrap();
    drop(mailbox);
    let takes_nothing = axum::Router::new()
        .route("/v1/ceremony", get(index))
        .route("/v1/ceremony/proposal", get(mail.read("proposal.json")));
    let broken = stand_in(address, takes_nothing);
    assert!(take_a_turn(last, &company.join()).contains("Your share is in"));
    drop(broken);

    let _mailbox = company.start_mailbox("mail");
    last.run(&company.join());
    company.operators[0].run(&format!("{} --once", company.join()));
}

#[test]
fn one_that_finishes_offline_is_told_to_carry_its_endorsement_back() {
    let (company, _) = with_two_endorsements();
    let printed = company.operators[2].run(&company.join_by_hand());
    assert!(printed.contains("carry it back"), "{printed}");
}

#[test]
fn the_first_endorsement_of_another_choice_is_reported() {
    let (company, mail) = with_two_endorsements();
    let first: Value = mail.read("choice.json").parse().unwrap();
    let dealing = mail.files_named(&first[0].as_str().unwrap()[..32]);
    for hidden in [dealing, mail.files_named("-endorsement")].concat() {
        fs::remove_file(mail.folder.join(hidden)).unwrap();
    }
    company.proposer.run("ceremony mailbox mail --once");
    take_a_turn(&company.operators[0], &company.join_by_hand());
    let printed = take_a_turn(&company.operators[2], &company.join_by_hand());
    assert!(
        printed.contains("Endorsed another choice: v00."),
        "{printed}"
    );
}

/// Carries what an operator sends, and takes 20 s for this many bytes.
fn trickle(mut from: TcpStream, mut to: TcpStream, bytes: u32) -> std::io::Result<()> {
    let mut piece = [0; 500];
    while let length @ 1.. = from.read(&mut piece)? {
        sleep(Duration::from_secs(20) * length as u32 / bytes);
        to.write_all(&piece[..length])?;
    }
    Ok(())
}

#[test]
fn a_dealing_that_takes_twenty_seconds_to_send_arrives_at_the_first_try() {
    let company = Company::propose(4, "");
    let mail = Desk::new(&company.proposer.folder, "mail");
    for desk in &company.operators {
        take_a_turn(desk, &company.join_by_hand());
    }
    let dealing = mail.folder.join(&mail.files_named("v03-dealing")[0]);
    let bytes = dealing.metadata().unwrap().len() as u32;
    let (_mailbox, address) = (company.start_mailbox("mail"), company.mailbox());
    let link = TcpListener::bind("127.0.0.1:0").unwrap();
    let join = (company.join()).replace(
        &address.to_string(),
        &link.local_addr().unwrap().to_string(),
    );
    spawn(move || {
        for near in link.incoming().map(Result::unwrap) {
            let far = TcpStream::connect(address).unwrap();
            let (mut from, mut to) = (far.try_clone().unwrap(), near.try_clone().unwrap());
            spawn(move || copy(&mut from, &mut to));
            spawn(move || trickle(near, far, bytes));
        }
    });
    let printed = take_a_turn(&company.operators[0], &join);
    assert!(!printed.contains("the mailbox fails"), "{printed}");
    assert_eq!(mail.files_named("v00-dealing").len(), 1);
}

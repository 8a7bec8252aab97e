//! Ceremonies whose files people carry, and what operators may get wrong.

use std::fs;

use tidemark_ceremony::proposed::{Body, Kind, Letter, Transcript};
use tidemark_types::{Hash, encode};

use crate::company::{Company, board_in, key_of, take_a_turn};
use crate::desk::{Desk, contents};

/// Copies one desk's folder `mail` over another's.
fn copy(from: &Desk, to: &Desk) {
    fs::create_dir_all(to.folder.join("mail")).unwrap();
    for (file, bytes) in contents(&from.folder.join("mail")) {
        fs::write(
            to.folder.join(file.strip_prefix(&from.folder).unwrap()),
            bytes,
        )
        .unwrap();
    }
}

#[test]
fn four_machines_that_are_offline_found_a_network_by_copying_a_folder() {
    let company = Company::propose(4, "--limit submitter_quota=9");
    let (operators, proposer) = (&company.operators, &company.proposer);
    let join = format!("ceremony join mail --proposal {}", company.proposal);
    operators[0].write("validator.toml", "# Mine.\ndata_dir = 'elsewhere'\n");
    proposer.write("mail/torn.letter", "half a letter");
    for stage in ["Cards", "Dealings", "Endorsements"] {
        for desk in operators {
            copy(proposer, desk);
            let printed = take_a_turn(desk, &join);
            assert!(printed.contains(&format!("{stage}: 1 of 4.")), "{printed}");
            assert!(printed.contains("torn.letter is ignored"), "{printed}");
        }
        operators.iter().for_each(|desk| copy(desk, proposer));
        proposer.run("ceremony mailbox mail --once");
    }
    for desk in operators {
        copy(proposer, desk);
        desk.run(&join);
        assert_eq!(desk.read("genesis.json"), operators[0].read("genesis.json"));
        let before = contents(&desk.folder);
        desk.run(&join);
        assert!(before == contents(&desk.folder));
        desk.run("init");
    }
    assert!(
        operators[0]
            .read("genesis.json")
            .contains("\"submitter_quota\": 9")
    );
    assert!(operators[0].read("validator.toml").contains("# Mine."));
    assert!(operators[0].folder.join("elsewhere").exists());
}

#[test]
fn an_operator_endorses_no_second_choice_although_the_mailbox_hides_its_first() {
    let company = Company::propose(4, "");
    let (operators, proposer) = (&company.operators, &company.proposer);
    let join = format!(
        "ceremony join ../proposer/mail --proposal {}",
        company.proposal
    );
    let mail = Desk::new(&proposer.folder, "mail");
    for desk in operators.iter().chain(operators) {
        take_a_turn(desk, &join);
    }
    proposer.run("ceremony mailbox mail --once");
    take_a_turn(&operators[0], &join);

    // Without one of the chosen dealings, the mailbox makes another choice.
    let first: Vec<String> = serde_json::from_str(&mail.read("choice.json")).unwrap();
    for part in ["v00-endorsement", &first[0][..32]] {
        fs::remove_file(mail.folder.join(&mail.files_named(part)[0])).unwrap();
    }
    proposer.run("ceremony mailbox mail --once");
    take_a_turn(&operators[0], &join);
    let printed = take_a_turn(&operators[1], &join);
    assert!(
        printed.contains("Endorsements: 1 of 4. Missing: v00,"),
        "{printed}"
    );
}

/// The first mailbox gave the victim another choice, and two decoys from a cheat whose third
/// endorsement then completed the quorum.
#[test]
fn an_operator_whom_a_mailbox_and_a_cheat_misled_gets_its_share_from_the_next_mailbox() {
    let company = Company::propose(4, "");
    let ([first, second, victim, cheat], proposer) = (&company.operators[..], &company.proposer)
    else {
        unreachable!()
    };
    let join = |folder: &str| format!("ceremony join {folder} --proposal {}", company.proposal);
    let mail = Desk::new(&proposer.folder, "mail");
    for desk in company.operators.iter().chain(&company.operators) {
        take_a_turn(desk, &join("../proposer/mail"));
    }
    let board = board_in(&mail.folder);
    let mut dealings = Vec::from_iter(board.letters().filter(|it| it.1.kind() == Kind::Dealing));
    dealings.sort_by_key(|it| it.1.sender);
    let dealings = Vec::from_iter(dealings.iter().map(|it| it.0));
    let endorsement = |chosen: &[Hash]| {
        let body = Body::Endorsement(Transcript(chosen.into()));
        encode(&Letter::new(board.hash(), &key_of(cheat), body))
    };

    let own = format!("ceremony-{:.8}", company.proposal);
    copy(proposer, victim);
    victim.write(
        "mail/choice.json",
        serde_json::to_vec(&dealings[1..]).unwrap(),
    );
    victim.write("mail/a.letter", endorsement(&dealings[..1]));
    victim.write("mail/b.letter", endorsement(&dealings[..2]));
    fs::rename(victim.folder.join("mail"), victim.folder.join(&own)).unwrap();
    take_a_turn(victim, &join(&own));

    proposer.run("ceremony mailbox mail --once");
    mail.write("c.letter", endorsement(&dealings[..3]));
    take_a_turn(first, &join("../proposer/mail"));
    second.run(&join("../proposer/mail"));

    let _mailbox = company.start_mailbox("mail");
    victim.run(&company.join());
    assert_eq!(victim.read("genesis.json"), second.read("genesis.json"));
    victim.run("init");
}

#[test]
fn a_long_address_is_shown_whole() {
    let company = Company::propose(4, "");
    let url = format!("http://127.0.0.1:1/{}/end", "a".repeat(500));
    let anchor = format!("http://{}", company.ports.anchor());
    let proposer = &company.proposer;
    let altered = proposer.read("mail/proposal.json").replace(&anchor, &url);
    proposer.write("mail/proposal.json", altered);
    assert!(proposer.run("ceremony show mail").contains(&url));
}

#[test]
fn a_slip_or_an_altered_proposal_is_refused_and_changes_nothing() {
    let company = Company::propose(4, "");
    let (desk, proposer) = (&company.operators[0], &company.proposer);
    let join = format!(
        "ceremony join ../proposer/mail --proposal {}",
        company.proposal
    );
    proposer.refuses(&format!("{join} --key submitter.key"), "has no part");
    desk.refuses(
        "ceremony enrol --name ../x --peer a:1 --api http://a",
        "cannot be a name",
    );
    desk.refuses(
        "ceremony enrol --name x --peer a:1 --api http://me:hush@a",
        "give http://a without",
    );
    let propose = "ceremony propose --anchor http://a --submitters submitters.txt --projects 1 \
                   --start 2999-01-01T00:00:00Z v00.enrolment v01.enrolment v02.enrolment";
    proposer.refuses(propose, "4 to 100 validators");
    proposer.refuses(&format!("{propose} v00.enrolment"), "v00 is listed twice");
    proposer.refuses(&format!("{propose} submitters.txt"), "not an enrolment");

    desk.write("proposal.json", proposer.read("mail/proposal.json"));
    desk.refuses(&join.replace("../proposer/mail", "."), "your key is in it");

    let altered = proposer
        .read("mail/proposal.json")
        .replace("\"projects\": 1", "\"projects\": 2");
    proposer.write("mail/proposal.json", altered);
    desk.refuses(&join, "another proposal than the one that you named");
}

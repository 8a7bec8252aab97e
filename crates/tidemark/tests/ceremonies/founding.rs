//! A founding at full size.

use tidemark_ceremony::proposed::{Body, Kind, Letter, Transcript};
use tidemark_types::{Hash, PublicKey, decode, encode};

use crate::company::{Company, board_in, key_of, patiently, printed, succeeds, take_a_turn};
use crate::desk::Desk;
use crate::network::get;

/// Each of four operators signs something wrong, and gives it to the mailbox.
fn cheat(company: &Company, cheats: &[Desk]) {
    let carry = format!("ceremony carry http://{} plot", company.mailbox());
    for (trick, desk) in cheats.iter().enumerate() {
        desk.run(&carry);
        let (board, key) = (board_in(&desk.folder.join("plot")), key_of(desk));
        let body = match trick {
            0 => {
                let dealing = board.deal(&key, u64::MAX, &mut rand::rng()).unwrap();
                let mut spoiled = encode(&dealing.body);
                *spoiled.last_mut().unwrap() ^= 1;
                decode(&spoiled).unwrap()
            }
            1 => {
                let stolen = board.letters().find(|(_, it)| it.kind() == Kind::Dealing);
                stolen.unwrap().1.body.clone()
            }
            2 => Body::Card(PublicKey([0; 32])),
            _ => Body::Endorsement(Transcript(vec![Hash::ZERO])),
        };
        desk.write(
            "plot/trick.letter",
            encode(&Letter::new(board.hash(), &key, body)),
        );
        desk.run(&carry);
    }
}

#[test]
fn twenty_five_found_a_mesh_although_four_cheat_and_four_are_away() {
    let company = Company::propose(25, "--wait 0s");
    let (all, join, proposer) = (&company.operators, company.join(), &company.proposer);
    let (away, cheats, honest) = (&all[..4], &all[4..8], &all[8..]);
    let mut mailbox = company.start_mailbox("mail");

    // Two of those who are away sent their cards first. The last card here makes a quorum.
    for desk in &all[2..19] {
        take_a_turn(desk, &join);
    }
    cheat(&company, cheats);

    // Sixteen are too few. Meanwhile one is killed, and the mailbox is lost with its folder.
    let mut joins = Vec::from_iter(honest[..16].iter().map(|it| company.spawn(it, &join)));
    let waiting = "Dealings: 16 of 25. Missing: v00, v01, v02, v03, v04, v05, v06, v07, v24.";
    patiently(waiting, || printed(&honest[0]).contains(waiting));
    joins[1].kill();
    mailbox.kill();
    let _mailbox = company.start_mailbox(&format!("../v08/ceremony-{:.8}", company.proposal));
    joins[1] = company.spawn(&honest[1], &join);
    joins.push(company.spawn(&honest[16], &join));
    for (desk, process) in honest.iter().zip(&mut joins) {
        succeeds(desk, process);
        let verdict = "The network is founded. Missing: v00, v01, v02, v03, v04, v05, v06. \
            Cheating: v04 signed a wrong dealing. Cheating: v05 signed a wrong dealing. \
            Cheating: v06 signed a wrong card. Cheating: v07 signed a wrong endorsement.\n";
        assert!(printed(desk).contains(verdict), "{}", printed(desk));
    }

    let mut late = Vec::from_iter(away.iter().map(|it| (it, company.spawn(it, &join))));
    late.iter_mut()
        .for_each(|(desk, process)| succeeds(desk, process));
    for file in ["genesis.json", "mesh.json"] {
        proposer.write(file, honest[0].read(file));
        assert!(
            away.iter()
                .chain(honest)
                .all(|it| it.read(file) == proposer.read(file))
        );
    }

    // Exactly a quorum starts, so the mesh needs each of those who came late.
    let mut servers = vec![company.spawn(
        proposer,
        &format!("anchor --listen {}", company.ports.anchor()),
    )];
    for desk in away.iter().chain(&honest[..13]) {
        assert_eq!(desk.files_named(".secret"), [""; 0]);
        desk.run("init");
        servers.push(company.spawn(desk, "validator"));
    }
    patiently("the mesh is ready", || {
        get(company.ports.api(0), "/readyz").is_some()
    });
    let submit = "submit --block-time NOW --key submitter.key --project 0 --file submitters.txt --out receipt.json";
    patiently("a receipt is given", || {
        proposer.attempt(submit).status.success()
    });
    proposer.run("verify --offline genesis.json receipt.json");
    patiently("a batch is anchored", || {
        get(company.ports.anchor(), "/v1/batches/0").is_some()
    });
}

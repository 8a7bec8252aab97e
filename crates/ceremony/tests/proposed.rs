//! The ceremony by proposal among seven operators, two of whom may be absent or hostile, and a
//! mailbox that may be hostile too.

use std::num::NonZeroU32;
use std::ops::Range;

use commonware_codec::{Copying, Decode};
use commonware_cryptography::bls12381::primitives::sharing::{ModeVersion, Sharing};
use commonware_cryptography::bls12381::primitives::variant::MinSig;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use tidemark_ceremony::proposed::{
    Board, Body, Enrolment, Kind, Letter, Proposal, Refusal, Stage, Succession, Transcript,
};
use tidemark_ceremony::{CeremonySecret, Error};
use tidemark_types::{
    Charter, Contact, Council, Epoch, Genesis, Hash, Limits, PublicKey, SecretKey, Signature,
    decode, encode,
};

const WAIT_UNTIL: u64 = 1000;

/// Operator i has seat i among the first seven. The eighth is a stranger or a newcomer.
fn key(operator: usize) -> SecretKey {
    let mut keys = Vec::from_iter((0..8).map(|seed| SecretKey::from_seed([seed; 32])));
    keys.sort_by_key(SecretKey::public);
    keys.swap_remove(operator)
}

fn secret(operator: usize) -> CeremonySecret {
    CeremonySecret([100 + operator as u8; 32])
}

fn enrolment(operator: usize) -> Enrolment {
    let (name, peer, api) = (
        format!("v{operator}"),
        "host:1".into(),
        "http://host".into(),
    );
    Enrolment::new(Contact { name, peer, api }, &key(operator)).unwrap()
}

fn founding() -> Proposal {
    let enrolments = Vec::from_iter((0..7).map(enrolment));
    Proposal {
        nonce: Hash::ZERO,
        wait_until_ms: WAIT_UNTIL,
        anchor: "http://anchor".into(),
        charter: Charter {
            start_ms: 0,
            epoch_ms: 12_000,
            limits: Limits::for_submitters(0),
            validators: enrolments.iter().map(Enrolment::member).collect(),
            coin: Vec::new(),
            projects: 1,
            submitters: vec![key(7).public()],
            described: Vec::new(),
            assignments: Vec::new(),
            registrar: None,
        },
        enrolments,
        succession: None,
    }
}

/// Replaces v0 by v7.
fn replacement() -> Proposal {
    let mut proposal = founding();
    proposal.charter.coin = vec![1];
    let genesis = Genesis::new(proposal.charter.clone()).unwrap();
    let mut next = genesis.council().clone();
    next.validators.remove(0);
    next.validators.push(enrolment(7).member());
    next.contacts.push(enrolment(7).contact);
    next.coin.clear();
    proposal.enrolments = vec![enrolment(7)];
    proposal.succession = Some(Succession {
        present: genesis.council().clone(),
        follows: genesis.editions().committee,
        next,
        expires: Epoch(9),
        urls: Vec::new(),
        peers: [].into(),
    });
    proposal
}

fn post(board: &mut Board, letter: &Letter) -> Hash {
    board.admit(&encode(letter)).unwrap()
}

fn say(board: &mut Board, operator: usize, body: Body) -> Hash {
    post(board, &Letter::new(board.hash(), &key(operator), body))
}

fn with_cards(proposal: Proposal, operators: Range<usize>) -> Board {
    let mut board = Board::new(proposal).unwrap();
    for it in operators {
        assert!(board.wants_card(&key(it).public()));
        let card = board.card(&key(it), &secret(it));
        post(&mut board, &card);
    }
    board
}

fn dealing(board: &Board, operator: usize, now_ms: u64, variant: u64) -> Option<Letter> {
    let mut rng = ChaCha20Rng::seed_from_u64(100 * variant + operator as u64);
    board.deal(&key(operator), now_ms, &mut rng)
}

fn deal(board: &mut Board, operators: Range<usize>) -> Vec<Hash> {
    let deal = |it| post(board, &dealing(board, it, WAIT_UNTIL, 0).unwrap());
    operators.map(deal).collect()
}

fn endorse(board: &mut Board, operators: Range<usize>) {
    for it in operators {
        let transcript = board.to_endorse(&key(it).public(), None).unwrap().clone();
        say(board, it, Body::Endorsement(transcript));
    }
}

/// A dealing in which the last seat's piece is wrong in one round.
fn spoiled(letter: &Letter) -> Body {
    let mut bytes = encode(&letter.body);
    *bytes.last_mut().unwrap() ^= 1;
    decode(&bytes).unwrap()
}

fn merge(board: &mut Board, other: &Board) {
    for (_, letter) in other.letters() {
        post(board, letter);
    }
}

#[track_caller]
fn assert_has_share(board: &Board, operator: usize, secret: Option<&CeremonySecret>) {
    let outcome = board.outcome().unwrap();
    let share = outcome.share(&key(operator), secret).unwrap();
    assert!(outcome.is_share_of(&key(operator).public(), &share));
    assert!(!outcome.is_share_of(&key(operator ^ 1).public(), &share));
}

fn cheats(board: &Board) -> Vec<String> {
    let cheats = board.progress(WAIT_UNTIL).cheats.into_iter();
    cheats
        .map(|(name, offence)| format!("{name} {offence}"))
        .collect()
}

#[test]
fn two_who_are_away_are_waited_for_then_named_and_get_their_shares_later() {
    let mut board = with_cards(founding(), 0..5);
    assert!(dealing(&board, 0, WAIT_UNTIL - 1, 0).is_none());
    assert_eq!(board.progress(WAIT_UNTIL - 1).missing, ["v5", "v6"]);
    deal(&mut board, 0..5);
    board.choose();
    endorse(&mut board, 0..4);
    assert!(board.outcome().is_none());
    endorse(&mut board, 4..5);

    let progress = board.progress(WAIT_UNTIL);
    assert_eq!(progress.stage, Stage::Founded);
    assert_eq!(progress.missing, ["v5", "v6"]);
    assert!(progress.cheats.is_empty());
    (0..5).for_each(|it| assert_has_share(&board, it, Some(&secret(it))));
    (5..7).for_each(|it| assert_has_share(&board, it, None));

    let outcome = board.outcome().unwrap();
    let bounds = (NonZeroU32::new(7).unwrap(), ModeVersion::v0());
    let coin = Sharing::<MinSig>::decode_cfg(Copying(&outcome.coin()), &bounds).unwrap();
    assert_eq!((coin.required(), coin.total().get()), (5, 7));
    // The key of one who sent a card does not give its share.
    assert_eq!(outcome.share(&key(0), None), Err(Error::OtherSecret));
}

#[test]
fn nobody_deals_if_the_mailbox_hides_more_than_f_cards_and_nobody_waits_if_all_are_there() {
    assert!(dealing(&with_cards(founding(), 0..4), 0, u64::MAX, 0).is_none());
    assert!(dealing(&with_cards(founding(), 0..7), 0, 0, 0).is_some());
}

#[test]
fn a_spoiled_dealing_and_a_stolen_one_are_named_and_left_out() {
    let mut board = with_cards(founding(), 0..7);
    let body = spoiled(&dealing(&board, 0, 0, 0).unwrap());
    say(&mut board, 0, body);
    let mut good = deal(&mut board, 2..6);
    let body = board.letter(&good[0]).unwrap().body.clone();
    say(&mut board, 1, body);
    board.choose();
    assert_eq!(board.choice, None);

    good.extend(deal(&mut board, 6..7));
    board.choose();
    assert_eq!(board.choice, Some(Transcript(good)));
    endorse(&mut board, 2..7);
    assert_has_share(&board, 6, Some(&secret(6)));
    assert_eq!(
        cheats(&board),
        ["v0 signed a wrong dealing", "v1 signed a wrong dealing"]
    );
}

#[test]
fn useless_cards_two_cards_and_endorsements_of_anything_else_block_nobody() {
    let mut board = with_cards(founding(), 1..7);
    say(&mut board, 0, Body::Card(PublicKey([0; 32])));
    deal(&mut board, 2..4);
    say(&mut board, 1, Body::Card(key(7).public()));
    deal(&mut board, 4..7);
    board.choose();
    for (cheat, length) in [(0, 0), (0, 5), (1, 1), (1, 6)] {
        say(
            &mut board,
            cheat,
            Body::Endorsement(Transcript(vec![Hash::ZERO; length])),
        );
    }
    for it in 2..7 {
        assert_eq!(board.progress(WAIT_UNTIL).stage, Stage::Endorsements);
        endorse(&mut board, it..it + 1);
    }
    assert_has_share(&board, 2, Some(&secret(2)));
    assert_eq!(
        cheats(&board),
        ["v0 signed a wrong card", "v1 signed two different cards"]
    );
}

#[test]
fn nobody_endorses_a_choice_that_is_not_a_quorum_of_good_dealings_and_another_mailbox_mends_it() {
    let mut board = with_cards(founding(), 0..7);
    let (again, body) = (
        dealing(&board, 3, 0, 1),
        spoiled(&dealing(&board, 6, 0, 0).unwrap()),
    );
    let good = deal(&mut board, 0..5);
    let (again, bad) = (post(&mut board, &again.unwrap()), say(&mut board, 6, body));
    let card = board.card(&key(6), &secret(6)).hash();
    for last in [
        None,
        Some(good[3]),
        Some(again),
        Some(bad),
        Some(card),
        Some(Hash::ZERO),
    ] {
        board.choice = Some(Transcript(good[..4].iter().copied().chain(last).collect()));
        assert_eq!(board.to_endorse(&key(0).public(), None), None);
        assert_eq!(board.progress(0).stage, Stage::Choice);
    }
    board.choose();
    endorse(&mut board, 0..5);
    assert!(board.outcome().is_some());
}

#[test]
fn a_mailbox_that_chooses_twice_with_two_cheats_to_help_makes_one_coin_at_most() {
    let mut board = with_cards(founding(), 0..7);
    let all = deal(&mut board, 0..7);
    for split in 2..=7 {
        let sides = [(&all[..5], 2..split), (&all[2..], split..7)];
        let [left, right] = sides.map(|(dealings, honest)| {
            let mut side = board.clone();
            side.choice = Some(Transcript(dealings.into()));
            endorse(&mut side, 0..2);
            endorse(&mut side, honest);
            side
        });
        assert!(left.outcome().is_none() || right.outcome().is_none());
        // It hides from an operator what that has endorsed, and shows it the other choice.
        let promised = left.choice.as_ref().map(Transcript::hash);
        for it in 2..split {
            assert_eq!(right.to_endorse(&key(it).public(), promised), None);
        }
        // Those who endorsed the loser have shares of the winner too.
        let mut both = left;
        merge(&mut both, &right);
        assert_has_share(&both, 2, Some(&secret(2)));
        assert_eq!(
            cheats(&both),
            [
                "v0 signed two different endorsements",
                "v1 signed two different endorsements"
            ]
        );
    }
}

#[test]
fn a_split_that_no_choice_can_win_is_reported_and_blames_no_operator() {
    let mut board = with_cards(founding(), 0..7);
    let all = deal(&mut board, 0..6);
    board.choose();
    endorse(&mut board, 0..3);
    board.choice = Some(Transcript(all[1..].into()));
    endorse(&mut board, 3..5);
    assert_eq!(board.progress(0).stage, Stage::Endorsements);
    endorse(&mut board, 5..6);
    assert_eq!(board.progress(0).stage, Stage::Split);
    assert!(cheats(&board).is_empty());
}

#[test]
fn a_dealer_cannot_hide_its_chosen_dealing_behind_others() {
    let mut board = with_cards(founding(), 0..7);
    let decoys = [1, 2, 3].map(|variant| dealing(&board, 0, 0, variant).unwrap());
    let mut victim = board.clone();
    let chosen = deal(&mut board, 0..5)[0];
    board.choose();
    endorse(&mut board, 0..5);

    for decoy in &decoys {
        victim.choice = Some(Transcript(vec![decoy.hash()]));
        post(&mut victim, decoy);
    }
    victim.choice = board.choice.clone();
    assert_eq!(
        victim.admit(&encode(board.letter(&chosen).unwrap())),
        Err(Refusal::Surplus)
    );
    for (_, letter) in board
        .letters()
        .filter(|(_, it)| it.kind() == Kind::Endorsement)
    {
        post(&mut victim, letter);
    }
    merge(&mut victim, &board);
    assert_has_share(&victim, 6, Some(&secret(6)));
}

#[test]
fn a_proposer_who_tells_operators_different_things_cannot_pool_their_letters() {
    let mut other = founding();
    other.charter.registrar = Some(key(7).public().into());
    let (mut ours, theirs) = (with_cards(founding(), 0..4), with_cards(other, 4..7));
    for (_, letter) in theirs.letters() {
        assert_eq!(ours.admit(&encode(letter)), Err(Refusal::Unsigned));
    }
    assert_eq!(ours.progress(WAIT_UNTIL).missing, ["v4", "v5", "v6"]);
}

#[test]
fn a_proposer_can_neither_alter_an_enrolment_nor_bring_a_coin_of_its_own() {
    let refusal = |mut proposal, change: fn(&mut Proposal)| {
        change(&mut proposal);
        Board::new(proposal).err().unwrap()
    };
    let forged = |name: &str| Error::Enrolment(name.into());
    assert_eq!(
        refusal(founding(), |it| it.enrolments[2].contact.api.push('x')),
        forged("v2")
    );
    assert_eq!(
        refusal(founding(), |it| it.enrolments.truncate(6)),
        forged("v6")
    );
    assert_eq!(
        refusal(founding(), |it| it.charter.validators[6].key =
            key(7).public()),
        forged("v6")
    );
    assert_eq!(
        refusal(founding(), |it| it.enrolments.push(enrolment(0))),
        Error::Repeated("v0".into())
    );
    assert_eq!(
        refusal(founding(), |it| it.charter.coin.push(1)),
        Error::Smuggled
    );
    assert_eq!(
        refusal(replacement(), |it| it
            .succession
            .as_mut()
            .unwrap()
            .next
            .contacts[0]
            .peer
            .push('0')),
        forged("v7")
    );
    assert_eq!(
        refusal(replacement(), |it| it
            .succession
            .as_mut()
            .unwrap()
            .next
            .coin
            .push(2)),
        Error::Smuggled
    );
}

#[test]
fn neither_a_stranger_nor_an_operator_can_fill_a_board() {
    let mut board = Board::new(founding()).unwrap();
    let mut send = |operator, variant| {
        let card = board.card(&key(operator), &secret(variant));
        board.admit(&encode(&card)).err()
    };
    assert_eq!(send(7, 0), Some(Refusal::Unsigned));
    assert_eq!(
        [0, 1, 2, 0].map(|it| send(0, it)),
        [None, None, Some(Refusal::Surplus), None]
    );
    let long = Body::Endorsement(Transcript(vec![Hash::ZERO; 10_000]));
    let long = Letter::new(board.hash(), &key(0), long);
    assert_eq!(board.admit(&encode(&long)), Err(Refusal::Malformed));
    assert_eq!(board.letters().count(), 2);
}

#[test]
fn an_amendment_leaves_out_a_forged_approval_and_needs_its_newcomers() {
    let mut board = with_cards(replacement(), 1..6);
    assert!(!board.wants_card(&key(0).public()));
    deal(&mut board, 1..6);
    board.choose();
    assert!(board.amendment().is_none());
    endorse(&mut board, 1..6);

    let (genesis, amendment) = (
        board.genesis().clone(),
        board.amendment().unwrap().amendment,
    );
    say(&mut board, 6, Body::Approval(Signature([7; 64])));
    for it in [0, 1, 2, 3, 4, 5, 7] {
        assert!(
            genesis
                .judge(&board.amendment().unwrap(), Epoch(0))
                .is_err()
        );
        let approval = amendment.clone().sign(&genesis, [&key(it)]).signatures[0];
        say(&mut board, it, Body::Approval(approval.signature));
    }
    genesis
        .judge(&board.amendment().unwrap(), Epoch(0))
        .unwrap();
    assert_eq!(cheats(&board), ["v6 signed a wrong approval"]);
}

#[test]
fn a_council_is_refused_just_when_its_coin_would_make_it_too_large() {
    let mut board = with_cards(founding(), 0..7);
    deal(&mut board, 0..5);
    board.choose();
    endorse(&mut board, 0..5);
    let coin = board.outcome().unwrap().coin();
    for (excess, error) in [(0, None), (1, Some(Error::TooLarge))] {
        let mut proposal = replacement();
        let next = &mut proposal.succession.as_mut().unwrap().next;
        next.contacts.push(enrolment(1).contact);
        let room = Council::MOST_BYTES - encode(next).len() - coin.len();
        next.contacts[1].api += &"a".repeat(room + excess);
        assert_eq!(Board::new(proposal).err(), error);
    }
}

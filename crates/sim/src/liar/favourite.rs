//! Attacks on the choice of favourite: becoming the favourite, and being slow as the favourite
//! without being demoted.
//!
//! Both need a pick sooner than an honest validator can have one. So the liars send empty digests
//! before the cutoff, and each builds its own pick from the first quorum of digests that it hears.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_protocol::subset::{Ballot, Pick};
use tidemark_protocol::{Digest, Message, SignedDigest};
use tidemark_types::{Epoch, Hash, ValidatorId, ValidatorSet};

use super::kit::{Kit, Mail, PeerMessage};
use super::{digests, noise};

/// How many honest validators are kept waiting for the liars' digests, so that their picks are
/// late.
const DUPES: usize = 3;

/// The digests that a liar has heard in the epoch under attack.
#[derive(Default)]
pub(super) struct Campaign {
    epoch: Epoch,
    digests: BTreeMap<ValidatorId, Arc<SignedDigest>>,
}

pub(super) fn open_shyly(kit: &mut Kit, mail: &mut Mail) {
    if kit.accomplices().contains(kit.favourite()) {
        let everyone = kit.genesis.committee().everyone();
        open(kit, mail, everyone, digests::blank);
    }
}

/// Shows the pick only to the confidants and the liars, who are just enough for it to win. The
/// other honest validators hear that it has won, and must then fetch it from a confidant.
pub(super) fn confide(kit: &mut Kit, mail: &mut Mail) {
    let (epoch, favourite) = (kit.nearest_cutoff(), kit.favourite());
    if !kit.accomplices().contains(favourite) {
        return;
    }
    let confidants = kit.confidants(epoch);
    let mut pick = picks(mail, epoch)
        .find(|(owner, _)| *owner == favourite)
        .map(|(_, hash)| hash);
    if let Some(ours) = gather_pick(kit, mail).filter(|_| favourite == kit.me) {
        pick = Some(ours.hash());
        kit.tell(confidants | kit.accomplices(), &show(kit, epoch, ours));
    }
    if let Some(hash) = pick {
        let about = BTreeMap::from([(favourite, hash)]);
        let backing = Ballot {
            echoes: about.clone(),
            readies: about,
            ..Ballot::default()
        };
        kit.tell(confidants, &Message::Ballot(epoch, Box::new(backing)));
    }
}

pub(super) fn accuse(kit: &mut Kit, mail: &mut Mail) {
    let audience = kit.genesis.committee().everyone() - dupes(kit, kit.nearest_cutoff());
    open(kit, mail, audience, |kit, epoch| Digest {
        hint: digests::slander(kit),
        ..digests::blank(kit, epoch)
    });
}

/// Liars echo every pick at once, so that honest validators' timers run fast, and serve their
/// digests to the dupes as late as they can. A liar that is the favourite shows no pick at all.
pub(super) fn campaign(kit: &mut Kit, mail: &mut Mail) {
    let epoch = kit.nearest_cutoff();
    let mut echoes: BTreeMap<_, _> = picks(mail, epoch).collect();
    if let Some(pick) = gather_pick(kit, mail).filter(|_| kit.favourite() != kit.me) {
        echoes.insert(kit.me, pick.hash());
        kit.tell(kit.genesis.committee().everyone(), &show(kit, epoch, pick));
    }
    if !echoes.is_empty() {
        let ballot = Ballot {
            echoes,
            ..Ballot::default()
        };
        kit.tell(kit.honest(), &Message::Ballot(epoch, Box::new(ballot)));
    }
    for letter in mail.extract_if(.., |letter| {
        matches!(letter.message, Message::AskDigest(..))
    }) {
        let is_wanted = |signed: &&Arc<SignedDigest>| {
            letter.message == Message::AskDigest(epoch, signed.digest.hash())
        };
        if let Some(signed) = kit.campaign.digests.values().find(is_wanted) {
            let (message, delay_ms) = (Message::Digest(signed.clone()), kit.aim(epoch).late_ms);
            kit.replies.push(PeerMessage {
                message,
                delay_ms,
                ..letter
            });
        }
    }
}

/// The dupes change from epoch to epoch, so that each honest validator is accused by some of them.
fn dupes(kit: &Kit, epoch: Epoch) -> ValidatorSet {
    let targets = kit.targets(epoch);
    targets
        .into_iter()
        .skip(epoch.0 as usize % 2 * DUPES)
        .take(DUPES)
        .collect()
}

/// Keeps the core out of the agreement, and sends a digest of the liar's own before the cutoff.
fn open(kit: &mut Kit, mail: &mut Mail, audience: ValidatorSet, make: fn(&Kit, Epoch) -> Digest) {
    mail.retain(|letter| !noise::is_agreement(&letter.message));
    if let Some(epoch) = kit.endgame()
        && kit.once("early digest", epoch)
    {
        let signed = Arc::new(make(kit, epoch).sign(&kit.genesis, &kit.key));
        keep(kit, &signed);
        kit.tell(audience, &Message::Digest(signed));
    }
}

/// Notes the digests in the mail, and gives the pick when they first make a quorum.
fn gather_pick(kit: &mut Kit, mail: &Mail) -> Option<Pick> {
    for letter in mail {
        if let Message::Digest(signed) = &letter.message {
            keep(kit, signed);
        }
    }
    let Campaign { epoch, digests } = &kit.campaign;
    if digests.len() < kit.genesis.committee().quorum() || !kit.once("pick", *epoch) {
        return None;
    }
    let digests = kit.campaign.digests.iter();
    Some(Pick(
        digests
            .map(|(owner, signed)| (*owner, signed.digest.hash()))
            .collect(),
    ))
}

fn keep(kit: &mut Kit, signed: &Arc<SignedDigest>) {
    let epoch = kit.nearest_cutoff();
    if kit.campaign.epoch != epoch {
        kit.campaign = Campaign {
            epoch,
            digests: BTreeMap::new(),
        };
    }
    if signed.digest.epoch == epoch {
        kit.campaign
            .digests
            .entry(signed.digest.owner)
            .or_insert_with(|| signed.clone());
    }
}

/// The senders' own picks in the mail.
fn picks(mail: &Mail, epoch: Epoch) -> impl Iterator<Item = (ValidatorId, Hash)> {
    mail.iter().filter_map(move |letter| match &letter.message {
        Message::Ballot(of, ballot) if *of == epoch => {
            Some((letter.peer, ballot.picks.get(&letter.peer)?.hash()))
        }
        _ => None,
    })
}

fn show(kit: &Kit, epoch: Epoch, pick: Pick) -> Message {
    Message::Ballot(
        epoch,
        Box::new(Ballot {
            picks: [(kit.me, pick)].into(),
            ..Ballot::default()
        }),
    )
}

//! Attacks on lanes and receipts.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_protocol::{Message, Push};
use tidemark_types::{
    Certificate, Epoch, Hash, Height, Parcel, ParcelHeader, Submission, ValidatorId, ValidatorSet,
    merkle,
};

use super::kit::{Kit, Mail, PeerMessage};

/// Liars replay submissions and hold back parcels in the last 1/`ENDGAME` of an epoch.
const ENDGAME: u64 = 8;

/// From some parcel on, the dupes get another chain, made of replays.
pub(super) fn fork(kit: &mut Kit, mail: &mut Mail) {
    replace_parcels(kit, mail, Kit::dupes, |kit, real| {
        let (header, forked) = (*real.header(), kit.forks.get(&real.header().epoch).copied());
        let in_window =
            |copy: &&Submission| copy.claim.window(&kit.genesis).contains(&header.epoch);
        let copies: Vec<_> = kit.overheard.iter().filter(in_window).copied().collect();
        if forked.is_none() && !header.closes && kit.dice.percent(60) {
            return vec![real.clone()];
        }
        let submissions = Vec::from_iter((!copies.is_empty()).then(|| kit.dice.pick(&copies)));
        let closes = header.closes || submissions.is_empty();
        let parcel = match forked {
            None => pack(
                kit,
                ParcelHeader { closes, ..header },
                real.shown.clone(),
                submissions,
            ),
            Some(last) if last.closes => return Vec::new(),
            Some(last) => pack(
                kit,
                ParcelHeader {
                    closes,
                    ..after(&last)
                },
                None,
                submissions,
            ),
        };
        kit.forks.insert(header.epoch, *parcel.header());
        vec![parcel]
    });
}

/// Replaces each parcel, for the honest validators, with one that breaks a single rule of the lane.
pub(super) fn spoil(kit: &mut Kit, mail: &mut Mail) {
    let victims = |kit: &Kit, _| kit.honest();
    replace_parcels(kit, mail, victims, |kit, real| {
        let (header, limits) = (*real.header(), *kit.genesis.limits());
        if let Some(mangled) = super::mangling::mangled_bundle(kit) {
            return vec![pack(kit, header, real.shown.clone(), mangled)];
        }
        let (Some(&oldest), Some(&newest)) = (kit.overheard.front(), kit.overheard.back()) else {
            return vec![real.clone()];
        };
        let kind = kit.dice.roll(0..=9);
        let with = |submissions| pack(kit, header, real.shown.clone(), submissions);
        let run = |first: Parcel, length| {
            let next = |last: &Parcel| Some(pack(kit, after(last.header()), None, vec![newest]));
            std::iter::successors(Some(first), next)
                .take(length)
                .collect()
        };
        match kind {
            0 => {
                let mut forged = newest;
                forged.claim.hash = header.hash();
                vec![with(vec![forged])]
            }
            1 => vec![with(vec![oldest])],
            2 => vec![with(vec![newest; limits.parcel_submissions as usize + 1])],
            3 => vec![with(vec![newest; limits.submitter_quota as usize + 1])],
            4 => vec![Parcel {
                submissions: vec![newest].into(),
                ..real.clone()
            }],
            5 => run(
                pack(
                    kit,
                    ParcelHeader {
                        closes: true,
                        ..header
                    },
                    None,
                    Vec::new(),
                ),
                2,
            ),
            6 => {
                let first = pack(
                    kit,
                    ParcelHeader {
                        closes: false,
                        ..header
                    },
                    None,
                    vec![newest],
                );
                run(first, limits.lead_parcels as usize + 1)
            }
            7 => {
                let acks = super::noise::no_acks();
                let shown = Certificate {
                    parcel: header.previous,
                    acks,
                };
                vec![pack(kit, header, Some(shown), vec![newest])]
            }
            _ => vec![real.clone()],
        }
    });
}

/// Has the core pack copies of honest submissions. It would not pack one that it already holds, so
/// it is given the submissions before the parcel that carries them.
pub(super) fn replay(kit: &mut Kit, mail: &mut Mail) {
    pack_copies(kit, mail, |kit, epoch| {
        kit.left_ms(epoch) < kit.epoch_ms() / ENDGAME
    });
}

/// Packs copies of honest submissions until shortly before the cutoff. Honest validators that then
/// expect a liar to pack a submission wait for its copy, which never comes.
pub(super) fn join_crowds(kit: &mut Kit, mail: &mut Mail) {
    // Two lanes are a crowd, but each liar more makes it likelier that a liar comes first in it.
    pack_copies(kit, mail, |kit, epoch| {
        kit.left_ms(epoch) > kit.epoch_ms() / ENDGAME
    });
}

fn pack_copies(kit: &mut Kit, mail: &mut Mail, is_time: impl Fn(&Kit, Epoch) -> bool) {
    for letter in mail {
        if let Message::Parcel(parcel, _) = &letter.message
            && kit.honest().contains(letter.peer)
            && !parcel.header().closes
            && is_time(kit, parcel.header().epoch)
        {
            kit.submit(parcel.submissions.to_vec());
            letter.delay_ms += 100;
        }
    }
}

pub(super) fn show_few(kit: &mut Kit, mail: &mut Mail) {
    mail.retain(|letter| match &letter.message {
        Message::Parcel(parcel, _) => !kit.dupes(parcel.header().epoch).contains(letter.peer),
        Message::Pulled(..) => !kit.honest().contains(letter.peer),
        _ => true,
    });
}

/// Each liar picks its own few, so that most honest digests list something that most others lack.
/// The favourite is always among them, since everyone must hold what its pick lists.
pub(super) fn show_at_the_last_moment(kit: &mut Kit, mail: &mut Mail) {
    mail.retain_mut(|letter| match &letter.message {
        _ if !kit.honest().contains(letter.peer) => true,
        Message::Parcel(parcel, _) => {
            let epoch = parcel.header().epoch;
            let left_ms = kit.left_ms(epoch);
            if left_ms >= kit.epoch_ms() / ENDGAME {
                return true;
            }
            let mut dice = kit.shared_dice(&format!("audience of {}", kit.me), epoch);
            letter.delay_ms += left_ms.saturating_sub(dice.roll(0..=kit.aim(epoch).early_ms));
            let few = dice.up_to(kit.honest(), kit.honest().len().div_ceil(3));
            few.contains(letter.peer) || letter.peer == kit.favourite()
        }
        Message::Pulled(..) => false,
        _ => true,
    });
}

pub(super) fn stock_up(kit: &mut Kit, mail: &mut Mail) {
    // The rest of the lead is for the lane's ordinary parcels.
    let most = kit.genesis.limits().lead_submissions as usize * 3 / 4;
    let honest = kit.honest();
    let heard = mail.iter().filter(|letter| honest.contains(letter.peer));
    for parcel in heard.flat_map(|letter| letter.message.parcels()) {
        if let Some(stock) = kit
            .stock
            .entry(parcel.header().epoch)
            .or_insert(Some(Vec::new()))
        {
            stock.extend(
                parcel
                    .submissions
                    .iter()
                    .take(most.saturating_sub(stock.len())),
            );
        }
    }
}

/// Sends the collected replays to one validator. All the liars choose the same one, from which
/// everyone else must then fetch them.
pub(super) fn dump(kit: &mut Kit, mail: &mut Mail) {
    for letter in std::mem::take(mail) {
        let ending = |epoch| kit.left_ms(epoch) < kit.epoch_ms() / (4 * ENDGAME);
        match &letter.message {
            Message::Parcel(real, _) if ending(real.header().epoch) => {
                let mut place = ParcelHeader {
                    closes: false,
                    ..*real.header()
                };
                let stock = kit
                    .stock
                    .insert(place.epoch, None)
                    .flatten()
                    .unwrap_or_default();
                let victim = kit.victim(place.epoch);
                for some in stock.chunks(kit.genesis.limits().parcel_submissions as usize) {
                    let parcel = Arc::new(pack(kit, place, None, some.to_vec()));
                    place = after(parcel.header());
                    mail.push(PeerMessage::new(
                        victim,
                        Message::Parcel(parcel, Push::default()),
                    ));
                }
            }
            Message::Pulled(..) => {}
            _ => mail.push(letter),
        }
    }
}

pub(super) fn withhold_acks(kit: &mut Kit, mail: &mut Mail) {
    let honest = kit.honest();
    mail.retain(|letter| {
        !(matches!(letter.message, Message::Ack(..)) && honest.contains(letter.peer))
    });
}

/// Replaces each parcel that the core pushes. All the victims get the same replacements.
pub(super) fn replace_parcels(
    kit: &mut Kit,
    mail: &mut Mail,
    victims: impl Fn(&Kit, Epoch) -> ValidatorSet,
    mut stand_ins: impl FnMut(&mut Kit, &Parcel) -> Vec<Parcel>,
) {
    let mut made = BTreeMap::<Hash, Vec<Arc<Parcel>>>::new();
    for letter in std::mem::take(mail) {
        match &letter.message {
            Message::Parcel(real, push)
                if victims(kit, real.header().epoch).contains(letter.peer) =>
            {
                let make = || stand_ins(kit, real).into_iter().map(Arc::new).collect();
                let parcels = made.entry(real.header().hash()).or_insert_with(make);
                let messages = parcels
                    .iter()
                    .cloned()
                    .map(|parcel| Message::Parcel(parcel, *push));
                mail.extend(messages.map(|message| PeerMessage { message, ..letter }));
            }
            _ => mail.push(letter),
        }
    }
}

/// An empty parcel that is the whole of a lane. Any liar can work out any other's.
pub(super) fn lone_close(epoch: Epoch, lane: ValidatorId) -> ParcelHeader {
    let root = merkle::Tree::new::<Submission>([]).root();
    ParcelHeader {
        epoch,
        lane,
        height: Height(0),
        previous: Hash::ZERO,
        count: 0,
        root,
        shown: None,
        closes: true,
    }
}

/// A header for the height after this parcel.
pub(super) fn after(header: &ParcelHeader) -> ParcelHeader {
    let height = Height(header.height.0 + 1);
    ParcelHeader {
        height,
        previous: header.hash(),
        closes: false,
        ..*header
    }
}

/// Builds and signs a parcel with the epoch, lane and height of `place`, without checking any rule.
pub(super) fn pack(
    kit: &Kit,
    place: ParcelHeader,
    shown: Option<Certificate>,
    submissions: Vec<Submission>,
) -> Parcel {
    let header = ParcelHeader {
        count: submissions.len() as u32,
        root: merkle::Tree::new(&submissions).root(),
        shown: shown.as_ref().map(Certificate::hash),
        ..place
    };
    Parcel {
        signed: header.sign(&kit.genesis, &kit.key),
        shown,
        submissions: submissions.into(),
    }
}

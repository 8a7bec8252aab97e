//! Attacks by liars that claim to hold more of a lane than they do. A validator that believes them
//! asks them for parcels, and they can keep its request until the answer will do most harm. Nothing
//! here gets its sender muted or barred.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tidemark_protocol::{Holding, Message, Pull};
use tidemark_types::{
    Epoch, Hash, Height, Parcel, ParcelHeader, Submission, ValidatorId, ValidatorSet,
};

use super::kit::{Kit, Mail};
use super::lanes;

/// A height that no lane reaches.
pub(super) const FAR: Height = Height(1 << 20);
/// An owner is a liar's neighbour if its messages take no longer than this.
const NEXT_DOOR_MS: u64 = 10;
/// The most parcels in a loose end. It binds only under tight limits, and keeps such runs quick.
const MOST_PARCELS: usize = 8;

#[derive(Default)]
pub(super) struct Relay {
    /// The honest validators' requests that have yet to be answered, oldest first.
    pulls: VecDeque<(ValidatorId, Pull)>,
    /// For each liar's lane in each open epoch, parcels that connect to nothing.
    loose_ends: BTreeMap<(Epoch, ValidatorId), Vec<Arc<Parcel>>>,
}

/// Keeps the requests for the accomplices' lanes, and the parcels with which to answer them.
pub(super) fn gather_loose_ends(kit: &mut Kit, mail: &mut Mail) {
    keep_pulls(kit, mail, kit.accomplices());
    mail.retain(|letter| match &letter.message {
        Message::Pulled(pull, parcels) if pull.from == FAR => {
            let place = (pull.epoch, pull.lane);
            kit.relay.loose_ends.insert(place, parcels.clone());
            false
        }
        _ => true,
    });
}

/// Has the victim ask for the accomplices' lanes, and gives it the largest answers allowed. Every
/// signature in them is genuine, since they repeat a few honest submissions. The victim checks them
/// all, finds that the parcels connect to nothing, and can blame nobody.
pub(super) fn answer_with_loose_ends(kit: &mut Kit, mail: &mut Mail) {
    let epoch = kit.genesis.epoch_at(kit.now.unix_ms);
    let (aim, victim) = (kit.aim(epoch), kit.victim(epoch));
    claim(kit, mail, ValidatorSet::of(victim), |holding| {
        raise(&mut holding.valid, kit.accomplices())
    });

    let open = Vec::from_iter(kit.schedule.open.iter().map(|terms| terms.epoch));
    let loose_ends = &mut kit.relay.loose_ends;
    loose_ends.retain(|(epoch, _), _| open.contains(epoch));
    for epoch in open {
        if !kit.relay.loose_ends.contains_key(&(epoch, kit.me)) {
            share_loose_end(kit, epoch);
        }
    }

    if kit.every("loose ends", aim.gap_ms) && kit.left_ms(epoch) <= aim.early_ms {
        let Relay { pulls, loose_ends } = &mut kit.relay;
        let answerable = pulls.iter().enumerate().find_map(|(index, (_, pull))| {
            Some((index, loose_ends.get(&(pull.epoch, pull.lane))?.clone()))
        });
        if let Some((index, parcels)) = answerable
            && let Some((peer, pull)) = pulls.remove(index)
        {
            answer(kit, ValidatorSet::of(peer), pull, parcels);
        }
    }
}

/// Echoes none of the victim's heartbeats, and so seems unreachable to it. Any one peer's claim to be
/// ahead in the liar's lane is then enough to have that lane pulled.
pub(super) fn feign_deafness(kit: &mut Kit, mail: &mut Mail) {
    let victim = kit.victim(kit.genesis.epoch_at(kit.now.unix_ms));
    for letter in mail.iter_mut().filter(|letter| letter.peer == victim) {
        if let Message::Heartbeat(heartbeat) = &mut letter.message {
            heartbeat.ping.echo = None;
        }
    }
}

/// Signs parcels far up the liar's own lane, and gives them to the accomplices to answer with. They
/// hold submissions of earlier epochs, which the victim does not remember having checked.
fn share_loose_end(kit: &mut Kit, epoch: Epoch) {
    let fits =
        |it: &&Submission| it.claim.epoch < epoch && it.claim.window(&kit.genesis).contains(&epoch);
    // An answer may go on until it is full, so one more parcel fits if the others are just short.
    let size = (kit.genesis.limits().parcel_submissions as usize - 1).max(1);
    let replays = kit.overheard.iter().filter(fits).copied();
    let submissions = Vec::from_iter(replays.cycle().take(size));
    if submissions.is_empty() {
        return;
    }
    let mut place = ParcelHeader {
        height: FAR,
        previous: Hash([1; 32]),
        closes: false,
        ..lanes::lone_close(epoch, kit.me)
    };
    let mut parcels = Vec::new();
    for _ in 0..Pull::MOST_SUBMISSIONS.div_ceil(size).min(MOST_PARCELS) {
        let parcel = lanes::pack(kit, place, None, submissions.clone());
        place = lanes::after(parcel.header());
        parcels.push(Arc::new(parcel));
    }
    let pull = Pull {
        epoch,
        lane: kit.me,
        tip: None,
        from: FAR,
    };
    answer(kit, kit.accomplices(), pull, parcels.clone());
    kit.relay.loose_ends.insert((epoch, kit.me), parcels);
}

/// Claims to be ahead in its neighbours' lanes, so that everyone asks it for their next parcels.
pub(super) fn claim_neighbours(kit: &mut Kit, mail: &mut Mail) {
    let is_near = |peer: &_| {
        kit.one_way_ms
            .get(peer)
            .is_some_and(|ms| *ms <= NEXT_DOOR_MS)
    };
    let neighbours = kit.honest().iter().filter(is_near).collect();
    claim(kit, mail, kit.honest(), |holding| {
        raise(&mut holding.valid, neighbours)
    });
}

/// Answers those requests with each new parcel as it comes. The copy arrives while the owner's own
/// is waiting to be checked, so the asker counts it against the owner as one that had to be pulled.
pub(super) fn outrun_neighbours(kit: &mut Kit, mail: &mut Mail) {
    let honest = kit.honest();
    keep_pulls(kit, mail, honest);
    for letter in mail.iter().filter(|letter| honest.contains(letter.peer)) {
        let Message::Parcel(parcel, _) = &letter.message else {
            continue;
        };
        let place = (parcel.header().epoch, parcel.header().lane);
        let is_for_it = |(_, pull): &(_, Pull)| (pull.epoch, pull.lane) == place;
        let (asked, rest) = kit.relay.pulls.drain(..).partition(is_for_it);
        kit.relay.pulls = rest;
        for (peer, pull) in asked {
            answer(kit, ValidatorSet::of(peer), pull, vec![parcel.clone()]);
        }
    }
}

/// Says that it has stored the whole of each accomplice's lane. A tail that only the confidants have
/// then seems to be with a quorum, so they accept it however long it is.
pub(super) fn feign_storage(kit: &mut Kit, mail: &mut Mail) {
    claim(kit, mail, kit.honest(), |holding| {
        raise(&mut holding.stored, kit.accomplices())
    });
}

/// Alters what the heartbeats to these peers say about each open epoch.
fn claim(kit: &Kit, mail: &mut Mail, peers: ValidatorSet, alter: impl Fn(&mut Holding)) {
    let nothing = vec![Height(0); kit.genesis.committee().size()];
    for letter in mail.iter_mut().filter(|letter| peers.contains(letter.peer)) {
        let Message::Heartbeat(heartbeat) = &mut letter.message else {
            continue;
        };
        for terms in &kit.schedule.open {
            if heartbeat.holdings.iter().all(|it| it.epoch != terms.epoch) {
                heartbeat.holdings.push(Holding {
                    epoch: terms.epoch,
                    valid: nothing.clone(),
                    sizes: Vec::new(),
                    stored: nothing.clone(),
                    acked: Height(0),
                    paused: false,
                });
            }
        }
        heartbeat.holdings.truncate(kit.schedule.open.len());
        heartbeat.holdings.iter_mut().for_each(&alter);
    }
}

fn raise(heights: &mut [Height], lanes: ValidatorSet) {
    for (lane, height) in (0..).map(ValidatorId).zip(heights) {
        if lanes.contains(lane) {
            *height = FAR;
        }
    }
}

/// Keeps each honest validator's latest request for more of each of these lanes.
fn keep_pulls(kit: &mut Kit, mail: &mut Mail, lanes: ValidatorSet) {
    let (honest, first_open) = (kit.honest(), kit.schedule.open[0].epoch);
    let pulls = &mut kit.relay.pulls;
    pulls.retain(|(_, pull)| pull.epoch >= first_open);
    mail.retain(|letter| match &letter.message {
        Message::Pull(pull)
            if honest.contains(letter.peer) && pull.tip.is_none() && lanes.contains(pull.lane) =>
        {
            let subject = |peer, pull: &Pull| (peer, pull.epoch, pull.lane);
            pulls.retain(|(peer, earlier)| subject(*peer, earlier) != subject(letter.peer, pull));
            pulls.push_back((letter.peer, **pull));
            false
        }
        _ => true,
    });
}

/// Answers a request with these parcels, whichever height it asked for.
fn answer(kit: &mut Kit, peers: ValidatorSet, pull: Pull, parcels: Vec<Arc<Parcel>>) {
    let from = parcels[0].header().height;
    let pull = Box::new(Pull { from, ..pull });
    kit.tell(peers, &Message::Pulled(pull, parcels));
}

//! Attacks on a validator that is fetching parcels that it lacks.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_protocol::{Cover, Holding, Message, Push, Tip};
use tidemark_types::{
    Certificate, Epoch, Hash, Height, Parcel, ParcelHeader, Submission, ValidatorId, ValidatorSet,
};

use super::kit::{Kit, Mail, PeerMessage};
use super::{digests, lanes, noise};

/// How many parcels a forged answer has. Full ones come to 4 MB.
const FORGED_PARCELS: usize = 8;

/// The forged chain for each lane of each epoch that has been asked for.
pub(super) type Forgeries = BTreeMap<(Epoch, ValidatorId), Vec<Arc<Parcel>>>;

/// Each liar's lane is one closing parcel, which a single honest validator gets just in time to
/// list it. Every liar's digest lists them all, so the others may ask each liar in turn before they
/// ask the one validator that will answer.
pub(super) fn stall(kit: &mut Kit, mail: &mut Mail) {
    mail.retain(|letter| {
        letter.message.parcels().is_empty()
            && !matches!(letter.message, Message::Digest(_) | Message::Pushed(_))
    });
    let Some(epoch) = kit.endgame() else { return };
    let close = lanes::lone_close(epoch, kit.me);
    if kit.once("stall", epoch) {
        let mut digest = digests::blank(kit, epoch);
        for lane in kit.accomplices().iter() {
            let hash = lanes::lone_close(epoch, lane).hash();
            digest.tips[lane.index()] = Some(Tip {
                height: Height(0),
                hash,
            });
        }
        kit.tell(
            kit.honest(),
            &Message::Digest(Arc::new(digest.sign(&kit.genesis, &kit.key))),
        );

        let targets = kit.targets(epoch);
        let holder = targets[kit.rank() * targets.len() / kit.accomplices().len()];
        let message = Message::Parcel(
            Arc::new(lanes::pack(kit, close, None, Vec::new())),
            Push::default(),
        );
        let one_way_ms = kit.one_way_ms.get(&holder).copied().unwrap_or(0);
        let delay_ms = kit.left_ms(epoch).saturating_sub(one_way_ms + 20);
        kit.replies.push(PeerMessage {
            peer: holder,
            message,
            delay_ms,
        });
    }
    if kit.every("orphans", kit.aim(epoch).gap_ms) {
        let place = ParcelHeader {
            height: Height(5),
            previous: Hash([5; 32]),
            ..close
        };
        kit.tell(
            kit.honest(),
            &Message::Parcel(
                Arc::new(lanes::pack(kit, place, None, Vec::new())),
                Push::default(),
            ),
        );
    }
}

/// Each liar says that it holds a parcel in a few lanes of the epochs still to come.
pub(super) fn claim_parcels(kit: &mut Kit, mail: &mut Mail) {
    let victim = kit.victim(kit.nearest_cutoff());
    for letter in mail.iter_mut().filter(|letter| letter.peer == victim) {
        let Message::Heartbeat(heartbeat) = &mut letter.message else {
            continue;
        };
        let is_ours = |lane| lane % kit.accomplices().len() == kit.rank();
        let claims = (0..kit.genesis.committee().size()).map(|lane| Height(is_ours(lane).into()));
        heartbeat.holdings.truncate(1);
        let later = kit.schedule.open.iter().skip(1);
        heartbeat.holdings.extend(later.map(|terms| Holding {
            epoch: terms.epoch,
            valid: claims.clone().collect(),
            sizes: Vec::new(),
            stored: Vec::new(),
            acked: Height(0),
            paused: false,
        }));
    }
}

/// Tells each peer something else in `Vouch`, `Kept` and the sizes of lanes, and turns some answers into
/// `Covered` with a certificate that is forged, or is another parcel's.
pub(super) fn misreport(kit: &mut Kit, mail: &mut Mail) {
    for letter in mail {
        match &mut letter.message {
            Message::Vouch(_, digests) => {
                let real = Vec::from_iter(digests.iter().map(|it| it.1));
                digests.retain(|_| kit.dice.percent(80));
                for (owner, hash) in digests {
                    match kit.dice.roll(0..=3) {
                        0 => *hash = kit.dice.pick(&real),
                        1 => owner.0 = kit.dice.roll(0..=255) as u8,
                        _ => {}
                    }
                }
            }
            Message::Kept(_, tips) => {
                let real = tips.clone();
                for tip in tips {
                    let made_up = Tip {
                        height: Height(kit.dice.magnitude(u32::MAX.into()) as u32),
                        hash: tip.map_or(Hash(kit.dice.bytes()), |it| it.hash),
                    };
                    let others = kit.dice.pick(&real);
                    *tip = kit.dice.pick(&[*tip, None, others, Some(made_up)]);
                }
            }
            Message::Heartbeat(beat) => {
                for size in beat.holdings.iter_mut().flat_map(|it| &mut it.sizes) {
                    *size = kit.dice.magnitude(u32::MAX.into()) as u32;
                }
            }
            Message::Pulled(pull, parcels) if !parcels.is_empty() && kit.dice.percent(50) => {
                let forged = Certificate {
                    parcel: parcels[parcels.len() - 1].header().hash(),
                    acks: noise::forged_acks(kit),
                };
                let shown = parcels.iter().find_map(|it| it.shown.clone());
                let cover = Cover {
                    headers: Vec::new(),
                    certificate: shown.filter(|_| kit.dice.percent(30)).unwrap_or(forged),
                };
                letter.message = Message::Covered(pull.clone(), parcels.clone(), Box::new(cover));
            }
            _ => {}
        }
    }
}

/// Answers pulls with forged parcels. They need no key, and can be detected only by verifying their
/// signatures.
pub(super) fn answer_with_forgeries(kit: &mut Kit, mail: &mut Mail) {
    let first_open = kit.schedule.open[0].epoch;
    kit.forgeries.retain(|(epoch, _), _| *epoch >= first_open);
    let honest = kit.honest();
    let is_pull = |letter: &mut PeerMessage| {
        matches!(letter.message, Message::Pull(_)) && honest.contains(letter.peer)
    };
    for letter in mail.extract_if(.., is_pull) {
        let Message::Pull(pull) = letter.message else {
            continue;
        };
        let place = (pull.epoch, pull.lane);
        let chain = kit
            .forgeries
            .get(&place)
            .cloned()
            .unwrap_or_else(|| forge_chain(kit, place));
        kit.forgeries.insert(place, chain.clone());
        kit.tell(ValidatorSet::of(letter.peer), &Message::Pulled(pull, chain));
    }
}

fn forge_chain(kit: &Kit, (epoch, lane): (Epoch, ValidatorId)) -> Vec<Arc<Parcel>> {
    let mut place = ParcelHeader {
        closes: false,
        ..lanes::lone_close(epoch, lane)
    };
    let forge = |(index, real): (u32, &Submission)| {
        let mut forged = *real;
        (forged.claim.epoch, forged.claim.hash) = (epoch, Hash::tagged("forged", &index));
        forged
    };
    let count = kit.genesis.limits().parcel_submissions;
    let submissions: Vec<_> = (0..count)
        .zip(kit.overheard.iter().cycle())
        .map(forge)
        .collect();
    let next = |_| {
        let shown = Certificate {
            parcel: place.previous,
            acks: noise::forged_acks(kit),
        };
        let parcel = lanes::pack(kit, place, Some(shown), submissions.clone());
        place = lanes::after(parcel.header());
        Arc::new(parcel)
    };
    (0..FORGED_PARCELS).map(next).collect()
}

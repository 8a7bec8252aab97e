//! Attacks on digests.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_protocol::subset::Hint;
use tidemark_protocol::{Digest, Message, Tip};
use tidemark_types::{Epoch, Evidence, Hash, Height, ParcelHeader, ValidatorSet};

use super::kit::{Kit, Mail};
use super::lanes;

/// The dupes get a digest that leaves out some lanes.
pub(super) fn fork(kit: &mut Kit, mail: &mut Mail) {
    rewrite(kit, mail, Kit::dupes, |kit, digest| {
        let mut dice = kit.shared_dice("lanes left out", digest.epoch);
        digest
            .tips
            .iter_mut()
            .filter(|_| dice.percent(60))
            .for_each(|tip| *tip = None);
    });
}

/// A receipt then rests on the one honest acker whose digest is sure to be agreed.
pub(super) fn hoard(kit: &mut Kit, mail: &mut Mail) {
    mail.retain(|letter| !matches!(letter.message, Message::Quorum(..)));
    rewrite(kit, mail, everyone, |_, digest| digest.tips.fill(None));
}

/// If the favourite picks it, all the others must first fetch the digest, and then what it lists.
pub(super) fn lure(kit: &mut Kit, mail: &mut Mail) {
    let shunned = kit.honest() - ValidatorSet::of(kit.favourite());
    mail.retain(|letter| {
        !(matches!(letter.message, Message::Digest(_)) && shunned.contains(letter.peer))
    });
}

pub(super) fn list_phantoms(kit: &mut Kit, mail: &mut Mail) {
    rewrite(kit, mail, everyone, |kit, digest| {
        let mut dice = kit.shared_dice("phantom", digest.epoch);
        let lane = dice.one_of(kit.genesis.committee().everyone());
        let tip = &mut digest.tips[lane.index()];
        let height = Height(dice.magnitude(u32::MAX.into()) as u32 >> dice.pick(&[0, 30]));
        // A real parcel at the wrong height is as good as none.
        let hash = tip
            .filter(|_| dice.percent(30))
            .map_or(Hash(dice.bytes()), |real| real.hash);
        *tip = Some(Tip { height, hash });
    });
    for letter in mail {
        if let Message::Heartbeat(heartbeat) = &mut letter.message {
            heartbeat
                .holdings
                .iter_mut()
                .for_each(|holding| holding.valid.fill(Height(u32::MAX)));
        }
    }
}

/// The two headers name an honest lane, and bear the liar's signature.
pub(super) fn frame(kit: &mut Kit, mail: &mut Mail) {
    rewrite(kit, mail, everyone, |kit, digest| {
        let lane = kit.shared_dice("framed", digest.epoch).one_of(kit.honest());
        let [first, second] = [false, true].map(|closes| {
            let (epoch, previous, root) = (digest.epoch, Hash::ZERO, Hash::ZERO);
            ParcelHeader {
                epoch,
                lane,
                height: Height(0),
                previous,
                count: 0,
                root,
                shown: None,
                closes,
            }
            .sign(&kit.genesis, &kit.key)
        });
        digest.evidence = vec![Evidence { first, second }];
        digest.hint = slander(kit);
    });
}

/// The lane would be barred until long after that epoch, and every header would say so.
pub(super) fn carry_far_evidence(kit: &mut Kit, mail: &mut Mail) {
    rewrite(kit, mail, everyone, |kit, digest| {
        let place = lanes::lone_close(Epoch(1 << 60), kit.me);
        let [first, second] = [false, true]
            .map(|closes| ParcelHeader { closes, ..place }.sign(&kit.genesis, &kit.key));
        digest.evidence = vec![Evidence { first, second }];
    });
}

/// Each empty tip is one byte on the wire and forty in memory. Under the usual limits the digest
/// all but fills a packet.
pub(super) fn bloat(kit: &mut Kit) {
    if let Some(epoch) = kit.endgame()
        && kit.once("bloat", epoch)
    {
        let tips = vec![None; 40 * kit.genesis.limits().lane_submissions.min(200_000) as usize];
        let digest = Digest {
            tips,
            ..blank(kit, epoch)
        }
        .sign(&kit.genesis, &kit.key);
        kit.tell(
            ValidatorSet::of(kit.victim(epoch)),
            &Message::Digest(Arc::new(digest)),
        );
    }
}

/// Calls an honest favourite slow. The first two take turns, so the last epoch's is now the second.
pub(super) fn slander(kit: &Kit) -> Hint {
    let favourite = kit
        .schedule
        .order
        .get(1)
        .copied()
        .filter(|it| kit.honest().contains(*it));
    Hint {
        favourite,
        lag_ms: u32::MAX,
        distance_ms: 1,
    }
}

/// A digest that lists nothing.
pub(super) fn blank(kit: &Kit, epoch: Epoch) -> Digest {
    let tips = vec![None; kit.genesis.committee().size()];
    Digest {
        epoch,
        owner: kit.me,
        tips,
        clock: epoch,
        hint: Hint::default(),
        evidence: Vec::new(),
        proposal: None,
        handover: None,
    }
}

pub(super) fn everyone(kit: &Kit, _: Epoch) -> ValidatorSet {
    kit.genesis.committee().everyone()
}

/// Gives the victims another digest than the core's. The `edit` must be the same each time, since
/// the core repeats itself.
pub(super) fn rewrite(
    kit: &mut Kit,
    mail: &mut Mail,
    victims: impl Fn(&Kit, Epoch) -> ValidatorSet,
    edit: impl Fn(&Kit, &mut Digest),
) {
    let mut made = BTreeMap::new();
    for letter in mail.iter_mut() {
        if let Message::Digest(signed) = &mut letter.message
            && signed.digest.owner == kit.me
            && victims(kit, signed.digest.epoch).contains(letter.peer)
        {
            let forgery = made.entry(signed.digest.hash()).or_insert_with(|| {
                let mut digest = signed.digest.clone();
                edit(kit, &mut digest);
                Arc::new(digest.sign(&kit.genesis, &kit.key))
            });
            *signed = forgery.clone();
        }
    }
}

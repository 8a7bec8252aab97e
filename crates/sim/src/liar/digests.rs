//! Attacks on digests.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_protocol::subset::Hint;
use tidemark_protocol::{Digest, Message, Tip};
use tidemark_types::{Epoch, Evidence, Hash, Height, ParcelHeader, ValidatorSet};

use super::kit::{Kit, Mail};
use super::lanes;

/// Sends the dupes a digest that leaves out some lanes.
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

/// Withholds certificates, and lists nothing in the digest. A receipt is then honoured only thanks
/// to the one honest acker whose digest is sure to be agreed.
pub(super) fn hoard(kit: &mut Kit, mail: &mut Mail) {
    mail.retain(|letter| !matches!(letter.message, Message::Quorum(..)));
    rewrite(kit, mail, everyone, |_, digest| digest.tips.fill(None));
}

/// Sends the digest to no honest validator but the favourite. If the favourite picks it, all the
/// others must first fetch the digest, and then the parcels that it lists.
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
            heartbeat.holdings.iter_mut().for_each(|holding| {
                holding.valid.fill(Height(u32::MAX));
                holding.sizes.fill(u32::MAX);
            });
        }
    }
}

/// Adds false evidence to each digest: two headers that name an honest lane, but carry the liar's
/// signature.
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

/// Adds evidence of the liar's own fork in a far future epoch. If it were accepted, every header
/// would carry that bar for ever.
pub(super) fn carry_far_evidence(kit: &mut Kit, mail: &mut Mail) {
    rewrite(kit, mail, everyone, |kit, digest| {
        let place = lanes::lone_close(Epoch(1 << 60), kit.me);
        let [first, second] = [false, true]
            .map(|closes| ParcelHeader { closes, ..place }.sign(&kit.genesis, &kit.key));
        digest.evidence = vec![Evidence { first, second }];
    });
}

/// Sends one validator a huge digest. Each empty tip is one byte on the wire and forty in memory,
/// and under the default limits the digest nearly fills a packet.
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

/// A hint that calls the last favourite slow, if it was honest. The first two in the order take
/// turns, so the last epoch's favourite is now second.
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
        redeemed: Vec::new(),
        cause: None,
        width: None,
    }
}

pub(super) fn everyone(kit: &Kit, _: Epoch) -> ValidatorSet {
    kit.genesis.committee().everyone()
}

/// Sends the victims an edited digest instead of the core's. The `edit` must be deterministic,
/// since the core may send its digest more than once.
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

//! Liars that try to decide an epoch with votes that they sign after its cutoff.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_lab::record::RecordedBatch;
use tidemark_protocol::Message;
use tidemark_types::{Claim, Epoch, Hash, Parcel, ProjectId};

use super::digests::{everyone, rewrite};
use super::kit::{Kit, Mail};
use super::{bait, lanes};

/// For how long after a cutoff liars may hold their lanes open.
const OVERTIMES_MS: [u64; 3] = [1_500, 3_000, 5_000];

pub(super) fn backdate(kit: &mut Kit, mail: &mut Mail) {
    let backdated = |kit: &Kit, epoch| {
        let votes = vec![bait::piece(kit, epoch, 0)];
        lanes::pack(kit, lanes::lone_close(epoch, kit.me), None, votes)
    };
    lanes::replace_parcels(kit, mail, everyone, |kit, real| {
        let epoch = real.header().epoch;
        match *real.header() == lanes::lone_close(epoch, kit.me) {
            true => vec![backdated(kit, epoch)],
            false => vec![real.clone()],
        }
    });
    rewrite(kit, mail, everyone, |kit, digest| {
        if let Some(tip) = &mut digest.tips[kit.me.index()]
            && tip.hash == lanes::lone_close(digest.epoch, kit.me).hash()
        {
            tip.hash = backdated(kit, digest.epoch).header().hash();
        }
    });
}

/// The first liar closes its lane in time, so that honest validators seal their digests in time too. It
/// sends no digest, so that the agreement needs those of the other liars, which play overtime.
pub(super) fn cover_overtime(kit: &mut Kit, mail: &mut Mail) {
    match kit.rank() {
        0 => mail
            .retain(|it| !matches!(&it.message, Message::Digest(it) if it.digest.owner == kit.me)),
        _ => play_overtime(kit, mail),
    }
}

/// Holds back the end of its lane and its digest, and then sends them with a new vote.
pub(super) fn play_overtime(kit: &mut Kit, mail: &mut Mail) {
    let me = kit.me;
    let is_real_ending = |it: &Arc<Parcel>| it.header().lane == me && it.header().closes;
    let mut new = Vec::new();
    for letter in std::mem::take(mail) {
        let epoch = match &letter.message {
            Message::Parcel(real, _) if is_real_ending(real) => {
                let epoch = real.header().epoch;
                if !kit.late_endings.contains_key(&epoch) {
                    let stand_in = (real.header().hash(), Arc::new(with_overdue_vote(kit, real)));
                    kit.late_endings.insert(epoch, stand_in);
                }
                epoch
            }
            Message::Digest(signed) if signed.digest.owner == me => signed.digest.epoch,
            other if other.parcels().iter().any(is_real_ending) => continue,
            _ => {
                mail.push(letter);
                continue;
            }
        };
        new.push((epoch, letter));
    }
    for (epoch, letter) in new {
        kit.held_back.entry(epoch).or_default().push(letter);
    }

    for epoch in Vec::from_iter(kit.held_back.keys().copied()) {
        let due_ms = kit.genesis.cutoff_ms(epoch) + overtime_ms(kit, epoch);
        if let Some(left_ms @ 1..) = due_ms.checked_sub(kit.now.unix_ms) {
            kit.wake_at = kit.wake_at.min(kit.now.steady_ms + left_ms);
            continue;
        }
        let mut held = kit.held_back.remove(&epoch).unwrap_or_default();
        if let Some((real, stand_in)) = kit.late_endings.get(&epoch).cloned() {
            lanes::replace_parcels(kit, &mut held, everyone, |_, _| vec![(*stand_in).clone()]);
            rewrite(kit, &mut held, everyone, |_, digest| {
                let tip = digest.tips[me.index()].as_mut();
                if let Some(tip) = tip.filter(|it| it.hash == real) {
                    tip.hash = stand_in.header().hash();
                }
            });
        }
        mail.append(&mut held);
    }
    let newest = kit.nearest_cutoff();
    kit.late_endings.retain(|epoch, _| epoch.plus(2) >= newest);
}

fn overtime_ms(kit: &Kit, epoch: Epoch) -> u64 {
    kit.shared_dice("overtime", epoch).pick(&OVERTIMES_MS)
}

/// The hash of such a vote shows how late it is.
fn overdue_hash(late_ms: u64) -> Hash {
    Hash::tagged("overdue", &late_ms)
}

fn with_overdue_vote(kit: &Kit, real: &Parcel) -> Parcel {
    let (epoch, (submitter, key)) = (real.header().epoch, &kit.submitters()[0]);
    let claim = Claim {
        project: ProjectId(kit.genesis.charter().projects - 1),
        epoch,
        submitter: *submitter,
        hash: overdue_hash(overtime_ms(kit, epoch)),
    };
    let mut submissions = real.submissions.to_vec();
    submissions.push(claim.sign(&kit.genesis, key));
    lanes::pack(kit, *real.header(), real.shown.clone(), submissions)
}

/// For each length of overtime, how many of these batches' results such a vote has won.
pub(crate) fn backdated_hashes(batches: &[RecordedBatch]) -> BTreeMap<u64, usize> {
    let count = |late_ms| {
        let (hash, results) = (
            overdue_hash(late_ms),
            batches.iter().flat_map(|it| &it.results),
        );
        (late_ms, results.filter(|it| it.hash == Some(hash)).count())
    };
    OVERTIMES_MS
        .map(count)
        .into_iter()
        .filter(|it| it.1 > 0)
        .collect()
}

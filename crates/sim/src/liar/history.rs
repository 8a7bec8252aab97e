//! Lies about clocks, positions and history.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_protocol::{Message, Position, SignedPosition, Tuning};
use tidemark_types::{Domain, Epoch, FinalBatch, ValidatorId, ValidatorSet};

use super::digests;
use super::kit::{Kit, Letter, Mail};

/// All accomplices pull the same way, to move the mesh's clock or make it skip epochs.
pub(super) fn misreport_clock(kit: &mut Kit, mail: &mut Mail) {
    let error_ms = |kit: &Kit, epoch| {
        let mut dice = kit.shared_dice("clock", epoch);
        let most_ms = dice.pick(&[10 * kit.epoch_ms(), i64::MAX as u64]);
        dice.magnitude(most_ms) as i64 * dice.pick(&[1, 1, -1])
    };
    digests::rewrite(kit, mail, digests::everyone, |kit, digest| {
        let cutoff_ms = kit.genesis.cutoff_ms(digest.epoch);
        let told_ms = cutoff_ms.saturating_add_signed(error_ms(kit, digest.epoch));
        digest.clock = kit.genesis.epoch_at(told_ms);
    });
    for letter in mail {
        if let Message::Heartbeat(heartbeat) = &mut letter.message {
            let error_ms = error_ms(kit, kit.nearest_cutoff());
            heartbeat.ping.unix_ms = heartbeat.ping.unix_ms.saturating_add_signed(error_ms);
            // A round trip of nothing makes the false clock's bounds as tight as can be.
            heartbeat.ping.echo.iter_mut().for_each(|echo| echo.held_ms = u64::MAX);
        }
    }
}

/// Tells a peer that has forgotten that it has not, or one that has not that it has.
pub(super) fn misreport_positions(kit: &mut Kit, mail: &mut Mail) {
    let invent = |kit: &mut Kit| {
        let incarnation = kit.dice.magnitude(u64::MAX);
        let position = Position { incarnation, step: u64::MAX };
        SignedPosition {
            position,
            signature: kit.key.sign(&kit.genesis, Domain::Position, &position),
        }
    };
    for letter in mail {
        let Message::Recalled(recalled) = &mut letter.message else { continue };
        recalled.forgotten = false;
        match kit.dice.roll(0..=3) {
            0 => recalled.positions = [None, Some(invent(kit))],
            1 => recalled.latest.iter_mut().map(Arc::make_mut).for_each(|latest| {
                latest.header.epoch = Epoch(u64::MAX);
                latest.header.schedule.agreements = kit.dice.pick(&[0, u64::MAX]);
            }),
            _ => (recalled.positions, recalled.latest) = ([None; 2], None),
        }
        kit.shown_position = Some(invent(kit));
    }
}

/// Draws every peer's requests for batches.
pub(super) fn claim_to_be_ahead(kit: &mut Kit, mail: &mut Mail) {
    for letter in mail {
        if let Message::Heartbeat(heartbeat) = &mut letter.message {
            heartbeat.next_epoch = heartbeat.next_epoch.plus(kit.dice.pick(&[1, 2, u32::MAX]));
        }
    }
}

pub(super) fn serve_false_batches(kit: &mut Kit, mail: &mut Mail) {
    for letter in mail.extract_if(.., |letter| matches!(letter.message, Message::AskBatches(_))) {
        let kind = kit.dice.roll(0..=4);
        let falsify = |batch: &Arc<FinalBatch>| {
            let (mut signed, mut results) = ((*batch.signed).clone(), batch.results.to_vec());
            match kind {
                0 => {}
                1 => results.iter_mut().for_each(|result| result.backers += 1),
                2 => signed.header.totals.late += 1,
                3 => {
                    signed.header.previous = signed.header.hash();
                    signed.header.epoch = signed.header.epoch.next();
                }
                _ => return vec![0xff; 64],
            }
            FinalBatch::hollow(signed, results).to_bytes()
        };
        let batches = kit.batches.iter().map(falsify).collect();
        kit.replies.push(Letter::new(letter.peer, Message::Batches(batches)));
    }
}

/// For each peer that awaits batches from this liar, the time of day at which the answer is to leave.
pub(super) type Requests = BTreeMap<ValidatorId, u64>;

/// A validator that is behind asks again at a steady beat. The liars take those beats in turn, each
/// with an answer to an earlier request, which lands just before the answers to the new one.
pub(super) fn note_requests(kit: &mut Kit, mail: &mut Mail) {
    let beat_ms = 4 * Tuning::default().slack_ms;
    for letter in mail.extract_if(.., |letter| matches!(letter.message, Message::AskBatches(_))) {
        let one_way_ms = kit.one_way_ms.get(&letter.peer).copied().unwrap_or(0);
        let asked_ms = kit.now.unix_ms.saturating_sub(one_way_ms);
        let is_ours =
            |at_ms: &u64| (at_ms / beat_ms) as usize % kit.accomplices().len() == kit.rank();
        let beat =
            (1..).map(|beats| asked_ms + beats * beat_ms).find(is_ours).expect("our turn comes");
        let leaves_ms = beat - one_way_ms + kit.aim(kit.nearest_cutoff()).late_ms;
        kit.requests_heard.entry(letter.peer).or_insert(leaves_ms);
    }
}

pub(super) fn starve(kit: &mut Kit, mail: &mut Mail) {
    claim_to_be_ahead(kit, mail);
    let now_ms = kit.now.unix_ms;
    let due = kit.requests_heard.extract_if(.., |_, leaves_ms| *leaves_ms <= now_ms);
    let due: ValidatorSet = due.map(|(peer, _)| peer).collect();
    if !due.is_empty()
        && let Some(stale) = kit.first_batch.clone()
    {
        kit.tell(due, &padded(kit, &stale, None));
    }
    if let Some(next_ms) = kit.requests_heard.values().min() {
        kit.wake_at = kit.wake_at.min(kit.now.steady_ms + next_ms - now_ms);
    }
}

/// A peer that gives a full answer is asked again, so this one can trickle a batch at a time.
pub(super) fn serve_one_padded_batch(kit: &mut Kit, mail: &mut Mail) {
    for letter in mail.extract_if(.., |letter| matches!(letter.message, Message::AskBatches(_))) {
        let is_wanted =
            |batch: &&Arc<FinalBatch>| letter.message == Message::AskBatches(batch.epoch());
        if let Some(stale) = &kit.first_batch {
            let answer = padded(kit, stale, kit.batches.iter().find(is_wanted));
            kit.replies.push(Letter {
                delay_ms: kit.aim(kit.nearest_cutoff()).late_ms,
                message: answer,
                ..letter
            });
        }
    }
}

/// As many copies of a stale batch as make a full answer under the usual limits, and then the `last`.
fn padded(kit: &Kit, stale: &FinalBatch, last: Option<&Arc<FinalBatch>>) -> Message {
    let full_bytes = (11 * kit.genesis.limits().lane_submissions as usize).min(2 << 20);
    let (stale, last) = (stale.to_bytes(), last.map_or(stale, Arc::as_ref).to_bytes());
    let mut batches = vec![stale.clone(); (full_bytes - 1) / stale.len()];
    batches.push(last);
    Message::Batches(batches)
}

//! Lies about clocks, positions and history.

use std::sync::Arc;

use tidemark_protocol::{Message, Position, SignedPosition};
use tidemark_types::{Domain, Epoch, FinalBatch};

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
            heartbeat.unix_ms = heartbeat.unix_ms.saturating_add_signed(error_ms);
            heartbeat.your_lead_ms = Some(-error_ms);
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

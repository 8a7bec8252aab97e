//! An attack that tries to make honest validators fill their own lanes.
//!
//! When a validator is given a submission that another lane already holds, it asks that lane's
//! owner for the certificate. If the certificate is bad, it packs the submission itself. If it did
//! so at once, rather than with its next regular parcel, a liar could make it spend a parcel on
//! each submission, until its lane had no room left for honest ones. The liar's submissions are the
//! *bait*.

use std::collections::BTreeMap;
use std::ops::Range;

use tidemark_protocol::Message;
use tidemark_types::{Claim, Epoch, Hash, ProjectId, Submission, ValidatorId};

use super::kit::{Kit, Mail, PeerMessage};

/// The time between two bait submissions, each of which gets its own parcel. The lead lets one lane
/// go no faster, so it takes several liars to make a validator pack as fast as it can.
pub(super) const GAP_MS: u64 = 12;
/// How many pieces a validator is offered in one request.
const HANDFUL: u64 = 4;

#[derive(Default)]
pub(super) struct BaitProgress {
    laid: BaitCursor,
    offered: BaitCursor,
    /// For each validator, the steady time at which it gets its next bad quorum.
    next_answer: BTreeMap<ValidatorId, u64>,
}

/// How many pieces of which epoch's bait have been dealt with.
#[derive(Default)]
struct BaitCursor(Epoch, u64);

impl BaitCursor {
    /// Moves up to `count` pieces of an epoch, and gives those that it passes.
    fn advance(&mut self, epoch: Epoch, count: u64) -> Range<u64> {
        let Self(earlier, done) = std::mem::replace(self, Self(epoch, count));
        if earlier == epoch {
            done..count
        } else {
            0..count
        }
    }
}

/// Packs an epoch's bait in the liar's lane, starting shortly before the epoch begins. It then
/// sends each piece to the honest validators as a client, once they hold its parcel.
pub(super) fn lay_and_offer(kit: &mut Kit) {
    if !kit.every("bait", GAP_MS) {
        return;
    }
    let (epoch, count) = due(kit, kit.epoch_ms() / 5);
    let pieces = kit.bait.laid.advance(epoch, count);
    if !pieces.is_empty() {
        kit.submit(pieces.map(|index| piece(kit, epoch, index)).collect());
    }

    let (epoch, count) = due(kit, kit.epoch_ms() / 6);
    let pieces = kit.bait.offered.advance(epoch, count - count % HANDFUL);
    let handful: Vec<_> = pieces.map(|index| piece(kit, epoch, index)).collect();
    if !handful.is_empty() {
        kit.as_client.extend(
            kit.honest()
                .iter()
                .map(|validator| (validator, handful.clone())),
        );
    }
}

/// The answers are spaced out, so that each comes in a step of its own.
pub(super) fn answer_with_bad_quorums(kit: &mut Kit, mail: &mut Mail) {
    for letter in mail.extract_if(.., |letter| {
        matches!(letter.message, Message::AskQuorum(..))
    }) {
        let Message::AskQuorum(epoch, height) = letter.message else {
            continue;
        };
        let next_at = kit.bait.next_answer.entry(letter.peer).or_default();
        let delay_ms = next_at.saturating_sub(kit.now.steady_ms);
        *next_at = kit.now.steady_ms + delay_ms + GAP_MS;
        let message = Message::Quorum(epoch, height, super::noise::no_acks());
        kit.replies.push(PeerMessage {
            message,
            delay_ms,
            ..letter
        });
    }
}

/// For work that begins `ahead_ms` before each epoch: the epoch, and how many pieces are due by
/// now.
fn due(kit: &Kit, ahead_ms: u64) -> (Epoch, u64) {
    let epoch = kit.genesis.epoch_at(kit.now.unix_ms + ahead_ms);
    let elapsed_ms = (kit.now.unix_ms + ahead_ms).saturating_sub(kit.genesis.start_ms(epoch));
    let limits = kit.genesis.limits();
    let most = limits
        .lane_parcels
        .min(kit.submitters().len() as u32 * limits.submitter_quota);
    (
        epoch,
        if epoch > kit.first_epoch() {
            (elapsed_ms / GAP_MS).min(most.into())
        } else {
            0
        },
    )
}

/// One of an endless series of genuine submissions, which no other liar makes.
pub(super) fn piece(kit: &Kit, epoch: Epoch, index: u64) -> Submission {
    let keys = kit.submitters().len() as u64;
    let (submitter, key) = &kit.submitters()[(index % keys) as usize];
    let project = ProjectId((index / keys) as u32 % kit.genesis.charter().projects);
    let hash = Hash::tagged("bait", &(kit.me, index / keys));
    Claim {
        project,
        epoch,
        submitter: *submitter,
        hash,
    }
    .sign(&kit.genesis, key)
}

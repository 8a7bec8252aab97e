//! Finds out, in time for an outcome, that a crowd member's validator has stopped since it gave its receipt.
//!
//! The member pings it shortly before the cutoff, and again each usual epoch. If no answer has come by the cutoff, it
//! calls the next in its order, as its next vote would have to. Whoever answers first keeps it, so a validator
//! that is only slow loses nobody. See journal/outcomes-on-time.md.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tidemark_types::{ValidatorId, ValidatorSet};
use tokio::time::{Instant, sleep_until};

use crate::crowd::Crowd;
use crate::timers::{CROWD_PATIENCE, LAST_CALL, PONG, ROUND};
use crate::{EraRoster, unix_ms};

/// Moves the client on whenever its validator is silent, for as long as it awaits the outcome of this cutoff.
pub(crate) async fn look_out(crowd: &Crowd, roster: &EraRoster, cutoff_ms: u64) {
    let (now_ms, period_ms) = (unix_ms(), CROWD_PATIENCE.as_millis() as u64);
    let next_ms = cutoff_ms + now_ms.saturating_sub(cutoff_ms).next_multiple_of(period_ms);
    let mut cutoff_at = Instant::now() + Duration::from_millis(next_ms - now_ms);
    loop {
        look_once(crowd, roster, cutoff_at).await;
        cutoff_at += CROWD_PATIENCE;
    }
}

async fn look_once(crowd: &Crowd, roster: &EraRoster, cutoff_at: Instant) {
    let (keeper, lot) = (&roster.keeper, rand::random::<f32>());
    // Pings end before the last call, and calls begin after it. Both would take time from votes.
    let calls_at = cutoff_at + PONG.mul_f32(lot / 2.0);
    let lead = ROUND / 2 - (ROUND / 2 - LAST_CALL).mul_f32(lot);
    let Some(pings_at) = (cutoff_at.checked_sub(lead)).filter(|at| Instant::now() <= *at) else {
        return;
    };
    sleep_until(pings_at).await;
    // While receipts are still coming, the wave is not over.
    let own = keeper.last().filter(|_| !keeper.is_voting());
    let Some(own) = own.filter(|_| crowd.breaks_a_silence_of(ROUND / 2)) else {
        return;
    };
    let found = tokio::select! {
        () = roster.server(own).ping() => None,
        found = first_to_answer(roster, own, calls_at) => found,
    };
    if found.is_some_and(|(next, silent)| keeper.move_on(own, next, silent)) {
        crowd.note_served();
    }
    // This closes whatever else was called.
    drop(keeper.lease());
}

/// Calls one validator after another, and gives the first that answers, with the others that were called.
async fn first_to_answer(
    roster: &EraRoster,
    own: ValidatorId,
    mut next_at: Instant,
) -> Option<(ValidatorId, ValidatorSet)> {
    sleep_until(next_at).await;
    let (keeper, mut called) = (&roster.keeper, ValidatorSet::EMPTY);
    // A validator that has closed the connection may well be running.
    let is_untried = |it: &_| *it != own || roster.server(own).open_connections() == 0;
    // With its own, they are f + 1, and one of those is up if there is to be a batch at all.
    let enough = roster.committee().faults() + 1;
    let mut order = keeper.order().into_iter().take(enough).filter(is_untried);
    let (mut next, mut calls) = (order.next(), FuturesUnordered::new());
    loop {
        tokio::select! {
            Some((validator, has_answered)) = calls.next() => match has_answered {
                true => return Some((validator, called - ValidatorSet::of(validator))),
                false => next_at = Instant::now(),
            },
            () = sleep_until(next_at), if next.is_some() => {
                // A vote finds a validator by itself.
                let validator = next.filter(|_| keeper.last() == Some(own) && !keeper.is_voting())?;
                calls.push(async move { (validator, roster.server(validator).answers_a_call().await) });
                called.insert(validator);
                (next, next_at) = (order.next(), Instant::now() + PONG);
            }
            else => return None,
        }
    }
}

//! Judges by their statuses whether validators could vote in the next committee. The commands and the
//! validators both go by this.

use tidemark_ceremony::fingerprint_for;
use tidemark_types::api::{State, Status};
use tidemark_types::{Council, Epoch};

/// What would keep a validator from its seat.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message is the documentation")]
pub enum Obstacle {
    #[error("has no share of that coin")]
    Share,
    #[error("speaks protocol {spoken}, not {wanted}")]
    Version { spoken: u32, wanted: u32 },
    #[error("runs a release that cannot connect to the others'")]
    Release,
    #[error("has lost its disk, and does not vote yet")]
    Recovering,
    #[error("is behind, or does not reach a quorum")]
    OutOfTouch,
}

/// The share or the version that a validator lacks for a seat in `next`.
pub fn lack(status: &Status, next: &Council) -> Option<Obstacle> {
    let (spoken, wanted) = (status.protocol, next.version);
    if spoken < wanted {
        return Some(Obstacle::Version { spoken, wanted });
    }
    let share = status.key.and_then(|key| fingerprint_for(next, &key));
    (!share.is_some_and(|it| status.shares.contains(&it))).then_some(Obstacle::Share)
}

/// Whether a validator has a seat, and cannot vote from it. A process with no seat is `behind`
/// whenever the mesh is slow, so only its last epoch counts.
pub fn is_out_of_touch(status: &Status) -> bool {
    let states = [State::Starting, State::Behind, State::NoQuorum];
    status.validator.is_some() && states.contains(&status.state)
}

/// What would keep a validator from voting in `next`, whose peers speak `format`, if the mesh has
/// `reached` this epoch.
pub fn obstacle(status: &Status, next: &Council, format: &str, reached: Epoch) -> Option<Obstacle> {
    if status.voting_state() == State::Recovering {
        return Some(Obstacle::Recovering);
    }
    let lags = status.next.plus(next.limits.window) < reached;
    lack(status, next)
        .or((peer_format(status) != format).then_some(Obstacle::Release))
        .or((lags || is_out_of_touch(status)).then_some(Obstacle::OutOfTouch))
}

/// The format in which a validator speaks to its peers. It is empty for a release that did not say.
pub fn peer_format(status: &Status) -> &str {
    crate::release::between_peers(&status.formats)
}

/// The format that most of a committee speak. Of several, it is the last.
pub fn commonest<'a>(formats: &[&'a str]) -> &'a str {
    let speakers = |format: &&str| formats.iter().filter(|it| *it == format).count();
    (formats.iter().copied().max_by_key(speakers)).unwrap_or_default()
}

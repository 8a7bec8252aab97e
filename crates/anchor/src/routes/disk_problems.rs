//! What a client is told when the log cannot read a file.

use tidemark_types::api::{Problem, RequestCode};

use crate::seldom::Seldom;

pub(super) fn unreadable(error: tidemark_store::Error) -> Problem {
    static LINE: Seldom = Seldom::new();
    if LINE.is_due() {
        tracing::error!(%error, "validators will be asked for a damaged batch; if this goes on, replace the disk");
    }
    Problem::new(
        RequestCode::Unreadable,
        "The anchor log cannot read its disk; ask a validator.",
    )
}

pub(super) fn cannot_keep(error: std::io::Error) -> Problem {
    static LINE: Seldom = Seldom::new();
    if LINE.is_due() {
        tracing::error!(%error, "cannot use the files that keep parcels and testimonies for a rescue");
    }
    let advice = "The anchor log cannot use its disk for parcels or testimonies; see its log.";
    Problem::new(RequestCode::Unreadable, advice)
}

//! Notices the applied amendments that are held without their signatures.
//!
//! A validator votes with such a copy if it can get no other, and the protocol goes on looking. Meanwhile
//! the history is not complete, or the last signed copy could be on the next disk to be replaced.

use std::sync::atomic::Ordering::Relaxed;

use tracing::warn;

use super::History;

impl History {
    /// Checks those that have not passed yet. It blocks.
    pub fn check_signatures(&self) {
        let named = self
            .latest()
            .pop()
            .map(|it| it.header().schedule.newest().editions);
        let unsigned =
            named.and_then(|it| self.library.first_unsigned(&self.genesis(), it).ok()?);
        let was_known = self.may_lack_signatures.swap(unsigned.is_some(), Relaxed);
        if let Some(copy) = unsigned.filter(|_| !was_known) {
            warn!(amendment = %copy.last, "the history is not complete until some server gives this amendment with its signatures");
        }
    }
}

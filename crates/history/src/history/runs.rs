//! Chooses the batches to offer to a validator that wants some.

use tidemark_types::api::Wanted;
use tidemark_types::{Epoch, FinalBatch};

use super::History;

/// As many of the first wanted batches as are here and fit in so many bytes, or one that does not fit,
/// and where to go on from.
pub fn first_run(history: &History, wanted: Wanted, most_bytes: usize) -> (Vec<Vec<u8>>, Epoch) {
    let (mut run, mut bytes, mut epoch) = (Vec::new(), 0, wanted.from);
    // The anchor log gives hollow batches, and the validator would wait for an upload of one. It also
    // goes on wanting those that it has hollow, so ours would be sent for ever.
    if let Some(end) = history.given_up_until(epoch) {
        return (run, end);
    }
    let is_whole = |batch: &[u8]| FinalBatch::from_bytes(batch).is_ok_and(|it| !it.is_hollow());
    while epoch <= wanted.to
        && let Some(batch) = history.bytes(epoch)
        && history.given_up_until(epoch).is_none()
        && (bytes + batch.len() <= most_bytes || run.is_empty() && is_whole(&batch))
    {
        (bytes, epoch) = (bytes + batch.len(), epoch.next());
        run.push(batch);
    }
    if run.is_empty() {
        epoch = history.next_held(epoch).unwrap_or(history.next());
    }
    (run, epoch)
}

//! Decides how long a reply with a batch may be.
//!
//! The results of a million projects take 135 MB as JSON, and no liar may make us read so much. But
//! the header comes first, and counts the results. So a reply may pass the usual limit only if it
//! begins with a final header, and only by as much as that header's results need.

use std::fmt;
use std::sync::Arc;

use serde::de::{Deserializer, IgnoredAny, MapAccess, Visitor};
use tidemark_types::{Epoch, Invalid, Registry, SignedHeader};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use crate::eras::KnownEras;
use crate::reply_limits::{MAX_HEADERS_BYTES, usual_time};
use crate::timers::TIMEOUT;

/// More than one result takes as JSON.
const RESULT_BYTES: usize = 144;
/// What one client's long replies may take together: two of the longest. A slow read is asked of
/// ever more servers, and each would otherwise send the whole batch at once.
const SHARED_BYTES: usize = 2 * bytes_for(Registry::MOST_PROJECTS);

/// The space and the time that one reply has.
pub(crate) struct Room {
    bytes: usize,
    pub deadline: Instant,
    is_enlarged: bool,
    share: Option<Share>,
}

/// The memory that one client's long replies share.
pub(crate) struct Budget {
    bytes: Arc<Semaphore>,
    /// One reply at a time may be as slow as it likes, or on a slow link none would ever arrive.
    leisure: Arc<Semaphore>,
}

impl Default for Budget {
    fn default() -> Self {
        Self {
            bytes: Semaphore::new(SHARED_BYTES).into(),
            leisure: Semaphore::new(1).into(),
        }
    }
}

struct Share {
    bytes: OwnedSemaphorePermit,
    leisure: Option<OwnedSemaphorePermit>,
}

impl Room {
    pub fn usual(bytes: usize) -> Self {
        Self {
            bytes,
            deadline: Instant::now() + TIMEOUT,
            is_enlarged: false,
            share: None,
        }
    }

    /// Whether the reply is overdue, and holds memory that another may be waiting for.
    pub fn is_in_the_way(&self) -> bool {
        let is_short = |it: &Share| it.bytes.semaphore().available_permits() < self.bytes;
        let share = self.share.as_ref().filter(|it| it.leisure.is_none());
        share.is_some_and(is_short) && Instant::now() > self.deadline
    }

    /// Fails if a reply that begins with `json` is too long. A server that belongs to no client has
    /// no `known` eras, so its header is taken at its word, up to the largest batch that can exist.
    pub async fn fit(
        &mut self,
        json: &[u8],
        epoch: Option<Epoch>,
        known: Option<&KnownEras>,
    ) -> Result<(), Invalid> {
        if json.len() > self.bytes && !self.is_enlarged {
            let batch = header_in(json).ok_or(Invalid::Encoding)?;
            if epoch.is_some_and(|epoch| epoch != batch.header.epoch) {
                return Err(Invalid::Coverage);
            }
            let bytes = bytes_for(batch.header.results.count.min(Registry::MOST_PROJECTS));
            let mut share = None;
            if let Some(known) = known {
                batch.verify(&known.genesis())?;
                let budget = &known.long_replies;
                let permit = budget.bytes.clone().acquire_many_owned(bytes as u32).await;
                share = permit.ok().map(|bytes| Share {
                    bytes,
                    leisure: budget.leisure.clone().try_acquire_owned().ok(),
                });
            }
            *self = Self {
                bytes,
                deadline: Instant::now() + usual_time(bytes),
                is_enlarged: true,
                share,
            };
        }
        if json.len() > self.bytes {
            return Err(Invalid::Encoding);
        }
        Ok(())
    }
}

pub(crate) const fn bytes_for(results: u32) -> usize {
    MAX_HEADERS_BYTES + results as usize * RESULT_BYTES
}

/// How long a reply that begins with `json` may honestly be, if its header is final and is that epoch's.
pub(crate) fn proved_bytes(json: &[u8], epoch: Option<Epoch>, known: &KnownEras) -> Option<usize> {
    let batch = header_in(json).filter(|it| epoch.is_none_or(|epoch| epoch == it.header.epoch))?;
    batch.verify(&known.genesis()).ok()?;
    Some(bytes_for(batch.header.results.count))
}

/// The field `batch`, if it is near the start of an unfinished reply.
fn header_in(json: &[u8]) -> Option<SignedHeader> {
    struct Seek<'a>(&'a mut Option<SignedHeader>);

    impl<'de> Visitor<'de> for Seek<'_> {
        type Value = ();

        fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
            f.write_str("a batch")
        }

        fn visit_map<A: MapAccess<'de>>(self, mut fields: A) -> Result<(), A::Error> {
            while fields.next_key::<&str>()?.is_some_and(|it| it != "batch") {
                fields.next_value::<IgnoredAny>()?;
            }
            *self.0 = Some(fields.next_value()?);
            Ok(())
        }
    }

    let (start, mut found) = (&json[..json.len().min(MAX_HEADERS_BYTES)], None);
    // This fails in any case, since it stops before the reply does.
    let _ = serde_json::Deserializer::from_slice(start).deserialize_map(Seek(&mut found));
    found
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_an_overdue_reply_that_may_keep_another_waiting_is_in_the_way_and_one_is_spared() {
        let (budget, bytes) = (Budget::default(), SHARED_BYTES / 2);
        let take = || Room {
            share: Some(Share {
                bytes: (budget.bytes.clone().try_acquire_many_owned(bytes as u32)).unwrap(),
                leisure: budget.leisure.clone().try_acquire_owned().ok(),
            }),
            ..Room::usual(bytes)
        };
        let (first, second) = (take(), take());
        assert!(!second.is_in_the_way());
        tokio::time::advance(2 * TIMEOUT).await;
        assert!(!first.is_in_the_way() && second.is_in_the_way());
        drop(first);
        assert!(!second.is_in_the_way());
    }
}

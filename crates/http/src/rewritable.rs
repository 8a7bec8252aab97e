//! Sends long replies from the archive a piece at a time, so that a slow reader holds only one piece.
//!
//! The whole reply waits among the [spares](crate::spares), which give way to any other use of memory.
//! If it has gone by the time that its reader wants more, it is written again, or fetched again by a gateway. So a crowd of slow readers
//! costs them time, but nobody is evicted, and nobody waits for another to read. See
//! journal/bugs/bounds/catching-up-followers-evict.md.

use std::sync::Arc;

use axum::Extension;
use axum::body::{Body, Bytes};
use axum::response::{IntoResponse, Response};
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tidemark_types::{Hash, RefusalCode};

use crate::corked::LONGEST_GATHERED;
use crate::spares::Spare;
use crate::{Account, BatchReader, Pool, Result};

/// A piece's length while the server has memory to spare.
const LONG_PIECE_BYTES: usize = 16 << 10;
/// Its length otherwise. Shorter pieces would pile up in the socket's buffer.
pub(crate) const SHORT_PIECE_BYTES: usize = LONGEST_GATHERED + 1;

/// A reply that can be written again.
pub struct Rewritable<T> {
    pub(crate) reply: T,
    pub(crate) recipe: Recipe,
}

impl<T: IntoResponse> IntoResponse for Rewritable<T> {
    fn into_response(self) -> Response {
        (Extension(self.recipe), self.reply).into_response()
    }
}

impl BatchReader {
    /// Writes a reply that may be long, on the pool. `write` may be called again while the reply is
    /// sent, and if it then gives other bytes, the reply breaks off.
    pub async fn write_in_turn<T: AsRef<[u8]> + Send + 'static>(
        self: &Arc<Self>,
        account: &Account,
        write: impl Fn(&Self) -> Result<T> + Send + Sync + 'static,
    ) -> Result<Rewritable<T>> {
        let (reader, owner, write) = (self.clone(), account.clone(), Arc::new(write));
        let first = move || {
            let reply = write(&reader)?;
            let again = move |account: Account, check: Check| {
                let (reader, write) = (reader.clone(), write.clone());
                let work = move |it: &Self| Ok(check.apply(Bytes::from_owner(write(it)?)));
                async move { reader.read_in_turn(&account, work).await }.boxed()
            };
            let recipe = Recipe::new(reply.as_ref(), owner, again);
            Ok(Rewritable { reply, recipe })
        };
        self.pool.run(account, first).await
    }
}

/// A reply that has been made again, unless it came out differently.
type Again = BoxFuture<'static, Result<Option<Bytes>>>;

/// How to make a reply again. A response carries it as an extension.
#[derive(Clone)]
pub struct Recipe {
    check: Check,
    again: Arc<dyn Fn(Account, Check) -> Again + Send + Sync>,
    account: Account,
}

/// What was done to a reply before it was sent, and the hash of the result.
#[derive(Clone, Copy)]
struct Check {
    encode: Option<fn(&[u8]) -> Bytes>,
    hash: Hash,
}

impl Check {
    /// The bytes that were being sent, if this reply leads to them. It blocks.
    fn apply(self, reply: Bytes) -> Option<Bytes> {
        let reply = self.encode.map(|encode| encode(&reply)).unwrap_or(reply);
        (Hash::of(&reply) == self.hash).then_some(reply)
    }
}

impl Recipe {
    fn new(
        reply: &[u8],
        account: Account,
        again: impl Fn(Account, Check) -> Again + Send + Sync + 'static,
    ) -> Self {
        Self {
            check: Check {
                encode: None,
                hash: Hash::of(reply),
            },
            again: Arc::new(again),
            account,
        }
    }

    /// The recipe for a reply that `fetch` has got from another server. The `pool` checks each new copy.
    pub fn by_fetching(
        reply: &[u8],
        account: &Account,
        pool: Arc<Pool>,
        fetch: impl Fn(Account) -> BoxFuture<'static, Result<Bytes>> + Send + Sync + 'static,
    ) -> Self {
        Self::new(reply, account.clone(), move |account, check| {
            let (reply, pool) = (fetch(account.clone()), pool.clone());
            Box::pin(async move {
                let reply = reply.await?;
                let _charge = account.charge(reply.len());
                pool.run(&account, move || Ok(check.apply(reply))).await
            })
        })
    }

    /// The recipe for `encoded`, which `encode` has made of the reply.
    pub(crate) fn encoded(self, encoded: &[u8], encode: fn(&[u8]) -> Bytes) -> Self {
        let check = Check {
            encode: Some(encode),
            hash: Hash::of(encoded),
        };
        Self { check, ..self }
    }

    /// Takes the reply's first piece, and leaves any others for later.
    pub(crate) fn split(self, reply: Bytes) -> (Bytes, Option<Box<Pieces>>) {
        let (client, length) = (&self.account.client, reply.len());
        // One that the spares may have no room for at all could be written again for every piece.
        if length <= SHORT_PIECE_BYTES || length > client.table().least_spare_bytes() {
            return (reply, None);
        }
        let mut rest = Box::new(Pieces {
            spare: client.table().spares.claim(self.check.hash),
            recipe: self,
            sent: 0,
            length,
        });
        let first = rest.take(Some(reply)).expect("it was given the reply");
        (first, rest.unless_sent())
    }

    /// The same bytes again, if they can be had. A refusal can no longer be sent, so a busy pool is
    /// waited for until the connection is closed as idle.
    async fn rewrite(&self) -> Option<Bytes> {
        loop {
            match (self.again)(self.account.clone(), self.check).await {
                Err(error) if error.0.is(RefusalCode::Busy) => {}
                outcome => return outcome.ok()?,
            }
        }
    }
}

/// What is left to send of a reply.
pub(crate) struct Pieces {
    recipe: Recipe,
    spare: Spare,
    sent: usize,
    length: usize,
}

impl Pieces {
    /// The next piece, and what is left then.
    pub async fn next(mut self: Box<Self>) -> std::io::Result<(Bytes, Option<Box<Self>>)> {
        let mut piece = self.take(None);
        if piece.is_none() {
            let reply = Box::pin(self.recipe.rewrite()).await;
            piece = self.take(reply);
        }
        let piece = piece.ok_or_else(|| std::io::Error::other("the archive has changed"))?;
        Ok((piece, self.unless_sent()))
    }

    pub fn into_body(self: Box<Self>) -> Body {
        let step = async |rest: Option<Box<Self>>| match rest {
            Some(rest) => rest.next().await.map(Some),
            None => Ok(None),
        };
        Body::from_stream(futures_util::stream::try_unfold(Some(self), step))
    }

    fn take(&mut self, fresh: Option<Bytes>) -> Option<Bytes> {
        let table = self.recipe.account.client.table();
        let most = match table.is_half_full() {
            true => SHORT_PIECE_BYTES,
            false => LONG_PIECE_BYTES,
        };
        let end = self.length.min(self.sent + most);
        let piece = self.spare.read(self.sent..end, fresh)?;
        self.sent = end;
        table.trim_spares();
        Some(piece)
    }

    fn unless_sent(self: Box<Self>) -> Option<Box<Self>> {
        (self.sent < self.length).then_some(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What is sent of a reply of sevens, whose copy is dropped after the first piece. The other server
    /// then gives this byte in their place.
    async fn sent_if_it_gives(byte: u8) -> std::io::Result<Vec<u8>> {
        let (account, long) = (
            Account::stranger([10, 0, 0, 1].into()),
            3 * LONG_PIECE_BYTES,
        );
        let fetch = move |_| async move { Ok(vec![byte; long].into()) }.boxed();
        let recipe = Recipe::by_fetching(&vec![7; long], &account, Pool::new(1).into(), fetch);
        let (first, mut rest) = recipe.split(vec![7; long].into());
        account.client.table().spares.trim_to(0);
        let mut sent = first.to_vec();
        while let Some(pieces) = rest {
            let piece;
            (piece, rest) = pieces.next().await?;
            sent.extend(piece);
        }
        Ok(sent)
    }

    #[tokio::test]
    async fn a_fetched_reply_that_was_dropped_goes_on_only_if_it_comes_again_unchanged() {
        assert_eq!(
            sent_if_it_gives(7).await.unwrap(),
            [7; 3 * LONG_PIECE_BYTES]
        );
        assert!(sent_if_it_gives(8).await.is_err());
    }
}

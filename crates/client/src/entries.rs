//! Reads a whole batch, with the entries that only validators and observers keep.

use tidemark_types::{Entries, Epoch, FinalBatch, Invalid, SignedHeader};

use crate::read::Needs;
use crate::{Client, Error, Server};

impl Client {
    /// Every submission that an epoch's batch lists, or none if it is not final and settled yet.
    pub async fn entries(&self, epoch: Epoch) -> Result<Option<Entries>, Error> {
        Ok(self.whole_batch(epoch).await?.map(|it| it.entries))
    }

    pub(crate) async fn whole_batch(&self, epoch: Epoch) -> Result<Option<FinalBatch>, Error> {
        // The header comes first, since it bounds what a liar can make us read.
        let ask = |server: Server| async move { self.header_from(&server, epoch).await };
        let read = self.read_about(Some(epoch), Needs::Settled, ask, |it| it);
        let Some(signed) = &read.await? else {
            return Ok(None);
        };
        if signed.header.entries.count == 0 {
            return Ok(Some(FinalBatch::hollow(signed.clone(), Vec::new())));
        }
        let ask = |server: Server| async move {
            whole(signed, &server.bytes_in_a_race(signed).await?).map(Some)
        };
        self.ask_validators(ask).await
    }

    /// An epoch's verified header, unless this server says that it is not final.
    pub(crate) async fn header_from(
        &self,
        server: &Server,
        epoch: Epoch,
    ) -> Result<Option<SignedHeader>, Error> {
        let Some(reply) = server.header(epoch).await? else {
            return Ok(None);
        };
        if reply.batch.header.epoch != epoch {
            return Err(Invalid::Coverage.into());
        }
        self.verify_real(&reply.batch).await?;
        Ok(Some(reply.batch))
    }
}

/// The batch in these bytes, if it has all that a verified header commits to.
pub(crate) fn whole(signed: &SignedHeader, bytes: &[u8]) -> Result<FinalBatch, Error> {
    if FinalBatch::header_of(bytes)?.header != signed.header {
        return Err(Invalid::Contents.into());
    }
    let batch = FinalBatch::from_bytes(bytes)?;
    match batch.is_hollow() {
        true => Err(Error::NoEntries(batch.epoch())),
        false => Ok(batch),
    }
}

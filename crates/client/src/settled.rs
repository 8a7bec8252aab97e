//! Decides whether a header with a quorum's signatures may be shown to the caller. Two things could
//! still be wrong with it:
//!
//! - A committee that has retired may have lost its keys, and they can sign anything. So its header is
//!   *real* only if the anchor log or f + 1 validators in office give the same, or a real header follows it.
//! - A rescue can replace the last batch. So a header must be *settled*, by a [`Settlement`].

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tidemark_types::api::Settlement;
use tidemark_types::outcome::{SignedStatement, Statement};
use tidemark_types::{BatchHeader, Epoch, Handover, Hash, Invalid, SignedHeader};
use tokio::time::{Instant, sleep, sleep_until};

use crate::timers::{ATTESTED, LONGEST_SETTLING, POLL};
use crate::{Client, Error, Server, unix_ms};

impl Client {
    /// Whether this client has verified a header of this epoch or a later one, settled or not.
    pub fn has_seen_final(&self, epoch: Epoch) -> bool {
        let (era, next) = *self.known.final_before.borrow();
        era == self.known.newest() && epoch < next
    }

    /// Verifies a header's signatures and, if its committee has retired, that it is the real one.
    pub(crate) async fn verify_real(&self, batch: &SignedHeader) -> Result<(), Error> {
        self.verify_header(batch).await?;
        let header = &batch.header;
        if self.has_retired(header.epoch) {
            if !self.has_proved("real", header.hash()) {
                Box::pin(self.compare_with_those_in_office(header)).await?;
            }
            self.note_proved("real", header.hash());
            self.note_proved("real", header.previous);
        }
        Ok(())
    }

    /// Verifies a statement of outcomes, which settles its batch. One from a committee that has retired
    /// is not believed, since nobody in office can vouch for it.
    pub async fn verify_statement(&self, signed: &SignedStatement) -> Result<(), Error> {
        let Statement { epoch, batch, .. } = signed.statement;
        let era = self.era_to_verify(epoch).await;
        self.verify_once(Hash::tagged("stated", signed), |eras| signed.verify(eras))
            .await?;
        if self.has_retired(epoch) {
            return Err(Error::Unvouched(epoch));
        }
        self.note_final(era, epoch, signed.statement.voters);
        self.note_proved("settled", batch);
        Ok(())
    }

    /// Whether any of an epoch's validators has left since. They stay until their last batch is made.
    fn has_retired(&self, epoch: Epoch) -> bool {
        let (eras, last) = (self.eras(), self.current_epoch().minus(1));
        let (then, now) = (eras.at(epoch), eras.at(last.max(epoch)));
        let mut members = then.membership.council().validators.iter();
        then.number() != now.number()
            && members.any(|it| now.membership.validator_with(&it.key).is_none())
    }

    async fn compare_with_those_in_office(&self, header: &BatchHeader) -> Result<(), Error> {
        // A validator that agrees counts as one of the f + 1 that a search needs for "none".
        let ask = |server: Server| async move {
            let is_log = server.is(self.anchor());
            let theirs = match server.header_or_denial(header.epoch).await {
                // It keeps the header of a batch that it has deleted.
                Err(error) if error.is_not_kept() => {
                    server
                        .header_at(&format!("outlines/{}", header.epoch))
                        .await?
                }
                reply => reply?.batch,
            };
            match theirs.header == *header {
                true => Ok(is_log.then_some(())),
                false => Err(Invalid::Contents.into()),
            }
        };
        let answer = self.first_answer(self.log_and_validators(), ask).await;
        answer.map(drop).map_err(|_| Error::Unvouched(header.epoch))
    }

    fn log_and_validators(&self) -> Vec<Server> {
        [vec![self.anchor().clone()], self.shuffled_validators()].concat()
    }

    /// Verifies a header, and returns whether any server can show, promptly, that no rescue will replace it.
    pub async fn is_settled(&self, batch: &SignedHeader) -> Result<bool, Error> {
        self.is_settled_asking(batch, None).await
    }

    /// The same, asking first the server that gave the header. Others may have just failed to.
    pub(crate) async fn is_settled_asking(
        &self,
        batch: &SignedHeader,
        source: Option<&Server>,
    ) -> Result<bool, Error> {
        self.verify_real(batch).await?;
        let header = &batch.header;
        if self.knows_settled(header) {
            return Ok(true);
        }
        // Many reads may end with one header, and should cause one search.
        let mut in_vain = self.known.sought_in_vain.lock().await;
        let was_sought =
            in_vain.is_some_and(|(epoch, at)| epoch <= header.epoch && at.elapsed() < POLL);
        if !was_sought && !self.knows_settled(header) {
            let ask = |server| self.settle_at(server, header, ATTESTED);
            let mut settlers = self.settlers();
            settlers.sort_by_key(|it| !source.is_some_and(|source| it.is(source)));
            if !matches!(
                Box::pin(self.first_answer(settlers, ask)).await,
                Ok(Some(()))
            ) {
                *in_vain = Some((header.epoch, Instant::now()));
            }
        }
        drop(in_vain);
        // A reply may have told of a rescue or a handover.
        self.verify_real(batch).await?;
        Ok(self.knows_settled(header))
    }

    /// The last settled epoch up to this one, which is final or else gives none.
    pub async fn newest_settled(&self, epoch: Epoch) -> Result<Option<Epoch>, Error> {
        match self.final_header(epoch).await? {
            Some(last) if self.is_settled(&last).await? => Ok(Some(epoch)),
            Some(last) => self.newest_settled_by(&last.header).await,
            None => Ok(None),
        }
    }

    /// The last epoch that this header settles: the one before it, or before its run of gaps.
    pub(crate) async fn newest_settled_by(
        &self,
        last: &BatchHeader,
    ) -> Result<Option<Epoch>, Error> {
        // A run may be very long, so the steps back double, and halve once they pass its start.
        let (mut unsettled, mut step) = (last.epoch.0, 1);
        while last.is_gap() && unsettled > 0 && step > 0 {
            let epoch = Epoch(unsettled.saturating_sub(step));
            let earlier = self.final_header(epoch).await?.ok_or(Error::Behind)?;
            match Settlement::first_successor(&earlier.header) > last.epoch {
                true => (unsettled, step) = (epoch.0, 2 * step),
                false => step /= 2,
            }
        }
        Ok(unsettled.checked_sub(1).map(Epoch))
    }

    /// The end of the run of epochs that begins here and that a rescue [gave up](BatchHeader::is_given_up), as
    /// far as this epoch's header shows. The run may be empty. Gives none until that header is final.
    pub(crate) async fn end_of_given_up(&self, epoch: Epoch) -> Result<Option<Epoch>, Error> {
        if !self.eras().may_have_given_up(epoch) {
            return Ok(Some(epoch));
        }
        let header = Box::pin(self.final_header(epoch)).await?;
        Ok(header.map(|it| match it.header.is_given_up() {
            true => Settlement::first_successor(&it.header),
            false => epoch,
        }))
    }

    async fn final_header(&self, epoch: Epoch) -> Result<Option<SignedHeader>, Error> {
        let ask = |server: Server| async move { self.header_from(&server, epoch).await };
        self.ask_about(Some(epoch), ask).await
    }

    /// Waits until a verified header is settled, for as long as any server answers. That may take until
    /// the next batch, and every client waits at once. So `source`, which gave the
    /// header, is asked first, and one more server only after `hedge`, which then doubles.
    pub(crate) async fn until_settled(
        &self,
        batch: &SignedHeader,
        source: &Server,
        mut hedge: Duration,
    ) -> Result<(), Error> {
        let header = &batch.header;
        let ask = |server: Server| async move {
            while self
                .settle_at(server.clone(), header, LONGEST_SETTLING)
                .await?
                .is_none()
            {
                // A server that lacks the route answers at once, and has no successor before its cutoff.
                let cutoff_ms = self
                    .genesis()
                    .cutoff_ms(Settlement::first_successor(header));
                sleep(POLL + Duration::from_millis(cutoff_ms.saturating_sub(unix_ms()))).await;
            }
            Ok::<_, Error>(server)
        };
        let mut finals = self.known.final_before.subscribe();
        let mut idle = self.settlers().into_iter().filter(|it| !it.is(source));
        let mut asking = FuturesUnordered::from_iter([ask(source.clone())]);
        let (mut errors, mut widen_at) = (Vec::new(), Instant::now() + hedge);
        while !self.knows_settled(header) && self.eras().replaced_from(header).is_none() {
            tokio::select! {
                _ = finals.changed() => continue,
                () = sleep_until(widen_at) => {
                    hedge = LONGEST_SETTLING.min(2 * hedge);
                    widen_at = Instant::now() + hedge;
                }
                answer = asking.next() => match answer {
                    Some(Ok(server)) if server.is(self.anchor()) => {}
                    Some(Ok(server)) => server.url().clone_into(&mut self.last_reader.lock()),
                    Some(Err(error)) => errors.push(error),
                    None => return Err(self.commonest(errors).map_or(Error::NotFinal(header.epoch), Error::unproved)),
                },
            }
            asking.extend(idle.next().map(ask));
        }
        drop(asking);
        self.verify_real(batch).await?;
        match self.knows_settled(header) {
            true => Ok(()),
            // The rescue that seemed to replace it was called off.
            false => Box::pin(self.until_settled(batch, source, hedge)).await,
        }
    }

    /// The anchor log comes last, since it has its attestations from the validators.
    fn settlers(&self) -> Vec<Server> {
        [self.keepers(), vec![self.anchor().clone()]].concat()
    }

    /// Asks one server to settle a header. One that has no route for that may still have a later header.
    async fn settle_at(
        &self,
        server: Server,
        header: &BatchHeader,
        wait: Duration,
    ) -> Result<Option<()>, Error> {
        let successor = Settlement::first_successor(header);
        let direct = async {
            match server.settlement(successor.minus(1), wait).await? {
                Some(settlement) => Ok(Some(self.settle_by(&settlement, header).await?)),
                None => Ok::<_, Error>(None),
            }
        };
        if let Ok(answer) = direct.await {
            return Ok(answer);
        }
        let last = match server.latest_header().await {
            Err(Error::Problem(_)) => server.last_header().await?,
            latest => latest?,
        };
        match last.filter(|it| it.batch.header.epoch >= successor) {
            Some(later) => Ok(Some(self.verify_header(&later.batch).await?)),
            None => Ok(None),
        }
    }

    /// Verifies the settlement of a header, and remembers it.
    pub(crate) async fn settle_by(
        &self,
        settlement: &Settlement,
        header: &BatchHeader,
    ) -> Result<(), Invalid> {
        match settlement {
            // That settles every earlier header too.
            Settlement::Followed(later)
                if later.header.epoch >= Settlement::first_successor(header) =>
            {
                self.verify_header(later).await
            }
            _ => {
                let fact = Hash::tagged("settled", &header.hash());
                self.verify_once(fact, |eras| settlement.verify(eras, header))
                    .await
            }
        }
    }

    /// Whether what this client has verified so far settles a header. Every read ends in this decision.
    pub(crate) fn knows_settled(&self, header: &BatchHeader) -> bool {
        let successor = Settlement::first_successor(header);
        let follows =
            |it: &Handover| matches!(it, Handover::Batch(it) if it.header.epoch >= successor);
        let has_proof = self.has_seen_final(successor)
            || self.eras().handovers_after(0).any(follows)
            || self.has_proved("settled", header.hash());
        // The reply with the successor may have told of a rescue, and that successor then follows
        // the batch which replaced this one.
        has_proof && self.eras().replaced_from(header).is_none()
    }
}

//! Waits until batches are final, and gets proof of what became of each submission. A batch's
//! [statement](tidemark_types::outcome) gives the shortest proof, so a server is asked for that first.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{join_all, pending, try_join_all};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tidemark_types::api::{
    MAX_CLAIMS, OutcomesReply, OutcomesRequest, Proved, Settlement, StatementRequest,
};
use tidemark_types::outcome::Excerpt;
use tidemark_types::{
    Claim, Epoch, Fate, Hash, Invalid, SignedHeader, SubmitterId, ValidatorId, decode, encode,
};
use tokio::time::{Instant, sleep, sleep_until};

use crate::lookout::look_out;
use crate::timers::{EARLIEST, LONGEST_WAIT, OVERDUE, PAUSE};
use crate::{Client, Error, Server, crowd, unix_ms};

/// How many of one request's redeemable claims are asked about at once.
const LISTINGS_AT_ONCE: usize = 16;

/// The fates that have been proved so far.
type Settled = Mutex<BTreeMap<Claim, Fate>>;

/// What a reply proves of each claim, once this header is settled. A statement needs none.
type Answer = (Vec<Proved>, Option<Arc<SignedHeader>>);

/// Cuts claims into requests, each for one epoch. Neighbouring submitters share most of their proofs.
fn requests(claims: &[Claim]) -> Vec<Vec<Claim>> {
    let mut sorted = claims.to_vec();
    sorted.sort_unstable_by_key(|claim| (claim.epoch, claim.submitter));
    let epochs = sorted.chunk_by(|a, b| a.epoch == b.epoch);
    (epochs
        .flat_map(|it| it.chunks(StatementRequest::MOST))
        .map(Vec::from))
    .collect()
}

/// How long after the cutoff the first server has to itself. A late batch is late for every client, and they
/// should not all ask again at once.
fn first_hedge() -> Duration {
    OVERDUE.mul_f64(rand::random_range(1.0..2.0))
}

/// How long the next server has, if the last had `hedge`. It doubles, but for the part of the `first` that was
/// drawn by lot. That has spread the clients out already, and doubling it would only make the unlucky ones late.
fn next_hedge(hedge: Duration, first: Duration) -> Duration {
    LONGEST_WAIT.min(2 * hedge - (first - OVERDUE))
}

/// When a member of a crowd repeats a request that was refused for now. It does so most often near the cutoff.
fn time_to_ask_again(cutoff_ms: u64) -> Instant {
    let distance = Duration::from_millis(cutoff_ms.abs_diff(unix_ms()));
    Instant::now()
        + PAUSE
            .max(distance / 2)
            .mul_f64(rand::random_range(1.0..2.0))
}

impl Client {
    /// Waits until the fate of each submission is settled, verifies the proofs, and returns the
    /// fates. None is `Pending` or `Unknown`.
    ///
    /// Call it as soon as the submissions are sent. It asks `first`, which answers the moment that
    /// the batch is [settled](Self::is_settled), and it asks others if that one fails, lies or stays silent. A late
    /// submission is settled only by a later batch, and an absent one only after the late window.
    /// A lone client in a large crowd asks another validator only if its own answers no ping before a cutoff,
    /// once another has served its next vote, or after 12 to 18 s.
    /// If the proof is then over 20 s old, it also waits for its turn at the anchor log.
    /// The call fails if no validator gives a valid answer, and may then be repeated. If their
    /// trouble may pass, it first keeps trying for [`patience`](crate::Options::patience).
    pub async fn outcomes(&self, claims: &[Claim], first: ValidatorId) -> Result<Vec<Fate>, Error> {
        self.outcomes_from(claims, &self.validator(first)).await
    }

    pub(crate) async fn outcomes_from(
        &self,
        claims: &[Claim],
        first: &Server,
    ) -> Result<Vec<Fate>, Error> {
        let settled = Settled::default();
        let requests = requests(claims);
        try_join_all(requests.iter().map(|it| self.settle(it, first, &settled))).await?;
        let fates = settled.into_inner();
        Ok(claims.iter().map(|claim| fates[claim]).collect())
    }

    /// The same, but a fate that cannot be proved fails alone.
    pub(crate) async fn each_outcome_from(
        &self,
        claims: &[Claim],
        first: &Server,
    ) -> Vec<Result<Fate, Arc<Error>>> {
        let settle = |claims: Vec<Claim>| async move {
            let settled = Settled::default();
            let end = self
                .settle(&claims, first, &settled)
                .await
                .map_err(Arc::new);
            let fates = settled.into_inner();
            claims.into_iter().map(move |claim| match &end {
                Err(why) if !fates.contains_key(&claim) => (claim, Err(why.clone())),
                _ => (claim, Ok(fates[&claim])),
            })
        };
        let ended = join_all(requests(claims).into_iter().map(settle)).await;
        let fates = BTreeMap::from_iter(ended.into_iter().flatten());
        claims.iter().map(|claim| fates[claim].clone()).collect()
    }

    /// Waits for one batch after another, until all these claims are settled. They must name the
    /// same epoch.
    async fn settle(
        &self,
        claims: &[Claim],
        preferred: &Server,
        settled: &Settled,
    ) -> Result<(), Error> {
        let mut first = preferred.clone();
        let (mut pending, mut wait_for) = (claims.to_vec(), claims[0].epoch);
        let mut rescue = self.last_rescue();
        while !pending.is_empty() {
            let proved;
            (first, proved) = self.proved_in_time(&pending, wait_for, first).await?;
            // A last resort may have replaced the batches that were found not to list them.
            let is_rescued = std::mem::replace(&mut rescue, self.last_rescue()) != rescue;
            if is_rescued && wait_for > claims[0].epoch {
                wait_for = claims[0].epoch;
                continue;
            }
            let is_given_up = proved.contains(&Proved::Settled(Fate::Absent))
                && (self.end_of_given_up(claims[0].epoch).await?).ok_or(Error::Behind)?
                    > claims[0].epoch;
            let mut redeemable = Vec::new();
            wait_for = Epoch(u64::MAX);
            for (claim, proved) in std::mem::take(&mut pending).into_iter().zip(proved) {
                match proved {
                    Proved::Settled(Fate::Redeemable) => redeemable.push(claim),
                    Proved::Settled(Fate::Absent) if is_given_up => redeemable.push(claim),
                    Proved::Settled(fate) => _ = settled.lock().insert(claim, fate),
                    Proved::NotBefore(epoch) => {
                        pending.push(claim);
                        wait_for = wait_for.min(epoch);
                    }
                }
            }
            if !redeemable.is_empty() {
                Box::pin(self.look_for_listings(redeemable, settled)).await;
            }
        }
        Ok(())
    }

    /// The proof that a claim is redeemable ends with the late window, and stays valid once a batch lists it.
    async fn look_for_listings(&self, redeemable: Vec<Claim>, settled: &Settled) {
        let look = |claim| async move {
            let listed = self.redemption(&claim).await;
            let fate = listed.map_or(Fate::Redeemable, |it| it.fate);
            settled.lock().insert(claim, fate);
        };
        let claims = futures_util::stream::iter(redeemable);
        claims.for_each_concurrent(LISTINGS_AT_ONCE, look).await;
    }

    /// Repeats [`proved_by_any`](Self::proved_by_any) while the validators cannot answer just now.
    async fn proved_in_time(
        &self,
        claims: &[Claim],
        wait_for: Epoch,
        mut first: Server,
    ) -> Result<(Server, Vec<Proved>), Error> {
        let mut failed_at = None;
        loop {
            let error = match self.proved_for_good(claims, wait_for, &first).await {
                Err(error) if error.passes() => error,
                answer => return answer,
            };
            if failed_at.get_or_insert_with(Instant::now).elapsed() >= self.options.patience {
                return Err(error);
            }
            sleep(PAUSE).await;
            // It may have left the committee.
            let mut keepers = self.keepers();
            if keepers.iter().all(|it| it.url() != first.url()) {
                first = keepers.swap_remove(0);
            }
        }
    }

    /// A settled answer. If it is old, a member of a crowd holds it back until its turn at the anchor log.
    async fn proved_for_good(
        &self,
        claims: &[Claim],
        wait_for: Epoch,
        first: &Server,
    ) -> Result<(Server, Vec<Proved>), Error> {
        let (mut client, is_in_a_crowd) = (Box::new(self.clone()), self.known.crowd.is_member());
        client.leaves_log_to_caller = is_in_a_crowd;
        loop {
            let era = self.known.newest();
            let (server, (proved, last)) =
                (client.proved_by_any(claims, wait_for, first.clone())).await?;
            let oldest = last.as_ref().map_or(wait_for, |_| claims[0].epoch);
            if let Some(last) = last.filter(|it| !self.knows_settled(&it.header)) {
                // A fleet's many requests end with one header, and share one wait.
                let key = (
                    Hash::tagged("awaited", &last.header.hash()),
                    self.known.newest(),
                );
                let hedge = match is_in_a_crowd {
                    true => crowd::patience(),
                    false => first_hedge(),
                };
                let wait = client.until_settled(&last, &server, hedge);
                Box::pin(self.verified.get_or_insert_async(&key, wait)).await?;
            }
            if !is_in_a_crowd || Box::pin(self.known.in_turn(oldest)).await.newest().number() == era
            {
                return Ok((server, proved));
            }
        }
    }

    /// The first answer whose proofs include the batch of `wait_for`, and the server that gave it.
    async fn proved_by_any(
        &self,
        claims: &[Claim],
        wait_for: Epoch,
        first: Server,
    ) -> Result<(Server, Answer), Error> {
        let cutoff_ms = self.genesis().cutoff_ms(wait_for);
        let until_cutoff = || Duration::from_millis(cutoff_ms.saturating_sub(unix_ms()));
        if until_cutoff() > EARLIEST {
            sleep(until_cutoff().saturating_sub(EARLIEST)).await;
        }
        let (roster, crowd) = (self.roster(), &self.known.crowd);
        let (is_in_a_crowd, mut served) = (crowd.is_member(), crowd.served.subscribe());
        let mut others = self.keepers();
        others.retain(|other| other.url() != first.url());
        // The best is last.
        others.reverse();
        others.sort_by_cached_key(|it| is_in_a_crowd && self.is_at_hand(it));

        let ask = |server| async move { (self.proved_by(&server, claims, wait_for).await, server) };
        let mut awaited = vec![first.clone()];
        let mut asking = FuturesUnordered::from_iter([ask(first.clone())]);
        let drawn = first_hedge();
        let (mut hedge, mut errors, mut has_failed) = (drawn, Vec::<Error>::new(), false);
        let mut next_at = Instant::now() + until_cutoff() + hedge;
        let calm_ms = cutoff_ms + crowd::patience().as_millis() as u64;
        let calm_at = Instant::now() + Duration::from_millis(calm_ms.saturating_sub(unix_ms()));
        let mut lookout = Box::pin(look_out(crowd, &roster, cutoff_ms));
        // A new client may know only validators who have left, and each would have its long turn.
        let overdue_at = next_at;
        let mut departure = Box::pin(
            async {
                sleep_until(overdue_at).await;
                self.unless_gone(roster.era.number(), pending::<()>()).await
            }
            .fuse(),
        );
        let mut refuser = None::<(Server, Instant)>;
        while !(awaited.is_empty() && others.is_empty()) {
            let is_answered = awaited.is_empty();
            let turn = async {
                sleep_until(next_at).await;
                if is_in_a_crowd && !others.last().is_some_and(|it| self.is_at_hand(it)) {
                    sleep_until(calm_at).await;
                    // Silence and refusals that pass may be due to the crowd itself.
                    if !is_answered || errors.last().is_some_and(Error::passes) {
                        crowd.turn_to_call().await;
                    }
                }
            };
            let next = tokio::select! {
                biased;
                Some((answer, server)) = asking.next() => {
                    match answer {
                        Ok(answer) => {
                            if is_in_a_crowd && !server.is(&first) {
                                server.url().clone_into(&mut self.last_reader.lock());
                                roster.keeper.note_read(&server);
                            }
                            return Ok((server, answer));
                        }
                        Err(error) => {
                            if is_in_a_crowd && error.passes() && !error.is_silence() {
                                refuser = Some((server.clone(), time_to_ask_again(cutoff_ms)));
                            }
                            errors.push(error);
                        }
                    }
                    awaited.retain(|it| !it.is(&server));
                    (next_at, has_failed) = (Instant::now(), true);
                    continue;
                }
                () = &mut lookout, if is_in_a_crowd => continue,
                _ = &mut departure, if !is_in_a_crowd => {
                    others = self.keepers();
                    others.retain(|other| !awaited.iter().any(|it| it.is(other)));
                    hedge = drawn;
                    next_at = Instant::now() + hedge;
                    others.pop()
                }
                // That validator is alive, and the client is connected to it.
                _ = served.changed(), if is_in_a_crowd => {
                    let roster = self.roster();
                    roster.keeper.last().map(|it| roster.server(it).clone())
                }
                () = sleep_until(refuser.as_ref().map_or(next_at, |it| it.1)), if refuser.is_some() => {
                    refuser.take().map(|it| it.0).filter(|it| it.open_connections() > 0)
                }
                () = turn, if !others.is_empty() => {
                    if !std::mem::take(&mut has_failed) {
                        hedge = next_hedge(hedge, drawn);
                    }
                    next_at = Instant::now() + until_cutoff() + hedge;
                    others.pop()
                }
                // It would take minutes to ask them all in turn.
                () = sleep_until(calm_at + self.options.patience), if is_in_a_crowd && is_answered => break,
            };
            if let Some(next) = next.filter(|next| !awaited.iter().any(|it| it.is(next))) {
                others.retain(|it| !it.is(&next));
                awaited.push(next.clone());
                asking.push(ask(next));
            }
        }
        // Every validator failed, perhaps because the committee has changed. Ask the
        // anchor log, so that the next call uses the new one.
        self.has_moved_on_from(roster.era.number()).await;
        let error = self.commonest(errors).unwrap_or(Error::SharedUrls);
        Err(Box::pin(self.unless_doubted(error, &roster)).await)
    }

    /// Whether a server gave our last outcome or other read, on a connection that is still open.
    fn is_at_hand(&self, server: &Server) -> bool {
        *self.last_reader.lock() == server.url() && server.open_connections() > 0
    }

    /// One server's answer: from the statement of the batch of `wait_for` if it has that, and otherwise
    /// from the batches themselves. No earlier batch may list any of the claims.
    async fn proved_by(
        &self,
        server: &Server,
        claims: &[Claim],
        wait_for: Epoch,
    ) -> Result<Answer, Error> {
        match self.proved_by_statement(server, claims, wait_for).await {
            Ok(proved) => return Ok((proved, None)),
            Err(error @ Error::Unreachable { .. }) => return Err(error),
            Err(error @ Error::Problem(_)) if error.passes() => return Err(error),
            // An older server lacks the route, and a proxy may refuse it in any way.
            Err(_) => {}
        }
        let ask = |claims| Box::pin(self.proved_by_batches(server, claims, wait_for));
        let answers = try_join_all(claims.chunks(MAX_CLAIMS).map(ask)).await?;
        let (proved, headers): (Vec<_>, Vec<_>) = answers.into_iter().unzip();
        let newest = headers.into_iter().max_by_key(|it| it.header.epoch);
        Ok((proved.concat(), newest))
    }

    async fn proved_by_statement(
        &self,
        server: &Server,
        claims: &[Claim],
        epoch: Epoch,
    ) -> Result<Vec<Proved>, Error> {
        let mut submitters = Vec::from_iter(claims.iter().map(|it| it.submitter));
        submitters.dedup();
        let excerpt = self.excerpt_from(server, epoch, submitters).await?;
        let eras = self.eras();
        let read = |claim| Ok(Proved::by(&eras, claim, epoch, excerpt.read(claim)?));
        claims.iter().map(read).collect()
    }

    /// Waits for one server's statement of an epoch, and verifies it with the leaves that come with it.
    pub(crate) async fn excerpt_from(
        &self,
        server: &Server,
        epoch: Epoch,
        submitters: Vec<SubmitterId>,
    ) -> Result<Excerpt, Error> {
        let request = StatementRequest { epoch, submitters };
        let excerpt = server.statement(&request, LONGEST_WAIT).await?.unfold()?;
        if excerpt.statement().statement.epoch != epoch {
            return Err(Invalid::Coverage.into());
        }
        Box::pin(self.verify_statement(excerpt.statement())).await?;
        Ok(excerpt)
    }

    /// What one reply proves, if it includes the batch of `wait_for`, and the newest of its headers.
    async fn proved_by_batches(
        &self,
        validator: &Server,
        claims: &[Claim],
        wait_for: Epoch,
    ) -> Result<(Vec<Proved>, Arc<SignedHeader>), Error> {
        let request = OutcomesRequest {
            claims: claims.to_vec(),
            wait_for: Some(wait_for),
        };
        let reply = validator.outcomes(encode(&request), wait_for, LONGEST_WAIT);
        let bytes = reply.await?;
        let (reply, settlement) = match decode::<(OutcomesReply, Settlement)>(&bytes) {
            Ok((reply, settlement)) => (reply, Some(settlement)),
            Err(_) => (decode(&bytes)?, None),
        };
        // Verifying them may bring news of a rescue, which decides between absent and redeemable.
        for batch in reply.batches.iter().rev() {
            self.verify_real(batch).await?;
        }
        let proved = reply.read(&self.eras(), claims)?;
        if proved
            .iter()
            .any(|it| matches!(it, &Proved::NotBefore(epoch) if epoch <= wait_for))
        {
            return Err(Invalid::Coverage.into());
        }
        let last = reply.batches.iter().rev().max_by_key(|it| it.header.epoch);
        let last = last.ok_or(Invalid::Coverage)?;
        if let Some(settlement) = settlement {
            self.settle_by(&settlement, &last.header).await?;
        }
        Ok((proved, last.clone()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_silent_validators_delay_an_outcome_by_ten_seconds_at_most() {
        let both = |first| first + next_hedge(first, first);
        let seconds = [OVERDUE, 2 * OVERDUE].map(|it| both(it).as_secs());
        assert_eq!(seconds, [6, 10]);
    }
}

//! One method for each route of the API, apart from those for [batches](super::batches).

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::{Method, Request};
use tidemark_types::api::{
    AnchorAmendmentsReply, AnchorHeadersReply, AnchorReply, AnchorStatus, BINARY, CROWD_HEADER,
    Deposit, KEEP_FIRST_HEADER, NumbersReply, NumbersRequest, Offer, PREFER_MINIMAL,
    PREFER_SETTLED, PREFER_SIGNED_REFUSALS, RedeemReply, RedeemRequest, RollCallAnswer,
    StatementRequest, Status, WAIT_HEADER, Wanted,
};
use tidemark_types::attestation::SignaturePart;
use tidemark_types::outcome::{OutcomeProof, Row};
use tidemark_types::{
    BatchHeader, Entries, EntriesBuilder, Epoch, Evidence, Handover, Hash, Invalid,
    MissingAmendments, Parcel, RefusalCode, SignedAmendment, SignedHeader, SignedRescue,
    SignedTestimony, Submission, ValidatorId, ValidatorSet, decode, encode,
};
use tokio::time::Instant;

use super::pace::Pace;
use super::{MAX_HEADERS_BYTES, MAX_REPLY_BYTES, Server, parse};
use crate::Error;
use crate::connection::{Connection, Due, Escort, OnlyIfOpen, Watchers};
use crate::timers::{EARLIEST, LONGEST_WAIT, MEBIBYTE_TIME, OVERDUE, TIMEOUT};
use crate::unix_ms;

/// The limit on a reply that lists amendments.
const MAX_AMENDMENTS_BYTES: usize = 16 * SignedAmendment::MOST_BYTES;
/// The limit on a reply to submissions, for each submission in it. That is twice the size of a
/// receipt with 100 signatures.
const MAX_RECEIPT_BYTES: usize = 64 << 10;
/// The limit on a signed look-up's reply.
const MAX_NUMBERS_BYTES: usize = 8 * NumbersRequest::MOST;
/// This is room for a deposit of each validator in the largest committee.
const MAX_DEPOSITS_BYTES: usize = 32 << 10;
/// The limit on a reply with parts of attestations' signatures, for each part in it.
const MAX_PART_BYTES: usize = 256;

impl Server {
    /// A validator's status.
    pub async fn status(&self) -> Result<Status, Error> {
        self.get_within("status", MAX_HEADERS_BYTES).await
    }

    /// The same without its peers and recent epochs, which are nine tenths of it.
    pub async fn brief_status(&self) -> Result<Status, Error> {
        let mut request = self.get_request("status")?;
        let minimal = hyper::header::HeaderValue::from_static(PREFER_MINIMAL.1);
        request.headers_mut().insert(PREFER_MINIMAL.0, minimal);
        parse(&self.fetch(request, MAX_HEADERS_BYTES).await?)
    }

    /// A validator's or an observer's proofs of forks.
    pub async fn evidence(&self) -> Result<Vec<Evidence>, Error> {
        self.get_json("evidence").await
    }

    /// The anchor log's status.
    pub async fn anchor_status(&self) -> Result<AnchorStatus, Error> {
        self.get_within("status", MAX_HEADERS_BYTES).await
    }

    /// The same, if this server is the anchor log of the network with this genesis.
    pub async fn anchor_status_in(&self, genesis: Hash) -> Result<AnchorStatus, Error> {
        match self.anchor_status().await {
            Ok(status) if status.genesis == genesis => Ok(status),
            Err(Error::Unreadable) if Box::pin(self.role()).await.is_none() => {
                Err(Error::Unreadable)
            }
            Ok(_) | Err(Error::Unreadable) => Err(Error::NotTheLog(self.0.url.clone())),
            Err(error) => Err(error),
        }
    }

    /// Answers the anchor log's roll call, and returns its status afterwards.
    pub async fn answer_roll_call(&self, answer: &RollCallAnswer) -> Result<AnchorStatus, Error> {
        parse(&self.post("roll-call", encode(answer)).await?)
    }

    /// The first few handovers after the era `after`.
    pub async fn handovers(&self, after: u64) -> Result<Vec<Handover>, Error> {
        self.get_within(&format!("handovers?after={after}"), MAX_HEADERS_BYTES)
            .await
    }

    /// The same, from a server that may be behind. It then refuses to say that there are no more,
    /// which here counts as holding none.
    pub async fn held_handovers(&self, after: u64) -> Result<Vec<Handover>, Error> {
        match self.handovers(after).await {
            Err(Error::Problem(problem)) if problem.is(RefusalCode::Recovering) => Ok(Vec::new()),
            handovers => handovers,
        }
    }

    /// Offers the anchor log consecutive batches, and returns the epoch that it needs next. The
    /// list may be empty.
    pub async fn offer(&self, offers: &[Offer]) -> Result<Epoch, Error> {
        let body = encode(&offers);
        // A slow sender can make a list shorter, but not a batch.
        let mebibytes = body.len().div_ceil(1 << 20) * usize::from(offers.len() == 1);
        let pace = Pace::fixed(TIMEOUT + MEBIBYTE_TIME * mebibytes as u32);
        let reply = self.fetch_at(pace, self.post_request("batches", body)?, MAX_REPLY_BYTES);
        Ok(parse::<AnchorReply>(&reply.await?)?.next)
    }

    /// Shows the anchor log headers, last first, and returns which it still wants. The list may be empty.
    pub async fn offer_headers(
        &self,
        headers: &[SignedHeader],
    ) -> Result<AnchorHeadersReply, Error> {
        parse(&self.post("headers", encode(&headers)).await?)
    }

    /// Offers the anchor log amendments, newest first, and returns those that it still lacks. The
    /// list may be empty.
    pub async fn offer_amendments(
        &self,
        offers: &[Arc<SignedAmendment>],
    ) -> Result<Option<MissingAmendments>, Error> {
        let reply = self.post("amendments", encode(&offers)).await?;
        Ok(parse::<AnchorAmendmentsReply>(&reply)?.missing)
    }

    /// Offers the anchor log a rescue, and returns the epoch that it needs next.
    pub async fn offer_rescue(&self, signed: &SignedRescue) -> Result<Epoch, Error> {
        Ok(parse::<AnchorReply>(&self.post("rescues", encode(signed)).await?)?.next)
    }

    /// Gives the anchor log the testimony of a rescue's signer.
    pub async fn testify(&self, signed: &SignedTestimony) -> Result<(), Error> {
        self.post("testimonies", encode(signed)).await.map(drop)
    }

    /// The old batches that a validator lacks, and has not been able to fetch.
    pub async fn wanted(&self) -> Result<Vec<Wanted>, Error> {
        self.get_within("wanted", MAX_HEADERS_BYTES).await
    }

    /// What a server has of the signature of each of these epochs' attestations.
    pub async fn signature_parts(
        &self,
        epochs: Range<u64>,
    ) -> Result<Vec<Option<SignaturePart>>, Error> {
        let (from, count) = (epochs.start, epochs.count());
        let route = format!("signature-parts?from={from}&count={count}");
        self.get_within(&route, (count + 1) * MAX_PART_BYTES).await
    }

    /// Gives the anchor log the start of a lane, or the parcels after some that it has, to keep for a rescue.
    pub async fn offer_parcels(
        &self,
        chain: &[Arc<Parcel>],
        deposit: &Deposit,
    ) -> Result<(), Error> {
        self.upload("parcels", encode(&(chain, deposit)))
            .await
            .map(drop)
    }

    /// What each validator has left of a lane with the anchor log. Nothing is verified.
    pub async fn deposits(
        &self,
        (epoch, lane): (Epoch, ValidatorId),
    ) -> Result<Vec<Deposit>, Error> {
        let request = self.get_request(&format!("deposits/{epoch}/{}", lane.0))?;
        Ok(decode(&self.fetch(request, MAX_DEPOSITS_BYTES).await?)?)
    }

    /// The parcel with this hash and some of those before it, last first, if the anchor log keeps it.
    /// Nothing is verified.
    pub async fn parcels(
        &self,
        (epoch, lane): (Epoch, ValidatorId),
        tip: Hash,
    ) -> Result<Vec<Parcel>, Error> {
        let request = self.get_request(&format!("deposits/{epoch}/{}/{tip}", lane.0))?;
        Ok(decode(&self.fetch(request, MAX_REPLY_BYTES).await?)?)
    }

    /// Leaves the entries of one of its last batches with the anchor log, for a rescue.
    pub async fn offer_entries(&self, epoch: Epoch, entries: &Entries) -> Result<(), Error> {
        if entries.len() <= Entries::PART {
            let route = format!("entries/{epoch}");
            return self.upload(&route, entries.to_bytes()).await.map(drop);
        }
        for (part, bytes) in entries.proved_parts().enumerate() {
            self.upload(&format!("entries/{epoch}?part={part}"), bytes)
                .await?;
        }
        Ok(())
    }

    /// The entries of this batch, if the anchor log has them all and they match the header.
    pub async fn left_entries(&self, header: &BatchHeader) -> Result<Option<Entries>, Error> {
        let get = async |query: &str| {
            let request = self.get_request(&format!("entries/{}{query}", header.epoch))?;
            let patience = TIMEOUT + MEBIBYTE_TIME * (Entries::MOST_PART_BYTES >> 20) as u32;
            (self.fetch_at(Pace::fixed(patience), request, Entries::MOST_PART_BYTES)).await
        };
        if let Ok(whole) = header.read_entries(&get("").await?) {
            return Ok(Some(whole));
        }
        let mut all = EntriesBuilder::with_capacity(0);
        for part in 0..header.entry_parts() {
            match Entries::read_unproved_part(&get(&format!("?part={part}")).await?) {
                Ok(part) if !part.is_empty() => part.iter().for_each(|it| all.push(it)),
                _ => return Ok(None),
            }
        }
        Ok(Some(all.finish()).filter(|it| it.commitment() == header.entries))
    }

    /// Sends an amendment to a validator, which stores it and passes it on.
    pub async fn hand_in(&self, signed: &SignedAmendment) -> Result<(), Error> {
        self.post("amendments", encode(signed)).await.map(drop)
    }

    /// A validator's signed answer to a look-up.
    pub(crate) async fn numbers(&self, asked: &NumbersRequest) -> Result<NumbersReply, Error> {
        let request = self.post_request("numbers", encode(asked))?;
        Ok(decode(&self.fetch(request, MAX_NUMBERS_BYTES).await?)?)
    }

    /// Some of the missing amendments, newest first. Their hashes are checked, but not their
    /// signatures.
    pub async fn amendments(
        &self,
        missing: MissingAmendments,
    ) -> Result<Vec<Arc<SignedAmendment>>, Error> {
        let MissingAmendments { last, after } = missing;
        let route = format!("amendments/{last}?after={after}");
        let (request, pace) = (self.get_request(&route)?, self.pace_of_long_reply(TIMEOUT));
        let pace = pace.expecting(MAX_AMENDMENTS_BYTES);
        let answer: Vec<_> = parse(&self.fetch_at(pace, request, MAX_AMENDMENTS_BYTES).await?)?;
        let is_right = missing.are_met_by(&answer);
        Ok(is_right.then_some(answer).ok_or(Invalid::Contents)?)
    }

    /// Posts an encoded `SubmitRequest` of these `votes`. It has no timeout of its own. If it has
    /// `watchers`, it asks for an early sign, and for signed refusals in an outage.
    pub(crate) async fn submit(
        &self,
        body: Bytes,
        votes: &[Submission],
        crowd: ValidatorSet,
        wait: Duration,
        keeps_first: bool,
        watchers: Watchers,
    ) -> Result<Bytes, Error> {
        let mut request = Request::new(body);
        if keeps_first {
            request.headers_mut().insert(KEEP_FIRST_HEADER, 1.into());
        }
        if !watchers.0.is_empty() {
            request.extensions_mut().insert(watchers);
            let (name, value) = PREFER_SIGNED_REFUSALS;
            (request.headers_mut()).insert(name, HeaderValue::from_static(value));
        }
        *request.method_mut() = Method::POST;
        *request.uri_mut() = self.0.submissions.clone();
        if let Some(escort) = self.escort_for(votes) {
            request.extensions_mut().insert(escort);
        }
        let wait_ms = u64::try_from(wait.as_millis()).unwrap_or(u64::MAX);
        request.headers_mut().insert(WAIT_HEADER, wait_ms.into());
        if !crowd.is_empty() {
            let indexes = Vec::from_iter(crowd.iter().map(|it| it.0.to_string())).join(",");
            let indexes = indexes.parse().expect("digits and commas make a header");
            request.headers_mut().insert(CROWD_HEADER, indexes);
        }
        (request.headers_mut()).insert(CONTENT_TYPE, HeaderValue::from_static(BINARY));
        let body = self.exchange(request).await?;
        self.read_all(body, votes.len() * MAX_RECEIPT_BYTES).await
    }

    /// Whether the server answers on a new connection, which is then closed.
    pub async fn greet(&self) -> bool {
        self.is_live(Some(&Connection::new())).await
    }

    /// Whether it answers at its own URL, on this connection or else the usual one.
    pub(super) async fn is_live(&self, connection: Option<&Connection>) -> bool {
        let Ok(request) = Request::get(format!("{}/livez", self.0.url)).body(Bytes::new()) else {
            return false;
        };
        let reply = self.in_time(self.send_directly(connection, request)).await;
        reply.flatten().is_ok_and(|it| it.status().is_success())
    }

    /// Hands in receipts or parcels of epochs that a rescue reopened, so that a batch lists their votes.
    pub async fn redeem(&self, posted: &RedeemRequest) -> Result<RedeemReply, Error> {
        let request = self.post_request("redemptions", encode(posted))?;
        let pace = self.pace_of_long_reply(TIMEOUT);
        parse(&self.fetch_at(pace, request, 4096).await?)
    }

    /// Waits this long for a batch's statement, with the proof for some submitters. Nothing is verified.
    pub async fn statement(
        &self,
        asked: &StatementRequest,
        patience: Duration,
    ) -> Result<OutcomeProof, Error> {
        let ahead = self
            .keeping(&Pace::fixed(patience), self.0.ahead.take(asked))
            .await?;
        match ahead {
            Some(reply) => reply,
            None => Box::pin(self.ask_for_statement(asked, patience, None)).await,
        }
    }

    /// What asks for the statement of these votes beside them, if they are those of one member of a crowd.
    fn escort_for(&self, votes: &[Submission]) -> Option<Escort> {
        let known = self.0.known.as_ref().filter(|it| it.crowd.is_member())?;
        let voter = |it: &Submission| (it.claim.epoch, it.claim.submitter);
        let (epoch, submitter) = voter(votes.first()?);
        let left_ms = known.genesis().cutoff_ms(epoch).checked_sub(unix_ms())?;
        if Duration::from_millis(left_ms) > EARLIEST
            || votes.iter().any(|it| voter(it) != (epoch, submitter))
        {
            return None;
        }
        let submitters = vec![submitter];
        let request = StatementRequest { epoch, submitters };
        let server = self.clone();
        Some(Escort(Arc::new(move || {
            let (to, asked) = (server.clone(), request.clone());
            let reply =
                async move { (to.ask_for_statement(&asked, LONGEST_WAIT, Some(OnlyIfOpen))).await };
            server.0.ahead.ask(request.clone(), reply);
        })))
    }

    async fn ask_for_statement(
        &self,
        asked: &StatementRequest,
        patience: Duration,
        condition: Option<OnlyIfOpen>,
    ) -> Result<OutcomeProof, Error> {
        let most_bytes = Row::BYTES * StatementRequest::MOST_ROWS + 1200 * asked.submitters.len();
        let mut request = self.post_request("statement", encode(asked))?;
        if let Some(condition) = condition {
            request.extensions_mut().insert(condition);
        }
        let reply = self.await_proofs(request, asked.epoch, most_bytes, patience);
        Ok(decode(&reply.await?)?)
    }

    /// Posts an `OutcomesRequest` in the binary encoding, and waits this long for the reply.
    pub(crate) async fn outcomes(
        &self,
        body: Vec<u8>,
        wait_for: Epoch,
        patience: Duration,
    ) -> Result<Bytes, Error> {
        /// This is more than the proofs for 64 claims take, even with the longest late window.
        const MAX_PROOF_BYTES: usize = 4 << 20;
        let mut request = self.post_request("outcomes", body)?;
        (request.headers_mut())
            .insert(PREFER_SETTLED.0, HeaderValue::from_static(PREFER_SETTLED.1));
        self.await_proofs(request, wait_for, MAX_PROOF_BYTES, patience)
            .await
    }

    /// Posts a binary request that waits for the batch of `epoch`.
    async fn await_proofs(
        &self,
        mut request: Request<Bytes>,
        epoch: Epoch,
        most_bytes: usize,
        patience: Duration,
    ) -> Result<Bytes, Error> {
        if let Some(known) = &self.0.known {
            let until_cutoff_ms = known.genesis().cutoff_ms(epoch).saturating_sub(unix_ms());
            let until_cutoff = patience.min(Duration::from_millis(until_cutoff_ms));
            // A crowd's replies take seconds to send, and its next votes will show whether the server lives.
            let due = match self.is_in_a_crowd() {
                true => patience,
                false => until_cutoff + OVERDUE,
            };
            (request.extensions_mut()).insert(Due(Instant::now() + due));
        }
        let reply = async {
            let _turn = self.0.lines.waits.acquire().await;
            self.read_all(self.exchange(request).await?, most_bytes)
                .await
        };
        self.keeping(&Pace::fixed(patience), reply).await?
    }
}

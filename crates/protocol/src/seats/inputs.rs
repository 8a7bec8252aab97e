//! Passes what the shell has received to the follower, or to the seats that it concerns.

use std::collections::BTreeMap;
use std::mem;
use std::ops::Range;
use std::sync::Arc;

use tidemark_types::api::RedeemRequest;
use tidemark_types::{Epoch, FinalBatch, Hash, News, SignedAmendment, SignedHeader, ValidatorId};

use super::Seats;
use crate::job::JobResult;
use crate::peers::Stamps;
use crate::query::Source;
use crate::{Asked, Done, Doze, Input, Machine, Message, Now, Packet, Phase, Record, Server};

/// Something that the shell has fetched or read, rather than received from a seat's peers. The shell
/// verifies none of it.
#[derive(Debug)]
pub enum ShellInput {
    /// A server's answer to [`Query::News`](crate::Query::News). With no server, it is the news of a
    /// caller that has [introduced](crate::Output::introductions) itself.
    News(Option<Asked>, News),
    /// The answer of a server that may be behind, with the last header that it has.
    DoubtfulNews(Asked, News),
    /// A server's answer to [`Query::IsFinal`](crate::Query::IsFinal): this epoch has no batch, and ends in
    /// so many milliseconds by its clock. If it has one, the answer is news from no server in particular.
    NotFinal(Asked, Epoch, u64),
    /// The API or a gateway showed a sign of strain at this steady time.
    Strained(crate::Sign, u64),
    /// A read waits until the process [may deny](crate::Freshness::may_deny) its next batch.
    ReadWaiting,
    /// A server's compact batches from this epoch on. There are none if it lacks that one, or failed.
    Batches(Server, Epoch, Vec<Vec<u8>>),
    /// A server lacks the first of these epochs, and says that the second is the next that it has.
    NoBatches(Server, Epoch, Epoch),
    /// Consecutive compact batches that the shell has salvaged, because they are
    /// [wanted](crate::ProcessStatus::wanted).
    Offer(Vec<Vec<u8>>),
    /// A server's answer to [`Query::Amendments`](crate::Query::Amendments).
    Amendments(Vec<Arc<SignedAmendment>>),
    /// Who is ready for the change of committee with this hash.
    Survey(Hash, crate::Survey),
    /// The anchor log's last header, if the archive has another for that epoch.
    Rival(Arc<SignedHeader>),
    /// All the epochs before the archive's end that it lacks or cannot read, in order.
    Missing(Vec<Range<u64>>),
    /// For the batch at the end of each of those holes, its epoch and the hash that it names for the
    /// batch before it.
    Links(BTreeMap<Epoch, Hash>),
    /// Whether the key folder holds our last batch, and has room for more. Without that, the process neither
    /// votes nor fetches later batches. The shell must still hold any that are on their way.
    Room(bool),
    /// The operator's shares of coins, read afresh.
    Shares(Vec<Vec<u8>>),
    /// Which redeemable claims the archive's batches list, after a [catching up](crate::Listings::catch_up).
    Listings(Arc<crate::Listings>),
    /// Receipts and parcels that someone has posted. Unlike the rest, the shell has verified them.
    Redeem(RedeemRequest),
    /// Clients wait for this epoch's [statement](crate::Output::outcomes). This is ignored unless the epoch is
    /// open, or one of the last few that are final.
    WantStatement(Epoch),
    /// The process is no longer [on trial](crate::Tuning::is_on_trial), and its disk says so.
    UpgradeComplete,
}

impl<M: Machine> Seats<M> {
    /// Takes in an input, such as a packet or a finished job, for the seat in one era. The input is
    /// dropped if that seat is gone.
    pub fn handle(&mut self, now: Now, era: u64, input: Input) {
        match input {
            _ if self.must_restart => return,
            Input::Done(Done(JobResult::Batches(from, first, run))) => {
                self.follower.on_checked(from, first, run)
            }
            Input::Done(Done(JobResult::OldBatches(from, first, run))) => {
                self.follower.on_old_checked(from, first, run)
            }
            Input::Done(Done(JobResult::Overspending(spent))) => {
                Arc::make_mut(&mut self.debts).add(&spent);
                return self.tell_debts(now);
            }
            Input::Done(Done(JobResult::Reviewed(reviewed))) => {
                let owed = self.redeemer.on_reviewed(now.steady_ms, *reviewed);
                return self.give_all(now, || Input::Owed(owed.clone()));
            }
            Input::Packet(peer, mut packet) if self.linked_eras().any(|it| it == era) => {
                // A new seat must know whether it is a copy before it answers a peer.
                if self.told.is_none() {
                    self.tell_horizon(now);
                }
                self.take_history(now, (era, peer), &mut packet);
                self.give(now, era, Input::Packet(peer, packet));
            }
            input => return self.give(now, era, input),
        }
        self.follow(now);
    }

    /// Which packets the shell may leave until its next step is due. Around a handover, none.
    pub fn doze(&self) -> Option<Doze> {
        let only = self.seats.values().next().filter(|_| self.seats.len() == 1);
        only?.doze()
    }

    /// Takes in a packet that a [`Doze`] has left since the steady time `came_ms`. Such packets must be
    /// handed in before any other input, and in the order in which they came.
    pub fn handle_left(&mut self, now: Now, came_ms: u64, era: u64, packet: Input) {
        let left_ms = now.steady_ms.saturating_sub(came_ms);
        let then = Now {
            unix_ms: now.unix_ms.saturating_sub(left_ms),
            steady_ms: now.steady_ms - left_ms,
        };
        self.handle(then, era, packet);
    }

    /// Moves what a packet says about final batches to the follower, and shows the rest to the redeemer.
    fn take_history(&mut self, now: Now, (era, peer): (u64, ValidatorId), packet: &mut Packet) {
        if self.muted.get(&era).is_some_and(|it| it.contains(peer)) {
            return;
        }
        let (follower, from) = (&mut self.follower, || Source::Peer(era, peer));
        for message in &mut packet.messages {
            match message {
                Message::Heartbeat(beat) => {
                    follower.on_heartbeat(now, from(), beat.next_epoch);
                    let is_serving = beat.phase == Phase::Serving;
                    follower.on_holding(&from(), is_serving.then_some(beat.holds_from));
                    if let Some(at) =
                        Stamps::new(self.setup.nonce).echoed(&beat.ping, now.steady_ms)
                    {
                        follower.note_heartbeat((era, peer), beat, at);
                    }
                }
                Message::News(news) => _ = follower.on_news(now, Some(from()), news),
                Message::NoBatches(epoch, next) => follower.on_refusal(from(), *epoch, *next),
                Message::Batches(run) => {
                    if let Some(first) = run.first().and_then(|it| FinalBatch::epoch_of(it)) {
                        follower.on_batches(from(), first, mem::take(run));
                    }
                }
                other => self.redeemer.on_message((era, peer), other),
            }
        }
    }

    /// Takes in an amendment from anywhere. Each seat judges it for itself.
    pub fn hand_in(&mut self, now: Now, signed: Arc<SignedAmendment>) {
        self.give_all(now, || Input::Amendment(signed.clone()));
    }

    /// Takes in something that the shell has found out.
    pub fn hear(&mut self, now: Now, input: ShellInput) {
        match input {
            _ if self.must_restart => return,
            ShellInput::News(None, news) => _ = self.follower.on_news(now, None, &news),
            ShellInput::News(Some(asked), news) => {
                self.follower.on_confirmed_news(now, asked, &news)
            }
            ShellInput::DoubtfulNews(asked, news) => {
                self.follower.on_doubtful_news(now, asked, &news)
            }
            ShellInput::NotFinal(asked, epoch, due_in_ms) => {
                self.follower.on_denial(now, asked, epoch, due_in_ms)
            }
            ShellInput::Strained(sign, at) => self.give_all(now, || Input::Strained(sign, at)),
            ShellInput::ReadWaiting => self.follower.on_read_waiting(now),
            ShellInput::Batches(from, first, run) => {
                self.follower.on_batches(Source::Server(from), first, run)
            }
            ShellInput::NoBatches(from, epoch, next) => {
                self.follower
                    .on_refusal(Source::Server(from), epoch, Some(next))
            }
            ShellInput::Offer(run) => self.follower.on_offer(run),
            ShellInput::Amendments(answer) => self.on_amendments(now, answer),
            ShellInput::Survey(hash, survey) => {
                self.give_all(now, || Input::Survey(hash, survey.clone()))
            }
            ShellInput::Listings(listings) => self.redeemer.on_listings(listings),
            ShellInput::Redeem(request) => self.redeemer.on_posted(request),
            ShellInput::WantStatement(epoch) => {
                let era = self.genesis().at(epoch).number();
                self.give(now, era, Input::WantStatement(epoch));
            }
            ShellInput::UpgradeComplete => {
                self.setup.tuning.is_on_trial = false;
                self.give_all(now, || Input::UpgradeComplete);
            }
            ShellInput::Links(links) => self.follower.on_links(links),
            ShellInput::Rival(theirs) => self.follower.on_rival(&theirs),
            ShellInput::Missing(missing) => self.follower.on_missing(missing),
            ShellInput::Room(has_room) => self.follower.on_room(has_room),
            ShellInput::Shares(shares) => {
                (self.setup.shares, self.erased_before) = (shares, 0);
                self.take_seats();
            }
        }
        self.follow(now);
    }

    fn on_amendments(&mut self, now: Now, answer: Vec<Arc<SignedAmendment>>) {
        let held = &self.seat_records.amendments;
        for signed in self.follower.on_amendments(held, answer) {
            self.write(0, Record::Amendment(signed.clone()));
            self.give_all(now, || Input::Applied(signed.clone()));
        }
    }
}

//! Collects the answers to a request's submissions, and makes sure that each request gets exactly one
//! reply, by its deadline.

use std::collections::VecDeque;

use tidemark_types::{Receipt, Refusal};

/// What one submission gets.
pub type Answer = Result<Receipt, Refusal>;

/// A number that matches a reply to its request. A server never uses the same one twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

impl Ticket {
    /// The ticket with which a process submits again what its disk kept through a rescue. One such
    /// request is out at a time. A client's ticket never reaches this number.
    pub const ORPHANS: Self = Self(u64::MAX - 1);
    /// The ticket of what was on [standby](crate::Standby). Nobody waits for that, so it gets no reply.
    pub const UNATTENDED: Self = Self(u64::MAX - 2);
}

/// The answer to a request.
#[derive(Clone, Debug)]
pub struct Reply {
    /// The request's ticket.
    pub ticket: Ticket,
    /// A receipt or a refusal for each submission, in the order of the request.
    pub answers: Vec<Answer>,
}

/// The place of one submission's answer.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Slot {
    request: u64,
    index: usize,
}

impl Slot {
    /// The slot that is `places` later in the same request.
    pub fn plus(self, places: usize) -> Self {
        Self {
            index: self.index + places,
            ..self
        }
    }
}

/// The requests that have no reply yet.
#[derive(Default)]
pub struct Answers {
    /// Every request since the oldest of those, which is number `first`. That is also the order of their
    /// deadlines. One that has been replied to is empty.
    requests: VecDeque<Open>,
    first: u64,
    unanswered: usize,
}

struct Open {
    ticket: Ticket,
    answers: Vec<Option<Answer>>,
    unanswered: usize,
    deadline: u64,
}

impl Answers {
    /// How many submissions have no answer.
    pub fn unanswered(&self) -> usize {
        self.unanswered
    }

    /// The tickets of the requests that have no reply.
    pub fn tickets(&self) -> impl Iterator<Item = Ticket> {
        (self.requests.iter()).filter_map(|it| (it.unanswered > 0).then_some(it.ticket))
    }

    /// Opens a request of at least one submission, and returns the slot of its first.
    pub fn open(&mut self, ticket: Ticket, size: usize, deadline: u64) -> Slot {
        let request = self.first + self.requests.len() as u64;
        self.unanswered += size;
        self.requests.push_back(Open {
            ticket,
            answers: vec![None; size],
            unanswered: size,
            deadline,
        });
        Slot { request, index: 0 }
    }

    /// Whether this submission's request has no reply yet.
    pub fn is_open(&self, slot: Slot) -> bool {
        (self.requests.get(self.place(slot))).is_some_and(|it| it.unanswered > 0)
    }

    /// Whether this submission is still waiting for its answer.
    pub fn awaits(&self, slot: Slot) -> bool {
        let open = self.requests.get(self.place(slot));
        open.is_some_and(|it| matches!(it.answers.get(slot.index), Some(None)))
    }

    /// Gives a submission its answer, unless it has one. Returns the reply if that was its last.
    #[must_use]
    pub fn give(&mut self, slot: Slot, answer: impl FnOnce() -> Answer) -> Option<Reply> {
        let place = self.place(slot);
        let open = self.requests.get_mut(place)?;
        let empty = open.answers.get_mut(slot.index).filter(|it| it.is_none())?;
        *empty = Some(answer());
        (open.unanswered, self.unanswered) = (open.unanswered - 1, self.unanswered - 1);
        if open.unanswered > 0 {
            return None;
        }
        let answers = std::mem::take(&mut open.answers).into_iter();
        let reply = Reply {
            ticket: open.ticket,
            answers: answers.map(|it| it.expect("none is left")).collect(),
        };
        while self
            .requests
            .pop_front_if(|it| it.unanswered == 0)
            .is_some()
        {
            self.first += 1;
        }
        (reply.ticket != Ticket::UNATTENDED).then_some(reply)
    }

    /// The earliest deadline.
    pub fn deadline(&self) -> Option<u64> {
        self.requests.front().map(|it| it.deadline)
    }

    /// Refuses whatever the oldest request still waits for.
    #[must_use]
    pub fn refuse_oldest(&mut self, refusal: Refusal) -> Option<Reply> {
        let (request, size) = (self.first, self.requests.front()?.answers.len());
        (0..size).find_map(|index| self.give(Slot { request, index }, || Err(refusal)))
    }

    /// A request that is gone wraps round to no place.
    fn place(&self, slot: Slot) -> usize {
        slot.request.wrapping_sub(self.first) as usize
    }
}

#[cfg(test)]
mod tests {
    use tidemark_types::RefusalCode::{self, Busy, Retired, TooLate};

    use super::*;

    fn codes(reply: Option<Reply>) -> Option<(u64, Vec<RefusalCode>)> {
        let Reply { ticket, answers } = reply?;
        let codes = answers.into_iter().map(|it| it.unwrap_err().code);
        Some((ticket.0, codes.collect()))
    }

    #[test]
    fn each_request_gets_one_reply_with_the_first_answer_to_each_submission() {
        let mut answers = Answers::default();
        let [old, new] = [0, 1].map(|it| answers.open(Ticket(it), 2, 100 + it));
        let mut give = |slot, code: RefusalCode| codes(answers.give(slot, || Err(code.into())));
        for slot in [new.plus(1), old.plus(1)] {
            assert_eq!([give(slot, Retired), give(slot, TooLate)], [None, None]);
        }
        assert_eq!(give(new, TooLate), Some((1, vec![TooLate, Retired])));
        assert_eq!(give(new, TooLate), None);

        assert_eq!((answers.unanswered(), answers.deadline()), (1, Some(100)));
        let refused = codes(answers.refuse_oldest(Busy.into()));
        assert_eq!(refused, Some((0, vec![Busy, Retired])));
        assert_eq!((answers.unanswered(), answers.deadline()), (0, None));
        let next = answers.open(Ticket(2), 1, 200);
        assert!(answers.awaits(next) && !answers.awaits(old) && !answers.awaits(new));
    }
}

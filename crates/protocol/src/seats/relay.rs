//! Hides a change of committee from clients.
//!
//! A submission may reach the old seat too late for its era's last epoch, and the old seat then
//! refuses it as `handed_over`. The relay passes such submissions to the new seat, and merges the
//! two seats' answers. The client gets one reply, without that refusal.

use std::collections::BTreeMap;

use tidemark_types::{Receipt, Refusal, RefusalCode};

use crate::{Reply, Request, Ticket};

type SubmissionAnswer = Result<Receipt, Refusal>;

#[derive(Default)]
pub(super) struct Relay {
    /// The requests that the old seat has yet to answer.
    at_old_seat: BTreeMap<Ticket, Request>,
    /// The old seat's answers to the requests of which some submissions are now with the new seat.
    at_new_seat: BTreeMap<Ticket, Vec<SubmissionAnswer>>,
}

/// What becomes of a seat's reply.
pub(super) enum Relayed {
    ToClient(Reply),
    ToNewSeat(Request),
}

impl Relay {
    /// Keeps a copy of a request that is given to the old seat.
    pub fn remember(&mut self, request: &Request) {
        self.at_old_seat.insert(request.ticket, request.clone());
    }

    pub fn on_reply(&mut self, Reply { ticket, answers }: Reply) -> Relayed {
        if let Some(mut first) = self.at_new_seat.remove(&ticket) {
            let places = first.iter_mut().filter(|answer| is_handed_over(answer));
            places
                .zip(answers)
                .for_each(|(place, answer)| *place = answer);
            return Relayed::ToClient(Reply {
                ticket,
                answers: first,
            });
        }
        match self.at_old_seat.remove(&ticket) {
            Some(mut request) if answers.iter().any(is_handed_over) => {
                let mut passed_on = answers.iter().map(is_handed_over);
                request
                    .submissions
                    .retain(|_| passed_on.next() == Some(true));
                self.at_new_seat.insert(ticket, answers);
                Relayed::ToNewSeat(request)
            }
            _ => Relayed::ToClient(Reply { ticket, answers }),
        }
    }
}

fn is_handed_over(answer: &SubmissionAnswer) -> bool {
    matches!(
        answer,
        Err(Refusal {
            code: RefusalCode::HandedOver,
            ..
        })
    )
}

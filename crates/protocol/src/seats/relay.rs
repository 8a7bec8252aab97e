//! Hides a change of committee from clients.
//!
//! A submission may reach the old seat too late for its era's last epoch, and the old seat then
//! refuses it as `handed_over`. The relay passes such submissions to the new seat, and merges the
//! two seats' answers. The client gets one reply, without that refusal.

use std::collections::BTreeMap;

use tidemark_types::{Receipt, Refusal, RefusalCode, bundles};

use crate::{Reply, Request, Ticket};

type SubmissionAnswer = Result<Receipt, Refusal>;

#[derive(Default)]
pub(super) struct Relay {
    /// The requests that the old seat has yet to answer.
    at_old_seat: BTreeMap<Ticket, Request>,
    /// The old seat's answers to the requests of which some bundles are now with the new seat, each
    /// with whether its submission is among those.
    at_new_seat: BTreeMap<Ticket, Vec<(SubmissionAnswer, bool)>>,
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
            let places = first.iter_mut().filter(|(_, is_passed_on)| *is_passed_on);
            for ((place, _), answer) in places.zip(answers) {
                if is_handed_over(place) {
                    *place = answer;
                }
            }
            return Relayed::ToClient(Reply {
                ticket,
                answers: first.into_iter().map(|(answer, _)| answer).collect(),
            });
        }
        match self.at_old_seat.remove(&ticket) {
            Some(mut request) if answers.iter().any(is_handed_over) => {
                let mut first = Vec::from_iter(answers.into_iter().map(|it| (it, false)));
                let all = std::mem::take(&mut request.submissions);
                let (mut end, mut passed_to) = (0, 0);
                for bundle in bundles(&all) {
                    let mut start = end;
                    end += bundle.len();
                    if first[start..end].iter().any(|(it, _)| is_handed_over(it)) {
                        // Neighbours with one signature would be read as one bundle, and a genuine one
                        // refused for a forgery. So what stood between them goes too.
                        let last = request.submissions.last();
                        if last.is_some_and(|it| it.signature == *bundle.signature()) {
                            start = passed_to;
                        }
                        request.submissions.extend_from_slice(&all[start..end]);
                        first[start..end].iter_mut().for_each(|it| it.1 = true);
                        passed_to = end;
                    }
                }
                self.at_new_seat.insert(ticket, first);
                Relayed::ToNewSeat(request)
            }
            _ => Relayed::ToClient(Reply { ticket, answers }),
        }
    }
}

pub(super) fn is_handed_over(answer: &SubmissionAnswer) -> bool {
    matches!(
        answer,
        Err(Refusal {
            code: RefusalCode::HandedOver,
            ..
        })
    )
}

#[cfg(test)]
mod tests {
    use tidemark_types::RefusalCode::{Busy, HandedOver, Retired, TooLate};
    use tidemark_types::{Submission, ValidatorSet};

    use super::*;
    use crate::fixtures::{Network, claim};

    #[test]
    fn a_bundle_goes_to_the_new_seat_whole_and_keeps_the_answers_that_it_has() {
        let (network, ticket, mut relay) = (Network::new(), Ticket(0), Relay::default());
        let bundle = network.bundle(&[claim(0, 0, 1), claim(0, 0, 2)]);
        relay.remember(&Request {
            ticket,
            submissions: [network.bundle(&[claim(1, 0, 1)]), bundle.clone()].concat(),
            sole: true,
            crowd: ValidatorSet::EMPTY,
            wait_ms: None,
            keeps_first: false,
        });
        let reply = |codes: &[RefusalCode]| Reply {
            ticket,
            answers: codes.iter().map(|&code| Err(code.into())).collect(),
        };
        let passed_on = relay.on_reply(reply(&[TooLate, Retired, HandedOver]));
        assert!(matches!(passed_on, Relayed::ToNewSeat(it) if it.submissions == bundle));
        let (merged, expected) = (
            relay.on_reply(reply(&[Busy, Busy])),
            reply(&[TooLate, Retired, Busy]),
        );
        assert!(matches!(merged, Relayed::ToClient(it) if it.answers == expected.answers));
    }

    #[test]
    fn a_bundle_stays_apart_from_a_forgery_that_copies_its_signature() {
        let (network, ticket, mut relay) = (Network::new(), Ticket(0), Relay::default());
        let bundle = network.bundle(&[claim(0, 0, 1), claim(0, 0, 2)]);
        let (between, mut forgery) = (network.bundle(&[claim(1, 0, 1)]), bundle[0]);
        forgery.claim = claim(0, 0, 3);
        relay.remember(&Request {
            ticket,
            submissions: [bundle.clone(), between, vec![forgery]].concat(),
            sole: true,
            crowd: ValidatorSet::EMPTY,
            wait_ms: None,
            keeps_first: false,
        });
        let codes = [HandedOver, HandedOver, TooLate, HandedOver];
        let answers = codes.map(|code| Err(code.into())).into();
        let Relayed::ToNewSeat(request) = relay.on_reply(Reply { ticket, answers }) else {
            panic!("nothing was passed on");
        };
        assert!(bundles(&request.submissions).any(|it| *it == bundle));
    }

    /// Tries every request of five items from a bundle, a forgery with its signature and another's
    /// vote, with every choice of those that the old seat hands over.
    #[test]
    fn the_new_seat_reads_each_item_in_the_same_bundle_and_its_answer_goes_to_that_item() {
        let (network, ticket, mut relay) = (Network::new(), Ticket(0), Relay::default());
        let bundle = network.bundle(&[claim(0, 0, 1), claim(0, 0, 2)]);
        let (other, mut forgery) = (network.bundle(&[claim(1, 0, 1)])[0], bundle[0]);
        forgery.claim = claim(0, 0, 3);
        let items = [bundle[0], bundle[1], forgery, other];
        // An answer's retry time spells out its item, and the bundle that it was read in.
        let new_seat = |submissions: &[Submission]| {
            let digit = |it| 1 + items.iter().position(|item| *item == it).unwrap() as u64;
            let mut answers = Vec::new();
            for bundle in bundles(submissions) {
                let spell = |&it| bundle.iter().fold(digit(it), |n, &it| 10 * n + digit(it));
                answers.extend(bundle.iter().map(|it| Err(Busy.retry_after(spell(it)))));
            }
            answers
        };
        for (choice, handed) in (0..1 << 10).flat_map(|it| (0..1 << 5).map(move |m| (it, m))) {
            let submissions = Vec::from_iter((0..5).map(|at| items[choice >> (2 * at) & 3]));
            let (mut answers, mut expected) = (Vec::new(), new_seat(&submissions));
            for (at, expected) in expected.iter_mut().enumerate() {
                if handed >> at & 1 == 1 {
                    answers.push(Err(HandedOver.into()));
                } else {
                    answers.push(Err(TooLate.into()));
                    *expected = Err(TooLate.into());
                }
            }
            relay.remember(&Request {
                ticket,
                submissions,
                sole: true,
                crowd: ValidatorSet::EMPTY,
                wait_ms: None,
                keeps_first: false,
            });
            let mut relayed = relay.on_reply(Reply { ticket, answers });
            if let Relayed::ToNewSeat(request) = relayed {
                let answers = new_seat(&request.submissions);
                relayed = relay.on_reply(Reply { ticket, answers });
            }
            let is_right = matches!(relayed, Relayed::ToClient(it) if it.answers == expected);
            assert!(is_right, "items {choice:010b}, handed over {handed:05b}");
        }
    }
}

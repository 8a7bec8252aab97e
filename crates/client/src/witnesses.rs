//! Finds the numbers of keys and names from the signed answers of validators, without fetching any
//! amendment. See journal/starting.md.

use std::collections::HashMap;

use futures_util::FutureExt;
use futures_util::future::join_all;
use rand::seq::SliceRandom;
use tidemark_types::api::{NumbersReply, NumbersRequest};
use tidemark_types::{Committee, Hash, ValidatorId};
use tokio::time::{Instant, timeout_at};

use crate::Client;
use crate::canvass::Canvass;
use crate::numbers::Subject;
use crate::timers::{QUICK_LOOK, TIMEOUT};

/// The number of each subject, by its [route](Subject::route), or `None` if it has none.
pub(crate) type Witnessed = HashMap<String, Option<u32>>;

impl Client {
    /// What the validators in office sign for these subjects. Returns `None` if too few agree on any of
    /// them. Only the amendments can then tell.
    pub(crate) async fn ask_witnesses(&self, mut subjects: Vec<Subject<'_>>) -> Option<Witnessed> {
        // That also puts the keys first, as they are in a reply.
        subjects.sort_unstable();
        subjects.dedup();
        let asking = subjects.chunks(NumbersRequest::MOST);
        let asking = join_all(asking.map(|it| self.witnessed(it)));
        let numbers = self.unless_gone(self.roster().era.number(), asking).await?;
        let numbers = Option::<Vec<_>>::from_iter(numbers)?.concat();
        Some(subjects.iter().map(|it| it.route()).zip(numbers).collect())
    }

    async fn witnessed(&self, subjects: &[Subject<'_>]) -> Option<Vec<Option<u32>>> {
        let (request, roster) = (&request_for(subjects), self.roster());
        let (committee, membership) = (roster.committee(), &roster.era.membership);
        let mut servers = Vec::from_iter(roster.validators().map(|it| it.1.clone()));
        servers.shuffle(&mut rand::rng());
        let mut asking = Canvass::of(&servers, self.genesis(), |it| {
            it.numbers(request).map(move |reply| (reply, it))
        });
        let (mut answers, mut heard) = (HashMap::new(), Vec::new());
        let mut stop_at = Instant::now() + TIMEOUT;
        let numbers = loop {
            // If f + 1 have not settled it, there is a denial or a lie.
            let wanted = committee.faults().checked_sub(answers.len());
            let wanted = wanted.map_or(committee.size(), |it| it + 1);
            let (reply, server) = timeout_at(stop_at, asking.next(wanted)).await.ok()??;
            // The reply has told of a handover, and those who have left may never answer.
            if self.roster().era.number() > roster.era.number() {
                return None;
            }
            // It counts for its signer, whichever URL it came from.
            if let Ok(reply) = reply
                && let Some(signer) = membership.validator_with(&reply.approval.key)
                && request.is_answered_by(&reply, &self.eras())
            {
                answers.insert(signer, reply);
                heard.push(server.clone());
                if let Some(numbers) = settled(&answers, committee) {
                    break numbers;
                }
            }
            // The rest may all be faulty.
            if asking.left() <= committee.faults() {
                if answers.is_empty() {
                    return None;
                }
                stop_at = stop_at.min(Instant::now() + QUICK_LOOK);
            }
        };
        // A denial must be of the registry as the last epoch's batch left it.
        if numbers.contains(&None) {
            let schedule = self.schedule_once(QUICK_LOOK, |_| false).await.ok()?;
            answers.retain(|_, it| it.edition >= schedule.newest().editions.registry.number);
            settled(&answers, committee)?;
        }
        // The keys of validators that have left may be in anyone's hands.
        let is_in_office = self.is_shown(heard, &roster, self.current_epoch()).await;
        is_in_office.then_some(numbers)
    }
}

fn request_for(subjects: &[Subject]) -> NumbersRequest {
    let (mut keys, mut projects) = (Vec::new(), Vec::new());
    for subject in subjects {
        match *subject {
            Subject::Key(key) => keys.push(*key),
            Subject::Project(name) => projects.push(name.into()),
        }
    }
    let nonce = Hash(rand::random());
    NumbersRequest {
        nonce,
        keys,
        projects,
    }
}

/// The numbers, if enough agree on each. A denial takes a quorum, since some may be behind.
fn settled(
    answers: &HashMap<ValidatorId, NumbersReply>,
    committee: Committee,
) -> Option<Vec<Option<u32>>> {
    let agreed = |place: usize| {
        let said = || answers.values().map(|reply| reply.numbers[place]);
        said().find(|number| {
            let needed = number.map_or(committee.quorum(), |_| committee.faults() + 1);
            said().filter(|it| it == number).count() >= needed
        })
    };
    (0..answers.values().next()?.numbers.len())
        .map(agreed)
        .collect()
}

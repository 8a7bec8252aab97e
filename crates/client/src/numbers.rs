//! Remembers the numbers that amendments gave to names and keys, until a rescue.
//!
//! A rescue may replace such an amendment, and `window` epochs later the number may be another's. So
//! a client that has had no receipt for almost that long first makes sure that it has missed no rescue.

use std::collections::HashMap;

use futures_util::StreamExt;
use futures_util::future::{Either, ready};
use futures_util::stream::FuturesUnordered;
use parking_lot::MutexGuard;
use tidemark_types::api::RegistryReply;
use tidemark_types::{Membership, PublicKey, Registry};
use tokio::time::timeout;

use crate::timers::{CONFIRMATION, QUICK_LOOK};
use crate::{Client, Error, Server, unix_ms};

/// After this many look-ups, each of which asks f + 1 validators, a client reads the whole registry.
const SINGLE_LOOK_UPS: usize = 16;
/// It waits longer if amendments have added many submitters. So many take as long to read as one look-up.
const SUBMITTERS_A_LOOK_UP: u32 = 1000;

/// Something that the registry gives a number.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Subject<'a> {
    Key(&'a PublicKey),
    Project(&'a str),
}

impl Subject<'_> {
    pub fn route(self) -> String {
        match self {
            Self::Project(name) => format!("projects/{name}"),
            Self::Key(key) => format!("submitters/{key}"),
        }
    }

    pub fn number_in(self, registry: &Registry) -> Option<u32> {
        match self {
            Self::Project(name) => registry.find_project(name).map(|it| it.project.0),
            Self::Key(key) => registry.submitter_with(key).map(|it| it.submitter.0),
        }
    }
}

#[derive(Default)]
pub(crate) struct Numbers {
    /// Each number that was looked up alone, by the route that gives it.
    by_route: HashMap<String, u32>,
    /// The last that was read whole.
    membership: Option<Membership>,
    look_ups: usize,
    /// The era of the last rescue that was known when they were looked up.
    rescue: Option<u64>,
    /// When we last knew that there had been no further rescue.
    pub in_touch_ms: u64,
}

impl Numbers {
    fn get(&self, subject: Subject) -> Option<u32> {
        let whole = self.membership.as_ref().map(Membership::registry);
        (whole.and_then(|it| subject.number_in(it)))
            .or_else(|| self.by_route.get(&subject.route()).copied())
    }
}

impl Client {
    /// The number that was found before, if it still holds, or else the one that `look_up` finds.
    pub(crate) async fn remembered(
        &self,
        subject: Subject<'_>,
        look_up: impl Future<Output = Result<Option<u32>, Error>>,
    ) -> Result<Option<u32>, Error> {
        self.confirm_remembered(&[subject]).await?;
        if self.numbers_since_rescue().get(subject).is_none() {
            Box::pin(self.read_registry_if_it_pays()).await;
        }
        if let Some(number) = self.numbers_since_rescue().get(subject) {
            return Ok(Some(number));
        }
        let rescue = self.begin_look_up();
        let number = Box::pin(look_up).await?;
        let mut numbers = self.numbers.lock();
        if let Some(number) = number.filter(|_| numbers.rescue == rescue) {
            numbers.by_route.insert(subject.route(), number);
        }
        Ok(number)
    }

    /// A number that can be used without asking anyone.
    pub(crate) fn known_number(&self, subject: Subject) -> Option<u32> {
        subject.number_in(self.genesis().registry()).or_else(|| {
            let number = self.numbers_since_rescue().get(subject);
            number.filter(|_| !self.is_out_of_touch() && self.has_true_timing())
        })
    }

    /// Like [`newest_membership`](Self::newest_membership), and remembers all its numbers. Many votes
    /// may wait for it, so it begins with a server that has just answered.
    async fn read_registry(&self) -> Result<(Membership, bool), Error> {
        let rescue = self.begin_look_up();
        let (membership, is_current) = self.newest_membership_from(|it| it.source.clone()).await?;
        let mut numbers = self.numbers.lock();
        if numbers.rescue == rescue {
            numbers.membership = Some(membership.clone());
        }
        Ok((membership, is_current))
    }

    /// The numbers of these subjects, and whether it is sure that those without one have none. They are
    /// remembered.
    pub(crate) async fn look_up_all(
        &self,
        subjects: &[Subject<'_>],
    ) -> Result<(Vec<Option<u32>>, bool), Error> {
        let numbers = self.find_all(subjects).await?;
        self.confirm_summary().await?;
        Ok(numbers)
    }

    async fn find_all(&self, subjects: &[Subject<'_>]) -> Result<(Vec<Option<u32>>, bool), Error> {
        // A key's number is used even if no news comes, since a signature with the wrong one is only refused.
        _ = timeout(CONFIRMATION, self.confirm_remembered(subjects)).await;
        let known = Vec::from_iter(subjects.iter().map(|&it| match self.known_number(it) {
            None if matches!(it, Subject::Key(_)) => self.numbers_since_rescue().get(it),
            number => number,
        }));
        if !known.contains(&None) {
            return Ok((known, true));
        }
        let rescue = self.begin_look_up();
        let Some(witnessed) = self.ask_witnesses(subjects.to_vec()).await else {
            let (membership, is_current) = self.read_registry().await?;
            let numbers = subjects
                .iter()
                .map(|it| it.number_in(membership.registry()));
            return Ok((numbers.collect(), is_current));
        };
        let found = subjects.iter().map(|it| witnessed[&it.route()]).collect();
        let mut numbers = self.numbers.lock();
        if numbers.rescue == rescue {
            let each = witnessed.into_iter();
            (numbers.by_route).extend(each.filter_map(|(route, it)| Some((route, it?))));
        }
        Ok((found, true))
    }

    /// How many submitters some server says that amendments have added. A lie costs only time.
    async fn count_added_submitters(&self) -> u32 {
        let ask = |server: Server| async move {
            server.get_json::<RegistryReply>("registry").await.map(Some)
        };
        let founders = self.genesis().registry().submitter_count();
        match timeout(QUICK_LOOK, self.first_answer(self.keepers(), ask)).await {
            Ok(Ok(Some(reply))) => reply.submitters.saturating_sub(founders),
            _ => 0,
        }
    }

    /// Counts a look-up. If there have been many, reads the registry, at most once in an epoch.
    async fn read_registry_if_it_pays(&self) {
        let look_ups = {
            let mut numbers = self.numbers.lock();
            numbers.look_ups += 1;
            numbers.look_ups
        };
        let added = (self.added_submitters).get_or_init(|| self.count_added_submitters());
        if look_ups <= SINGLE_LOOK_UPS || look_ups <= (added.await / SUBMITTERS_A_LOOK_UP) as usize
        {
            return;
        }
        let mut read_in = self.registry_read_in.lock().await;
        if *read_in != Some(self.current_epoch()) {
            // If this fails, the single look-up succeeds or tells why.
            _ = self.read_registry().await;
            *read_in = Some(self.current_epoch());
        }
    }

    /// Returns the last known rescue. The answer may be remembered only if that stays the same.
    fn begin_look_up(&self) -> Option<u64> {
        let mut numbers = self.numbers_since_rescue();
        if numbers.by_route.is_empty() && numbers.membership.is_none() {
            numbers.in_touch_ms = unix_ms();
        }
        numbers.rescue
    }

    /// The era of the last rescue that is known.
    pub(crate) fn last_rescue(&self) -> Option<u64> {
        self.eras().last_restart().map(|it| it.era)
    }

    fn numbers_since_rescue(&self) -> MutexGuard<'_, Numbers> {
        let rescue = self.last_rescue();
        let mut numbers = self.numbers.lock();
        if numbers.rescue < rescue || numbers.rescue > rescue && self.known.has_log_lied() {
            (numbers.by_route, numbers.membership, numbers.rescue) = (HashMap::new(), None, rescue);
        }
        numbers
    }

    pub(crate) fn is_out_of_touch(&self) -> bool {
        let charter = self.genesis().charter();
        let quiet_ms = u64::from(charter.limits.window - 1) * u64::from(charter.epoch_ms);
        unix_ms() > self.numbers.lock().in_touch_ms + quiet_ms
    }

    /// Makes sure that no rescue has been missed, if any of these numbers is remembered from long ago.
    async fn confirm_remembered(&self, subjects: &[Subject<'_>]) -> Result<(), Error> {
        let is_remembered = |it: &Subject| self.numbers.lock().get(*it).is_some();
        if self.is_out_of_touch() && subjects.iter().any(is_remembered) {
            Box::pin(self.get_in_touch()).await?;
        }
        Ok(())
    }

    /// Learns of any rescue, from the log or from a current header, whichever comes first.
    async fn get_in_touch(&self) -> Result<(), Error> {
        let (roster, now_ms) = (self.roster(), unix_ms());
        let (validators, epoch) = (self.shuffled_validators(), self.current_epoch());
        let asking = FuturesUnordered::from_iter([
            Either::Left(self.known.ask_log()),
            Either::Right(self.shows_in_office(validators, &roster, epoch)),
        ]);
        if !asking.any(ready).await {
            return Err(Error::NotInOffice);
        }
        self.numbers.lock().in_touch_ms = now_ms;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpSocket;

    use super::*;
    use crate::Directory;

    #[tokio::test]
    async fn without_news_of_rescues_a_keys_old_number_is_used_but_a_projects_is_not() {
        let dead = TcpSocket::new_v4().unwrap();
        dead.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let url = format!("http://{}", dead.local_addr().unwrap());
        let directory = Directory {
            genesis: "tests/many_keys/fleet-1/genesis.json".into(),
            validators: vec![url.clone(); 4],
            anchor: url,
            newcomers: Default::default(),
        };
        let client = Client::open(&directory).unwrap();
        let (key, project) = (Subject::Key(&PublicKey([7; 32])), Subject::Project("later"));
        client.numbers.lock().by_route = [key, project].map(|it| (it.route(), 9)).into();
        assert_eq!(client.known_number(key), None);
        assert_eq!(client.look_up_all(&[key]).await.unwrap().0, [Some(9)]);
        client.look_up_all(&[project]).await.unwrap_err();
    }
}

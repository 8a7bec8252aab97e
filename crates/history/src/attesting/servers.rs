//! The validators' APIs that a chore asks. They are kept, so that their connections are reused.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::time::{Duration, Instant};

use futures_util::stream::FuturesUnordered;
use futures_util::{Stream, StreamExt};
use tidemark_client::{Server, SignatureParts};
use tidemark_types::api::Status;
use tidemark_types::{Epoch, Genesis, PublicKey};
use tokio::time::timeout;

use crate::timers::OUT_OF_REACH;
use crate::urls::{named_urls, urls_of};

/// How long a server that has not answered is left out.
const LEFT_OUT: Duration = Duration::from_secs(30);

/// The validators' APIs, less those that have lately failed.
pub struct Servers<'a> {
    founders: &'a [String],
    known: BTreeMap<String, Option<Server>>,
    /// When each server that is left out failed to answer.
    silent: BTreeMap<String, Instant>,
}

impl<'a> Servers<'a> {
    /// `founders` has the URLs of the genesis's validators.
    pub fn new(founders: &'a [String]) -> Self {
        let known = BTreeMap::new();
        Self {
            founders,
            known,
            silent: BTreeMap::new(),
        }
    }

    /// Asks for a page of parts, but not those that have lately been silent. Each of them would hold up
    /// every page of a long history.
    pub async fn ask_the_living(
        &mut self,
        eras: &Genesis,
        first: Epoch,
        last: Epoch,
    ) -> SignatureParts {
        self.silent.retain(|_, since| since.elapsed() < LEFT_OUT);
        let mut asked = self.since(eras, first);
        asked.retain(|it| !self.silent.contains_key(it.url()));
        let parts = SignatureParts::ask(asked.clone().into_iter(), first, last).await;
        asked.retain(|it| !parts.answers.contains_key(it.url()));
        self.silent
            .extend(asked.iter().map(|it| (it.url().into(), Instant::now())));
        parts
    }

    /// Has everyone asked again.
    pub fn forgive(&mut self) {
        self.silent.clear();
    }

    /// An epoch's committee and all later ones, which keep its attestations when it has gone.
    pub fn since(&mut self, eras: &Genesis, epoch: Epoch) -> Vec<Server> {
        let first = eras.at(epoch).number();
        let later = eras.eras().iter().filter(|era| era.number() >= first);
        let urls = BTreeSet::from_iter(later.flat_map(|era| urls_of(eras, era, self.founders)));
        urls.iter().filter_map(|it| self.at(it)).collect()
    }

    /// The members of the newest committee whose URLs are known, other than `us`.
    pub fn members(&mut self, eras: &Genesis, us: PublicKey) -> Vec<(PublicKey, Server)> {
        let council = eras.newest().membership.council();
        let urls = named_urls(eras, eras.newest(), self.founders);
        let members =
            urls.filter_map(|(name, url)| Some((council.member(name)?.key, self.at(url)?)));
        members.filter(|(key, _)| *key != us).collect()
    }

    /// Whether so many of those members give a status of which something `holds`.
    pub async fn enough_say(
        &mut self,
        eras: &Genesis,
        us: PublicKey,
        count: usize,
        holds: fn(&Status) -> bool,
    ) -> bool {
        self.who_say(eras, us, holds).take(count).count().await == count
    }

    /// The URLs of those that do, as they answer.
    pub fn who_say(
        &mut self,
        eras: &Genesis,
        us: PublicKey,
        holds: fn(&Status) -> bool,
    ) -> impl Stream<Item = String> + use<> {
        let (network, answers) = (eras.hash(), FuturesUnordered::new());
        for (key, server) in self.members(eras, us) {
            answers.push(async move {
                let status = timeout(OUT_OF_REACH, server.brief_status()).await;
                matches!(status, Ok(Ok(it)) if (it.key, it.genesis) == (Some(key), network) && holds(&it))
                    .then(|| server.url().to_owned())
            });
        }
        answers.filter_map(ready)
    }

    fn at(&mut self, url: &String) -> Option<Server> {
        let entry = self.known.entry(url.clone());
        entry.or_insert_with(|| Server::at(url).ok()).clone()
    }
}

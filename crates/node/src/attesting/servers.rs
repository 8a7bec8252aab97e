//! The validators' APIs that a chore asks. They are kept, so that their connections are reused.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_client::Server;
use tidemark_types::{Epoch, Genesis, PublicKey};

use crate::urls::{named_urls, urls_of};

pub struct Servers<'a> {
    founders: &'a [String],
    known: BTreeMap<String, Option<Server>>,
}

impl<'a> Servers<'a> {
    pub fn new(founders: &'a [String]) -> Self {
        let known = BTreeMap::new();
        Self { founders, known }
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

    fn at(&mut self, url: &String) -> Option<Server> {
        let entry = self.known.entry(url.clone());
        entry.or_insert_with(|| Server::at(url).ok()).clone()
    }
}

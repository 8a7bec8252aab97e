//! Makes attestations from the validators' parts of their signatures.

use std::collections::BTreeMap;

use futures_util::future::join_all;
use tidemark_types::Epoch;
use tidemark_types::attestation::{
    Attestation, Attesters, ShortSignature, SignaturePart, Statement,
};
use tokio::time::timeout;

use crate::timers::QUICK_LOOK;
use crate::{Client, Server};

/// What each of some servers says that it has of some epochs' signatures.
#[derive(Default)]
pub struct SignatureParts {
    /// Each server's parts, by its URL.
    pub answers: BTreeMap<String, BTreeMap<Epoch, SignaturePart>>,
    /// The URLs of those that have been caught giving a bad part.
    pub liars: Vec<String>,
}

impl SignatureParts {
    /// The most epochs for which a server answers at once.
    pub const PAGE: u64 = 64;

    /// Asks every server for up to a page of epochs. Those that fail are left out, since some
    /// validators are always down.
    pub async fn ask(servers: impl Iterator<Item = Server>, first: Epoch, last: Epoch) -> Self {
        let ask = |server: Server| async move {
            let epochs = first.0..last.next().0;
            let reply = timeout(QUICK_LOOK, server.signature_parts(epochs.clone())).await;
            let parts = epochs.map(Epoch).zip(reply.ok()?.ok()?);
            let parts = parts.filter_map(|(epoch, part)| Some((epoch, part?)));
            Some((server.url().to_owned(), parts.collect()))
        };
        let answers = join_all(servers.map(ask)).await;
        Self {
            answers: answers.into_iter().flatten().collect(),
            liars: Vec::new(),
        }
    }

    /// Makes and verifies an epoch's signature. Its `statement` is needed only if there may be
    /// enough parts.
    ///
    /// The rest of an answer is dropped once it is caught in a lie. So each liar costs at most one
    /// search among the shares, however many epochs are wanted.
    pub fn combine(
        &mut self,
        epoch: Epoch,
        attesters: &Attesters,
        statement: impl FnOnce() -> Option<Statement>,
    ) -> Option<ShortSignature> {
        let given = self.answers.iter_mut();
        let given = given.filter_map(|it| Some((*it.1.get(&epoch)?, it)));
        let (parts, mut givers): (Vec<_>, Vec<_>) = given.unzip();
        let statement = attesters.may_suffice(&parts).then(statement)??;
        let combined = attesters.combine(&statement, &parts);
        for place in combined.bad {
            let (url, answer) = &mut givers[place];
            self.liars.push(url.clone());
            answer.clear();
        }
        combined.signature
    }
}

impl Client {
    /// The verified attestation of each statement, or none where too few validators have signed it.
    /// Statements that are in the order of their epochs share requests.
    pub async fn attestations(&self, mut statements: &[Statement]) -> Vec<Option<Attestation>> {
        let (eras, mut attestations) = (self.eras(), Vec::new());
        while let Some(first) = statements.first().map(|it| it.epoch) {
            let page = first.0..first.0.saturating_add(SignatureParts::PAGE);
            let others = statements[1..]
                .iter()
                .take_while(|it| page.contains(&it.epoch.0));
            let (near, rest) = statements.split_at(1 + others.count());
            let last = near.iter().map(|it| it.epoch).fold(first, Epoch::max);
            let mut parts = SignatureParts::ask(self.validators_since(first), first, last).await;
            attestations.extend(near.iter().map(|statement| {
                let attesters = Attesters::of(&eras.at(statement.epoch).membership).ok()?;
                let whole =
                    parts.combine(statement.epoch, &attesters, || Some(statement.clone()))?;
                attesters.attestation(statement, &whole).ok()
            }));
            statements = rest;
        }
        attestations
    }

    /// An epoch's committee and all later ones, which keep its attestations when it has gone.
    fn validators_since(&self, epoch: Epoch) -> impl Iterator<Item = Server> + use<> {
        // This builds the rosters of any new eras.
        self.roster();
        let (first, rosters) = (self.eras().at(epoch).number(), self.rosters.lock());
        let later = rosters.iter().filter(|it| it.era.number() >= first);
        let servers = later.flat_map(|it| it.validators());
        BTreeMap::from_iter(servers.map(|(_, it)| (it.url().to_owned(), it.clone()))).into_values()
    }
}

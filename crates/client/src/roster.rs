//! Tracks who the validators are as the committee changes, and where to find them.
//!
//! Every reply names the newest era that its server knows. If the client does not know that era, it
//! fetches the handovers from the same server before it reads the reply. So it can verify whatever
//! a server sends, and it usually knows the next committee several epochs in advance.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use tidemark_types::{Committee, Era, Genesis, Invalid, Member, SignedHeader, ValidatorId};
use tokio::time::timeout;

use crate::{Client, Error, Server};

/// When no validator answers, how long the client waits for the anchor log to say whether the
/// committee has changed.
const QUICK_LOOK: Duration = Duration::from_secs(2);

/// The genesis, with the eras that have been learned so far.
pub(crate) struct KnownEras(RwLock<Arc<Genesis>>);

impl KnownEras {
    pub fn new(genesis: Arc<Genesis>) -> Arc<Self> {
        Arc::new(Self(RwLock::new(genesis)))
    }

    pub fn genesis(&self) -> Arc<Genesis> {
        self.0.read().clone()
    }

    /// If `signed` is the next handover, verifies it and adds the era that it announces.
    pub fn follow(&self, signed: &SignedHeader) -> Result<(), Invalid> {
        if self.genesis().is_news(signed) {
            signed.verify(&self.genesis())?;
            Arc::make_mut(&mut self.0.write()).follow_trusted(signed)?;
        }
        Ok(())
    }
}

/// One era's validators.
pub struct EraRoster {
    /// The era.
    pub era: Arc<Era>,
    /// Each validator's server, indexed by validator.
    servers: Vec<Server>,
    /// For each validator of the genesis, the validator that holds its place in this era.
    places: Vec<ValidatorId>,
}

impl EraRoster {
    pub(crate) fn founding(genesis: &Genesis, servers: Vec<Server>) -> Self {
        let era = genesis.eras()[0].clone();
        Self {
            places: era.membership.committee().members().collect(),
            era,
            servers,
        }
    }

    /// Its size and thresholds.
    pub fn committee(&self) -> Committee {
        self.era.membership.committee()
    }

    /// Each validator with its server, in order.
    pub fn validators(&self) -> impl Iterator<Item = (&Member, &Server)> {
        self.era
            .membership
            .council()
            .validators
            .iter()
            .zip(&self.servers)
    }

    /// The server of one of this era's validators.
    pub fn server(&self, validator: ValidatorId) -> &Server {
        &self.servers[validator.index()]
    }

    /// The validator that holds the place of `founder`, a validator of the genesis. That is the
    /// founder itself, or else one that joined when it left. An index that was not in the genesis
    /// maps to an arbitrary validator.
    pub fn successor(&self, founder: ValidatorId) -> ValidatorId {
        let any = ValidatorId(founder.0 % self.servers.len() as u8);
        self.places.get(founder.index()).copied().unwrap_or(any)
    }

    /// The roster of the next era. A validator keeps its server, unless the council gives a new
    /// URL.
    fn next(&self, era: &Arc<Era>, connect: impl Fn(&str) -> Result<Server, Error>) -> Self {
        let (old, new) = (self.era.membership.council(), era.membership.council());
        let known: BTreeMap<_, _> = self
            .validators()
            .map(|(it, server)| (it.key, server))
            .collect();
        let server = |member: &Member| {
            let moved = new
                .contact(&member.name)
                .filter(|it| old.contact(&it.name) != Some(it));
            let server = moved.map_or(known.get(&member.key).copied().cloned(), |it| {
                connect(&it.api).ok()
            });
            server.unwrap_or_else(Server::nowhere)
        };
        let newcomers = new
            .contacts
            .iter()
            .filter(|it| old.member(&it.name).is_none());
        let mut newcomers = newcomers.filter_map(|it| new.member(&it.name));
        let place = |holder: &ValidatorId| {
            let member = &old.validators[holder.index()];
            let heir = || era.membership.validator_with(&newcomers.next()?.key);
            let any = ValidatorId(holder.0 % new.validators.len() as u8);
            era.membership
                .validator_with(&member.key)
                .or_else(heir)
                .unwrap_or(any)
        };
        Self {
            era: era.clone(),
            servers: new.validators.iter().map(server).collect(),
            places: self.places.iter().map(place).collect(),
        }
    }
}

impl Client {
    /// The genesis with every era that this client has learned of. Everything is verified against
    /// it.
    pub fn eras(&self) -> Arc<Genesis> {
        self.known.genesis()
    }

    /// The validators of the epoch in progress, as far as this client knows.
    pub fn roster(&self) -> Arc<EraRoster> {
        self.roster_of(self.eras().at(self.current_epoch()).number())
    }

    /// The validators of the genesis.
    pub fn founders(&self) -> Arc<EraRoster> {
        self.roster_of(0)
    }

    /// The validators of an era that this client knows.
    pub(crate) fn roster_of(&self, era: u64) -> Arc<EraRoster> {
        let mut rosters = self.rosters.lock();
        while rosters.len() as u64 <= era {
            let connect = |url: &str| Server::new(url, self.options.connections, Some(&self.known));
            let last = rosters.last().expect("it begins with era 0");
            let next = last.next(&self.eras().eras()[rosters.len()], connect);
            rosters.push(Arc::new(next));
        }
        rosters[era as usize].clone()
    }

    /// Whether a later era than `era` has begun. If none is known, this first asks the anchor log.
    pub(crate) async fn has_moved_on_from(&self, era: u64) -> bool {
        if self.roster().era.number() == era {
            let _ = timeout(QUICK_LOOK, self.anchor().handovers(era)).await;
        }
        self.roster().era.number() > era
    }

    /// Learns of changes to the committee, from the anchor log or else from a validator. A client
    /// that is making requests learns of them by itself. If nobody answers, nothing changes.
    pub async fn refresh(&self) {
        let newest = self.eras().newest().number();
        let ask = |server: Server| async move { server.handovers(newest).await.map(Some) };
        let _ = self.first_answer(self.all_servers(), ask).await;
    }
}

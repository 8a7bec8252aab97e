//! Follows the validator's batches, to know the newest one and the registry that it brings.

use std::convert::Infallible;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use axum::body::Bytes;
use axum::http::Request;
use axum::http::header::ACCEPT;
use futures_util::FutureExt;
use tidemark_client::{Error, Server};
use tidemark_types::api::{BINARY, Status};
use tidemark_types::{
    AmendmentKind, AmendmentLog, Edition, Epoch, Genesis, Membership, Schedule, ValidatorId, decode,
};
use tokio::sync::watch;
use tokio::time::sleep;
use tracing::{info, warn};

use crate::metrics::Metrics;
use crate::timers::RECONNECT;
use crate::upstream::Validator;

/// What the gateway knows of the network.
#[derive(Clone)]
pub struct View {
    /// It has the newest registry that is known. Its council is the founders', which does not matter here.
    pub membership: Arc<Membership>,
    /// `None` while the validator is not telling us of new batches.
    pub tip: Option<Tip>,
    /// The validator's index in its committee, if it is known to have one.
    pub seat: Option<ValidatorId>,
}

#[derive(Clone, Copy)]
pub struct Tip {
    /// The first epoch that is not final.
    pub next: Epoch,
    /// The last epoch whose registry has been fixed. A later one may have keys that we don't know.
    pub last_open: Epoch,
}

/// A handle to the [`Follower`]'s news.
#[derive(Clone)]
pub struct Following {
    pub genesis: Arc<Genesis>,
    view: watch::Receiver<View>,
}

impl Following {
    pub fn view(&self) -> View {
        self.view.borrow().clone()
    }

    /// Waits until an epoch's batch is final. Returns false as soon as we could no longer tell.
    pub async fn until_final(&self, epoch: Epoch) -> bool {
        let mut view = self.view.clone();
        let view = view.wait_for(|it| it.tip.is_none_or(|tip| tip.next > epoch));
        view.await.is_ok_and(|it| it.tip.is_some())
    }
}

pub struct Follower {
    validator: Arc<Validator>,
    genesis: Arc<Genesis>,
    view: watch::Sender<View>,
    metrics: Arc<Metrics>,
}

/// Why following has ended for good.
#[derive(Debug)]
enum Misdirected {
    OtherNetwork,
    AnchorLog,
    Observer,
}

impl std::fmt::Display for Misdirected {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Self::OtherNetwork => {
                "the validator now belongs to another network: start the gateway again"
            }
            Self::AnchorLog => {
                "the setting `validator` leads to the anchor log: give the URL of a validator's API"
            }
            Self::Observer => {
                "the setting `validator` leads to an observer, which takes no votes: give the URL of a validator's API"
            }
        })
    }
}

/// Keeps a failure that repeats out of the log, but not one that has changed.
#[derive(Default)]
struct LastWarning(String);

impl LastWarning {
    /// Returns whether it has logged this.
    fn warn(&mut self, text: String) -> bool {
        let is_news = self.0 != text;
        if is_news {
            warn!("{text}");
            self.0 = text;
        }
        is_news
    }
}

impl Follower {
    /// Fetches the genesis, for which it waits as long as the validator is down.
    pub async fn start(validator: Arc<Validator>, metrics: Arc<Metrics>) -> Result<Self> {
        let mut told = LastWarning::default();
        let bytes = loop {
            match fetch_genesis(&validator.own).await {
                Ok(bytes) => break bytes,
                Err(error) if error.is::<Misdirected>() => return Err(error),
                Err(error) => _ = told.warn(format!("waiting for the validator: {error:#}")),
            }
            sleep(RECONNECT).await;
        };
        let charter = decode(&bytes).map_err(|_| {
            let url = validator.own.url();
            anyhow!("{url} did not give a genesis, so check the setting `validator`")
        })?;
        let genesis = Arc::new(Genesis::trusted(charter)?);
        let view = View {
            membership: Arc::new(Membership::clone(&genesis)),
            tip: None,
            seat: None,
        };
        Ok(Self {
            validator,
            genesis,
            view: watch::Sender::new(view),
            metrics,
        })
    }

    pub fn following(&self) -> Following {
        Following {
            genesis: self.genesis.clone(),
            view: self.view.subscribe(),
        }
    }

    /// Follows through any outage, and ends only if it never can again.
    pub async fn run(self) -> anyhow::Error {
        let mut told = LastWarning::default();
        loop {
            let following = (self.validator.contact).unless_lost(self.follow().map(Ok));
            let Err(error) = (following.await).unwrap_or_else(|_| Err(anyhow!("it is silent")));
            if error.is::<Misdirected>() {
                return error;
            }
            if self.view.send_if_modified(|it| it.tip.take().is_some()) {
                told = LastWarning::default();
                self.metrics.gateway_following.set(0);
            }
            told.warn(format!("cannot follow the validator for now: {error:#}"));
            sleep(RECONNECT).await;
        }
    }

    async fn follow(&self) -> Result<Infallible> {
        let server = &self.validator.own;
        let mut era = self.learn_the_seat().await?;
        let (next, schedule) = match server.latest_header().await? {
            Some(latest) => (latest.epoch.next(), latest.batch.header.schedule),
            None => (Epoch(0), Schedule::at_genesis(&self.genesis)),
        };
        let mut batches = server.stream_headers(next).await?;
        self.advance(next, &schedule).await?;
        info!(%next, "following the validator");
        self.metrics.gateway_following.set(1);
        loop {
            let header = batches.next().await?.batch.header;
            self.advance(header.epoch.next(), &header.schedule).await?;
            if era < self.validator.contact.named_era() {
                era = self.learn_the_seat().await?;
            }
        }
    }

    /// Asks for the validator's place in its committee, and returns that committee's era.
    async fn learn_the_seat(&self) -> Result<u64> {
        let status = status(&self.validator.own).await?;
        if status.genesis != self.genesis.hash() {
            return Err(anyhow!(Misdirected::OtherNetwork));
        }
        // Nobody waits for this news.
        self.view.send_if_modified(|it| {
            it.seat = status.validator;
            false
        });
        Ok(status.era)
    }

    async fn advance(&self, next: Epoch, schedule: &Schedule) -> Result<()> {
        let (newest, mut membership) = (schedule.newest(), self.view.borrow().membership.clone());
        let edition = newest.editions.registry;
        if membership.editions().registry != edition {
            // A rescue can give up amendments that we have applied, and we then begin at the genesis.
            let amended = match self.amend(&membership, edition).await? {
                None => self.amend(&self.genesis, edition).await?,
                amended => amended,
            };
            membership = Arc::new(amended.context("its amendments cannot be applied")?);
        }
        let last_open = newest.epoch;
        let tip = Some(Tip { next, last_open });
        self.view
            .send_modify(|it| (it.membership, it.tip) = (membership, tip));
        self.metrics.gateway_next_epoch.set(next.0 as i64);
        (self.metrics.gateway_registry_edition).set(edition.number as i64);
        Ok(())
    }

    /// Brings a registry up to this edition, unless it does not lead there.
    async fn amend(&self, from: &Membership, edition: Edition) -> Result<Option<Membership>> {
        let to = from.editions().with(AmendmentKind::Registry, edition);
        let mut log = AmendmentLog::default();
        let path = loop {
            match log.path(from.editions(), to) {
                Ok(path) => break path,
                Err(missing) => {
                    let fetched = self.validator.own.amendments(missing).await?;
                    fetched.into_iter().for_each(|it| _ = log.insert(it));
                }
            }
        };
        let after = (path.iter()).try_fold(from.clone(), |it, by| it.apply(&by.amendment));
        Ok(after.ok().filter(|it| it.editions() == to))
    }
}

/// The anchor log has a genesis, batches and a `/readyz` too, and only its status tells it apart.
async fn status(server: &Server) -> Result<Status> {
    match server.brief_status().await {
        Err(Error::Unreadable) if server.anchor_status().await.is_ok() => {
            Err(anyhow!(Misdirected::AnchorLog))
        }
        Ok(status) if status.key.is_none() => Err(anyhow!(Misdirected::Observer)),
        status => Ok(status?),
    }
}

async fn fetch_genesis(server: &Server) -> Result<Bytes> {
    if let Err(error) = status(server).await
        && error.is::<Misdirected>()
    {
        return Err(error);
    }
    let request = Request::get("/v1/genesis").header(ACCEPT, BINARY);
    // We must hold all of it, however many submitters it has.
    let reply = server.forward_within(request.body(Bytes::new())?, usize::MAX);
    let reply = reply.await?;
    ensure!(
        reply.status().is_success(),
        "{}/v1/genesis says {}: if that lasts, check the setting `validator`",
        server.url(),
        reply.status()
    );
    Ok(reply.into_body())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failure_is_logged_again_only_if_it_has_changed() {
        let mut told = LastWarning::default();
        let logged = ["refused", "refused", "untrusted"].map(|it| told.warn(it.into()));
        assert_eq!(logged, [true, false, true]);
    }
}

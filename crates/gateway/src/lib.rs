//! A *gateway* faces clients on one validator's behalf. It has no validator's key and no disk, and serves the
//! validator's API. `docs/gateways.md` is the operator's guide.
//!
//! It holds the clients' connections, and turns their many small requests into few large ones. The
//! validator takes it for an ordinary client, and clients verify whatever it gives them, so neither
//! trusts it. It does trust its validator, which could deny service without its help.
//!
//! To the validator, all of a gateway's clients have one address and share a few connections. So the
//! gateway must keep the greedy from spending what belongs to all. `votes` does that for submissions,
//! and `upstream` for reads. Whatever waits here is charged to the client that asked, and ends if `contact`
//! finds that the validator is lost.

mod carrier;
mod config;
mod contact;
mod following;
mod metrics;
mod outcomes;
mod pressure;
mod reads;
mod reserve;
mod screening;
mod settlement;
mod statements;
mod stream;
mod timers;
mod upstream;
mod votes;
mod voucher;
mod waits;

use std::sync::Arc;

use anyhow::{Context, Result};
use futures_util::FutureExt;
use rustix::process::{getpriority_process, setpriority_process};
use tidemark_http::{Ports, Reporter, ServerLimits, Site, Strain, listen, open_port};
use tidemark_types::Hash;
use tidemark_types::files::read_key;
use tokio::runtime::Builder;
use tracing::{info, warn};

pub use self::config::Config;
use self::following::{Follower, Following};
use self::metrics::Metrics;
use self::outcomes::Outcomes;
use self::reads::Reads;
use self::statements::Statements;
use self::upstream::Validator;
use self::votes::Votes;
use self::waits::Waits;

/// How far a gateway gives way to a validator on its machine, when the processors are full. That is as far
/// as the validator's own API does, whose work it takes over. See journal/storms.md.
const NICENESS: i32 = 2;

/// Runs a gateway until `stop` resolves. Each of its threads first calls `keep_pages`, which should have them share
/// one heap that keeps what is freed.
pub fn run(config: &Config, keep_pages: fn(), stop: impl Future<Output = ()>) -> Result<()> {
    keep_pages();
    let nice = getpriority_process(None)? + NICENESS;
    let runtime = Builder::new_multi_thread()
        .worker_threads(config.threads.get())
        // On Linux this sets one thread's priority. Lowering it needs no privilege.
        .on_thread_start(move || {
            keep_pages();
            if let Err(error) = setpriority_process(None, nice) {
                warn!(%error, "the gateway will compete with its validator for the processor");
            }
        })
        .enable_all()
        .build()?;
    let outcome = runtime.block_on(serve(config, stop));
    // A name lookup cannot be interrupted, and is not worth waiting for.
    runtime.shutdown_background();
    outcome
}

async fn serve(config: &Config, stop: impl Future<Output = ()>) -> Result<()> {
    let (stop, metrics) = (stop.shared(), Arc::<Metrics>::default());
    let validator = Arc::new(Validator::at(&config.validator)?);
    config.tls.as_ref().map(|it| it.read()).transpose()?;
    let key = config.gateway_key.as_deref().map(read_key).transpose()?;
    if let Some(address) = config.metrics_listen {
        let port = open_port(listen, address, "metrics_listen")?;
        let (routes, forever) = (metrics::routes(metrics.clone()), std::future::pending());
        let limits = ServerLimits::default();
        tokio::spawn(tidemark_http::serve(port, routes, limits, drop, forever));
    }

    // An open port would take its share of the clients from the gateways that can serve them.
    let follower = tokio::select! {
        follower = Follower::start(validator.clone(), metrics.clone()) => follower?,
        () = stop.clone() => return Ok(()),
    };
    let following = follower.following();
    let submitters = following.view().membership.registry().submitter_count();
    reserve::for_a_crowd(submitters as usize, following.genesis.committee().quorum());
    let ports = Ports::open_shared(config.listen, "listen", config.tls.as_ref())?;
    info!(address = %config.listen, validator = %config.validator, "serving");

    let strain = Arc::<Strain>::default();
    let secret = Hash(rand::random());
    let signer = key.as_ref().map(|it| (it, &*following.genesis));
    let reporter = Reporter::new(secret, signer, strain.clone())
        .context("cannot open the Unix socket by which a validator on this machine knows us")?;
    let site = site(validator.clone(), following, strain, &metrics, config);
    let (server, contact) = (&validator.timely_votes.server, validator.contact.clone());
    let mut site = pressure::heed(server, contact, reporter, site);
    if let Some(key) = key {
        site = voucher::show(&validator.own, key, site);
    }
    let count_busy = move |reason| metrics.count_busy(reason);
    let (serving, stop_serving) = tokio::sync::oneshot::channel::<()>();
    let server = tokio::spawn(tidemark_http::serve(
        ports,
        site,
        ServerLimits::default(),
        count_busy,
        stop_serving.map(drop),
    ));
    let outcome = tokio::select! {
        error = follower.run() => Err(error),
        () = stop => Ok(()),
    };
    drop(serving);
    server.await?;
    outcome
}

fn site(
    validator: Arc<Validator>,
    following: Following,
    strain: Arc<Strain>,
    metrics: &Arc<Metrics>,
    config: &Config,
) -> Site {
    let votes = Votes::new(
        validator.clone(),
        following.clone(),
        strain.clone(),
        metrics.clone(),
    );
    let reads = Reads::new(validator.clone(), following.clone(), metrics);
    let waits = Waits::new(validator.clone(), metrics);
    let outcomes = Outcomes::new(validator.clone(), following.clone(), reads.clone(), metrics);
    let statements = Statements::new(validator.clone(), waits.clone(), reads.clone(), metrics);
    let routes = tidemark_api::submit_routes(votes, config.threads.get())
        .merge(tidemark_http::genesis_routes(following.genesis.clone()))
        .merge(statements.routes())
        .merge(outcomes.routes())
        .merge(settlement::routes(reads.clone(), waits))
        .merge(stream::routes(reads.clone(), following));
    let site = tidemark_http::finish_in_front_of(reads.routes(), routes);
    (site.noting(strain)).naming_the_era_by(move || validator.contact.named_era())
}

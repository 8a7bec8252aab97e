//! Lets the share of a retired key be erased, once the newest committee holds all that we do from before
//! its own key. The erasure is also a leaver's sign that it may stop. A validator that cannot learn what
//! the others hold keeps its share.

use std::convert::Infallible;
use std::sync::Arc;

use futures_util::future::join_all;
use tidemark_store::Error;
use tidemark_types::{Epoch, PublicKey};
use tokio::time::sleep;
use tracing::warn;

use super::leisure::at_leisure;
use super::rules::{Succession, lastingly_kept_from, succession};
use super::servers::Servers;
use super::signing::Signer;
use super::successor::Successor;
use super::sweep::pages;
use crate::history::History;
use crate::host::{Host, Shares};
use crate::timers::{RETIREMENT_POLL, USUAL_RETIREMENT};

/// What the newest committee is to take over from us.
#[derive(PartialEq)]
struct Legacy {
    /// Our shares of the retired keys whose every attestation we hold.
    secrets: Vec<Vec<u8>>,
    /// The number of that committee's era.
    era: u64,
    /// The first epoch of its key.
    end: Epoch,
    /// How many attestations we hold from before then.
    attestations: usize,
}

impl Legacy {
    /// There is none while no share has done its work, or a rescue could replace that committee.
    fn of(history: &History, secrets: Vec<Vec<u8>>) -> Option<Self> {
        let (eras, mut attestations) = (history.genesis(), 0);
        let stands = history.anchored_before() > eras.newest().first_epoch;
        let end = (stands && !secrets.is_empty()).then(|| history.retired_before())?;
        for page in pages(0..end.0) {
            let slots = history.attestations.read(&eras, page)?.into_iter();
            attestations += slots.filter_map(|(_, it)| it?.whole()).count();
        }
        Some(Self {
            secrets,
            era: eras.newest().number(),
            end,
            attestations,
        })
    }
}

pub async fn keep_retiring(
    handle: &dyn Host,
    (us, key_folder): (PublicKey, &Arc<dyn Shares>),
    founders: &[String],
) -> Result<Infallible, Error> {
    let (history, mut released) = (handle.history(), Vec::new());
    let finished = || {
        let key_folder = key_folder.clone();
        at_leisure(history, move |it| {
            Signer::of(it, Some(&*key_folder)).finished()
        })
    };
    let legacy_of = |secrets| at_leisure(history, |it| Legacy::of(it, secrets));
    loop {
        sleep(RETIREMENT_POLL).await;
        let secrets = finished().await;
        if secrets == released {
            continue;
        }
        released.clear();
        key_folder.release(&released);
        // We may have gathered more attestations while the members were being asked.
        if let Some(legacy) = legacy_of(secrets).await
            && is_taken_over(handle, us, founders, &legacy).await
            && legacy_of(finished().await).await.as_ref() == Some(&legacy)
        {
            at_leisure(history, |it| it.attestations.make_durable()).await?;
            released = legacy.secrets;
            key_folder.release(&released);
        }
    }
}

/// Waits until enough of the newest committee hold the legacy. It gives up if another era begins.
async fn is_taken_over(handle: &dyn Host, us: PublicKey, urls: &[String], legacy: &Legacy) -> bool {
    let (history, eras) = (handle.history(), handle.history().genesis());
    let newest = &eras.newest().membership;
    let is_member = newest.validator_with(&us).is_some();
    let members = Servers::new(urls).members(&eras, us).into_iter();
    let mut others = Vec::from_iter(members.map(|(key, server)| Successor::new(key, server)));
    while history.genesis().newest().number() == legacy.era {
        let answers = join_all(others.iter_mut().map(|it| it.holds(history, legacy.end))).await;
        let ours = handle.status().history;
        let own = (is_member && ours.complete).then_some(ours);
        let holders = answers.into_iter().flatten().chain(own);
        let holders = Vec::from_iter(holders.map(|it| lastingly_kept_from(&it, ours.keep_epochs)));
        let first = history.first_kept().filter(|it| *it < legacy.end);
        match succession(newest.committee(), &holders, first) {
            Succession::Unsafe => sleep(RETIREMENT_POLL).await,
            Succession::EntriesUnwanted if !is_member => {
                warn!(
                    "too few of the new committee keep batches as old as ours: keep this data \
                     folder, or their entries may be lost"
                );
                return true;
            }
            Succession::EntriesUnwanted | Succession::Safe => return true,
        }
    }
    false
}

/// Keeps telling the operator why the share of a retired key is still here.
pub async fn keep_reminding(history: &Arc<History>, key_folder: &Arc<dyn Shares>) -> Infallible {
    let mut was_kept = false;
    loop {
        sleep(USUAL_RETIREMENT).await;
        let key_folder = key_folder.clone();
        let look = move |it: &History| Signer::of(it, Some(&*key_folder)).has_retired_share();
        let is_kept = at_leisure(history, look).await;
        if std::mem::replace(&mut was_kept, is_kept) && is_kept {
            warn!(
                "the share of a retired coin is kept, and a leaver must keep running, until a quorum \
                 of the committee holds its batches and their attestations: check that each validator \
                 is `ready`, and has a `directory` whose URLs answer"
            );
        }
    }
}

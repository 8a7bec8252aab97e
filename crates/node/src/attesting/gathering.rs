//! Asks the validators for their parts of the signatures that we lack, and combines them.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tidemark_client::Server;
use tidemark_store::Error;
use tidemark_types::attestation::{SignaturePart, Statement};
use tidemark_types::{Epoch, Genesis};
use tokio::time::{sleep, timeout};
use tracing::debug;

use super::sweep::Sweep;
use super::{Slot, at_leisure, attesters, standing_header};
use crate::history::History;
use crate::observer::urls_of;

/// How long a server has to answer. One that hangs delays attestations by this much.
const PATIENCE: Duration = Duration::from_secs(2);
/// How often in each epoch we look for signatures that we lack.
const ROUNDS_AN_EPOCH: u32 = 12;
const SHORTEST_ROUND: Duration = Duration::from_millis(250);

/// What one server says that it has.
pub struct Answer {
    pub url: String,
    pub parts: BTreeMap<Epoch, SignaturePart>,
}

pub async fn keep_gathering(
    history: &Arc<History>,
    founders: &[String],
) -> Result<Infallible, Error> {
    let epoch = Duration::from_millis(history.genesis().charter().epoch_ms.into());
    let (mut sweep, mut servers) = (Sweep::default(), BTreeMap::new());
    loop {
        let look = move |history: &History| {
            let is_wanted = |_, slot: Option<Slot>| slot.is_some_and(Slot::is_incomplete);
            (sweep.next((history, &history.genesis()), is_wanted), sweep)
        };
        let (pages, mut has_gained);
        ((pages, sweep), has_gained) = (at_leisure(history, look).await, false);
        for epochs in pages {
            let server = |url: String| {
                let entry = servers.entry(url);
                entry.or_insert_with_key(|url| Server::at(url).ok()).clone()
            };
            let holders = holders(&history.genesis(), epochs[0], founders);
            let asked = holders.into_iter().filter_map(server);
            let answers = join_all(asked.map(|server| ask(server, &epochs))).await;
            let answers = answers.into_iter().flatten().collect();
            has_gained |= at_leisure(history, move |it| combine(it, &epochs, answers)).await?;
        }
        if has_gained {
            sweep.hurry();
        } else {
            sleep((epoch / ROUNDS_AN_EPOCH).max(SHORTEST_ROUND)).await;
        }
    }
}

/// The URLs of an epoch's committee and of all later ones, which keep its attestations when it has gone.
fn holders(eras: &Genesis, epoch: Epoch, founders: &[String]) -> BTreeSet<String> {
    let first = eras.at(epoch).number();
    let later = eras.eras().iter().filter(|era| era.number() >= first);
    later.flat_map(|era| urls_of(eras, era, founders)).collect()
}

async fn ask(server: Server, epochs: &[Epoch]) -> Option<Answer> {
    let range = epochs.first()?.0..epochs.last()?.next().0;
    let reply = timeout(PATIENCE, server.signature_parts(range.clone())).await;
    // Some validators are always down, and the next round asks again.
    let parts = range.map(Epoch).zip(reply.ok()?.ok()?);
    Some(Answer {
        url: server.url().to_owned(),
        parts: (parts.filter_map(|(epoch, part)| Some((epoch, part?)))).collect(),
    })
}

/// Stores each signature that can be made from these answers, and returns whether there was any.
///
/// The rest of an answer is dropped once it is caught in a lie. So each liar costs at most one
/// search among the shares, however many epochs are wanted.
pub fn combine(
    history: &History,
    epochs: &[Epoch],
    mut answers: Vec<Answer>,
) -> Result<bool, Error> {
    let (eras, slots) = (history.genesis(), &history.attestations);
    // We may be unable to reach our own URL.
    let ours = epochs
        .iter()
        .flat_map(|it| slots.read(&eras, it.0..it.next().0));
    answers.push(Answer {
        url: "our own disk".into(),
        parts: (ours.filter_map(|(epoch, slot)| Some((epoch, slot?.part()?)))).collect(),
    });
    let complete = |&epoch: &Epoch| {
        let given = answers
            .iter_mut()
            .filter_map(|it| Some((*it.parts.get(&epoch)?, it)));
        let (parts, mut givers): (Vec<_>, Vec<_>) = given.unzip();
        let attesters = attesters(&eras, epoch).filter(|it| it.may_suffice(&parts))?;
        let header = standing_header(history, &eras, epoch)?.header;
        let combined = attesters.combine(&Statement::of(&eras, &header).ok()?, &parts);
        for place in combined.bad {
            debug!(%epoch, url = ?givers[place].url, "a server gave a bad share of an attestation");
            givers[place].parts.clear();
        }
        Some((
            epoch,
            Slot::Signed(SignaturePart::whole(combined.signature?)),
        ))
    };
    slots.write(&eras, &Vec::from_iter(epochs.iter().filter_map(complete)))
}

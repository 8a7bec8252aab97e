//! Asks the members of a proposed committee whether they could take their seats, and tells the
//! protocol, which decides whether they are enough.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tidemark_client::Server;
use tidemark_history::urls::url_of;
use tidemark_protocol::{ShellInput, Survey};
use tidemark_types::api::Status;
use tidemark_types::{Amendment, AmendmentKind, Change, Hash, Member, SignedAmendment};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tracing::info;

use crate::readiness::{commonest, obstacle, peer_format};
use crate::{Handle, PEER_FORMAT};

/// The pause between two surveys.
const PAUSE: Duration = Duration::from_millis(500);
/// How long a member has to answer.
const PATIENCE: Duration = Duration::from_secs(3);

/// Surveys each committee that a stored amendment could still put in office.
pub async fn run(handle: Handle, founders: Vec<String>) {
    let mut running = BTreeMap::<Hash, JoinHandle<()>>::new();
    let mut stored = handle.library().watch();
    loop {
        running.retain(|_, it| !it.is_finished());
        let present = handle.history.genesis().newest().membership.editions();
        for signed in handle.library().log().successors(present) {
            let amendment = &signed.amendment;
            if amendment.kind() == AmendmentKind::Committee && is_live(&handle, amendment) {
                running.entry(amendment.hash()).or_insert_with(|| {
                    tokio::spawn(survey(handle.clone(), signed.clone(), founders.clone()))
                });
            }
        }
        let _either_way = timeout(PAUSE, stored.changed()).await;
    }
}

fn is_live(handle: &Handle, amendment: &Amendment) -> bool {
    let present = handle.history.genesis().newest().membership.editions();
    amendment.follows() == present.committee && amendment.expires >= handle.history.next()
}

async fn survey(handle: Handle, signed: Arc<SignedAmendment>, founders: Vec<String>) {
    let amendment = &signed.amendment;
    let Change::Committee(next) = &amendment.change else {
        return;
    };
    let eras = handle.history.genesis();
    // With no survey, the protocol never announces it.
    if eras.check_coin(next).is_err() {
        return;
    }
    let server = |member| Server::at(url_of(&eras, next, member, &founders)?).ok();
    let servers = Vec::from_iter(next.validators.iter().map(|it| (it, server(it))));
    let stays = |it: &Member| eras.newest().membership.validator_with(&it.key).is_some();
    let mut logged = Vec::new();
    while is_live(&handle, amendment) {
        let reached = handle.history.next();
        let asking = servers
            .iter()
            .map(|it| status_of(&handle, it.0, it.1.as_ref()));
        let answers = Vec::from_iter(next.validators.iter().zip(join_all(asking).await));
        let formats = answers.iter().filter_map(|(member, status)| {
            (status.as_ref().map(peer_format)).or(stays(member).then_some(PEER_FORMAT))
        });
        let format = commonest(&Vec::from_iter(formats));
        let (mut found, mut not_ready) = (Survey::default(), Vec::new());
        for ((Member { name, key }, status), (_, server)) in answers.iter().zip(&servers) {
            match status
                .as_ref()
                .map(|it| obstacle(it, next, format, reached))
            {
                Some(None) => found.ready.push(*key),
                Some(Some(why)) => not_ready.push(format!("{name} {why}")),
                None => {
                    found
                        .silent_signers
                        .extend(signed.is_signed_by(key).then_some(*key));
                    not_ready.push(match server {
                        Some(_) => format!("{name} does not answer at its URL"),
                        None => format!("{name} cannot be asked, since no `directory` has its URL"),
                    });
                }
            }
        }
        (handle.inbox).news(ShellInput::Survey(amendment.hash(), found));
        if not_ready != logged {
            info!(
                in_doubt = ?not_ready,
                "a change of committee goes ahead only while a quorum of the next is ready"
            );
            logged = not_ready;
        }
        sleep(PAUSE).await;
    }
}

async fn status_of(handle: &Handle, member: &Member, server: Option<&Server>) -> Option<Status> {
    let ours = handle.report.status();
    if ours.key == Some(member.key) {
        return Some(ours);
    }
    let status = timeout(PATIENCE, server?.status()).await.ok()?.ok()?;
    ((status.key, status.genesis) == (Some(member.key), ours.genesis)).then_some(status)
}

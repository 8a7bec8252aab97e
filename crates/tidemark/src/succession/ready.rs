//! Whether validators are ready to vote in the next committee. Only a running validator knows what
//! it can read and which versions it speaks, so every check here goes by its status.

use std::net::Ipv4Addr;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use serde::Serialize;
use tidemark_client::{Client, Server};
use tidemark_node::Config;
use tidemark_node::readiness::{Obstacle, commonest, is_out_of_touch, lack, obstacle, peer_format};
use tidemark_types::api::{State, Status};
use tidemark_types::{Committee, Council, Epoch, Member, Membership, SecretKey, SignedAmendment};
use tokio::time::{Instant, sleep};

use super::councils::council_of;
use crate::ceremony_files::{PrivateFiles, PublicFiles};

/// How long a validator is given to find a share that has just been written, which it looks for once a
/// second, or to get over a hiccup.
const PATIENCE: Duration = Duration::from_secs(5);

/// If the next council has a new coin, checks that the coin and the validators are those of the
/// ceremony, and writes this validator's share of the coin to disk.
pub fn keep_share(
    config: &Config,
    (present, next): (&Council, &Council),
    ceremony: Option<&Path>,
) -> Result<()> {
    if next.coin == present.coin {
        return Ok(());
    }
    let ceremony = ceremony.context("it has a new coin: name its folder with --ceremony")?;
    let (validators, coin) = PublicFiles(ceremony).outcome()?;
    ensure!(
        (&validators, &coin) == (&next.validators, &next.coin),
        "its committee or its coin is not that of the ceremony in {}",
        ceremony.display()
    );
    PrivateFiles::beside(&config.key)?.keep_share(PublicFiles(ceremony), &config.share_of(&coin))
}

/// Checks that this operator's validator could vote from the first epoch of the `future` era. If it
/// could not, the error says what to do.
pub async fn check(
    client: &Client,
    config: &Config,
    key: &SecretKey,
    future: &Membership,
) -> Result<()> {
    config.check_addresses(future.council(), &key.public())?;

    let mut api = config.api_listen;
    if api.ip().is_unspecified() {
        api.set_ip(Ipv4Addr::LOCALHOST.into());
    }
    let server = Server::at(&format!("http://{api}"))?;
    let give_up_at = Instant::now() + PATIENCE;
    let status = loop {
        let status = server
            .status()
            .await
            .context("your validator must be running")?;
        ensure!(
            (status.key, status.genesis) == (Some(key.public()), future.genesis_hash()),
            "the validator at {api} has another key or genesis"
        );
        let may_wait = Instant::now() < give_up_at;
        match lack(&status, future.council()) {
            None if may_wait && is_out_of_touch(&status) => sleep(PATIENCE / 50).await,
            None => break status,
            Some(Obstacle::Share) if may_wait => sleep(PATIENCE / 50).await,
            Some(why @ Obstacle::Share) => {
                bail!("your validator {why}: its log names any file that it cannot read")
            }
            Some(why) => bail!("your validator {why}: upgrade it"),
        }
    };
    match status.voting_state() {
        state if state == State::Recovering || is_out_of_touch(&status) => {
            bail!("your validator is not ready: see `tidemark status`")
        }
        _ => ensure!(
            status.next.plus(future.limits().window) >= reached(client).await,
            "your validator has only reached epoch {}: let it catch up",
            status.next
        ),
    }
    Ok(())
}

/// The epoch that a validator should be near. That is the present one, unless agreements are so slow that the
/// mesh has opened more epochs than usual to reach it.
async fn reached(client: &Client) -> Epoch {
    let (now, window) = (client.current_epoch(), client.genesis().limits().window);
    let latest = client.anchor().latest_header().await.ok().flatten();
    let latest = latest.filter(|it| it.batch.verify(&client.eras()).is_ok());
    match latest
        .map(|it| it.batch.header.schedule.open.clone())
        .as_deref()
    {
        Some(open @ [first, .., last]) if open.len() > window as usize && last.epoch >= now => {
            now.min(first.epoch)
        }
        _ => now,
    }
}

/// The validators of the next committee that could not take their seats, if an amendment were
/// submitted now. Each would count among that committee's faults.
#[derive(Serialize)]
pub struct Bench {
    /// Each one's name, and why.
    benched: Vec<(String, String)>,
    /// How many faults the next committee can bear, these included.
    faults: usize,
    /// Whether all of them stay, have their shares and are merely down or cut off, and a quorum is left. They are
    /// faults already, and vote again when they return, so the handover makes nothing worse.
    #[serde(skip)]
    pub is_harmless: bool,
}

impl Bench {
    /// Asks each of them, since one may have lost its disk or its share after it signed.
    pub async fn of(client: &Client, signed: &SignedAmendment) -> Result<Self> {
        let (known, next) = (client.eras(), council_of(signed)?);
        let (present, epoch) = (known.newest().membership.council(), reached(client).await);
        let needs_more = (&next.coin, next.version) != (&present.coin, present.version);
        let stays = |member: &Member| present.validators.contains(member);
        let asking = next.validators.iter().map(|it| status_of(client, next, it));
        let faults = Committee::new(next.validators.len()).map_or(0, Committee::faults);
        let (statuses, astray) = tokio::join!(join_all(asking), astray(client, present, next));
        // Up to f may move once it is applied. With more, nobody might reach the mesh to correct it.
        if astray.len() > faults {
            return Ok(Self {
                benched: astray,
                faults,
                is_harmless: false,
            });
        }
        let answers = Vec::from_iter(next.validators.iter().zip(statuses));
        // Those who stay come last, so that a tie is blamed on the newcomers.
        let (staying, new): (Vec<_>, Vec<_>) = answers.iter().partition(|it| stays(it.0));
        let statuses = new.into_iter().chain(staying).flat_map(|it| &it.1);
        let format = commonest(&Vec::from_iter(statuses.map(peer_format)));
        let verdicts = answers.iter().filter_map(|(member, status)| {
            let has_signed = signed.is_signed_by(&member.key);
            let judge = |it| obstacle(it, next, format, epoch);
            let (why, is_merely_down) = match status.as_ref().map(judge) {
                Ok(Some(why @ Obstacle::Recovering)) => (why.to_string(), false),
                // A newcomer that has yet to sign holds the amendment back anyway.
                _ if !stays(member) && !has_signed => return None,
                // The same validators go on as they were, so one that is down is no new fault.
                Err(_) | Ok(Some(Obstacle::OutOfTouch)) if !needs_more => return None,
                Ok(Some(why @ Obstacle::OutOfTouch)) => (why.to_string(), true),
                Ok(why) => (why?.to_string(), false),
                Err(_) if has_signed => ("has signed, but does not answer now".into(), true),
                Err(_) => ("has not signed, and does not answer".into(), false),
            };
            Some((
                (member.shown_name(), why),
                !(stays(member) && is_merely_down),
            ))
        });
        let (benched, are_new): (Vec<_>, Vec<_>) = verdicts.unzip();
        Ok(Self {
            is_harmless: benched.len() <= faults && !are_new.contains(&true),
            benched,
            faults,
        })
    }

    /// How many would be benched.
    pub fn count(&self) -> usize {
        self.benched.len()
    }

    /// A sentence that says who would be benched and what that would cost, if anyone would.
    pub fn warning(&self) -> Option<String> {
        let named = |(name, why): &(String, String)| {
            format!("{name} ({why})").replace(char::is_control, " ")
        };
        let (names, faults) = (Vec::from_iter(self.benched.iter().map(named)), self.faults);
        let cost = match faults.checked_sub(names.len()) {
            Some(left) => format!("could bear {left} more faults, and not {faults}"),
            None => "would have no quorum".into(),
        };
        (!names.is_empty()).then(|| {
            format!(
                "this would bench {}, so the next committee {cost}",
                names.join(", ")
            )
        })
    }
}

/// Those who stay, and do not answer at their URLs in the next council, if any of those URLs is new.
async fn astray(client: &Client, present: &Council, next: &Council) -> Vec<(String, String)> {
    let roster = client.roster();
    let ask = async |member: &Member, old: &Server| {
        let contact = (next.contact(&member.name)).filter(|_| next.validators.contains(member))?;
        let url = old.given_url().lend_password_to((&contact.api).into());
        let answers = match Server::at(url.with_password()) {
            Ok(new) => (crate::status::validator(client, member, &new).await).is_ok(),
            Err(_) => false,
        };
        (!answers).then(|| (member.shown_name(), format!("does not answer at {url}")))
    };
    let asking = Vec::from_iter(roster.validators().map(|(member, old)| ask(member, old)));
    let silent = Vec::from_iter(join_all(asking).await.into_iter().flatten());
    let is_moved = |(name, _): &(String, _)| present.contact(name) != next.contact(name);
    match silent.iter().any(is_moved) {
        true => silent,
        false => Vec::new(),
    }
}

/// The status of a member of the next council, once any hiccup has had time to pass.
async fn status_of(client: &Client, next: &Council, member: &Member) -> Result<Status> {
    let server = match client.roster().validators().find(|it| it.0 == member) {
        Some((_, server)) => server.clone(),
        None => Server::at(&next.contact(&member.name).context("no address")?.api)?,
    };
    let give_up_at = Instant::now() + PATIENCE;
    loop {
        let status = crate::status::validator(client, member, &server).await?;
        if !is_out_of_touch(&status) || Instant::now() > give_up_at {
            return Ok(status);
        }
        sleep(PATIENCE / 10).await;
    }
}

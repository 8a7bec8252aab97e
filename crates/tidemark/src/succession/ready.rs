//! Whether validators are ready to vote in the next committee. Only a running validator knows what
//! it can read and which versions it speaks, so every check here goes by its status.

use std::net::Ipv4Addr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use serde::Serialize;
use tidemark_ceremony::fingerprint_for;
use tidemark_client::{Client, Server};
use tidemark_node::Config;
use tidemark_types::api::{State, Status};
use tidemark_types::{
    Committee, Council, Era, Member, Membership, PublicKey, SecretKey, SignedAmendment,
};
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
        match obstacle(&status, future.council(), &key.public()) {
            None if may_wait && is_out_of_touch(&status) => sleep(PATIENCE / 50).await,
            None => break status,
            Some(Obstacle::Share) if may_wait => sleep(PATIENCE / 50).await,
            Some(why @ Obstacle::Share) => {
                bail!("your validator {why}: its log names any file that it cannot read")
            }
            Some(why) => bail!("your validator {why}: upgrade it"),
        }
    };
    // A validator on an empty disk may not know that it has had a seat, so its status cannot say.
    let had_a_seat = |era: &Arc<Era>| era.membership.validator_with(&key.public()).is_some();
    match status.state {
        State::Recovering if !client.eras().eras().iter().any(had_a_seat) => bail!(
            "a newcomer must begin with `tidemark init`: stop it, delete its data folder, run \
             `tidemark init` and start it again"
        ),
        state if state == State::Recovering || is_out_of_touch(&status) => {
            bail!("your validator is not ready: see `tidemark status`")
        }
        _ => ensure!(
            status.next.plus(future.limits().window) >= client.current_epoch(),
            "your validator has only reached epoch {}: let it catch up",
            status.next
        ),
    }
    Ok(())
}

/// A process with no seat is `behind` whenever the mesh is slow, so only its last epoch counts.
fn is_out_of_touch(status: &Status) -> bool {
    let states = [State::Starting, State::Behind, State::NoQuorum];
    status.validator.is_some() && states.contains(&status.state)
}

/// What would keep a validator from its seat.
#[derive(Debug, thiserror::Error)]
enum Obstacle {
    #[error("has no share of that coin")]
    Share,
    #[error("speaks protocol {spoken}, not {wanted}")]
    Version { spoken: u32, wanted: u32 },
    #[error("has lost its disk, and does not vote yet")]
    Recovering,
    #[error("has not signed, and does not answer")]
    Silent,
    #[error("has signed, but does not answer now")]
    Gone,
}

fn obstacle(status: &Status, next: &Council, key: &PublicKey) -> Option<Obstacle> {
    let (spoken, wanted) = (status.protocol, next.version);
    if spoken < wanted {
        return Some(Obstacle::Version { spoken, wanted });
    }
    let has_share = fingerprint_for(next, key).is_some_and(|it| status.shares.contains(&it));
    (!has_share).then_some(Obstacle::Share)
}

/// The validators of the next committee that could not take their seats, if an amendment were
/// submitted now. Each would count among that committee's faults.
#[derive(Serialize)]
pub struct Bench {
    /// Each one's name, and why.
    benched: Vec<(String, String)>,
    /// How many faults the next committee can bear, these included.
    faults: usize,
    /// Whether all of them stay, have signed and are merely down, and a quorum is left. They are
    /// faults already, and vote again when they return, so the handover makes nothing worse.
    #[serde(skip)]
    pub is_harmless: bool,
}

impl Bench {
    /// Asks each of them, since one may have lost its disk or its share after it signed.
    pub async fn of(client: &Client, signed: &SignedAmendment) -> Result<Self> {
        let (roster, next) = (client.roster(), council_of(signed)?);
        let present = roster.era.membership.council();
        let needs_more = (&next.coin, next.version) != (&present.coin, present.version);
        let ask = async |member: &Member| {
            let stays = roster.validators().find(|it| it.0 == member);
            let status = async {
                let server = match stays {
                    Some((_, server)) => server.clone(),
                    None => Server::at(&next.contact(&member.name).context("no address")?.api)?,
                };
                crate::status::validator(client, member, &server).await
            };
            let why = match status.await {
                Ok(status) if status.state == State::Recovering => Obstacle::Recovering,
                // A newcomer that has yet to sign holds the amendment back anyway.
                _ if stays.is_none() && !signed.is_signed_by(&member.key) => return None,
                Ok(status) => obstacle(&status, next, &member.key)?,
                // The same validators go on as they were, so one that is down is no new fault.
                Err(_) if !needs_more => return None,
                Err(_) if signed.is_signed_by(&member.key) => Obstacle::Gone,
                Err(_) => Obstacle::Silent,
            };
            let is_a_new_fault = stays.is_none() || !matches!(why, Obstacle::Gone);
            Some(((member.name.clone(), why.to_string()), is_a_new_fault))
        };
        let answers = join_all(next.validators.iter().map(ask)).await;
        let (benched, are_new): (Vec<_>, Vec<_>) = answers.into_iter().flatten().unzip();
        let faults = Committee::new(next.validators.len()).map_or(0, Committee::faults);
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

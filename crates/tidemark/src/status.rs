//! `tidemark status`: asks every validator and the anchor log for its status, and prints a table.

mod copies;
mod votes;

use std::process::ExitCode;

use anyhow::{Result, ensure};
use futures_util::future::{join, join_all};
use serde::Serialize;
use serde_json::json;
use tidemark_client::{Client, Server, printable};
use tidemark_types::api::{self, AnchorState, AnchorStatus, HistoryStatus, State};
use tidemark_types::{Council, Hash, Member};

use self::copies::{Keeper, has_scarce_history};
use crate::mesh::MeshArgs;
use crate::output::{OutputArgs, PENDING};

/// Show the state of each validator and of the anchor log.
///
/// Exits with 0 if a quorum (over two thirds) of the validators is ready, voting or barred,
/// and 1 otherwise. It exits with 3 if there is a quorum, but so few have the whole history that
/// one more lost disk could take its last copy.
#[derive(clap::Args)]
pub struct StatusCommand {
    #[command(flatten)]
    mesh: MeshArgs,
    #[command(flatten)]
    output: OutputArgs,
}

#[derive(Serialize)]
#[serde(untagged)]
enum StatusOrError<T> {
    Given(T),
    Failed { error: String },
}

impl<T> From<Result<T>> for StatusOrError<T> {
    fn from(result: Result<T>) -> Self {
        result.map_or_else(
            |error| Self::Failed {
                error: error.to_string(),
            },
            Self::Given,
        )
    }
}

impl StatusCommand {
    pub async fn run(self) -> Result<ExitCode> {
        let client = self.mesh.client().await?;
        let (roster, epoch) = (client.roster(), client.current_epoch());
        let asked = roster
            .validators()
            .map(|(member, server)| validator(&client, member, server));
        let (validators, anchor) = join(join_all(asked), anchor(&client)).await;
        let validators: Vec<StatusOrError<_>> =
            validators.into_iter().map(StatusOrError::from).collect();
        let anchor = StatusOrError::from(anchor);

        let Council {
            validators: members,
            version,
            ..
        } = roster.era.membership.council();
        let width = members
            .iter()
            .map(|member| member.shown_name().len())
            .fold("anchor log".len(), usize::max);
        let mut lines = vec![format!(
            "{:width$}  state       peers  next epoch  last lag  protocol  program           history",
            ""
        )];
        for (member, answer) in members.iter().zip(&validators) {
            lines.push(format!(
                "{:width$}  {}",
                member.shown_name(),
                answer.describe(row)
            ));
        }
        let log = |status: &AnchorStatus| {
            let state = match status.state {
                _ if status.rivals > 0 => "SAW A RIVAL",
                AnchorState::Starting => "starting",
                AnchorState::Recovering => "recovering",
                AnchorState::Behind => "behind",
                AnchorState::Ready => "ready",
            };
            let program = printable(&status.version);
            format!("{state:17}{:>12}{:22}{program}", status.next, "")
        };
        lines.push(format!("{:width$}  {}", "anchor log", anchor.describe(log)));

        let count = |state| {
            let is_in = |it: &&StatusOrError<api::Status>| matches!(it, StatusOrError::Given(status) if status.voting_state() == state);
            validators.iter().filter(is_in).count()
        };
        let (ready, voting) = (count(State::Ready), count(State::Voting));
        let quorum = roster.committee().quorum();
        lines.push(format!(
            "\nEpoch {epoch}: {ready} of {} validators are ready, and {quorum} are needed.",
            members.len()
        ));
        if voting > 0 {
            lines.push(format!(
                "{voting} more vote and count toward those, but lack old batches. Replace no disk until they are ready. \
                 If only an observer has those batches, each must list its URL under `observers`."
            ));
        }
        let (recovering, faults) = (count(State::Recovering), roster.committee().faults());
        if recovering > faults {
            lines.push(format!(
                "WARNING: {recovering} validators are recovering, and the mesh can do without only \
                 {faults}. If that lasts, see \"Rescue\" in docs/operators.md, or \"Running it\" if \
                 no validator has ever been ready."
            ));
        }
        let accounts = validators.iter().filter_map(|answer| match answer {
            StatusOrError::Given(status) => Some(&status.recent[..]),
            StatusOrError::Failed { .. } => None,
        });
        lines.extend(votes::summary(&Vec::from_iter(accounts), faults));
        lines.extend(link_troubles(members, &validators));
        for (Member { name, .. }, answer) in members.iter().zip(&validators) {
            if let StatusOrError::Given(status) = answer {
                lines.extend(duplicate_key_warning(name, status, members));
                lines.extend(status.is_copy.then(|| {
                    printable(&format!(
                        "WARNING: the key folder of {name} is a copy, which may be old. Until it votes again, \
                         it is no witness of a rescue, and heeds no log that is a copy too. See \"Moving and \
                         restoring\" in docs/operators.md."
                    ))
                }));
                lines.extend(status.obstacle.iter().map(|why| {
                    printable(&format!("WARNING: {name} cannot take its seat: {why}."))
                }));
            }
        }
        if let StatusOrError::Given(log) = &anchor {
            lines.extend(anchor_warning(log, &validators));
        }
        let names = Vec::from_iter(members.iter().map(|it| it.shown_name()));
        let statuses = names
            .iter()
            .zip(&validators)
            .map(|(name, answer)| match answer {
                StatusOrError::Given(status) => (name.as_str(), Some(status)),
                StatusOrError::Failed { .. } => (name.as_str(), None),
            });
        let keepers = Vec::from_iter(statuses.clone().map(|it| it.1.map(Keeper::from)));
        lines.extend(crate::upgrade::summary(&Vec::from_iter(statuses), quorum));
        let is_scarce = has_scarce_history(&keepers, faults);
        if is_scarce && voting == 0 {
            lines.push(
                "Few validators are known to have the whole history. Replace no disk.".into(),
            );
        }
        let (era, known) = (roster.era.number(), client.eras());
        if era > 0 {
            lines.push(format!(
                "This is era {era}, which speaks version {version} of the protocol."
            ));
        }
        if known.newest().number() > era {
            lines.push(format!(
                "A new council takes over in epoch {}.",
                known.newest().first_epoch
            ));
        }
        let is_hearsay = client.urls_are_hearsay();
        if is_hearsay {
            lines.push(
                "One validator named all these servers, so this may be its word alone. Use a \
                 mesh.json before you stop a validator or replace a disk."
                    .into(),
            );
        }
        let report = json!({ "hearsay": is_hearsay, "epoch": epoch, "era": era, "protocol": version, "ready": ready, "voting": voting, "quorum": quorum, "validators": validators, "anchor": anchor });
        self.output.show(&report, lines.join("\n"))?;
        Ok(if ready + voting + count(State::Barred) < quorum {
            ExitCode::FAILURE
        } else if is_scarce {
            ExitCode::from(PENDING)
        } else {
            ExitCode::SUCCESS
        })
    }
}

impl<T> StatusOrError<T> {
    fn describe(&self, row: impl Fn(&T) -> String) -> String {
        match self {
            Self::Given(status) => row(status),
            Self::Failed { error } => error.clone(),
        }
    }
}

/// A validator's status, if the server is that validator.
pub async fn validator(client: &Client, member: &Member, server: &Server) -> Result<api::Status> {
    let status = server.status().await?;
    same_network(client, status.genesis)?;
    ensure!(
        status.key == Some(member.key),
        "its URL leads to {}: correct the URLs in mesh.json",
        printable(&status.name)
    );
    Ok(status)
}

async fn anchor(client: &Client) -> Result<AnchorStatus> {
    let status = client.anchor().anchor_status().await?;
    same_network(client, status.genesis)?;
    Ok(status)
}

fn same_network(client: &Client, genesis: Hash) -> Result<()> {
    ensure!(
        genesis == client.genesis().hash(),
        "it runs another genesis, {genesis}"
    );
    Ok(())
}

/// Warns if the anchor log cannot go on without an operator's help.
fn anchor_warning(log: &AnchorStatus, validators: &[StatusOrError<api::Status>]) -> Option<String> {
    if let Some(roll_call) = log
        .roll_call
        .filter(|_| log.state == AnchorState::Recovering)
    {
        let vouch = format!("tidemark vouch {roll_call}");
        return Some(if log.awaits_operator {
            format!(
                "WARNING: the anchor log is empty, and takes nothing without its operator's word. If \
                 there has been no change of committee and no rescue, run `{vouch}` beside it. \
                 Otherwise start it with --handovers."
            )
        } else if log.is_copy {
            format!(
                "WARNING: the anchor log's folder may be old or empty. It takes no batch until a quorum \
                 of validators reaches it whose key folders are no copies. If none is left, see \
                 \"Moving and restoring\" in docs/operators.md. Its roll call is {roll_call}."
            )
        } else {
            format!(
                "WARNING: the anchor log's folder may be old. It takes no batch until a quorum of \
                 validators reaches it. If it has merely restarted, you can run `{vouch}` beside it."
            )
        });
    }
    let ahead = validators.iter().filter_map(|answer| match answer {
        StatusOrError::Given(status) if status.next > log.next => Some(status.history.missing),
        _ => None,
    });
    // A validator that misses nothing has every header and its results, which is all that the log needs.
    (log.state == AnchorState::Behind && ahead.min() > Some(0)).then(|| {
        format!(
            "WARNING: the anchor log needs epoch {}, and every validator that answers lacks some old \
             batches. If the log gets no further, refill it from an observer or a backup.",
            log.next
        )
    })
}

/// What the validators say is wrong with their links, in one line for each peer and cause.
fn link_troubles(members: &[Member], answers: &[StatusOrError<api::Status>]) -> Vec<String> {
    let mut reporters = std::collections::BTreeMap::<_, Vec<String>>::new();
    for (reporter, answer) in members.iter().zip(answers) {
        let StatusOrError::Given(status) = answer else {
            continue;
        };
        for member in members {
            let peer = status.peers.iter().find(|it| it.name == member.name);
            if let Some(why) = peer.and_then(|it| it.trouble.as_ref()) {
                reporters
                    .entry((member.shown_name(), why))
                    .or_default()
                    .push(reporter.shown_name());
            }
        }
    }
    let line = |((peer, why), names): ((_, &String), Vec<_>)| {
        format!(
            "The link to {peer} from {}: {}.",
            names.join(", "),
            printable(why)
        )
    };
    reporters.into_iter().map(line).collect()
}

/// Warns if peers have seen a second process use this validator's key. A status is not trusted, so
/// only the names in it that belong to the committee are printed.
fn duplicate_key_warning(name: &str, status: &api::Status, members: &[Member]) -> Option<String> {
    let mut names: Vec<_> = members.iter().map(|member| member.shown_name()).collect();
    names.retain(|name| status.duplicate_key_reporters.contains(name));
    let (name, names) = (name.escape_debug(), names.join(", "));
    (!names.is_empty()).then(|| {
        format!("WARNING: a second process has used the key of {name}, according to {names}.")
    })
}

fn row(status: &api::Status) -> String {
    let state = match status.state {
        State::Starting => "starting",
        State::Recovering => "recovering",
        State::Behind => "behind",
        State::NoQuorum => "no quorum",
        State::Voting => "voting",
        State::Ready => "ready",
        State::Observing => "observing",
        State::Benched => "benched",
        State::Barred => "barred",
        State::Early => "early",
    };
    let peers = status.peers.iter().filter(|peer| peer.reachable).count();
    let lag = status.recent.last().and_then(|epoch| epoch.lag_ms);
    format!(
        "{state:10}{peers:>7}{:>12}{:>10}{:>10}  {:16}  {}",
        status.next,
        lag.map_or("-".into(), |ms| format!("{ms} ms")),
        status.protocol,
        printable(&status.version),
        history(status),
    )
}

fn history(status: &api::Status) -> String {
    let HistoryStatus {
        complete,
        kept_from,
        missing,
        unchecked,
        scarce,
        ..
    } = status.history;
    match (missing, unchecked) {
        _ if scarce => format!("{missing} batches to fetch, some scarce; it votes"),
        // A validator that may be behind does not know how many batches exist.
        (0, 0) if !complete => "-".into(),
        _ if complete && kept_from.0 == 0 => "complete".into(),
        _ if complete => format!("complete from epoch {kept_from}"),
        (_, 0) => format!("{missing} batches to fetch"),
        _ => format!("{missing} batches to fetch, {unchecked} to check"),
    }
}

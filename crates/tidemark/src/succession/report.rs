//! The report that `tidemark amend` prints: what an amendment changes, and whose signatures it
//! still needs.

use std::fmt;

use anyhow::Result;
use serde::Serialize;
use serde_json::json;
use tidemark_client::Client;
use tidemark_types::AmendmentError::{NotReady, TooFewSignatures};
use tidemark_types::{Committee, Council, Epoch, Hash, Member, SignedAmendment};

use super::councils::council_of;
use super::ready::Bench;
use crate::output::OutputArgs;

#[derive(Serialize)]
pub struct AmendmentReport {
    hash: Hash,
    number: u64,
    expires: Epoch,
    /// One line for each difference from the present council.
    changes: Vec<String>,
    /// The validators of the present committee that have not signed. The next field says how many
    /// more of them must.
    not_agreed: Vec<String>,
    agreements_needed: usize,
    /// The validators of the next committee that have not signed to say that they are ready. The
    /// next field says how many more of them must.
    not_ready: Vec<String>,
    readiness_needed: usize,
    /// Those in `not_ready` that are new to the committee. Every one of them must sign.
    newcomers_not_ready: Vec<String>,
    /// Why the validators would refuse the amendment if it were submitted now.
    pub obstacle: Option<String>,
    /// Whether that obstacle is only that some have yet to sign.
    #[serde(skip)]
    lacks_signatures: bool,
    /// Whom it would bench, if the validators have been asked.
    #[serde(flatten)]
    pub bench: Option<Bench>,
}

impl AmendmentReport {
    pub async fn of(client: &Client, signed: &SignedAmendment) -> Result<Self> {
        let (known, next) = (client.eras(), council_of(signed)?);
        let present = &known.newest().membership;
        let silent = |council: &Council| -> Vec<_> {
            let silent = council
                .validators
                .iter()
                .filter(|it| !signed.is_signed_by(&it.key));
            silent.map(|member| member.shown_name()).collect()
        };
        let (newcomers, readiness_needed) = present.unready(signed);
        let not_agreed = silent(present.council());
        let expiry = client.check_expiry(&signed.amendment).await;
        // One whose number has been used cannot still be applied.
        let expiry = expiry
            .err()
            .filter(|_| present.apply(&signed.amendment).is_ok());
        let obstacle = present.judge(signed, signed.amendment.expires).err();
        let obstacle = obstacle.filter(|_| expiry.is_none());
        Ok(Self {
            hash: signed.amendment.hash(),
            number: signed.amendment.number,
            expires: signed.amendment.expires,
            changes: changes(present.council(), next)?,
            agreements_needed: not_agreed
                .len()
                .saturating_sub(present.committee().faults()),
            not_agreed,
            not_ready: silent(next),
            readiness_needed,
            newcomers_not_ready: newcomers.iter().map(|member| member.shown_name()).collect(),
            lacks_signatures: matches!(obstacle, Some(TooFewSignatures { .. } | NotReady(_))),
            obstacle: (obstacle.map(|it| it.to_string())).or(expiry.map(|it| it.to_string())),
            bench: None,
        })
    }
}

/// One line for each difference between two councils.
pub fn changes(old: &Council, new: &Council) -> Result<Vec<String>> {
    let mut changes = Vec::new();
    let named = |it: &Member| format!("{} ({})", it.shown_name(), it.key);
    changes.extend(
        old.missing_from(new)
            .map(|member| format!("removes {}", named(member))),
    );
    changes.extend(
        new.missing_from(old)
            .map(|member| format!("adds {}", named(member))),
    );
    let moved = new
        .contacts
        .iter()
        .filter(|contact| !old.contacts.contains(contact));
    changes.extend(moved.map(|it| {
        format!(
            "places {} at {} and {}",
            it.name.escape_debug(),
            it.peer,
            it.api
        )
    }));
    let is_dropped = |name: &&String| new.member(name).is_some() && new.contact(name).is_none();
    let dropped = old.contacts.iter().map(|it| &it.name).filter(is_dropped);
    changes.extend(dropped.map(|name| format!("drops the address of {}", name.escape_debug())));
    if old.coin != new.coin {
        changes.push("brings in a new coin".into());
    }

    let mut differ = |what: &str, old: String, new: String| {
        changes.extend((old != new).then(|| format!("changes {what} from {old} to {new}")));
    };
    let quorum = |council: &Council| {
        let size = council.validators.len();
        format!(
            "{} of {size}",
            Committee::new(size).map_or(size, Committee::quorum)
        )
    };
    differ("the quorum", quorum(old), quorum(new));
    let (old_limits, new_limits) = (
        serde_json::to_value(old.limits)?,
        serde_json::to_value(new.limits)?,
    );
    for (name, value) in old_limits.as_object().into_iter().flatten() {
        differ(name, value.to_string(), new_limits[name].to_string());
    }
    let registrar = |it: &Council| {
        it.registrar
            .as_ref()
            .map_or("nobody".into(), ToString::to_string)
    };
    differ("the registrar", registrar(old), registrar(new));
    differ(
        "the protocol's version",
        old.version.to_string(),
        new.version.to_string(),
    );
    Ok(changes)
}

impl fmt::Display for AmendmentReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            hash,
            number,
            expires,
            ..
        } = self;
        let mut lines = vec![format!(
            "Amendment {number}, {hash}, good until epoch {expires}:"
        )];
        lines.extend(self.changes.iter().map(|change| format!("  {change}")));
        let lacking = [
            ("agreement", self.agreements_needed, &self.not_agreed),
            ("readiness", self.readiness_needed, &self.not_ready),
            (
                "readiness",
                self.newcomers_not_ready.len(),
                &self.newcomers_not_ready,
            ),
        ];
        for (what, needed, names) in lacking.into_iter().filter(|(_, needed, _)| *needed > 0) {
            let count = if needed == names.len() {
                "each".into()
            } else {
                needed.to_string()
            };
            lines.push(format!(
                "It lacks the {what} of {count} of: {}.",
                names.join(", ")
            ));
        }
        let warning = self.bench.as_ref().and_then(Bench::warning);
        lines.extend(warning.map(|it| format!("For now, {it}.")));
        lines.push(match &self.obstacle {
            Some(obstacle) if self.lacks_signatures => {
                format!("It can be submitted once more operators have signed. For now, {obstacle}.")
            }
            Some(obstacle) => format!("It cannot be submitted: {obstacle}."),
            None => "It has all that it needs. Next: tidemark amend submit".into(),
        });
        // The amendment's author chose the names in it. Control characters are removed so that a
        // name cannot use terminal escapes to hide what the amendment does.
        let lines: Vec<_> = lines
            .iter()
            .map(|line| line.replace(char::is_control, " "))
            .collect();
        f.write_str(&lines.join("\n"))
    }
}

pub fn show_applied(output: &OutputArgs, era: u64, first: Epoch) -> Result<()> {
    let text = format!(
        "Applied. Era {era} is in force in epoch {first}. A validator that is leaving may be stopped \
         once that epoch is anchored, and it has erased its share."
    );
    output.show(&json!({ "era": era, "in_force": first }), text)
}

#[cfg(test)]
mod tests {
    use serde_json::Value;
    use tidemark_types::{Contact, Genesis};

    use super::*;

    #[test]
    fn an_address_that_is_dropped_is_listed() {
        let vectors: Value = include_str!("../../../../docs/vectors.json")
            .parse()
            .unwrap();
        let charter = serde_json::from_value(vectors["genesis"][0]["value"].clone()).unwrap();
        let new = Genesis::new(charter).unwrap().council().clone();
        let (mut old, name) = (new.clone(), new.validators[0].name.clone());
        let dropped = format!("drops the address of {name}");
        let (peer, api) = ("moved:1".into(), "http://moved".into());
        old.contacts.push(Contact { name, peer, api });
        assert_eq!(changes(&old, &new).unwrap(), [dropped]);
    }
}

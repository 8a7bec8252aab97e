//! Finds the councils that a network has had and the one that an amendment brings, and compares them.

use anyhow::{Result, bail, ensure};
use tidemark_types::{Change, Council, Genesis, Member, SignedAmendment};

pub fn councils(known: &Genesis) -> Vec<&Council> {
    Vec::from_iter(known.eras().iter().map(|it| it.membership.council()))
}

pub fn council_of(signed: &SignedAmendment) -> Result<&Council> {
    match &signed.amendment.change {
        Change::Committee(council) => Ok(council),
        Change::Registry(_) => {
            bail!("this amendment changes the registry: see `tidemark registry`")
        }
    }
}

/// Compares the next council with all that the network has had.
pub fn check_against_history(known: &Genesis, next: &Council) -> Result<()> {
    known.check_coin(next)?;
    check_newcomers(&councils(known), next)
}

/// Refuses a newcomer that has a former validator's name with another key. The validators compare it
/// only with the present council, which is the last of these.
pub fn check_newcomers(councils: &[&Council], next: &Council) -> Result<()> {
    let present = councils.last().expect("the founders are a council");
    for Member { name, key } in next.missing_from(present) {
        let mut namesakes = councils.iter().filter_map(|it| it.member(name));
        ensure!(
            namesakes.all(|it| it.key == *key),
            "the newcomer {name} needs a new name, since an earlier validator had that one"
        );
    }
    Ok(())
}

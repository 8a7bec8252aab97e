//! Decides when `ceremony join` stops waiting. That withdraws nothing, and it can be run again.

use std::time::Duration;

use anyhow::{Result, bail};
use tidemark_ceremony::proposed::{Progress, Stage};

/// How long the mailbox has to take the endorsement that completes a founding.
const TO_DELIVER: Duration = Duration::from_mins(2);
/// How long the rest have to settle it, once operators have endorsed different choices.
const TO_SETTLE: Duration = Duration::from_secs(30);
/// How long anything else may take.
const AT_MOST: Duration = Duration::from_hours(24);

/// What `join` is waiting for.
pub struct Wait<'a> {
    pub progress: &'a Progress,
    pub troubles: &'a [String],
    /// How long ago the last letter came.
    pub quiet: Duration,
    /// Whether the proposal's time to wait for everyone is over.
    pub is_late: bool,
    /// Whether it is an amendment that has yet to expire.
    pub is_live: bool,
}

impl Wait<'_> {
    /// Fails, with the cause, if it is time to give up.
    pub fn check(&self) -> Result<()> {
        let Progress {
            stage,
            missing,
            dissenters,
            ..
        } = self.progress;
        let troubles = String::from_iter(self.troubles.iter().map(|it| format!(" ({it})")));
        match stage {
            Stage::Split => {
                bail!("no choice can have a quorum any more: propose again, with another mailbox")
            }
            Stage::Founded if self.quiet > TO_DELIVER => bail!(
                "you have your share, but the others need your endorsement, which the mailbox has \
                 not taken{troubles}: join again, or send them your ceremony folder"
            ),
            _ if self.is_late && !dissenters.is_empty() && self.quiet > TO_SETTLE => bail!(
                "{} endorsed another choice than this mailbox shows, and none has a quorum: join \
                 again once the rest have endorsed, or propose again, with another mailbox",
                dissenters.join(", ")
            ),
            _ if self.is_late && !self.is_live && self.quiet > AT_MOST => bail!(
                "no letter has come for a day{troubles}: join again once these can take part: {}",
                if *stage == Stage::Choice {
                    "the mailbox".into()
                } else {
                    missing.join(", ")
                }
            ),
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After how many quiet seconds `join` gives up, if it does within two days.
    fn gives_up_after(
        stage: Stage,
        dissenters: usize,
        is_late: bool,
        is_live: bool,
    ) -> Option<u64> {
        let progress = &Progress {
            stage,
            missing: vec!["elm".into()],
            dissenters: vec!["elm".into(); dissenters],
            cheats: [].into(),
        };
        [0, 29, 31, 121, 86_399, 86_401, 172_800]
            .into_iter()
            .find(|&seconds| {
                let (troubles, quiet) = (&[], Duration::from_secs(seconds));
                Wait {
                    progress,
                    troubles,
                    quiet,
                    is_late,
                    is_live,
                }
                .check()
                .is_err()
            })
    }

    #[test]
    fn every_wait_ends_but_none_while_the_proposal_allows_for_it() {
        use Stage::*;
        for stage in [Cards, Dealings, Choice, Endorsements, Approvals] {
            assert_eq!(gives_up_after(stage, 0, true, false), Some(86_401));
            assert_eq!(gives_up_after(stage, 0, false, false), None);
            assert_eq!(gives_up_after(stage, 0, true, true), None);
        }
        assert_eq!(gives_up_after(Endorsements, 1, false, false), None);
        assert_eq!(gives_up_after(Endorsements, 1, true, true), Some(31));
        assert_eq!(gives_up_after(Founded, 0, false, false), Some(121));
        assert_eq!(gives_up_after(Split, 0, false, true), Some(0));
    }
}

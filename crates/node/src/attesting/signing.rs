//! Signs each anchored batch once, and says when a share of a retired key has done its work.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use tidemark_store::Error;
use tidemark_types::attestation::{Attester, Statement};
use tidemark_types::{Epoch, Genesis};
use tokio::time::{sleep, timeout};
use tracing::warn;

use super::Slot;
use super::headers::{attesters, handover, standing_header};
use super::leisure::at_leisure;
use super::sweep::{Sweep, pages};
use crate::history::History;
use crate::keys::KeyFolder;
use crate::timers::{ANCHORED_POLL, LONGEST_RETIREMENT, SWEEP_PAUSE, USUAL_RETIREMENT};

/// An observer has no key folder, and only notes which epochs are gaps.
pub async fn keep_signing(
    history: &Arc<History>,
    key_folder: Option<Arc<KeyFolder>>,
    gathers: bool,
) -> Result<Infallible, Error> {
    let (mut sweep, mut retirement) = (Sweep::default(), Retirement::default());
    loop {
        let (key_folder, anchored) = (key_folder.clone(), history.anchored_before());
        let round = move |history: &History| {
            let secrets = key_folder
                .iter()
                .flat_map(|it| it.survey().shares.into_values());
            let signer = Signer::new(history, secrets);
            let has_signed = signer.sign_some(&mut sweep)?;
            if let Some(key_folder) = &key_folder {
                let wait = retirement.wait(&signer, gathers, Instant::now());
                key_folder.release(&signer.finished(wait)?);
            }
            Ok::<_, Error>((sweep, retirement, has_signed))
        };
        let has_signed;
        (sweep, retirement, has_signed) = at_leisure(history, round).await?;
        if !has_signed {
            let another = async {
                while history.anchored_before() == anchored {
                    sleep(ANCHORED_POLL).await;
                }
            };
            _ = timeout(SWEEP_PAUSE / 2, another).await;
        }
    }
}

/// What must be on the disk before the share of a retired key is erased. Each includes those before it.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum WaitFor {
    /// Our shares for its handovers, without whose attestations a contract is stuck for good.
    OurHandoverShares,
    /// Our share for each of its batches that we keep.
    AllOurShares,
    /// Its handovers' whole signatures, so that no other validator's lost disk can matter.
    WholeHandovers,
}

/// How long we have been holding the share of a retired key.
#[derive(Clone, Copy, Default)]
pub struct Retirement {
    since: Option<Instant>,
    has_warned: bool,
}

impl Retirement {
    /// Only a process that `gathers` will ever have a whole signature.
    pub fn wait(&mut self, signer: &Signer, gathers: bool, now: Instant) -> WaitFor {
        if signer.retired().next().is_none() {
            *self = Self::default();
        } else {
            self.since.get_or_insert(now);
        }
        let waited = now - self.since.unwrap_or(now);
        if waited >= USUAL_RETIREMENT && !std::mem::replace(&mut self.has_warned, true) {
            warn!(
                "the share of a retired coin is kept for up to a day, until its batches are signed and its \
                 handover is attested: check that the history is complete, and that the URLs in `directory` answer"
            );
        }
        match (waited >= LONGEST_RETIREMENT, gathers) {
            (true, _) => WaitFor::OurHandoverShares,
            (false, false) => WaitFor::AllOurShares,
            (false, true) => WaitFor::WholeHandovers,
        }
    }
}

/// The secret shares that we hold. It lasts for one round, so that it never outlives their erasure.
pub struct Signer<'a> {
    history: &'a History,
    eras: Arc<Genesis>,
    terms: Vec<Term>,
}

/// One era's epochs, and our share of its key.
struct Term {
    epochs: Range<u64>,
    secret: Vec<u8>,
    attester: Attester,
}

impl<'a> Signer<'a> {
    pub fn new(history: &'a History, secrets: impl IntoIterator<Item = Vec<u8>>) -> Self {
        let (eras, mut terms) = (history.genesis(), Vec::new());
        let firsts = eras.eras().iter().map(|era| era.first_epoch.0);
        // A rescue can begin an era before the one that precedes it in the list.
        let mut bounds = Vec::from_iter(firsts.chain([u64::MAX]));
        bounds.sort_unstable();
        bounds.dedup();
        for secret in secrets {
            terms.extend(bounds.windows(2).filter_map(|pair| {
                let attesters = attesters(&eras, Epoch(pair[0]))?;
                Some(Term {
                    attester: attesters.attester(&secret)?,
                    epochs: pair[0]..pair[1],
                    secret: secret.clone(),
                })
            }));
        }
        Self {
            history,
            eras,
            terms,
        }
    }

    /// Fills some slots, and returns whether it filled any.
    pub fn sign_some(&self, sweep: &mut Sweep) -> Result<bool, Error> {
        let has_header = |it| self.history.has_outline(it) || handover(&self.eras, it).is_some();
        let is_due = |epoch, slot| self.is_due(epoch, slot) && has_header(epoch);
        let due = sweep.next((self.history, &self.eras), is_due).concat();
        let slots = Vec::from_iter(due.iter().filter_map(|&it| Some((it, self.sign(it)?))));
        if !slots.is_empty() {
            sweep.hurry();
        }
        self.history.attestations.write(&self.eras, &slots)
    }

    fn sign(&self, epoch: Epoch) -> Option<Slot> {
        let header = standing_header(self.history, &self.eras, epoch)?.header;
        Some(match self.attester(epoch) {
            _ if header.is_gap() => Slot::Gap,
            Some(attester) => {
                Slot::Signed(attester.sign(&Statement::of(&self.eras, &header).ok()?))
            }
            None => Slot::Unsigned,
        })
    }

    fn attester(&self, epoch: Epoch) -> Option<&Attester> {
        let term = self.terms.iter().find(|it| it.epochs.contains(&epoch.0));
        term.map(|it| &it.attester)
    }

    fn is_due(&self, epoch: Epoch, slot: Option<Slot>) -> bool {
        slot.is_none_or(|it| it == Slot::Unsigned && self.attester(epoch).is_some())
    }

    /// The terms of each secret whose every epoch is anchored.
    fn retired(&self) -> impl Iterator<Item = &[Term]> {
        let anchored_before = self.history.anchored_before().0;
        let of_each_secret = self.terms.chunk_by(|a, b| a.secret == b.secret);
        of_each_secret.filter(move |terms| terms.iter().all(|it| it.epochs.end <= anchored_before))
    }

    /// The secrets that may be erased, because what we were to `wait` for is on the disk.
    pub fn finished(&self, wait: WaitFor) -> Result<Vec<Vec<u8>>, Error> {
        let slots = &self.history.attestations;
        let is_owed = |(epoch, slot): (Epoch, Option<Slot>)| {
            if handover(&self.eras, epoch).is_none() {
                return wait >= WaitFor::AllOurShares && self.is_due(epoch, slot);
            }
            self.is_due(epoch, slot)
                || wait >= WaitFor::WholeHandovers && slot.is_some_and(Slot::is_incomplete)
        };
        let owes = |term: &Term| {
            let mut all = pages(term.epochs.clone()).flat_map(|it| slots.read(&self.eras, it));
            all.any(is_owed)
        };
        let finished = self.retired().filter(|it| !it.iter().rev().any(owes));
        let secrets = Vec::from_iter(finished.map(|terms| terms[0].secret.clone()));
        if !secrets.is_empty() {
            slots.make_durable()?;
        }
        Ok(secrets)
    }
}

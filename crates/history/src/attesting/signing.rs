//! Signs each anchored batch once, and says when a share of a retired key has done its work.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;

use tidemark_store::Error;
use tidemark_types::attestation::{Attester, Statement};
use tidemark_types::{Epoch, Genesis};
use tokio::time::timeout;

use super::Slot;
use super::headers::{attesters, has_header, standing_header};
use super::leisure::at_leisure;
use super::sweep::{Sweep, pages};
use crate::history::History;
use crate::host::Shares;
use crate::timers::SWEEP_PAUSE;

/// An observer has no key folder, and only notes which epochs are gaps.
pub async fn keep_signing(
    history: &Arc<History>,
    key_folder: Option<Arc<dyn Shares>>,
) -> Result<Infallible, Error> {
    let (mut sweep, mut anchoring) = (Sweep::default(), history.watch_anchoring());
    loop {
        let key_folder = key_folder.clone();
        let round = move |history: &History| {
            let has_signed = Signer::of(history, key_folder.as_deref()).sign_some(&mut sweep)?;
            Ok::<_, Error>((sweep, has_signed))
        };
        let has_signed;
        (sweep, has_signed) = at_leisure(history, round).await?;
        if !has_signed {
            _ = timeout(SWEEP_PAUSE / 2, anchoring.changed()).await;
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
    pub fn of(history: &'a History, key_folder: Option<&dyn Shares>) -> Self {
        Self::new(history, key_folder.map(Shares::read).unwrap_or_default())
    }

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
        let is_due = |epoch, slot| self.is_due(epoch, slot) && has_header(self.history, epoch);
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
            _ if !header.is_attested() => Slot::Gap,
            Some(attester) => {
                Slot::Signed(attester.sign(&Statement::of(&self.eras, &header).ok()?))
            }
            None => Slot::Unsigned,
        })
    }

    pub fn attester(&self, epoch: Epoch) -> Option<&Attester> {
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

    pub fn has_retired_share(&self) -> bool {
        self.retired().next().is_some()
    }

    /// The retired secrets whose every attestation is whole here.
    pub fn finished(&self) -> Vec<Vec<u8>> {
        let is_whole = |page| {
            let slots = self.history.attestations.read(&self.eras, page);
            slots.is_some_and(|it| !it.iter().any(|(_, it)| it.is_none_or(Slot::is_incomplete)))
        };
        let is_attested = |term: &Term| pages(term.epochs.clone()).all(is_whole);
        let finished = self.retired().filter(|it| it.iter().rev().all(is_attested));
        finished.map(|terms| terms[0].secret.clone()).collect()
    }
}

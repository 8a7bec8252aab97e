//! The checks of a claim that need no signature.
//!
//! They use the registry of the epoch that is most likely to carry the claim. But a claim that a batch
//! lists, or a parcel holds, was judged by an earlier one. Its client may have lost the reply, so such
//! a *repeat* is let in whatever has changed since. It can then get the receipt, but no new parcel.
//!
//! Anyone can send a claim with a forged signature, so nothing here may depend on whether an open epoch
//! holds its hash. Otherwise the refusal, or its timing, would confirm a guess at someone's vote.

use std::collections::BTreeMap;

use tidemark_types::{Claim, Epoch, PublicKey, Refusal, RefusalCode, Registry};

use super::Desk;
use crate::context::Context;
use crate::epoch::OpenEpoch;
use crate::event::Mark;
use crate::ledger::Ledger;

/// The terms on which a claim is let in. The fields are those of its [`Waiter`](super::Waiter).
pub(super) struct Pass<'a> {
    pub key: PublicKey,
    pub former_keys: &'a [PublicKey],
    pub unless_repeat: Option<Refusal>,
}

/// The registry that is most likely to judge a claim that this epoch should carry.
pub(super) fn likely_registry<'a>(
    cx: &Context,
    epochs: &'a BTreeMap<Epoch, OpenEpoch>,
    carrier: Epoch,
) -> Result<&'a Registry, Refusal> {
    let likely = epochs.range(carrier..).next().or(epochs.last_key_value());
    let (_, open) = likely.ok_or(RefusalCode::Recovering.retry_after(cx.tuning.silence_ms))?;
    Ok(&open.lanes.registry)
}

/// How long it is until this epoch begins, if that is too long for its votes to be taken.
pub(super) fn early_ms(cx: &Context, epoch: Epoch) -> Option<u64> {
    let early_ms = cx.genesis.start_ms(epoch).saturating_sub(cx.unix_ms);
    (early_ms > cx.tuning.skew_ms.min(cx.epoch_ms())).then_some(early_ms)
}

impl Desk {
    /// Screens a claim by its [likely registry](likely_registry). `now` is the epoch in progress.
    pub(super) fn screen<'a>(
        &self,
        cx: &mut Context,
        (epochs, ledger): (&'a BTreeMap<Epoch, OpenEpoch>, &Ledger),
        (registry, now): (&'a Registry, Epoch),
        claim: &Claim,
    ) -> Result<Pass<'a>, Refusal> {
        let judged = self.judge(cx, (registry, now), claim);
        let mut former_keys = registry.former_keys(claim.submitter);
        let has_changed = judged.is_err() || !former_keys.is_empty();
        let may_be_repeat = has_changed
            && (ledger.lists(claim) || {
                former_keys = still_in_force(former_keys, epochs, claim);
                allowing(epochs, claim).any(|(open, _)| open.lanes.carries_any_of(claim.submitter))
            });
        if !may_be_repeat {
            return judged.map(|key| Pass {
                key,
                former_keys: &[],
                unless_repeat: None,
            });
        }
        let present = registry.submitter(claim.submitter).and_then(|it| it.key);
        let (key, former_keys) = match (present.as_ref(), former_keys) {
            (Some(key), rest) | (None, [key, rest @ ..]) => (*key, rest),
            (None, []) => (judged?, former_keys),
        };
        Ok(Pass {
            key,
            former_keys,
            unless_repeat: judged.err(),
        })
    }

    /// The key that should have signed a new claim, or the reason to refuse it.
    fn judge(
        &self,
        cx: &mut Context,
        (registry, now): (&Registry, Epoch),
        claim: &Claim,
    ) -> Result<PublicKey, Refusal> {
        let key = *registry.signer(claim)?;
        if let Some(early_ms) = early_ms(cx, claim.epoch) {
            return Err(RefusalCode::TooEarly.retry_after(early_ms));
        }
        let allowance = registry.allowance(claim.submitter, &cx.limits());
        if let Some(paid) =
            self.debts
                .refused_until((claim.submitter, key), allowance, now, &cx.limits())
        {
            cx.mark(Mark::InDebt);
            let wait_ms = cx.genesis.start_ms(paid).saturating_sub(cx.unix_ms);
            return Err(RefusalCode::OverQuota.retry_after(wait_ms));
        }
        Ok(key)
    }
}

/// The open epochs that could carry a claim, each with the key that must have signed it there.
fn allowing<'a>(
    epochs: &'a BTreeMap<Epoch, OpenEpoch>,
    claim: &Claim,
) -> impl Iterator<Item = (&'a OpenEpoch, &'a PublicKey)> {
    let epochs = epochs.range(claim.epoch..);
    epochs.filter_map(|(_, open)| Some((open, open.lanes.registry.signer(claim).ok()?)))
}

/// Leaves out the keys that are too old for any open epoch. One of those may have been stolen, and a
/// receipt would tell the thief what its owner has voted since.
fn still_in_force<'a>(
    former_keys: &'a [PublicKey],
    epochs: &BTreeMap<Epoch, OpenEpoch>,
    claim: &Claim,
) -> &'a [PublicKey] {
    let is_in_force = |key| allowing(epochs, claim).any(|(_, it)| it == key);
    let oldest = former_keys.iter().rposition(is_in_force);
    oldest.map_or(&[], |it| &former_keys[..=it])
}

//! Digests on their way into the common subset.
//!
//! A digest is offered to the subset only when it and every parcel that it lists are on this disk,
//! fetched if need be, forks included. So whatever is agreed can be had from an honest validator.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_types::{Hash, ValidatorId, ValidatorSet};

use super::OpenEpoch;
use crate::context::Context;
use crate::{Fault, Message, Record, SignedDigest};

/// A genuine digest.
pub(super) struct Listed {
    signed: Arc<SignedDigest>,
    /// Those who sent it, and so should hold its parcels. The first may be a liar.
    sources: ValidatorSet,
    state: State,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    /// Some of its parcels may be missing.
    New,
    /// Read back from the journal, and not yet offered again.
    Restored,
    Offered,
}

impl OpenEpoch {
    pub fn on_digest(&mut self, cx: &mut Context, from: ValidatorId, signed: Arc<SignedDigest>) {
        let hash = signed.digest.hash();
        let first = signed.digest.owner == from && !self.heard.contains_key(&from);
        // An owner may sign any number of digests. We keep its first, and those that the subset needs.
        if !first && !self.fetching.contains_key(&hash) {
            return;
        }
        if !signed.is_genuine(&cx.genesis) {
            return cx.blame(from, Fault::BadDigest);
        }
        if first {
            self.heard.insert(from, signed.clone());
        }
        self.fetching.remove(&hash);
        self.list(cx, from, signed);
    }

    pub(super) fn list(&mut self, cx: &Context, source: ValidatorId, signed: Arc<SignedDigest>) {
        let hash = signed.digest.hash();
        let new = Listed { signed, sources: ValidatorSet::EMPTY, state: State::New };
        self.digests.entry(hash).or_insert(new).sources.insert(source);
        self.stir(cx);
    }

    pub(super) fn restore_digest(&mut self, cx: &Context, signed: Arc<SignedDigest>) {
        let sources = ValidatorSet::of(signed.digest.owner);
        if sources.contains(cx.me) {
            self.sealed.get_or_insert_with(|| signed.clone());
        }
        self.digests
            .insert(signed.digest.hash(), Listed { signed, sources, state: State::Restored });
        self.stir(cx);
    }

    pub fn digest(&self, hash: &Hash) -> Option<&Arc<SignedDigest>> {
        self.digests.get(hash).map(|listed| &listed.signed)
    }

    pub(super) fn offer_digests(&mut self, cx: &mut Context) {
        for (hash, listed) in
            self.digests.iter_mut().filter(|(_, listed)| listed.state != State::Offered)
        {
            let digest = &listed.signed.digest;
            if digest.listed().all(|(lane, tip)| self.lanes[lane.index()].holds(tip)) {
                if listed.state == State::New {
                    cx.write(Record::Digest(listed.signed.clone()));
                }
                listed.state = State::Offered;
                self.subset.offer(digest.owner, *hash);
            }
        }
    }

    /// Asks for the digests that the subset lacks, and the parcels that the digests lack.
    pub(super) fn fetch(&mut self, cx: &mut Context, checking: ValidatorSet) {
        let vouchers = self.subset.wanted();
        for (hash, holders) in vouchers.iter().filter(|(hash, _)| !self.digests.contains_key(hash))
        {
            let rota = self.fetching.entry(*hash).or_default();
            let ask = rota.urgently(cx, *holders, ValidatorSet::EMPTY);
            cx.multicast(ask, Message::AskDigest(self.epoch, *hash));
        }

        let mut missing = BTreeMap::<_, ValidatorSet>::new();
        for (hash, listed) in
            self.digests.iter().filter(|(_, listed)| listed.state != State::Offered)
        {
            let holders = listed.sources | vouchers.get(hash).copied().unwrap_or_default();
            for (lane, tip) in listed
                .signed
                .digest
                .listed()
                .filter(|(lane, tip)| !self.lanes[lane.index()].holds(*tip))
            {
                let known = missing.entry((lane, tip)).or_default();
                *known = *known | holders;
            }
        }
        // Each digest lists another tip over the same gap, so a congested lane is left to its one stream.
        let congested = self.progress.congested(cx, &self.lanes);
        missing.retain(|(lane, _), _| !congested.contains(*lane));
        for ((lane, tip), holders) in missing {
            // It may be in the inbox already. A liar could keep its queue full, so that excuse expires.
            let since = *self.missing_since.entry(tip.hash).or_insert(cx.now);
            if !checking.contains(lane) || cx.due(since + cx.tuning.grace_ms + 2 * cx.backlog_ms) {
                self.repair.want(
                    cx,
                    self.epoch,
                    &self.lanes[lane.index()],
                    (lane, Some(tip)),
                    holders,
                    checking,
                );
            }
        }
    }
}

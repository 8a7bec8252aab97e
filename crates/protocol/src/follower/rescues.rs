//! Whether to believe news of a rescue. Its signatures alone prove nothing, since it may have been
//! called off, or signed with a retired committee's keys.

use std::sync::Arc;

use tidemark_types::{Era, Genesis, Handover, News, Rescue, Teller};

use super::Follower;

impl Follower {
    /// The handovers in some news, but for a last one that may be a rescue which was called off.
    ///
    /// A log that has lost its disk takes such a rescue from anyone who kept the signatures, and we
    /// may hold the last copy of what the log lost. So its word is not enough if the rescue replaces
    /// batches that we have seen anchored, or if we signed it and are no longer bound by that. We then
    /// wait for a header from the rescue's era, which takes some of its honest signers.
    pub(super) fn without_doubtful_rescue<'a>(
        &self,
        news: &'a News,
        teller: Teller,
    ) -> &'a [Handover] {
        let Some((Handover::Rescue(signed), earlier)) = news.handovers.split_last() else {
            return &news.handovers;
        };
        let (era, first) = (signed.rescue.era, signed.rescue.first_epoch());
        let is_ours = signed.signatures.iter().any(|it| Some(it.key) == self.key);
        let is_doubtful = first < self.once_anchored || is_ours && self.ended_before + 1 < era;
        let is_proved = || {
            let mut rescued = Genesis::clone(&self.genesis);
            rescued.believe(&news.handovers, teller);
            goes_on_from(news, &signed.rescue, &rescued)
        };
        if is_doubtful && !is_proved() {
            return earlier;
        }
        &news.handovers
    }

    /// Whether this news from the log ends in a rescue that may have been called off. One validator
    /// named that log, so only a header from the rescued mesh shows that the rescue took place.
    pub(super) fn is_rescued_by_hearsay(&self, news: &News) -> bool {
        if !self.urls_are_hearsay {
            return false;
        }
        let mut rescued = Genesis::clone(&self.genesis);
        let believed = rescued.believe(&news.handovers, Teller::Log);
        matches!(believed.last(), Some(Handover::Rescue(it)) if !goes_on_from(news, &it.rescue, &rescued))
    }

    /// The last rescue in some news, if we do not know of it.
    pub(super) fn unknown_rescue<'a>(&self, news: &'a News) -> Option<&'a Rescue> {
        let last = news.handovers.iter().rev().find_map(|it| match it {
            Handover::Rescue(signed) => Some(&signed.rescue),
            Handover::Batch(_) => None,
        });
        last.filter(|it| it.era > self.genesis.newest().number())
    }

    /// Whether f + 1 members of our newest committee have signed a batch since a rescue in this news.
    /// One of them is honest, and learned from the anchor log that the rescue happened. So we may
    /// drop an era for it, which a retired committee's keys alone must never make us do.
    pub(super) fn is_rescue_proved_by_members(&self, news: &News) -> bool {
        let Some((rescue, latest)) = self.unknown_rescue(news).zip(news.latest.as_ref()) else {
            return false;
        };
        let (mut rescued, ours) = (Genesis::clone(&self.genesis), self.genesis.newest());
        rescued.believe(&news.handovers, Teller::Log);
        let era = rescued.at(latest.header.epoch);
        let signers = latest.signatures.signers.iter();
        let keys = signers.filter_map(|it| era.membership.validator_key(it));
        let members = keys.filter_map(|key| ours.membership.validator_with(key));
        era.number() >= rescue.era
            && members.count() > ours.membership.committee().faults()
            && latest.verify(&rescued).is_ok()
    }

    /// Whether a handover put our newest committee in office, and we have not seen it anchored. A rescue
    /// could then replace it without any of us signing.
    pub(super) fn may_be_replaced(&self) -> bool {
        let handover = self.genesis.handovers_after(0).last();
        let anchored = self.once_anchored.max(self.anchored_earlier);
        matches!(handover, Some(Handover::Batch(it)) if it.header.epoch >= anchored)
    }

    /// Whether this news shows that the committee before ours has signed such a rescue, and a batch
    /// since. That may be the work of a thief of its keys, so we must not drop our era for it. But we
    /// can wait for the anchor log.
    pub(super) fn is_disputed_by(&self, news: &News) -> bool {
        let Some((rescue, latest)) = self.unknown_rescue(news).zip(news.latest.as_ref()) else {
            return false;
        };
        let before = self.genesis.eras().iter().rev().nth(1);
        let is_before = |it: &Arc<Era>| it.membership.editions().committee.hash == rescue.previous;
        if !self.may_be_replaced() || !before.is_some_and(is_before) {
            return false;
        }
        let mut rescued = Genesis::clone(&self.genesis);
        rescued.believe(&news.handovers, Teller::Log);
        rescued.at(latest.header.epoch).number() >= rescue.era && latest.verify(&rescued).is_ok()
    }
}

/// Whether the header in some news was signed after a rescue, going by eras that include it.
fn goes_on_from(news: &News, rescue: &Rescue, rescued: &Genesis) -> bool {
    let latest = news.latest.as_ref();
    latest.is_some_and(|it| it.header.epoch >= rescue.first_epoch() && it.verify(rescued).is_ok())
}

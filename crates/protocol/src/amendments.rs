//! Spreads amendments among the validators, and puts them in force.
//!
//! An *amendment* is a signed change to the *membership*. There are two kinds: one changes the
//! registry of submitters and projects, and the other changes the committee. A membership is
//! identified by its *editions*, the number and hash of the last amendment of each kind. A batch's
//! header names the editions for each open epoch, so all validators switch at the same epoch.
//!
//! 1. Someone hands an amendment to a validator's API. A worker *judges* it, that is, checks it
//!    against the newest membership. If it is valid, the validator writes it to disk, and it
//!    becomes *pending* there. A change of committee is [withheld](successors) while the next
//!    committee could not work. The validator *backs* the rest of those, since its peers may
//!    withhold others than it does. Of the registry's it backs the one with the lowest hash, so that
//!    all validators come to back the same.
//! 2. Each validator announces what it backs, each as a [`Proposal`]. A peer that would prefer one
//!    to its own fetches it, judges it and announces it too.
//! 3. Once a quorum have announced an amendment that it backs, a validator puts the proposal in its
//!    digests. If there are several, it takes the lowest hash.
//! 4. If f + 1 of a batch's digests make the same proposal, the batch
//!    [adopts](crate::proposal::adopted) it for the epoch that the batch opens.
//!
//! One of those f + 1 digests is honest, so the amendment is valid, and at least f + 1 honest
//! validators have it on disk. So no agreement ever has to wait for an amendment's contents, and
//! computing the batch needs only its hash. The exception is an amendment to the committee, which
//! is small: it travels in the digests, and the new council goes in the batch's header.
//!
//! A validator may find that a final header names amendments that it lacks. It then fetches them by
//! hash, and until it has them it does not open the epochs in which they are in force. It prefers
//! copies that are rightly signed, since the anchor log would take no others from it, and
//! [goes on looking](unsigned) for one if it has had to do without.

mod servers;
mod successors;
mod unsigned;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidemark_types::{
    Amendment, AmendmentKind, AmendmentLog, Epoch, Hash, Membership, MissingAmendments, Registry,
    SignedAmendment, Terms, ValidatorId, ValidatorSet,
};

pub(crate) use self::servers::AmendmentSearch;
use self::successors::Surveys;
use self::unsigned::SignatureSearch;
use crate::Survey;
use crate::context::Context;
use crate::fetch::{Fetcher, Urgency};
use crate::job::Work;
use crate::message::Cost;
use crate::peers::Peers;
use crate::proposal::{Judged, Proposal, UnjudgedAmendment};
use crate::timers::SEARCH_FOR_SIGNED_MS;
use crate::{Fault, Mark, Message, Record};

/// How many valid proposals are remembered. Only a dishonest registrar signs so many with one number.
const MOST_JUDGED: usize = 1024;

/// The peers that have given us a missing amendment without its signatures, and when the first did.
struct UnsignedCopies {
    hash: Hash,
    givers: ValidatorSet,
    since: u64,
}

/// A valid amendment that waits to be adopted. `after` is the membership that it would make.
struct PendingAmendment {
    proposal: Proposal,
    expires: Epoch,
    after: Arc<Membership>,
    /// Whether we neither announce nor propose it for now.
    is_withheld: bool,
}

pub(crate) struct Amendments {
    /// Every amendment that was ever valid here, or that a final header names.
    log: AmendmentLog,
    /// The membership of the latest open epoch for which it has been computed.
    newest: Arc<Membership>,
    /// The amendments that must be fetched before the next membership can be computed.
    missing: Option<MissingAmendments>,
    unsigned: Option<UnsignedCopies>,
    signatures: SignatureSearch,
    /// The peers that owe that search an answer. Each answer costs us a signature check.
    asked_for_signature: ValidatorSet,
    /// Whether a worker is computing the next membership.
    applying: bool,
    /// The amendments that may follow `newest`, each until it expires. Of the registry's, which are
    /// large and never withheld, only the one with the lowest hash is here.
    pending: BTreeMap<(AmendmentKind, Hash), PendingAmendment>,
    /// The proposals that follow `newest` and have been found valid, so we do not fetch them again.
    judged: BTreeSet<Proposal>,
    /// What each peer has lately announced, and when.
    announced: BTreeMap<ValidatorId, (u64, Vec<Proposal>)>,
    surveys: Surveys,
    fetcher: Fetcher<Hash>,
    /// Whether `log` must be searched for amendments that can follow `newest`, as at a start,
    /// after `newest` has changed, or when a pending amendment has expired.
    unexamined: bool,
}

impl Amendments {
    pub fn new(founding: Membership, log: AmendmentLog) -> Self {
        Self {
            log,
            newest: Arc::new(founding),
            missing: None,
            unsigned: None,
            signatures: SignatureSearch::default(),
            asked_for_signature: ValidatorSet::EMPTY,
            applying: false,
            pending: BTreeMap::new(),
            judged: BTreeSet::new(),
            announced: BTreeMap::new(),
            surveys: Surveys::default(),
            fetcher: Fetcher::default(),
            unexamined: true,
        }
    }

    /// The registry for the next epoch to be opened. If it is not known yet, this starts to fetch
    /// or compute it, and returns `None`.
    pub fn registry_for(&mut self, cx: &mut Context, terms: &Terms) -> Option<Arc<Registry>> {
        let wanted = terms.editions;
        if let Some(pending) = self.pending.values().find(|it| it.proposal.to == wanted) {
            self.move_to(cx, pending.after.clone());
        }
        if self.newest.editions() == wanted {
            return Some(self.newest.registry().clone());
        }
        if !self.applying && self.missing.is_none() {
            match self.log.path(self.newest.editions(), wanted) {
                Ok(path) => {
                    self.applying = true;
                    self.signatures.check(&path);
                    cx.start(Work::ApplyAmendments(self.newest.clone(), path));
                }
                Err(missing) => self.missing = Some(missing),
            }
        }
        None
    }

    pub fn on_applied(&mut self, cx: &mut Context, membership: Arc<Membership>) {
        self.applying = false;
        // While the worker ran, we may have reached this membership through a pending amendment, or
        // a later one.
        if membership.editions() > self.newest.editions() {
            self.move_to(cx, membership);
        }
    }

    fn move_to(&mut self, cx: &mut Context, membership: Arc<Membership>) {
        cx.mark(Mark::Amended);
        (self.newest, self.missing, self.unexamined) = (membership, None, true);
        self.pending.clear();
        self.judged.clear();
    }

    /// Takes an amendment that did not come from a peer. It is either one that we are missing, or a
    /// new one to judge and propose.
    pub fn on_handed(&mut self, cx: &mut Context, signed: Arc<SignedAmendment>) {
        if self
            .missing
            .is_some_and(|it| it.are_met_by(std::slice::from_ref(&signed)))
        {
            self.missing = None;
            self.keep(cx, signed);
        } else if self.prefers(signed.amendment.kind(), signed.amendment.hash()) {
            self.judge(cx, None, signed);
        }
    }

    /// Takes an amendment that a final header names. Such amendments may arrive in any order, and
    /// even before the header.
    pub fn on_named(&mut self, cx: &mut Context, signed: Arc<SignedAmendment>) {
        match self.log.get(&signed.amendment.hash()) {
            None => {
                self.log.insert(signed);
                self.missing = None;
            }
            // The caller has stored it, but our unsigned copy may still be on its way to the disk.
            Some(held) if *held != signed && cx.genesis.has_authorized(&signed) => {
                self.keep(cx, signed)
            }
            Some(_) => {}
        }
    }

    pub fn on_announced(&mut self, cx: &Context, from: ValidatorId, proposals: Vec<Proposal>) {
        // The registry's are large, so a liar must not have us fetch several at once.
        let mut but_last = proposals.iter().rev().skip(1);
        if but_last.all(|it| it.amendment().0 == AmendmentKind::Committee) {
            self.announced.insert(from, (cx.now, proposals));
        }
    }

    pub fn on_survey(&mut self, cx: &Context, amendment: Hash, survey: Survey) {
        self.surveys.note(cx.now, amendment, survey);
    }

    /// Answers a peer that asks for amendments, if that peer's allowance of our work permits.
    pub fn on_ask(
        &self,
        cx: &mut Context,
        peers: &mut Peers,
        from: ValidatorId,
        ask: MissingAmendments,
    ) {
        // The peer is charged twice: a fixed amount for putting the answer together, and then by
        // its size, which is known only afterwards.
        if peers.charge(cx, from, Cost::Submissions(64)) {
            let answer = self.log.answer(ask);
            if !answer.is_empty() && peers.charge(cx, from, Cost::of_sending(&answer)) {
                cx.send(from, Message::Amendments(ask.last, answer));
            }
        }
    }

    /// Takes a peer's answer to our request for the amendment with this hash.
    pub fn on_answer(
        &mut self,
        cx: &mut Context,
        from: ValidatorId,
        hash: Hash,
        answer: Vec<Arc<SignedAmendment>>,
    ) {
        if self.signatures.wanted() == Some(hash) && self.asked_for_signature.contains(from) {
            self.asked_for_signature.remove(from);
            if let Some(signed) = self.signatures.take(&cx.genesis, &answer) {
                self.keep(cx, signed);
            }
        }
        if !self.fetcher.admit(&hash, from) {
            return;
        }
        if let Some(missing) = self.missing.filter(|missing| missing.last == hash) {
            if !missing.are_met_by(&answer) {
                return cx.blame(from, Fault::BadAmendment);
            }
            // The sender is not blamed for bad signatures, since an older program may have kept them.
            let is_signed = |it: &&Arc<SignedAmendment>| cx.genesis.has_authorized(it);
            let usable = match answer.iter().take_while(is_signed).count() {
                0 if self.settles_for_unsigned(cx, from, hash) => answer.len(),
                signed => signed,
            };
            for signed in answer.into_iter().take(usable) {
                if self.missing.take().is_some() {
                    cx.mark(Mark::AmendmentsFetched);
                }
                if self.log.get(&signed.amendment.hash()).is_none() {
                    self.keep(cx, signed);
                }
            }
        } else if let Some(proposal) = self
            .wanted()
            .remove(&hash)
            .and_then(|it| it.get(&from).copied())
            && let Some(signed) = answer.into_iter().next()
        {
            self.judge(cx, Some((from, proposal)), signed);
        }
    }

    /// Notes that a peer's copy of a missing amendment lacks its signatures, and returns whether to
    /// take it anyway. Its contents are right, since a final header names their hash. Of f + 1 peers
    /// one is honest, so liars alone can make us settle only if no honest peer answers for long.
    fn settles_for_unsigned(&mut self, cx: &Context, from: ValidatorId, hash: Hash) -> bool {
        self.unsigned.take_if(|it| it.hash != hash);
        let copies = self.unsigned.get_or_insert(UnsignedCopies {
            hash,
            givers: ValidatorSet::EMPTY,
            since: cx.now,
        });
        copies.givers.insert(from);
        copies.givers.len() > cx.committee().faults()
            || cx.now >= copies.since + SEARCH_FOR_SIGNED_MS
    }

    fn judge(
        &self,
        cx: &mut Context,
        source: Option<(ValidatorId, Proposal)>,
        signed: Arc<SignedAmendment>,
    ) {
        cx.start(Work::JudgeAmendment(UnjudgedAmendment {
            source,
            base: self.newest.clone(),
            signed,
        }));
    }

    /// Takes a worker's verdict on an amendment. `first_open` is the first epoch that has no batch
    /// yet, so an amendment that expires before it can no longer be adopted.
    pub fn on_judged(&mut self, cx: &mut Context, judged: Judged, first_open: Epoch) {
        let Judged(asked, after) = judged;
        let (source, base, signed) = (asked.source, asked.base, asked.signed);
        let proposal = after.as_ref().map(|it| Proposal {
            from: base.editions(),
            to: it.editions(),
        });
        if let Some((peer, announced)) = source
            && proposal != Some(announced)
        {
            return cx.blame(peer, Fault::BadAmendment);
        }
        let Some((proposal, after)) = proposal.zip(after) else {
            return;
        };
        let (kind, expires) = (signed.amendment.kind(), signed.amendment.expires);
        let room = self.newest.check_room_in(&self.log, &signed.amendment);
        if proposal.from != self.newest.editions() {
            // The membership changed while the worker ran. If the change was of the other kind,
            // this amendment may still be valid, so we judge it again.
            if signed.amendment.follows() == self.newest.editions().of(kind) {
                self.judge(cx, None, signed);
            }
        } else if expires < first_open || room.is_err() {
            self.judged.insert(proposal);
        } else if self.prefers(kind, proposal.to.of(kind).hash) {
            self.judged.insert(proposal);
            self.keep(cx, signed);
            if kind == AmendmentKind::Registry {
                self.pending.retain(|it, _| it.0 != kind);
            }
            self.pending.insert(
                (kind, proposal.to.of(kind).hash),
                PendingAmendment {
                    is_withheld: !self.surveys.allow(cx, &after, ValidatorSet::EMPTY),
                    proposal,
                    expires,
                    after,
                },
            );
        }
    }

    /// Whether a valid amendment of this kind and with this hash would become pending. Every change of
    /// committee does, since the one that we back may yet be withheld.
    fn prefers(&self, kind: AmendmentKind, hash: Hash) -> bool {
        let lowest = match kind {
            AmendmentKind::Committee => hash,
            AmendmentKind::Registry => Hash::ZERO,
        };
        let mut rivals = self.pending.range((kind, lowest)..=(kind, hash));
        rivals.next().is_none()
    }

    /// The amendments that we back, by kind and hash. None is needed after one that all must back.
    fn backed(&self) -> impl Iterator<Item = &PendingAmendment> {
        let mut places = [Proposal::MOST_ANNOUNCED - 1, 1];
        self.pending.iter().filter_map(move |((kind, _), it)| {
            let places = &mut places[*kind as usize];
            if it.is_withheld || *places == 0 {
                return None;
            }
            let may_be_withheld = successors::needs_survey(&self.newest, &it.after);
            *places = if may_be_withheld { *places - 1 } else { 0 };
            Some(it)
        })
    }

    fn keep(&mut self, cx: &mut Context, signed: Arc<SignedAmendment>) {
        if self.log.insert(signed.clone()) {
            cx.write(Record::Amendment(signed));
        }
    }

    /// The announced amendments that could become pending here, and who announces each.
    fn wanted(&self) -> BTreeMap<Hash, BTreeMap<ValidatorId, Proposal>> {
        let mut wanted = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (peer, (_, proposals)) in &self.announced {
            for proposal in proposals
                .iter()
                .filter(|it| it.from == self.newest.editions())
            {
                let (kind, missing) = proposal.amendment();
                if self.prefers(kind, missing.last) && !self.judged.contains(proposal) {
                    wanted
                        .entry(missing.last)
                        .or_default()
                        .insert(*peer, *proposal);
                }
            }
        }
        wanted
    }

    /// Once a heartbeat: announces what is pending here, and asks for what is pending with peers.
    pub fn tick(&mut self, cx: &mut Context, peers: &mut Peers, first_open: Epoch) {
        let expired = self.pending.extract_if(.., |_, it| it.expires < first_open);
        self.unexamined |= expired.count() > 0;
        self.announced
            .retain(|_, (at, _)| cx.now < *at + peers.silence_ms(cx));
        while self.judged.len() > MOST_JUDGED {
            self.judged.pop_first();
        }
        if std::mem::take(&mut self.unexamined) {
            let successors = self.log.successors(self.newest.editions());
            for signed in successors.filter(|it| it.amendment.expires >= first_open) {
                self.judge(cx, None, signed.clone());
            }
        }
        for pending in self.pending.values_mut() {
            pending.is_withheld = !self.surveys.allow(cx, &pending.after, peers.heard(cx));
        }
        let proposals = Vec::from_iter(self.backed().map(|it| it.proposal));
        if !proposals.is_empty() {
            cx.broadcast(Message::Proposals(proposals));
        }
        let (held, everyone) = ((&*cx.genesis, &self.log), || Vec::from(cx.peers()));
        if let Some((peer, ask)) = self.signatures.step(cx.now, held, everyone) {
            self.asked_for_signature.insert(peer);
            cx.send(peer, Message::AskAmendments(ask));
        }
        let wanted = self.wanted();
        let missing = self.missing.map(|missing| missing.last);
        self.fetcher
            .retain(|hash| wanted.contains_key(hash) || missing == Some(*hash));
        for (hash, holders) in wanted {
            let everyone = holders.keys().copied().collect();
            for peer in self
                .fetcher
                .want(cx, peers, hash, everyone, Urgency::Background)
                .iter()
            {
                cx.send(peer, Message::AskAmendments(holders[&peer].amendment().1));
            }
        }
    }

    /// Asks for the amendments that a final header names and we lack. Any peer may have them.
    pub fn fetch_missing(&mut self, cx: &mut Context, peers: &mut Peers) {
        if let Some(missing) = self.missing {
            let ask = self
                .fetcher
                .want(cx, peers, missing.last, cx.peers(), Urgency::Background);
            cx.multicast(ask, Message::AskAmendments(missing));
        }
    }

    /// The amendment behind a proposal, if it changes the committee. Our digest must then carry it.
    pub fn handover(&self, proposal: Proposal) -> Option<Arc<Amendment>> {
        let (kind, missing) = proposal.amendment();
        let signed = self
            .log
            .get(&missing.last)
            .filter(|_| kind == AmendmentKind::Committee)?;
        Some(Arc::new(signed.amendment.clone()))
    }

    /// What our digest for an epoch should propose: a pending amendment that a quorum have
    /// announced. An amendment to the committee goes before one to the registry.
    pub fn proposal(&self, cx: &Context, epoch: Epoch) -> Option<Proposal> {
        let holders = |proposal| -> ValidatorSet {
            let announcing = self
                .announced
                .iter()
                .filter(|(_, (_, all))| all.contains(proposal));
            announcing.map(|(peer, _)| *peer).chain([cx.me]).collect()
        };
        let live = self.backed().filter(|pending| pending.expires >= epoch);
        live.map(|it| &it.proposal)
            .find(|it| holders(it).len() >= cx.committee().quorum())
            .copied()
    }
}

#[cfg(test)]
mod tests {
    use tidemark_types::{Change, Registration, RegistryChange, SubmitterId};

    use super::*;
    use crate::fixtures::Network;
    use crate::job::JobResult;

    #[test]
    fn amendments_that_expire_unapplied_fill_only_so_much_and_never_keep_out_the_committees() {
        let (cx, network) = (&mut Network::new().context(), Network::new());
        let base = Arc::new(Membership::clone(&network.genesis));
        let mut peers = Peers::new(cx, 0);
        let mut amendments = Amendments::new(Membership::clone(&base), AmendmentLog::default());
        let mut is_kept = |change: &Change, epoch| {
            amendments.tick(cx, &mut peers, epoch);
            let signed = Arc::new(base.draft(change.clone(), epoch).sign(&base, []));
            let after = Arc::new(base.apply(&signed.amendment).unwrap());
            let hash = signed.amendment.hash();
            let valid = UnjudgedAmendment {
                source: None,
                base: base.clone(),
                signed,
            };
            amendments.on_judged(cx, Judged(valid, Some(after)), epoch);
            amendments.log.get(&hash).is_some()
        };

        let register = |number| Registration {
            submitter: SubmitterId(number),
            key: None,
            projects: [].into(),
        };
        let change = RegistryChange {
            projects: Vec::new(),
            submitters: (0..110_000).map(register).collect(),
        };
        let (most, heavy) = (
            Membership::ROOM_FOR_UNAPPLIED / change.weight(),
            Change::Registry(change),
        );
        let kept = (0..most + 3).filter(|epoch| is_kept(&heavy, Epoch(*epoch)));
        assert_eq!(kept.count() as u64, most);

        let mut council = base.council().clone();
        council.registrar = Some(network.validators[0].public().into());
        assert!(is_kept(&Change::Committee(council), Epoch(most + 3)));
    }

    fn hand_in(
        network: &Network,
        cx: &mut Context,
        amendments: &mut Amendments,
        amendment: &Amendment,
    ) {
        let signed = amendment
            .clone()
            .sign(&network.genesis, &network.validators);
        amendments.on_handed(cx, Arc::new(signed));
        for job in std::mem::take(&mut cx.out.jobs) {
            if let JobResult::Judged(judged) = job.run().0 {
                amendments.on_judged(cx, *judged, Epoch(0));
            }
        }
    }

    /// Two validators of four find the next committee ready for the change with the lower hash, and all
    /// find it ready for the other.
    #[test]
    fn a_change_of_committee_that_only_some_withhold_keeps_out_no_other() {
        let network = Network::of(4);
        let base = Membership::clone(&network.genesis);
        let mut council = base.council().clone();
        council.version += 1;
        let mut both = [8, 9].map(|it| base.draft(Change::Committee(council.clone()), Epoch(it)));
        both.sort_by_key(Amendment::hash);
        let ready = || Survey {
            ready: council.validators.iter().map(|it| it.key).collect(),
            ..Survey::default()
        };
        let mut mesh = Vec::from_iter(base.committee().members().map(|me| {
            let mut cx = network.context();
            (cx.me, cx.tuning.awaits_surveys) = (me, true);
            let mut amendments = Amendments::new(base.clone(), AmendmentLog::default());
            for amendment in &both {
                hand_in(&network, &mut cx, &mut amendments, amendment);
            }
            (Peers::new(&cx, 0), cx, amendments)
        }));
        let mut announced = BTreeMap::<_, Vec<_>>::new();
        for _ in 0..60 {
            for (peers, cx, amendments) in &mut mesh {
                cx.now += 1000;
                for amendment in &both[cx.me.index() % 2..] {
                    amendments.on_survey(cx, amendment.hash(), ready());
                }
                for (peer, proposals) in announced.iter().filter(|(it, _)| **it != cx.me) {
                    amendments.on_announced(cx, *peer, proposals.clone());
                }
                amendments.tick(cx, peers, Epoch(0));
                announced.insert(cx.me, amendments.backed().map(|it| it.proposal).collect());
            }
        }
        assert!(announced.values().all(|it| !it.is_empty()));
        let mut proposals = mesh
            .iter()
            .filter_map(|(_, cx, it)| it.proposal(cx, Epoch(0)));
        assert!(proposals.next().is_some(), "nobody proposes either change");
    }

    #[test]
    fn competing_changes_of_committee_are_both_written_down_in_either_order() {
        for expiries in [[8, 9], [9, 8]] {
            let network = Network::new();
            let cx = &mut network.context();
            let base = Membership::clone(&cx.genesis);
            let mut amendments = Amendments::new(base.clone(), AmendmentLog::default());
            let mut council = base.council().clone();
            council.limits.bar_epochs += 1;
            let both = expiries.map(|it| base.draft(Change::Committee(council.clone()), Epoch(it)));
            for amendment in &both {
                hand_in(&network, cx, &mut amendments, amendment);
                assert!(amendments.log.get(&amendment.hash()).is_some());
            }
            let backed = amendments.backed().map(|it| it.proposal.to.committee.hash);
            assert!(backed.eq(both.iter().map(Amendment::hash).min()));
        }
    }

    #[test]
    fn a_change_of_committee_that_is_withheld_keeps_out_no_other() {
        for (first, ready) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
            let cx = &mut Network::new().context();
            cx.tuning.awaits_surveys = true;
            let base = Arc::new(Membership::clone(&cx.genesis));
            let mut peers = Peers::new(cx, 0);
            let mut amendments = Amendments::new(Membership::clone(&base), AmendmentLog::default());
            let mut council = base.council().clone();
            council.version += 1;
            let both = [8, 9].map(|it| base.draft(Change::Committee(council.clone()), Epoch(it)));
            for amendment in [&both[first], &both[1 - first]] {
                let after = Arc::new(base.apply(amendment).unwrap());
                let valid = UnjudgedAmendment {
                    source: None,
                    base: base.clone(),
                    signed: Arc::new(amendment.clone().sign(&base, [])),
                };
                amendments.on_judged(cx, Judged(valid, Some(after)), Epoch(0));
            }
            let mut backed_once_ready = |amendment: &Amendment| {
                let survey = Survey {
                    ready: council.validators.iter().map(|it| it.key).collect(),
                    ..Survey::default()
                };
                amendments.on_survey(cx, amendment.hash(), survey);
                amendments.tick(cx, &mut peers, Epoch(0));
                let proposals = both.each_ref().map(|it| Proposal {
                    from: base.editions(),
                    to: base.apply(it).unwrap().editions(),
                });
                for peer in cx.peers().iter() {
                    amendments.on_announced(cx, peer, proposals.into());
                }
                Some(amendments.proposal(cx, Epoch(0))?.to.committee.hash)
            };
            assert_eq!(backed_once_ready(&both[ready]), Some(both[ready].hash()));
            let lower = both.iter().map(Amendment::hash).min();
            assert_eq!(backed_once_ready(&both[1 - ready]), lower);
        }
    }
}

//! How parcels join an open epoch: pushed by their owner, pulled from a holder, or packed here.

use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::HashMap;
use tidemark_types::{
    Certificate, Claim, Domain, Hash, Height, Parcel, ParcelHeader, Submission, SubmitterId,
    ValidatorId, ValidatorSet, merkle,
};

use super::OpenEpoch;
use crate::context::Context;
use crate::evidence::Dossier;
use crate::lane::inbox::{self, Checked, Delivery, Unchecked, Verified};
use crate::lane::{Breach, Fit, repair};
use crate::{Fault, Mark, Message, Pull, Record};

/// Where a submission is, in an epoch's chains.
#[derive(Clone, Copy)]
pub(crate) struct Place {
    pub lane: ValidatorId,
    pub height: Height,
    pub index: u32,
}

/// Finds a verified copy of a submission.
#[derive(Default)]
pub(super) struct Index {
    /// By a fingerprint of the claim. A collision costs no more than a second packing.
    places: HashMap<u64, Place>,
    /// Submitters of whom one submission has just turned up in two lanes.
    overlaps: Vec<(SubmitterId, ValidatorSet)>,
}

impl Index {
    fn fingerprint(&self, claim: &Claim) -> u64 {
        self.places.hasher().hash_one(claim)
    }

    fn add(&mut self, me: ValidatorId, parcel: &Parcel) {
        let ParcelHeader { lane, height, .. } = *parcel.header();
        for (index, Submission { claim, .. }) in (0..).zip(&parcel.submissions) {
            let place = Place { lane, height, index };
            let known = self.places.entry(self.fingerprint(claim)).or_insert(place);
            if known.lane != lane {
                self.overlaps.push((claim.submitter, [known.lane, lane].into_iter().collect()));
            }
            // Acks for our own copy depend on no other lane's owner.
            if lane == me {
                *known = place;
            }
        }
    }
}

impl OpenEpoch {
    /// Where a verified copy of this claim is.
    pub fn find(&self, claim: &Claim) -> Option<Place> {
        self.copy_of(claim).map(|(place, _)| place)
    }

    fn copy_of(&self, claim: &Claim) -> Option<(Place, &Submission)> {
        let place = *self.index.places.get(&self.index.fingerprint(claim))?;
        let copy = &self.lane(place.lane).at(place.height)?.submissions[place.index as usize];
        (copy.claim == *claim).then_some((place, copy))
    }

    pub fn take_overlaps(&mut self) -> Vec<(SubmitterId, ValidatorSet)> {
        std::mem::take(&mut self.index.overlaps)
    }

    /// How many parcels of each lane are held, if any are.
    pub fn heights(&self) -> Option<Vec<u32>> {
        let heights: Vec<_> = self.lanes.iter().map(|lane| lane.next_height().0).collect();
        heights.iter().any(|&parcels| parcels > 0).then_some(heights)
    }

    /// Packs the next parcel of this validator's lane, under the rules that its peers will apply.
    pub fn pack(&mut self, cx: &mut Context, submissions: Vec<Submission>, closes: bool) -> Height {
        let shown = self.showing(cx).filter(|_| !submissions.is_empty());
        let tree = merkle::Tree::new(&submissions);
        let lane = self.lane(cx.me);
        let header = ParcelHeader {
            epoch: self.epoch,
            lane: cx.me,
            height: lane.next_height(),
            previous: lane.previous(),
            count: submissions.len() as u32,
            root: tree.root(),
            shown: shown.as_ref().map(Certificate::hash),
            closes,
        };
        let parcel =
            Arc::new(Parcel { signed: header.sign(&cx.genesis, &cx.key), shown, submissions });
        self.hold(cx, Verified::own(parcel.clone())).expect("the packer keeps the lane's rules");
        cx.broadcast(Message::Parcel(parcel));
        header.height
    }

    /// How many submissions the next parcel packed here may carry.
    pub fn room(&self, cx: &Context) -> u32 {
        self.lane(cx.me).room(self.showing(cx).map(|shown| shown.parcel))
    }

    fn showing(&self, cx: &Context) -> Option<Certificate> {
        self.lane(cx.me).should_show().then(|| self.last_certificate(cx.me)).flatten()
    }

    /// What of a push is worth checking. An honest lane pushes each parcel once, so no lane gets more
    /// checks than a full one needs. If the network repeats so much, the rest is pulled.
    pub fn on_push(
        &mut self,
        cx: &Context,
        dossier: &Dossier,
        from: ValidatorId,
        parcel: Arc<Parcel>,
    ) -> Option<Delivery> {
        let (header, limits) = (parcel.header(), cx.limits());
        let full =
            inbox::weight(limits.lane_parcels as usize + 1, limits.lane_submissions as usize);
        let welcome = header.lane == from
            && self.pushed[from.index()] < full
            && !self.muted.contains(from)
            && !dossier.shuns(from, self.epoch, &limits)
            && header.height.0 <= limits.lane_parcels
            && parcel.submissions.len() <= limits.parcel_submissions as usize
            && !self.lane(from).has(&header.hash());
        welcome.then(|| {
            self.pushed[from.index()] += inbox::weight(1, parcel.submissions.len());
            self.delivery(from, None, vec![parcel])
        })
    }

    /// What of an answer to a pull is worth checking.
    pub fn on_pulled(
        &mut self,
        cx: &Context,
        from: ValidatorId,
        mut pull: Pull,
        mut parcels: Vec<Arc<Parcel>>,
    ) -> Option<Delivery> {
        let sized = parcels
            .iter()
            .all(|parcel| parcel.submissions.len() <= cx.limits().parcel_submissions as usize);
        if !self.repair.admits(from, &pull) || !sized || !repair::is_answer(&pull, &parcels) {
            return None;
        }
        pull.from = Height(pull.from.0.checked_add(parcels.len() as u32)?);
        parcels.retain(|parcel| !self.lane(pull.lane).has(&parcel.header().hash()));
        Some(self.delivery(from, Some(pull), parcels))
    }

    /// A signature is checked only once, so replays and other copies cost little.
    fn delivery(
        &self,
        from: ValidatorId,
        pull: Option<Pull>,
        parcels: Vec<Arc<Parcel>>,
    ) -> Delivery {
        let is_known = |submission: &Submission| {
            self.copy_of(&submission.claim).is_some_and(|(_, copy)| copy == submission)
        };
        let arrive = |parcel: Arc<Parcel>| Unchecked {
            known: parcel.submissions.iter().map(is_known).collect(),
            parcel,
        };
        Delivery {
            from,
            epoch: self.epoch,
            pull,
            parcels: parcels.into_iter().map(arrive).collect(),
        }
    }

    /// Takes in a delivery whose signatures have been checked.
    pub fn on_checked(
        &mut self,
        cx: &mut Context,
        dossier: &mut Dossier,
        Checked { from, pull, parcels, .. }: Checked,
    ) {
        let outcome = match (parcels, pull) {
            (Err(_), _) => Err(Fault::ForgedParcel),
            (Ok(parcels), None) => {
                self.join_pushed(cx, dossier, from, parcels).map_err(|_| Fault::InvalidParcel)
            }
            (Ok(parcels), Some(pull)) => {
                self.join_pulled(cx, dossier, from, pull, parcels).map_err(|_| Fault::InvalidParcel)
            }
        };
        if let Err(fault) = outcome {
            self.muted.insert(from);
            cx.blame(from, fault);
        }
    }

    fn join_pushed(
        &mut self,
        cx: &mut Context,
        dossier: &mut Dossier,
        lane: ValidatorId,
        parcels: Vec<Verified>,
    ) -> Result<(), Breach> {
        let early = &mut self.early[lane.index()];
        early.extend(parcels.into_iter().map(|parcel| (parcel.header().height, parcel)));
        let outcome = self.join_early(cx, dossier, lane);

        // The newest are kept, so that a lane which has been pulled up to them flows again.
        let (early, limits) = (&mut self.early[lane.index()], cx.limits());
        while early.len() > limits.lead_parcels as usize
            || early.values().map(|parcel| parcel.header().count).sum::<u32>()
                > limits.lead_submissions
        {
            early.pop_first();
        }
        outcome
    }

    /// Adds the pushed parcels that the chain has now reached.
    fn join_early(
        &mut self,
        cx: &mut Context,
        dossier: &mut Dossier,
        lane: ValidatorId,
    ) -> Result<(), Breach> {
        while let Some(first) = self.early[lane.index()].first_entry()
            && *first.key() <= self.lanes[lane.index()].next_height()
        {
            let parcel = first.remove();
            if self.examine(cx, dossier, &parcel) == Fit::Extends {
                self.extend(cx, dossier, parcel)?;
            }
        }
        Ok(())
    }

    fn join_pulled(
        &mut self,
        cx: &mut Context,
        dossier: &mut Dossier,
        holder: ValidatorId,
        pull: Pull,
        parcels: Vec<Verified>,
    ) -> Result<(), Breach> {
        let headway = repair::is_full(parcels.iter().map(|parcel| &**parcel));
        for parcel in parcels {
            let held = &self.lanes[pull.lane.index()];
            match self.examine(cx, dossier, &parcel) {
                Fit::Held => {}
                Fit::Extends => {
                    cx.mark(Mark::Pulled);
                    self.extend(cx, dossier, parcel)?;
                }
                Fit::Forks if self.repair.admits_fork(holder, &pull, held, &parcel) => {
                    cx.mark(Mark::ForkFetched);
                    self.hold(cx, parcel)?;
                }
                Fit::Forks => return Ok(()),
                Fit::Orphan => {
                    // The holder's chain left ours further down.
                    let from =
                        Height(parcel.header().height.0.saturating_sub(cx.limits().lead_parcels));
                    self.repair.go_on(cx, holder, Pull { from, ..pull }, false);
                    return Ok(());
                }
            }
        }
        let held = self.lane(pull.lane);
        let leads = headway && pull.from >= held.next_height();
        let unfinished = pull.tip.map_or(leads, |tip| !held.has(&tip.hash));
        // Even an answer with nothing new moves the pull on: another holder may have supplied that part.
        if unfinished {
            self.repair.go_on(cx, holder, pull, headway);
        } else if pull.tip.is_some() {
            cx.unhelpful.remove(holder);
        }
        // A bad parcel that was waiting is its owner's fault, not the holder's.
        if self.join_early(cx, dossier, pull.lane).is_err() {
            self.muted.insert(pull.lane);
        }
        Ok(())
    }

    fn examine(&self, cx: &mut Context, dossier: &mut Dossier, parcel: &Verified) -> Fit {
        let lane = self.lane(parcel.header().lane);
        if let Some(evidence) = lane.contradiction(parcel) {
            dossier.file(cx, evidence);
        }
        lane.fit(parcel)
    }

    fn extend(
        &mut self,
        cx: &mut Context,
        dossier: &Dossier,
        parcel: Verified,
    ) -> Result<(), Breach> {
        let ParcelHeader { lane, height, count, .. } = *parcel.header();
        self.hold(cx, parcel)?;
        if count > 0 {
            self.ack(cx, dossier, lane, height);
        }
        Ok(())
    }

    /// An ack says: this parcel and those before it are valid and on my disk, and my digest lists
    /// them. So only the chain is acked, and once the digest is sealed only as far as it reaches.
    pub fn ack(&self, cx: &mut Context, dossier: &Dossier, lane: ValidatorId, height: Height) {
        if let Some(parcel) = self.lane(lane).at(height)
            && self.sealed.as_ref().is_none_or(|sealed| sealed.digest.reaches(lane, height))
            && !dossier.shuns(lane, self.epoch, &cx.limits())
        {
            let signature = cx.sign(Domain::Ack, &parcel.hash());
            cx.send(lane, Message::Ack(self.epoch, height, signature));
        }
    }

    fn hold(&mut self, cx: &mut Context, parcel: Verified) -> Result<(), Breach> {
        let record = Record::Parcel(parcel.shared());
        self.add(cx, parcel)?;
        cx.write(record);
        Ok(())
    }

    pub(super) fn restore_parcel(&mut self, cx: &Context, parcel: Verified) {
        // Ancestors are missing only if the journal was pruned and the archive then damaged. The
        // validator sits such an epoch out, so whatever does not fit can be dropped.
        if matches!(self.lane(parcel.header().lane).fit(&parcel), Fit::Extends | Fit::Forks) {
            self.add(cx, parcel).expect("the journal holds only valid parcels");
        }
    }

    fn add(&mut self, cx: &Context, parcel: Verified) -> Result<(), Breach> {
        let lane = &mut self.lanes[parcel.header().lane.index()];
        lane.add(parcel.clone())?;
        if lane.previous() == parcel.hash() {
            self.index.add(cx.me, &parcel);
            if parcel.header().closes {
                self.closed.insert(parcel.header().lane);
            }
        }
        Ok(())
    }

    /// Pulls the lanes in which peers have stayed ahead.
    pub fn pull_overdue(
        &mut self,
        cx: &mut Context,
        dossier: &Dossier,
        reachable: ValidatorSet,
        checking: ValidatorSet,
    ) {
        self.progress.tick(cx, &self.lanes, reachable);
        let congested = self.progress.congested(cx, &self.lanes);
        for lane in (cx.peers() - checking).iter() {
            let held = &self.lanes[lane.index()];
            let holders =
                self.progress.overdue(cx, lane, held.next_height(), congested.contains(lane));
            if !holders.is_empty()
                && !held.is_closed()
                && !dossier.shuns(lane, self.epoch, &cx.limits())
            {
                self.repair.want(cx, self.epoch, held, (lane, None), holders, checking);
            }
        }
    }

    /// Every parcel that these tips list, once.
    pub fn parcels_under(&self, tips: impl Iterator<Item = (ValidatorId, Hash)>) -> Vec<Verified> {
        let mut union = std::collections::BTreeMap::new();
        for (lane, tip) in tips {
            for parcel in self.lane(lane).ancestry(tip) {
                if union.insert(parcel.hash(), parcel.clone()).is_some() {
                    break;
                }
            }
        }
        union.into_values().collect()
    }
}

//! The letters that one party has seen, and all that follows from them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use commonware_codec::Encode;
use commonware_cryptography::bls12381::primitives::group::{G2, Private, Scalar, Share};
use commonware_cryptography::bls12381::primitives::sharing::Mode;
use commonware_math::algebra::Additive;
use commonware_math::poly::Poly;
use commonware_utils::Participant;
use rand::CryptoRng;
use tidemark_types::{
    Amendment, Approval, Committee, Council, Domain, Genesis, Hash, Member, PublicKey, SecretKey,
    SignedAmendment, decode,
};

use super::letter::Cards;
use super::pieces::{Pieces, Recipients};
use super::{Body, Dealing, Kind, Letter, Proposal, Transcript};
use crate::{CeremonySecret, Error, fingerprint, fingerprint_for};

/// How many letters of one kind are kept from one sender. The second shows that it sent two.
const MOST_OF_A_KIND: usize = 2;

/// A checked proposal, and the letters for it. It is bounded, and cheap to clone.
#[derive(Clone)]
pub struct Board {
    proposal: Arc<Proposal>,
    hash: Hash,
    genesis: Genesis,
    pub(super) committee: Committee,
    letters: BTreeMap<Hash, Arc<Posted>>,
    /// The dealings that the mailbox has chosen. Nothing is believed of them.
    pub choice: Option<Transcript>,
}

struct Posted {
    letter: Letter,
    /// A good dealing's commitment. A proof is slow to check, so that is done once, when needed.
    commitment: OnceLock<Option<Poly<G2>>>,
}

/// Why a letter is not kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message is the documentation")]
pub enum Refusal {
    #[error("it is damaged, or is no letter")]
    Malformed,
    #[error("it is not signed for this proposal by an operator who may send it")]
    Unsigned,
    #[error("its sender has sent two others of that kind")]
    Surplus,
}

/// The transcript that a quorum has endorsed, with all its dealings at hand.
pub struct Outcome<'a> {
    board: &'a Board,
    dealings: Vec<GoodDealing<'a>>,
}

pub(super) struct GoodDealing<'a> {
    dealer: PublicKey,
    dealing: &'a Dealing,
    commitment: &'a Poly<G2>,
}

impl Board {
    /// Checks a proposal, and begins with no letters.
    pub fn new(proposal: Proposal) -> Result<Self, Error> {
        let (genesis, committee) = proposal.check()?;
        Ok(Self {
            hash: proposal.hash(),
            proposal: proposal.into(),
            genesis,
            committee,
            letters: BTreeMap::new(),
            choice: None,
        })
    }

    /// The proposal.
    pub fn proposal(&self) -> &Proposal {
        &self.proposal
    }

    /// The proposal's hash.
    pub fn hash(&self) -> Hash {
        self.hash
    }

    /// The network that the proposal amends, or the one that it founds, as yet without a coin.
    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// Whether to go on although this many members are not ready.
    pub fn may_go_on_without(&self, absent: usize, now_ms: u64) -> bool {
        absent == 0 || absent <= self.committee.faults() && now_ms >= self.proposal.wait_until_ms
    }

    /// The longest letter that is read.
    pub fn most_letter_bytes(&self) -> usize {
        let size = self.committee.size();
        Pieces::most_bytes(size) + 128 * size + 256
    }

    /// Keeps a letter from anywhere, and returns its hash. A signed letter that is wrong is kept
    /// too, so that everyone can see who cheated.
    pub fn admit(&mut self, bytes: &[u8]) -> Result<Hash, Refusal> {
        if bytes.len() > self.most_letter_bytes() {
            return Err(Refusal::Malformed);
        }
        let letter: Letter = decode(bytes).map_err(|_| Refusal::Malformed)?;
        let (hash, kind) = (letter.hash(), letter.kind());
        let may_send = match kind {
            Kind::Approval => {
                self.proposal.succession.is_some() && self.sender(&letter.sender).is_some()
            }
            _ => self.proposal.needs_a_coin() && self.seat_of(&letter.sender).is_some(),
        };
        if !may_send || !letter.is_signed(self.hash) {
            return Err(Refusal::Unsigned);
        }
        if self.letters.contains_key(&hash) {
            return Ok(hash);
        }
        // A cheat must not keep a dealing that we need from us, by showing us two others first. A
        // mailbox can change its choice for ever, so that makes room for only one more.
        let is_in = |it: &Transcript| it.0.contains(&hash);
        let room = MOST_OF_A_KIND + usize::from(self.choice.as_ref().is_some_and(is_in));
        if self.sent_by(letter.sender, kind).count() >= room && !self.may_need(hash, &letter) {
            return Err(Refusal::Surplus);
        }
        let commitment = OnceLock::new();
        self.letters
            .insert(hash, Arc::new(Posted { letter, commitment }));
        Ok(hash)
    }

    /// Whether the outcome may depend on this letter, however many others its sender has sent. A
    /// transcript that wins has more than f honest endorsers, and few others can have that many.
    fn may_need(&self, hash: Hash, letter: &Letter) -> bool {
        match &letter.body {
            Body::Endorsement(transcript) => self
                .endorsements()
                .any(|(it, by)| it == transcript && by.len() > self.committee.faults()),
            _ => self.endorsed().is_some_and(|it| it.0.contains(&hash)),
        }
    }

    /// All the letters, with their hashes.
    pub fn letters(&self) -> impl Iterator<Item = (Hash, &Letter)> {
        self.letters.iter().map(|(hash, it)| (*hash, &it.letter))
    }

    /// The letter with this hash.
    pub fn letter(&self, hash: &Hash) -> Option<&Letter> {
        self.letters.get(hash).map(|it| &it.letter)
    }

    /// The operator with this key, if it has any part in the proposal.
    pub fn sender(&self, key: &PublicKey) -> Option<&Member> {
        self.proposal.senders().find(|it| it.key == *key)
    }

    /// This key's place among the proposal's members.
    pub fn seat_of(&self, key: &PublicKey) -> Option<usize> {
        self.proposal.members().iter().position(|it| it.key == *key)
    }

    /// Does now the slow work that later calls would do, on this board or on any clone of it.
    pub fn check_every_proof(&self) {
        for hash in self.letters.keys() {
            self.good_dealing(hash);
        }
    }

    /// The mailbox's one decision: chooses a quorum of good dealings, unless it has done so.
    pub fn choose(&mut self) {
        if self.sound_choice().is_some() {
            return;
        }
        let good = |member: &Member| {
            let mut hashes = self.sent_by(member.key, Kind::Dealing).map(|it| it.0);
            hashes.find(|hash| self.good_dealing(hash).is_some())
        };
        let (members, quorum) = (self.proposal.members(), self.committee.quorum());
        let dealings = Vec::from_iter(members.iter().filter_map(good).take(quorum));
        if dealings.len() == quorum {
            self.choice = Some(Transcript(dealings));
        }
    }

    /// Whether this operator should send its [card](Self::card).
    pub fn wants_card(&self, key: &PublicKey) -> bool {
        self.lacks(key, Kind::Card) && self.is_open()
    }

    /// An operator's card.
    pub fn card(&self, key: &SecretKey, secret: &CeremonySecret) -> Letter {
        Letter::new(self.hash, key, Body::Card(card_key(secret).public()))
    }

    /// This operator's dealing, if it is time to send it.
    pub fn deal(&self, key: &SecretKey, now_ms: u64, rng: &mut impl CryptoRng) -> Option<Letter> {
        if !self.lacks(&key.public(), Kind::Dealing) || !self.is_open() {
            return None;
        }
        let cards = self.cards();
        let absent = cards.0.iter().filter(|it| it.is_none()).count();
        if !self.may_go_on_without(absent, now_ms) {
            return None;
        }
        let pieces = self.recipients(key.public(), &cards)?.deal(rng);
        let body = Body::Dealing(Dealing { cards, pieces });
        Some(Letter::new(self.hash, key, body))
    }

    /// The transcript that this operator should now endorse. `promised` is the hash of the one that
    /// it has endorsed before, which it must keep on its own disk, since a mailbox can hide letters.
    pub fn to_endorse(&self, key: &PublicKey, promised: Option<Hash>) -> Option<&Transcript> {
        if !self.lacks(key, Kind::Endorsement) {
            return None;
        }
        let transcript = self.endorsed().or(self.choice.as_ref())?;
        let is_free = promised.is_none_or(|it| it == transcript.hash());
        (is_free && self.dealings_of(transcript).is_some()).then_some(transcript)
    }

    /// The hash of this operator's endorsement, if the others' are no quorum without it.
    pub fn decisive_endorsement(&self, key: PublicKey) -> Option<Hash> {
        let (transcript, _) =
            (self.endorsements()).find(|(_, by)| by.len() == self.committee.quorum())?;
        let is_for_it = |it: &Letter| matches!(&it.body, Body::Endorsement(it) if it == transcript);
        Some(
            self.sent_by(key, Kind::Endorsement)
                .find(|it| is_for_it(it.1))?
                .0,
        )
    }

    /// The ceremony's result, once there is one.
    pub fn outcome(&self) -> Option<Outcome<'_>> {
        Some(Outcome {
            board: self,
            dealings: self.dealings_of(self.endorsed()?)?,
        })
    }

    /// The amendment, once its coin is known, with every approval that verifies.
    pub fn amendment(&self) -> Option<SignedAmendment> {
        let succession = self.proposal.succession.as_ref()?;
        let amendment = succession.amendment(match self.proposal.needs_a_coin() {
            true => self.outcome()?.coin(),
            false => succession.next.coin.clone(),
        });
        let senders = self.proposal.senders();
        Some(SignedAmendment {
            signatures: senders
                .filter_map(|it| self.approval(it.key, &amendment))
                .collect(),
            amendment,
        })
    }

    fn approval(&self, key: PublicKey, amendment: &Amendment) -> Option<Approval> {
        self.sent_by(key, Kind::Approval).find_map(|(_, letter)| {
            let Body::Approval(signature) = letter.body else {
                return None;
            };
            key.verify(
                &self.genesis,
                Domain::Amendment,
                &amendment.hash(),
                &signature,
            )
            .then_some(Approval { key, signature })
        })
    }

    /// Whether there is a coin to make, and this member has sent no letter of this kind.
    pub fn lacks(&self, key: &PublicKey, kind: Kind) -> bool {
        self.proposal.needs_a_coin()
            && self.seat_of(key).is_some()
            && self.sent_by(*key, kind).next().is_none()
    }

    /// Whether cards and dealings can still be of use.
    fn is_open(&self) -> bool {
        self.endorsed().is_none() && self.sound_choice().is_none()
    }

    pub(super) fn sent_by(
        &self,
        key: PublicKey,
        kind: Kind,
    ) -> impl Iterator<Item = (Hash, &Letter)> {
        self.letters()
            .filter(move |(_, it)| it.sender == key && it.kind() == kind)
    }

    pub(super) fn cards(&self) -> Cards {
        let sound = |(_, letter): (_, &Letter)| match letter.body {
            Body::Card(key) if key.is_sound() => Some((key, letter.signature)),
            _ => None,
        };
        let card = |it: &Member| self.sent_by(it.key, Kind::Card).find_map(sound);
        Cards(self.proposal.members().iter().map(card).collect())
    }

    fn recipients(&self, dealer: PublicKey, cards: &Cards) -> Option<Recipients> {
        cards.recipients(
            self.hash,
            dealer,
            self.proposal.members(),
            self.committee.quorum(),
        )
    }

    pub(super) fn good_dealing(&self, hash: &Hash) -> Option<GoodDealing<'_>> {
        let Posted { letter, commitment } = &**self.letters.get(hash)?;
        let (dealer, Body::Dealing(dealing)) = (letter.sender, &letter.body) else {
            return None;
        };
        let verify = || {
            self.recipients(dealer, &dealing.cards)?
                .verify(&dealing.pieces)
        };
        Some(GoodDealing {
            dealer,
            dealing,
            commitment: commitment.get_or_init(verify).as_ref()?,
        })
    }

    /// A transcript's dealings, if they are all here, all good, and by a quorum of dealers.
    fn dealings_of(&self, transcript: &Transcript) -> Option<Vec<GoodDealing<'_>>> {
        if transcript.0.len() != self.committee.quorum() {
            return None;
        }
        let dealings = transcript.0.iter().map(|hash| self.good_dealing(hash));
        let dealings = dealings.collect::<Option<Vec<_>>>()?;
        dealings
            .is_sorted_by(|a, b| a.dealer < b.dealer)
            .then_some(dealings)
    }

    /// The mailbox's choice, if it is a quorum of good dealings that are all here.
    pub(super) fn sound_choice(&self) -> Option<&Transcript> {
        self.choice
            .as_ref()
            .filter(|it| self.dealings_of(it).is_some())
    }

    /// Each transcript that anyone has endorsed, and who has.
    pub(super) fn endorsements(&self) -> impl Iterator<Item = (&Transcript, BTreeSet<PublicKey>)> {
        let mut all = BTreeMap::<_, BTreeSet<_>>::new();
        for (_, letter) in self.letters() {
            if let Body::Endorsement(transcript) = &letter.body {
                all.entry(transcript).or_default().insert(letter.sender);
            }
        }
        all.into_iter()
    }

    /// The transcript that a quorum has endorsed.
    pub(super) fn endorsed(&self) -> Option<&Transcript> {
        let (transcript, _) = self
            .endorsements()
            .find(|(_, by)| by.len() >= self.committee.quorum())?;
        Some(transcript)
    }
}

impl Outcome<'_> {
    /// The coin's public polynomial, as a council holds it.
    pub fn coin(&self) -> Vec<u8> {
        let sum = self
            .dealings
            .iter()
            .fold(Poly::zero(), |sum, it| sum + it.commitment);
        // This is how the library encodes a `Sharing`, for which it has no public constructor.
        let size = self.board.committee.size() as u32;
        (Mode::NonZeroCounter, size, sum).encode().to_vec()
    }

    /// Whether this is the share of the member with this key.
    pub fn is_share_of(&self, key: &PublicKey, share: &[u8]) -> bool {
        let council = Council {
            validators: self.board.proposal.members().into(),
            coin: self.coin(),
            ..self.board.genesis.council().clone()
        };
        fingerprint(share).is_some_and(|it| Some(it) == fingerprint_for(&council, key))
    }

    /// A member's secret share. It needs the secret of its card, if it sent one.
    pub fn share(
        &self,
        key: &SecretKey,
        secret: Option<&CeremonySecret>,
    ) -> Result<Vec<u8>, Error> {
        let seat = self.board.seat_of(&key.public()).ok_or(Error::Stranger)?;
        let keys = Vec::from_iter(secret.map(card_key).into_iter().chain([key.clone()]));
        let mut sum = Scalar::zero();
        for GoodDealing {
            dealer, dealing, ..
        } in &self.dealings
        {
            let recipients = self.board.recipients(*dealer, &dealing.cards);
            let piece = recipients
                .expect("the dealing is good")
                .open(&dealing.pieces, seat, &keys);
            sum += &piece.ok_or(Error::OtherSecret)?;
        }
        let share = Share::new(Participant::new(seat as u32), Private::new(sum));
        Ok(share.encode().to_vec())
    }
}

fn card_key(CeremonySecret(secret): &CeremonySecret) -> SecretKey {
    SecretKey::from_seed(Hash::tagged("tidemark/v1/card-secret", secret).0)
}

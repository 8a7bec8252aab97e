//! A network of any size with a real coin, whose every share we hold.

use std::collections::BTreeMap;
use std::sync::Arc;

use commonware_codec::Encode;
use commonware_cryptography::bls12381::dkg::feldman_desmedt::deal_anonymous;
use commonware_cryptography::bls12381::primitives::sharing::Mode;
use commonware_cryptography::bls12381::primitives::variant::MinSig;
use commonware_utils::N3f1;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use tidemark_types::attestation::*;
use tidemark_types::*;

use crate::chain::Chain;
use crate::network;

/// One branch of the network's history. A clone can go on differently.
#[derive(Clone)]
pub struct Attested {
    pub chain: Chain,
    /// The secret shares of each coin.
    secrets: BTreeMap<Vec<u8>, Vec<Vec<u8>>>,
}

fn deal(size: usize, seed: u64) -> (Vec<u8>, Vec<Vec<u8>>) {
    let (rng, size) = (ChaCha20Rng::seed_from_u64(seed), size as u32);
    let (sharing, shares) =
        deal_anonymous::<MinSig, N3f1>(rng, Mode::NonZeroCounter, size.try_into().unwrap());
    let shares = shares.iter().map(|share| share.encode().to_vec());
    (sharing.encode().to_vec(), shares.collect())
}

impl Attested {
    /// Its first coin is dealt from the seed 0.
    pub fn new(size: u8) -> Self {
        let member = |index: u8| Member {
            name: format!("v{index}"),
            key: SecretKey::from_seed([index.wrapping_add(0xa0); 32]).public(),
        };
        let mut validators: Vec<_> = (0..size).map(member).collect();
        validators.sort_by_key(|member| member.key);
        let (coin, shares) = deal(size.into(), 0);
        let charter = Charter {
            validators,
            coin: coin.clone(),
            limits: Limits::for_network(size.into(), 0),
            ..network::genesis().charter().clone()
        };
        Self {
            chain: Chain(Genesis::new(charter).unwrap()),
            secrets: [(coin, shares)].into(),
        }
    }

    pub fn genesis(&self) -> &Genesis {
        &self.chain.0
    }

    /// Has the batch of `epoch` put the coin with this seed in force, from three epochs later.
    pub fn hand_over(&mut self, epoch: u64, seed: u64) -> BatchHeader {
        let present = &self.genesis().newest().membership;
        let (coin, shares) = deal(present.committee().size(), seed);
        let council = Council {
            coin: coin.clone(),
            ..present.council().clone()
        };
        self.secrets.insert(coin, shares);
        Arc::unwrap_or_clone(self.chain.hand_over_to(council, epoch)).header
    }

    pub fn statement(&self, header: &BatchHeader) -> Statement {
        Statement::of(self.genesis(), header).unwrap()
    }

    pub fn attesters(&self, epoch: u64) -> Attesters {
        Attesters::of(&self.genesis().at(Epoch(epoch)).membership).unwrap()
    }

    pub fn secrets(&self, epoch: u64) -> &[Vec<u8>] {
        &self.secrets[&self.genesis().at(Epoch(epoch)).membership.council().coin]
    }

    /// The share of each validator of the committee of `epoch`, whatever the statement is about.
    pub fn shares(&self, epoch: u64, statement: &impl Signable) -> Vec<SignaturePart> {
        let attesters = self.attesters(epoch);
        let sign = |secret: &Vec<u8>| attesters.attester(secret).unwrap().sign(statement);
        self.secrets(epoch).iter().map(sign).collect()
    }

    /// Has the committee of `epoch` attest to a header, whether or not it should.
    pub fn attest_as(&self, epoch: u64, header: &BatchHeader) -> Attestation {
        let (attesters, statement) = (self.attesters(epoch), self.statement(header));
        let combined = attesters.combine(&statement, &self.shares(epoch, &statement));
        let signature = combined.signature.unwrap();
        attesters.attestation(&statement, &signature).unwrap()
    }

    pub fn attest(&self, header: &BatchHeader) -> Attestation {
        let attestation = self.attest_as(header.epoch.0, header);
        assert_eq!(attestation.verify(self.genesis()), Ok(()));
        attestation
    }
}

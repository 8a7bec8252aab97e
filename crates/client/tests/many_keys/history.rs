//! Made-up batches of many submitters, and a server's replies about them.

use tidemark_types::api::{BatchReply, Problem, RequestCode};
use tidemark_types::*;

use crate::mesh::{Asked, Network, Reply};

/// A network with so many submitters, which is at least so many epochs old.
pub fn network(validators: u8, submitters: u32, epochs: u64) -> Network {
    let mut network = Network::new(validators, 300_000).later_by(epochs);
    let key = |index: u32| SecretKey::from_seed(Hash::of(&index.to_le_bytes()).0).public();
    let charter = Charter {
        submitters: (0..submitters).map(key).collect(),
        ..network.genesis.charter().clone()
    };
    network.genesis = Genesis::new(charter).unwrap().into();
    network
}

/// A signed batch with these entries. Each project but the first has the result [`Hash::ZERO`].
pub fn batch(network: &Network, epoch: u64, mut entries: Vec<Entry>) -> FinalBatch {
    entries.sort_by_key(|it| it.claim);
    let result = |entries: &[Entry]| ProjectResult {
        hash: (entries[0].claim.project.0 > 0).then_some(Hash::ZERO),
        ..ProjectResult::unsubmitted(entries[0].claim.project)
    };
    let results = entries.chunk_by(|a, b| a.claim.project == b.claim.project);
    let results = Paged::new(results.map(result).collect());
    let entries = Entries::from_iter(entries);
    let signed = network.sign(BatchHeader {
        epoch: Epoch(epoch),
        results: results.commitment(),
        entries: entries.commitment(),
        ..network.chain(&[&[]])[0].header().clone()
    });
    FinalBatch {
        signed: signed.into(),
        results,
        entries,
    }
}

pub fn entry(submitter: u32, project: u32, epoch: u64, hash: u8, listing: Listing) -> Entry {
    let claim = Claim {
        project: ProjectId(project),
        epoch: Epoch(epoch),
        submitter: SubmitterId(submitter),
        hash: Hash([hash; 32]),
    };
    Entry { claim, listing }
}

/// The reply of a server that has these batches in their compact form, from epoch 0 on.
pub fn serve(batches: &[Vec<u8>], asked: &Asked) -> Reply {
    let (epoch, rest) = match Vec::from_iter(asked.route.split(['/', '?']))[..] {
        ["batches", epoch, rest] => (epoch.parse().unwrap_or(batches.len() - 1), rest),
        _ => return Reply::Body(200, "[]".into()),
    };
    match (batches.get(epoch), rest) {
        (Some(bytes), "binary") => Reply::Binary(bytes.clone()),
        (Some(bytes), _) => Reply::json(&BatchReply::new(
            FinalBatch::header_of(bytes).unwrap(),
            None,
        )),
        (None, _) => Reply::problem(&Problem::new(RequestCode::NotFinal, "not yet")),
    }
}

//! Derives the submitters' keys and content hashes from a seed, so that any machine can send for
//! any submitter.

use rayon::prelude::*;
use tidemark_types::{Epoch, Hash, ProjectId, PublicKey, SecretKey};

/// The seed that the commands use unless told otherwise, so that one can load a mesh made by
/// another.
pub const DEFAULT_SEED: u64 = 1;

/// The key of the submitter at `index` in the registry. Anyone who knows the seed can sign for it.
pub fn submitter_key(seed: u64, index: u32) -> SecretKey {
    SecretKey::from_seed(submitter_seed(seed, index))
}

/// The 32 bytes from which that key is made.
pub(crate) fn submitter_seed(seed: u64, index: u32) -> [u8; 32] {
    Hash::tagged("tidemark/lab/submitter", &(seed, index)).0
}

/// The public keys of the first `count` submitters, for a genesis.
pub fn registry(seed: u64, count: u32) -> Vec<PublicKey> {
    (0..count)
        .into_par_iter()
        .map(|index| submitter_key(seed, index).public())
        .collect()
}

/// The content hash that a row's variant stands for.
pub fn content_hash(project: ProjectId, epoch: Epoch, variant: u64) -> Hash {
    Hash::tagged("tidemark/lab/content", &(project, epoch, variant))
}

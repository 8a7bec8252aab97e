//! Forgeries that are made of honest bundles. Every signature in them is one that honest validators
//! have already found genuine.

use tidemark_types::{Hash, Submission};

use super::kit::Kit;

/// Half the time, a changed copy of the last bundle that was overheard. An honest validator is sent
/// it as a request too.
pub(super) fn mangled_bundle(kit: &mut Kit) -> Option<Vec<Submission>> {
    let mut bundle = kit.overheard_bundle.as_ref()?.to_vec();
    let (first, last) = (bundle[0], bundle.len() - 1);
    match kit.dice.roll(0..=11) {
        0 => bundle.truncate(1),
        1 => bundle.truncate(last),
        2 => _ = bundle.remove(0),
        3 => bundle.swap(0, last),
        4 => bundle[last].claim.hash = Hash::ZERO,
        5 => {
            bundle.push(first);
            bundle[last + 1].claim.hash = Hash::ZERO;
        }
        _ => return None,
    }
    let honest = kit.honest();
    kit.as_client
        .push((kit.dice.one_of(honest), bundle.clone()));
    Some(bundle)
}

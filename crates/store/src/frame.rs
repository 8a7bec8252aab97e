//! The frame, in which every store writes its data: `length (u32) ‖ checksum (u64) ‖ payload`,
//! little-endian.
//!
//! The checksum is XXH3 of the payload, seeded with the frame's *place*, which is its offset or
//! number in its store. So a frame is valid only where it was meant to be, and a stale or
//! misdirected block reads as damage.

use xxhash_rust::xxh3::xxh3_64_with_seed;

/// How many bytes precede the payload.
pub const HEADER: usize = 12;

/// Appends to `out` the frame whose payload is `parts`, joined.
pub fn write(out: &mut Vec<u8>, place: u64, parts: &[&[u8]]) {
    let start = out.len();
    out.extend([0; HEADER]);
    parts.iter().for_each(|part| out.extend_from_slice(part));
    let (header, payload) = out[start..].split_at_mut(HEADER);
    let length = u32::try_from(payload.len()).expect("the limits keep records under 4 GiB");
    header[..4].copy_from_slice(&length.to_le_bytes());
    header[4..].copy_from_slice(&xxh3_64_with_seed(payload, place).to_le_bytes());
}

/// The size, header included, that the frame at the start of `bytes` claims to have. Nothing is
/// checked.
pub fn claimed_size(bytes: &[u8]) -> Option<usize> {
    (u32::from_le_bytes(*bytes.first_chunk()?) as usize).checked_add(HEADER)
}

/// The payload of the frame that starts `bytes`, if it is whole and belongs at `place`.
pub fn parse(bytes: &[u8], place: u64) -> Option<&[u8]> {
    let (header, payload) = bytes.get(..claimed_size(bytes)?)?.split_at(HEADER);
    (header[4..] == xxh3_64_with_seed(payload, place).to_le_bytes()).then_some(payload)
}

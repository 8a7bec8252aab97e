//! Tells whether an HTTP/2 `HEADERS` frame leaves the connection's cache of headers alone, which the
//! library does not say. It only steps over the fields, as RFC 7541 lays them out in its section 6.

const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;
const PRIORITY: u8 = 0x20;
const PRIORITY_BYTES: usize = 5;

/// Whether this frame certainly adds no header to the cache. Any rare form counts as adding one.
pub(crate) fn caches_nothing(flags: u8, payload: &[u8]) -> bool {
    let skipped = usize::from(flags & PRIORITY != 0) * PRIORITY_BYTES;
    let mut rest = payload.get(skipped..);
    while let Some(fields @ [_, ..]) = rest {
        rest = after_uncached_field(fields);
    }
    rest.is_some() && flags & !(END_STREAM | PRIORITY) == END_HEADERS
}

fn after_uncached_field(fields: &[u8]) -> Option<&[u8]> {
    match fields {
        // A header that is known already.
        [0x80..=0xfe, rest @ ..] => Some(rest),
        // A name and a value.
        [0x00 | 0x10, rest @ ..] => after_text(after_text(rest)?),
        // A known name, in one byte or two, and a value.
        [0x01..=0x0e | 0x11..=0x1e, rest @ ..] | [0x0f | 0x1f, ..0x80, rest @ ..] => {
            after_text(rest)
        }
        _ => None,
    }
}

fn after_text(bytes: &[u8]) -> Option<&[u8]> {
    match bytes {
        [0x7f | 0xff, more @ ..0x80, rest @ ..] => rest.get(0x7f + usize::from(*more)..),
        [] | [0x7f | 0xff, ..] => None,
        [length, rest @ ..] => rest.get(usize::from(length & 0x7f)..),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cached_header_is_noticed_after_any_other_fields() {
        let long = [&b"\x04\xff\x01"[..], &[0x40; 128]].concat();
        let plain: [&[u8]; 5] = [
            b"\x82",
            b"\x04\x02@@",
            b"\x10\x01@\x81@",
            b"\x0f\x0d\x01@",
            &long,
        ];
        for fields in plain.iter().flat_map(|a| plain.map(|b| [a, b].concat())) {
            assert!(caches_nothing(END_HEADERS, &fields));
            assert!(caches_nothing(0x25, &[b"@@@@@", &*fields].concat()));
            for cached in [&b"\x41\x01v"[..], b"\x40\x01n\x01v", b"\x04\x05v"] {
                assert!(!caches_nothing(END_HEADERS, &[&fields, cached].concat()));
            }
            // It is unfinished, or padded.
            assert!(!caches_nothing(0, &fields) && !caches_nothing(0x0c, &fields));
        }
    }
}

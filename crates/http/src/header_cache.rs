//! Tells whether an HTTP/2 `HEADERS` frame leaves the connection's cache of headers alone, which the
//! library does not say. It only steps over the fields, as RFC 7541 lays them out in its section 6.

const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;
const PRIORITY: u8 = 0x20;
const PRIORITY_BYTES: usize = 5;

/// A place among a frame's fields. It is kept between reads, since any of them may end inside the frame.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Fields {
    Between,
    /// At the second byte of a known name's index.
    LongIndex,
    Length(Text),
    /// With the length so far, and the weight of its next byte.
    LongLength(Text, usize, usize),
    /// With how many bytes are left.
    Inside(Text, usize),
    /// Past a field that is cached, or has any rare form.
    MayCache,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Text {
    Name,
    Value,
}

impl Fields {
    /// The start of a frame with these flags.
    pub fn new(flags: u8) -> Self {
        match flags & !(END_STREAM | PRIORITY) {
            END_HEADERS if flags & PRIORITY == 0 => Self::Between,
            END_HEADERS => Self::Inside(Text::Value, PRIORITY_BYTES),
            _ => Self::MayCache,
        }
    }

    pub fn after(self, bytes: &[u8]) -> Self {
        bytes.iter().copied().fold(self, Self::step)
    }

    /// Whether a frame that ends here certainly adds no header to the cache.
    pub fn cache_nothing(self) -> bool {
        self == Self::Between
    }

    fn step(self, byte: u8) -> Self {
        let low = usize::from(byte & 0x7f);
        match (self, byte) {
            // A header that is known already.
            (Self::Between, 0x80..=0xfe) => Self::Between,
            (Self::Between, 0x00 | 0x10) => Self::Length(Text::Name),
            (Self::Between, 0x0f | 0x1f) => Self::LongIndex,
            (Self::Between, ..0x20) | (Self::LongIndex, ..0x80) => Self::Length(Text::Value),
            (Self::Length(text), 0x7f | 0xff) => Self::LongLength(text, low, 1),
            (Self::Length(text), _) => Self::inside(text, low),
            (Self::LongLength(text, sum, weight), ..0x80) => Self::inside(text, sum + low * weight),
            (Self::LongLength(text, sum, 1), _) => Self::LongLength(text, sum + low, 0x80),
            (Self::Inside(text, left), _) => Self::inside(text, left - 1),
            _ => Self::MayCache,
        }
    }

    fn inside(text: Text, left: usize) -> Self {
        match (text, left) {
            (Text::Name, 0) => Self::Length(Text::Value),
            (Text::Value, 0) => Self::Between,
            _ => Self::Inside(text, left),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn caches_nothing(flags: u8, payload: &[u8]) -> bool {
        Fields::new(flags).after(payload).cache_nothing()
    }

    #[test]
    fn a_cached_header_is_noticed_after_any_other_fields() {
        let long = [&b"\x04\xff\x01"[..], &[0x40; 128]].concat();
        let longer = [&b"\x04\xff\x81\x02"[..], &[0x40; 384]].concat();
        let plain: [&[u8]; 7] = [
            b"\x82",
            b"\x04\x02@@",
            b"\x10\x01@\x81@",
            b"\x0f\x0d\x01@",
            b"\x00\x00\x00",
            &long,
            &longer,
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

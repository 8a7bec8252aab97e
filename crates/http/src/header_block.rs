//! Tells whether a block of HTTP/2 headers can add to the connection's cache of headers (RFC 7541).

/// Whether the block is whole, and each of its fields is either taken from the cache or kept out of it.
pub fn adds_nothing(mut block: &[u8]) -> bool {
    while !block.is_empty() {
        if skip_uncached_field(&mut block).is_none() {
            return false;
        }
    }
    true
}

fn skip_uncached_field(block: &mut &[u8]) -> Option<()> {
    match block.first()? {
        0x80.. => integer(block, 0x7f).map(drop),
        ..0x20 => {
            let has_new_name = integer(block, 0x0f)? == 0;
            if has_new_name {
                skip_string(block)?;
            }
            skip_string(block)
        }
        _ => None,
    }
}

fn skip_string(block: &mut &[u8]) -> Option<()> {
    let length = integer(block, 0x7f)?;
    block.split_off(..length).map(drop)
}

/// Reads a number that begins in these bits of the first byte. None that is sound takes over three more.
fn integer(block: &mut &[u8], bits: u8) -> Option<usize> {
    let mut value = usize::from(block.split_off_first()? & bits);
    if value < bits.into() {
        return Some(value);
    }
    for shift in [0, 7, 14] {
        let byte = block.split_off_first()?;
        value += usize::from(byte & 0x7f) << shift;
        if byte & 0x80 == 0 {
            return Some(value);
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn write_integer(block: &mut Vec<u8>, flags: u8, bits: u8, value: usize) {
        block.push(flags | value.min(bits.into()) as u8);
        let Some(mut rest) = value.checked_sub(bits.into()) else {
            return;
        };
        while rest >= 0x80 {
            block.push(rest as u8 | 0x80);
            rest >>= 7;
        }
        block.push(rest as u8);
    }

    #[test]
    fn a_cached_field_is_found_wherever_it_stands_and_whatever_the_strings_hold() {
        let mut rng = SmallRng::seed_from_u64(7541);
        for _ in 0..5000 {
            let (mut block, mut adds, mut ends) = (Vec::new(), false, vec![0]);
            for _ in 0..rng.random_range(1..6) {
                let kinds = [(0x80, 0x7f), (0x00, 0x0f), (0x10, 0x0f), (0x40, 0x3f)];
                let (flags, bits) = kinds[rng.random_range(0..4)];
                let index = rng.random_range(0..2) * rng.random_range(1..300);
                write_integer(&mut block, flags, bits, index);
                for _ in 0..usize::from(flags != 0x80) * (1 + usize::from(index == 0)) {
                    let length = rng.random_range(0..400);
                    write_integer(&mut block, rng.random::<u8>() & 0x80, 0x7f, length);
                    block.extend((0..length).map(|_| rng.random::<u8>()));
                }
                adds |= flags == 0x40;
                ends.extend((!adds).then_some(block.len()));
            }
            assert_eq!(adds_nothing(&block), !adds);
            let cut = rng.random_range(0..block.len());
            assert_eq!(adds_nothing(&block[..cut]), ends.contains(&cut));
        }
    }
}

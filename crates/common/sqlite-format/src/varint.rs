//! SQLite's variable-length integers.

/// Returns the value and the bytes after it. The ninth byte contributes all of its bits.
pub fn split_varint(bytes: &[u8]) -> Option<(u64, &[u8])> {
    let length = bytes.iter().take(8).take_while(|&&byte| byte >= 0x80).count() + 1;
    let (digits, remainder) = bytes.split_at_checked(length)?;
    let value = digits.iter().take(8).fold(0, |value, byte| value << 7 | u64::from(byte & 0x7f));
    Some((digits.get(8).map_or(value, |&byte| value << 8 | u64::from(byte)), remainder))
}

pub fn append_varint(bytes: &mut Vec<u8>, value: u64) {
    let has_nine_bytes = value >> 56 != 0;
    let (prefix, last_byte) =
        if has_nine_bytes { (value >> 8, value as u8) } else { (value >> 7, value as u8 & 0x7f) };
    let prefix_length = if has_nine_bytes { 8 } else { (64 - prefix.leading_zeros()).div_ceil(7) };
    bytes.extend((0..prefix_length).rev().map(|index| (prefix >> (7 * index)) as u8 | 0x80));
    bytes.push(last_byte);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decode_appended_values() {
        for value in (0..64).flat_map(|shift| [(1 << shift) - 1, 1 << shift, u64::MAX >> shift]) {
            let mut bytes = Vec::new();
            append_varint(&mut bytes, value);
            assert_eq!(split_varint(&bytes), Some((value, &[][..])));
        }
    }
}

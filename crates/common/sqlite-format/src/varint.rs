//! SQLite's variable-length integers.

/// Returns the value and the bytes after it. The ninth byte contributes all of its bits.
pub fn split_varint(bytes: &[u8]) -> Option<(u64, &[u8])> {
    let length = bytes.iter().take(8).take_while(|&&byte| byte >= 0x80).count() + 1;
    let (digits, remainder) = bytes.split_at_checked(length)?;
    let value = digits.iter().take(8).fold(0, |value, byte| value << 7 | u64::from(byte & 0x7f));
    Some((digits.get(8).map_or(value, |&byte| value << 8 | u64::from(byte)), remainder))
}

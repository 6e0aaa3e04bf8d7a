//! The data of a reply to `ListDirectory`: a sequence of `name_length: u8, is_directory: u8, name`.

/// `name` has at most 255 bytes.
pub fn encode_entry(output: &mut Vec<u8>, name: &[u8], is_directory: bool) {
    let name_length: u8 = name.len().try_into().expect("a name has at most 255 bytes");
    output.extend([name_length, is_directory.into()]);
    output.extend(name);
}

/// Removes the first entry from `input`. Returns its name, and whether it is a directory.
pub fn decode_entry<'a>(input: &mut &'a [u8]) -> Option<(&'a [u8], bool)> {
    let (&[name_length, is_directory], remainder) = input.split_first_chunk()?;
    let name;
    (name, *input) = remainder.split_at_checked(name_length.into())?;
    Some((name, is_directory != 0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decode_only_whole_entries() {
        let (entries, mut bytes) = ([(&b"base"[..], true), (&[b'x'; 255], false)], Vec::new());
        entries
            .iter()
            .for_each(|&(name, is_directory)| encode_entry(&mut bytes, name, is_directory));
        for (length, entry_count) in [(bytes.len(), 2), (bytes.len() - 1, 1), (1, 0)] {
            let mut input = &bytes[..length];
            let decoded_entries = Vec::from_iter(std::iter::from_fn(|| decode_entry(&mut input)));
            assert_eq!(decoded_entries, entries[..entry_count]);
        }
    }
}

//! Changes a copy of an executable so that the kernel maps its code and constants as huge pages. A new PostgreSQL process
//! otherwise maps and unmaps over 1,000 small ones, and changes counters that all other processes change too.
//!
//! The copy's address has nine fewer random bits, and its constants are executable, as with `ld -z noseparate-code`.

use std::mem::offset_of;

use libc::{Elf64_Ehdr, Elf64_Phdr, PF_W, PF_X, PT_LOAD};

const HUGE_PAGE_BYTES: u64 = 2 << 20;
/// Of a 64-bit, little-endian file.
const ELF_PREFIX: &[u8] = b"\x7fELF\x02\x01";

fn read_field<const N: usize>(bytes: &[u8], offset: usize) -> Option<[u8; N]> {
    bytes.get(offset..)?.first_chunk().copied()
}

/// Aligns the read-only segments, and gives them equal permissions, so that they form one mapping. Returns `None` if
/// `file` has another format.
pub fn align_segments(file: &mut [u8]) -> Option<()> {
    file.strip_prefix(ELF_PREFIX)?;
    let start = u64::from_le_bytes(read_field(file, offset_of!(Elf64_Ehdr, e_phoff))?);
    let count = u16::from_le_bytes(read_field(file, offset_of!(Elf64_Ehdr, e_phnum))?);
    let headers = file.get_mut(start as usize..)?.chunks_exact_mut(size_of::<Elf64_Phdr>());
    for header in headers.take(count.into()) {
        let kind = u32::from_le_bytes(read_field(header, offset_of!(Elf64_Phdr, p_type))?);
        let flags = u32::from_le_bytes(read_field(header, offset_of!(Elf64_Phdr, p_flags))?);
        if kind == PT_LOAD && flags & PF_W == 0 {
            header[offset_of!(Elf64_Phdr, p_flags)..][..4]
                .copy_from_slice(&(flags | PF_X).to_le_bytes());
            header[offset_of!(Elf64_Phdr, p_align)..]
                .copy_from_slice(&HUGE_PAGE_BYTES.to_le_bytes());
        }
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use std::{fs, os::unix::fs::PermissionsExt, process::Command};

    use super::*;

    #[test]
    fn load_a_copy_at_the_address_of_a_huge_page() {
        let mut file = fs::read("/bin/cat").unwrap();
        align_segments(&mut file).unwrap();
        let directory = tempfile::TempDir::new().unwrap();
        let [source_path, path] = ["source", "cat"].map(|name| directory.path().join(name));
        fs::write(&source_path, file).unwrap();
        fs::set_permissions(&source_path, fs::Permissions::from_mode(0o755)).unwrap();
        // Another test's child could inherit a descriptor for writing, which would refuse the execution.
        assert!(Command::new("cp").args([&source_path, &path]).status().unwrap().success());
        let output = Command::new(path).arg("/proc/self/maps").output().unwrap();
        let maps = String::from_utf8(output.stdout).unwrap();
        let mappings = Vec::from_iter(maps.lines().filter(|line| line.ends_with("/cat")));
        let address = u64::from_str_radix(mappings[0].split('-').next().unwrap(), 16).unwrap();
        assert_eq!(address % HUGE_PAGE_BYTES, 0, "{maps}");
        assert!(mappings[0].contains(" r-xp ") && !maps.contains(" rwxp "), "{maps}");
        assert_eq!(align_segments(&mut b"#!/bin/sh".to_owned()), None);
    }
}

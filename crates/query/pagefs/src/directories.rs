//! Directories are hash tables, so a lookup reads one page however many entries there are.
//!
//! Format: a file of 0 or `2^k` pages. The top `k` bits of a name's 62-bit hash (CRC-64/NVME, shifted
//! right by 2) select its page. A page is a sequence of `name_length: u8, is_directory: u8, inode: u32,
//! hash: u64, name`, ended by a `name_length` of 0 or by the end of the page. The top 6 bits of `inode`
//! are the domain. No two entries have the same hash.

use std::iter;

use bytes::{Buf, BufMut, Bytes};
use crc_fast::CrcAlgorithm;

use crate::{
    Domain, FileError, FileResult, InodeId, Transaction,
    dirty_pages::ZERO_PAGE,
    error::ensure_valid,
    format::{Inode, Kind, MAX_NAME_BYTES, PAGE_BYTES, PAGE_SIZE},
};

pub(crate) const HASH_BITS: u32 = 62;
const ENTRY_HEADER_BYTES: usize = 14;
/// Holds about a million entries, and bounds the work of doubling a directory.
const MAX_BUCKET_COUNT: u32 = 4096;

#[derive(Clone, Debug)]
pub struct DirectoryEntry {
    pub name: Bytes,
    pub inode_id: InodeId,
    pub is_directory: bool,
    /// A listing from this position continues after the entry, whatever has changed meanwhile.
    pub next_position: u64,
}

#[derive(Clone, Copy)]
struct StoredEntry<'a> {
    name: &'a [u8],
    is_directory: bool,
    inode_id: InodeId,
    hash: u64,
}

fn compute_hash(name: &[u8]) -> u64 {
    crc_fast::checksum(CrcAlgorithm::Crc64Nvme, name) >> (u64::BITS - HASH_BITS)
}

fn get_bucket_index(hash: u64, bucket_count: u32) -> u32 {
    (hash >> (HASH_BITS - bucket_count.max(1).ilog2())) as u32
}

/// Removes the first entry from `page`. Returns `None` at the end of its entries.
fn decode_entry<'a>(page: &mut &'a [u8]) -> FileResult<Option<StoredEntry<'a>>> {
    let Some(&name_length @ 1..) = page.first() else { return Ok(None) };
    let entry_bytes = ENTRY_HEADER_BYTES + usize::from(name_length);
    ensure_valid!(entry_bytes <= page.len(), "a directory entry exceeds its page");
    let (mut header, name) = page[1..entry_bytes].split_at(ENTRY_HEADER_BYTES - 1);
    let (is_directory, bits, hash) =
        (header.get_u8() != 0, header.get_u32_le(), header.get_u64_le());
    let Some(inode_id) = InodeId::from_bits(bits).filter(|_| hash >> HASH_BITS == 0) else {
        return Err(FileError::Corrupt(format!("an entry has inode={bits} and hash={hash}")));
    };
    *page = &page[entry_bytes..];
    Ok(Some(StoredEntry { name, is_directory, inode_id, hash }))
}

fn decode_bucket(mut page: &[u8]) -> FileResult<Vec<StoredEntry<'_>>> {
    iter::from_fn(|| decode_entry(&mut page).transpose()).collect()
}

/// Returns `None` if the entries do not fit a page.
fn encode_bucket(entries: &[StoredEntry<'_>]) -> Option<Bytes> {
    let mut page = Vec::with_capacity(PAGE_SIZE);
    for entry in entries {
        page.put_slice(&[entry.name.len() as u8, entry.is_directory.into()]);
        page.put_u32_le(entry.inode_id.to_bits());
        page.put_u64_le(entry.hash);
        page.put_slice(entry.name);
    }
    page.put_bytes(0, PAGE_SIZE.checked_sub(page.len())?);
    Some(page.into())
}

impl Transaction<'_> {
    pub(crate) fn read_directory_inode(&self, id: InodeId) -> FileResult<Inode> {
        let inode = self.read_inode(id)?;
        match inode.kind {
            Kind::Directory => {}
            Kind::File => return Err(FileError::NotDirectory),
            Kind::Free => return Err(FileError::NotFound),
        }
        let bucket_count = inode.get_page_count();
        ensure_valid!(
            bucket_count.count_ones() <= 1 && bucket_count <= MAX_BUCKET_COUNT,
            "directory {id:?} has bucket_count={bucket_count}"
        );
        Ok(inode)
    }

    /// Returns the index and the page of the bucket for `hash`.
    fn read_bucket(&self, inode: &Inode, hash: u64) -> FileResult<(u32, Bytes)> {
        let bucket_index = get_bucket_index(hash, inode.get_page_count());
        Ok((bucket_index, self.read_file_page(inode, bucket_index)?))
    }

    fn write_bucket(
        &mut self,
        domain: Domain,
        inode: &mut Inode,
        bucket_index: u32,
        page: Bytes,
    ) -> FileResult<()> {
        let page_number = self.allocate_page(domain, inode, bucket_index)?;
        self.write_page(page_number, page);
        Ok(())
    }

    pub(crate) fn find_entry(&self, id: InodeId, name: &[u8]) -> FileResult<Option<InodeId>> {
        let hash = compute_hash(name);
        let (_, page) = self.read_bucket(&self.read_directory_inode(id)?, hash)?;
        let mut remainder = &page[..];
        // A page has hundreds of entries, so only the one with the hash is decoded.
        while let Some(header @ [1..=u8::MAX, ..]) = remainder.first_chunk::<ENTRY_HEADER_BYTES>()
            && !header.ends_with(&hash.to_le_bytes())
            && let Some(rest) = remainder.get(ENTRY_HEADER_BYTES + usize::from(header[0])..)
        {
            remainder = rest;
        }
        Ok(decode_entry(&mut remainder)?.filter(|it| it.name == name).map(|it| it.inode_id))
    }

    pub(crate) fn insert_entry(
        &mut self,
        id: InodeId,
        name: &[u8],
        inode_id: InodeId,
        is_directory: bool,
    ) -> FileResult<()> {
        assert!(!name.is_empty(), "a directory entry needs a name");
        if name.len() > MAX_NAME_BYTES {
            return Err(FileError::NameTooLong);
        }
        let (mut inode, hash) = (self.read_directory_inode(id)?, compute_hash(name));
        loop {
            let (bucket_index, page) = self.read_bucket(&inode, hash)?;
            let mut entries = decode_bucket(&page)?;
            if entries.iter().any(|entry| entry.hash == hash) {
                return Err(FileError::AlreadyExists);
            }
            entries.push(StoredEntry { name, is_directory, inode_id, hash });
            if let Some(page) = encode_bucket(&entries).filter(|_| inode.size > 0) {
                self.write_bucket(id.domain, &mut inode, bucket_index, page)?;
                inode.link = inode.link.saturating_add(1);
                return self.write_inode(id, &inode);
            }
            self.double_directory(id.domain, &mut inode)?;
        }
    }

    fn double_directory(&mut self, domain: Domain, inode: &mut Inode) -> FileResult<()> {
        let old_count = inode.get_page_count();
        let new_count = (old_count * 2).max(1);
        if new_count > MAX_BUCKET_COUNT {
            return Err(FileError::NoSpace);
        }
        let pages = self.read_pages((0..old_count).map(|index| inode.find_page(index)))?;
        self.resize_file(domain, inode, u64::from(new_count) * PAGE_BYTES)?;
        for (old_index, page) in (0..).zip(pages) {
            let halves: (Vec<_>, Vec<_>) = (decode_bucket(&page)?.into_iter())
                .partition(|entry| get_bucket_index(entry.hash, new_count).is_multiple_of(2));
            for (index, entries) in (old_index * 2..).zip([halves.0, halves.1]) {
                let page = if entries.is_empty() {
                    ZERO_PAGE.clone()
                } else {
                    encode_bucket(&entries).expect("a part of a bucket fits a page")
                };
                self.write_bucket(domain, inode, index, page)?;
            }
        }
        Ok(())
    }

    pub(crate) fn remove_entry(&mut self, id: InodeId, name: &[u8]) -> FileResult<()> {
        let mut inode = self.read_directory_inode(id)?;
        let (bucket_index, page) = self.read_bucket(&inode, compute_hash(name))?;
        let mut entries = decode_bucket(&page)?;
        let index = entries.iter().position(|entry| entry.name == name);
        entries.remove(index.ok_or(FileError::NotFound)?);
        let page = encode_bucket(&entries).expect("a part of a bucket fits a page");
        self.write_bucket(id.domain, &mut inode, bucket_index, page)?;
        inode.link = inode.link.saturating_sub(1);
        self.write_inode(id, &inode)
    }

    /// Returns the next entries whose hash is at least `position`, ascending. Empty only at the end.
    pub(crate) fn list_entries(
        &self,
        id: InodeId,
        position: u64,
    ) -> FileResult<Vec<DirectoryEntry>> {
        let inode = self.read_directory_inode(id)?;
        let bucket_count = if inode.link == 0 { 0 } else { inode.get_page_count() };
        for bucket_index in get_bucket_index(position, bucket_count)..bucket_count {
            let page = self.read_file_page(&inode, bucket_index)?;
            let mut entries = decode_bucket(&page)?;
            entries.retain(|entry| entry.hash >= position);
            entries.sort_unstable_by_key(|entry| entry.hash);
            let convert_entry = |entry: StoredEntry<'_>| DirectoryEntry {
                name: page.slice_ref(entry.name),
                inode_id: entry.inode_id,
                is_directory: entry.is_directory,
                next_position: entry.hash + 1,
            };
            if !entries.is_empty() {
                return Ok(entries.into_iter().map(convert_entry).collect());
            }
        }
        Ok(Vec::new())
    }

    pub(crate) fn list_all_entries(&self, id: InodeId) -> FileResult<Vec<DirectoryEntry>> {
        let mut entries: Vec<DirectoryEntry> = Vec::new();
        loop {
            let position = entries.last().map_or(0, |entry| entry.next_position);
            let next_entries = self.list_entries(id, position)?;
            if next_entries.is_empty() {
                return Ok(entries);
            }
            entries.extend(next_entries);
        }
    }
}

//! Gives a clone its own copy of the zygote's shared memory, at the same addresses.
//!
//! Invariant: the image is in private memory, so no clone can change what a later clone starts from.

use std::{
    fs::File,
    io,
    ops::Range,
    os::{
        fd::{AsRawFd, RawFd},
        unix::fs::{FileExt, OpenOptionsExt},
    },
    slice,
};

use libc::*;

use super::{huge_pages, predicate_locks::PredicateLockTables};
use crate::{
    bindings::*,
    global::Global,
    system::{check_result, map_memory},
};

const BLOCK_BYTES: usize = 4096;
/// The main segment, and the control segment of dynamic shared memory.
const MAPPING_COUNT: usize = 2;

/// The zygote's shared mappings.
static MAPPINGS: Global<Vec<(Mapping, File)>> = Global::new(Vec::new());

#[derive(Clone, Copy)]
pub struct Mapping {
    pub address: *mut u8,
    pub size_bytes: usize,
}

pub struct MemoryImage {
    /// Each mapping with the offsets of its blocks that are not zero.
    mappings: Vec<(Mapping, Vec<Range<usize>>)>,
    /// The concatenation of those blocks.
    content: Vec<u8>,
    predicate_lock_tables: PredicateLockTables,
}

pub fn record_mapping(mapping: Mapping, file: File) {
    let mut mappings = MAPPINGS.take();
    mappings.push((mapping, file));
    MAPPINGS.set(mappings);
}

impl Mapping {
    unsafe fn replace_pages(self, protection: c_int, flags: c_int, file: RawFd) -> io::Result<()> {
        let Self { address, size_bytes } = self;
        let result = map_memory(address.cast(), size_bytes, protection, flags | MAP_FIXED, file, 0);
        check_result("mmap", result).map(drop)
    }
}

/// Returns the first allocated range from `offset` on. Reading a hole through a mapping would allocate it.
unsafe fn find_data(file: &File, offset: usize) -> io::Result<Option<Range<usize>>> {
    let start = lseek(file.as_raw_fd(), offset as i64, SEEK_DATA);
    if start == -1 && io::Error::last_os_error().raw_os_error() == Some(ENXIO) {
        return Ok(None);
    }
    let start = check_result("SEEK_DATA", start)?;
    let end = check_result("SEEK_HOLE", lseek(file.as_raw_fd(), start, SEEK_HOLE))?;
    Ok(Some(start as usize..end as usize))
}

impl MemoryImage {
    /// Also frees the shared memory, and keeps its addresses reserved.
    pub unsafe fn capture() -> io::Result<Self> {
        // Clones would share a mapping that was not recorded.
        let mappings = <[_; MAPPING_COUNT]>::try_from(MAPPINGS.take()).map_err(|mappings| {
            let count = mappings.len();
            io::Error::other(format!("expected {MAPPING_COUNT} shared mappings, found {count}"))
        })?;
        let Mapping { address, size_bytes } = mappings[0].0;
        let predicate_lock_tables =
            PredicateLockTables::take_from_segment(slice::from_raw_parts(address, size_bytes))?;
        let mut image = Self { mappings: Vec::new(), content: Vec::new(), predicate_lock_tables };
        for (mapping, file) in mappings {
            let memory = slice::from_raw_parts(mapping.address, mapping.size_bytes);
            let (mut ranges, mut offset) = (Vec::<Range<usize>>::new(), 0);
            while let Some(data_range) = find_data(&file, offset)? {
                offset = data_range.start;
                for block in memory[data_range].chunks(BLOCK_BYTES) {
                    if *block != [0; BLOCK_BYTES][..block.len()] {
                        image.content.extend_from_slice(block);
                        match ranges.last_mut() {
                            Some(range) if range.end == offset => range.end += block.len(),
                            _ => ranges.push(offset..offset + block.len()),
                        }
                    }
                    offset += block.len();
                }
            }
            mapping.replace_pages(PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1)?;
            image.mappings.push((mapping, ranges));
        }
        Ok(image)
    }

    /// Returns an empty file without a name for each mapping. They are in the zygote's `/tmp`, so that the
    /// limit of the clone's own does not count them.
    pub fn create_files() -> io::Result<[File; MAPPING_COUNT]> {
        let create_file = || {
            File::options()
                .read(true)
                .write(true)
                .custom_flags(O_TMPFILE | O_EXCL)
                .mode(0o600)
                .open("/tmp")
        };
        Ok([create_file()?, create_file()?])
    }

    pub unsafe fn restore(self, files: [File; MAPPING_COUNT]) -> io::Result<()> {
        let mut content = &self.content[..];
        for ((mapping, ranges), file) in self.mappings.into_iter().zip(files) {
            file.set_len(mapping.size_bytes as u64)?;
            mapping.replace_pages(PROT_READ | PROT_WRITE, MAP_SHARED, file.as_raw_fd())?;
            for range in ranges {
                let blocks;
                (blocks, content) = content.split_at(range.len());
                file.write_all_at(blocks, range.start as u64)?;
            }
        }
        self.predicate_lock_tables.restore_on_access()?;
        huge_pages::use_huge_buffers();
        // At its shutdown, the server removes the control segment by this name.
        let handle = (*UsedShmemSegAddr.cast::<PGShmemHeader>()).dsm_control;
        File::create(format!("/dev/shm/PostgreSQL.{handle}")).map(drop)
    }
}

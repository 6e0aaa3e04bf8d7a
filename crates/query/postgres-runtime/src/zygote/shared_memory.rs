//! Gives a clone its own copy of the zygote's shared memory, at the same addresses.
//!
//! Invariant: the image is in private memory, so no clone can change what a later clone starts from.

use std::{
    collections::BTreeMap,
    fs::File,
    io,
    ops::Range,
    os::{
        fd::{AsRawFd, FromRawFd, RawFd},
        unix::fs::{FileExt, OpenOptionsExt},
    },
    slice,
};

use libc::*;

use super::huge_pages::{self, HUGE_PAGE_BYTES};
use crate::{
    bindings::*,
    global::Global,
    system::{check_result, map_memory},
};

const BLOCK_BYTES: usize = 4096;
/// The main segment, and the control segment of dynamic shared memory.
const MAPPING_COUNT: usize = 2;
/// With this much of the image, one huge page takes less time than the small ones.
const MIN_HUGE_PAGE_CONTENT_BYTES: usize = HUGE_PAGE_BYTES / 4;

/// The zygote's shared mappings.
static MAPPINGS: Global<Vec<(Mapping, File)>> = Global::new(Vec::new());

#[derive(Clone, Copy)]
pub struct Mapping {
    pub address: *mut u8,
    pub size_bytes: usize,
}

pub struct MemoryImage {
    mappings: Vec<CapturedMapping>,
    /// The concatenation of the mappings' `ranges`.
    content: &'static mut [u8],
}

struct CapturedMapping {
    mapping: Mapping,
    /// The offsets of its blocks that are not zero.
    ranges: Vec<Range<usize>>,
    huge_page_indexes: Vec<usize>,
}

pub unsafe fn create_memory_file(size_bytes: usize) -> io::Result<File> {
    let descriptor = check_result("memfd_create", memfd_create(c"postgres".as_ptr(), 0))?;
    let file = File::from_raw_fd(descriptor);
    file.set_len(size_bytes as u64).map(|()| file)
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

impl CapturedMapping {
    unsafe fn find_content(mapping: Mapping, file: &File) -> io::Result<Self> {
        let memory = slice::from_raw_parts(mapping.address, mapping.size_bytes);
        let (mut ranges, mut offset) = (Vec::<Range<usize>>::new(), 0);
        // By the index of a huge page.
        let mut content_bytes = BTreeMap::<usize, usize>::new();
        while let Some(data_range) = find_data(file, offset)? {
            offset = data_range.start;
            for block in memory[data_range].chunks(BLOCK_BYTES) {
                if *block != [0; BLOCK_BYTES][..block.len()] {
                    *content_bytes.entry(offset / HUGE_PAGE_BYTES).or_default() += block.len();
                    match ranges.last_mut() {
                        Some(range) if range.end == offset => range.end += block.len(),
                        _ => ranges.push(offset..offset + block.len()),
                    }
                }
                offset += block.len();
            }
        }
        // The server uses its buffers in order, so each instance fills most of their first huge page.
        if memory.as_ptr_range().contains(&BufferBlocks.cast_const().cast()) {
            let offset = BufferBlocks.addr() - mapping.address.addr() + HUGE_PAGE_BYTES / 2;
            content_bytes.insert(offset / HUGE_PAGE_BYTES, HUGE_PAGE_BYTES);
        }
        content_bytes.retain(|_, size_bytes| *size_bytes >= MIN_HUGE_PAGE_CONTENT_BYTES);
        Ok(Self { mapping, ranges, huge_page_indexes: content_bytes.into_keys().collect() })
    }
}

impl MemoryImage {
    /// Also frees the shared memory, and keeps its addresses reserved.
    pub unsafe fn capture() -> io::Result<Self> {
        let mappings = MAPPINGS.take().into_iter();
        let mappings =
            mappings.map(|(mapping, file)| CapturedMapping::find_content(mapping, &file));
        let mappings = mappings.collect::<io::Result<Vec<_>>>()?;
        // Clones would share a mapping that was not recorded.
        if mappings.len() != MAPPING_COUNT {
            let count = mappings.len();
            let message = format!("expected {MAPPING_COUNT} shared mappings, found {count}");
            return Err(io::Error::other(message));
        }
        let size_bytes = mappings.iter().flat_map(|it| &it.ranges).map(Range::len).sum();
        let content = huge_pages::allocate_memory(size_bytes)?;
        let mut unwritten_content = &mut *content;
        for CapturedMapping { mapping, ranges, .. } in &mappings {
            let memory = slice::from_raw_parts(mapping.address, mapping.size_bytes);
            for range in ranges {
                io::Write::write_all(&mut unwritten_content, &memory[range.clone()])?;
            }
            mapping.replace_pages(PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1)?;
        }
        Ok(Self { mappings, content })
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
        for (captured, file) in self.mappings.into_iter().zip(files) {
            let CapturedMapping { mapping, ranges, huge_page_indexes } = captured;
            file.set_len(mapping.size_bytes as u64)?;
            mapping.replace_pages(PROT_READ | PROT_WRITE, MAP_SHARED, file.as_raw_fd())?;
            for index in huge_page_indexes {
                huge_pages::allocate_shared_page(mapping.address.add(index * HUGE_PAGE_BYTES));
            }
            for range in ranges {
                let blocks;
                (blocks, content) = content.split_at(range.len());
                file.write_all_at(blocks, range.start as u64)?;
            }
        }
        check_result("munmap", munmap(self.content.as_mut_ptr().cast(), self.content.len()))?;
        replace_system_v_segment()
    }
}

/// The segment has only a header. The server removes it by its ID, which is equal for the first segment
/// of every IPC namespace.
unsafe fn replace_system_v_segment() -> io::Result<()> {
    let address = UsedShmemSegAddr.cast::<PGShmemHeader>();
    let header = address.read();
    let id = check_result("shmget", shmget(IPC_PRIVATE, size_of_val(&header), 0o600))?;
    check_result("shmat", shmat(id, address.cast(), SHM_REMAP) as isize)?;
    address.write(header);
    // At its shutdown, the server removes the control segment by this name.
    File::create(format!("/dev/shm/PostgreSQL.{}", header.dsm_control)).map(drop)
}

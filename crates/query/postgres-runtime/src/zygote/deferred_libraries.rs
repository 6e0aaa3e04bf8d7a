//! Unmaps the libraries that an instance rarely calls, and maps them again when a process first accesses one. They have
//! about 180 of a process's 250 mappings, and `fork` and `exit` insert each into a machine-wide tree or remove it.
//!
//! Invariant: a library returns at its address, with the code and data that it had in the zygote. The process has only
//! one thread then, because `dlopen` of an extension reads the name of each library. No pointer into a library reaches
//! a system call before its code has run, so no call fails instead of raising `SIGSEGV`.

use std::{
    ffi::{CStr, OsStr},
    fs::File,
    io, mem,
    ops::Range,
    os::{
        fd::{AsRawFd, IntoRawFd, RawFd},
        unix::{ffi::OsStrExt, fs::FileExt},
    },
    slice,
};

use libc::*;

use crate::{
    global::Global,
    memory_budget::run_beyond_soft_limit,
    system::{check_result, create_memory_file, find_original, map_memory},
};

/// Nearly every instance calls one of these functions, so their libraries stay.
const USED_FUNCTION_NAMES: [&CStr; 3] = [c"gnu_get_libc_version", c"pow", c"LZ4_compress_default"];

/// Empty once the libraries are mapped.
static DEFERRED_MAPPINGS: Global<&[Mapping]> = Global::new(&[]);
static FORK_HANDLER_ADDRESSES: Global<Vec<usize>> = Global::new(Vec::new());

struct LoadedObject {
    path: &'static CStr,
    base_address: usize,
    headers: &'static [Elf64_Phdr],
}

struct Mapping {
    addresses: Range<usize>,
    protection: c_int,
    /// It stays open, so that an upgrade of the library does not affect this zygote.
    file: RawFd,
    offset: u64,
}

/// `pthread_atfork` calls it. Each `fork` runs the handlers, so their libraries stay.
#[unsafe(no_mangle)]
unsafe extern "C" fn __register_atfork(
    prepare: usize,
    parent: usize,
    child: usize,
    object: usize,
) -> c_int {
    type Signature = unsafe extern "C" fn(usize, usize, usize, usize) -> c_int;
    let mut addresses = FORK_HANDLER_ADDRESSES.take();
    addresses.extend([prepare, parent, child]);
    FORK_HANDLER_ADDRESSES.set(addresses);
    find_original!(c"__register_atfork", Signature)(prepare, parent, child, object)
}

/// Each postmaster calls it. A sandbox has no service manager.
#[unsafe(no_mangle)]
extern "C" fn sd_notify(_unsets_environment: c_int, _state: *const c_char) -> c_int {
    0
}

/// Runs in the zygote, once it handles faults.
pub unsafe fn unmap_libraries() -> io::Result<()> {
    let mut used_addresses = FORK_HANDLER_ADDRESSES.take();
    used_addresses.extend([AT_ENTRY, AT_BASE, AT_SYSINFO_EHDR].map(|it| getauxval(it) as usize));
    used_addresses.extend(USED_FUNCTION_NAMES.map(|it| dlsym(RTLD_DEFAULT, it.as_ptr()).addr()));
    let (data_file, mut mappings) = (create_memory_file(0)?, Vec::new());
    for object in list_loaded_objects() {
        let mut segments = object.list_segments(PT_LOAD);
        if !object.is_server_module()
            && !segments.any(|(range, _)| used_addresses.iter().any(|it| range.contains(it)))
        {
            object.add_mappings(&data_file, &mut mappings)?;
        }
    }
    if !mappings.is_empty() {
        mem::forget(data_file);
    }
    for Mapping { addresses, .. } in &mappings {
        // The kernel merges adjacent ones.
        let flags = MAP_PRIVATE | MAP_FIXED | MAP_ANONYMOUS;
        check_result(
            "mmap",
            map_memory(addresses.start as _, addresses.len(), PROT_NONE, flags, -1, 0),
        )?;
    }
    DEFERRED_MAPPINGS.set(mappings.leak());
    Ok(())
}

/// Runs in the handler of `SIGSEGV`. Returns whether `address` has become accessible.
pub unsafe fn map_libraries(address: usize) -> bool {
    let map_file = |Mapping { addresses, protection, file, offset }: &Mapping| {
        let (start, flags) = (addresses.start as _, MAP_PRIVATE | MAP_FIXED);
        map_memory(start, addresses.len(), *protection, flags, *file, *offset as i64) != -1
    };
    DEFERRED_MAPPINGS.get().iter().any(|it| it.addresses.contains(&address))
        && run_beyond_soft_limit(|| DEFERRED_MAPPINGS.take().iter().all(map_file))
}

unsafe fn list_loaded_objects() -> Vec<LoadedObject> {
    unsafe extern "C" fn add_object(info: *mut dl_phdr_info, _: usize, list: *mut c_void) -> c_int {
        let info = &*info;
        (*list.cast::<Vec<LoadedObject>>()).push(LoadedObject {
            path: CStr::from_ptr(info.dlpi_name),
            base_address: info.dlpi_addr as usize,
            headers: slice::from_raw_parts(info.dlpi_phdr, info.dlpi_phnum.into()),
        });
        0
    }
    let mut objects = Vec::new();
    dl_iterate_phdr(Some(add_object), (&raw mut objects).cast());
    objects
}

unsafe fn round_to_page_start(address: usize) -> usize {
    address - address % getauxval(AT_PAGESZ) as usize
}

unsafe fn get_page_bytes<'a>(addresses: &Range<usize>) -> &'a [u8] {
    let start = round_to_page_start(addresses.start);
    let end = addresses.end.next_multiple_of(getauxval(AT_PAGESZ) as usize);
    slice::from_raw_parts(start as *const u8, end - start)
}

impl LoadedObject {
    fn list_segments(&self, kind: u32) -> impl Iterator<Item = (Range<usize>, &Elf64_Phdr)> {
        self.headers.iter().filter(move |header| header.p_type == kind).map(|header| {
            let start = self.base_address + header.p_vaddr as usize;
            (start..start + header.p_memsz as usize, header)
        })
    }

    /// That is this library, or a preloaded extension. Each statement runs their hooks.
    unsafe fn is_server_module(&self) -> bool {
        let handle = dlopen(self.path.as_ptr(), RTLD_NOW | RTLD_NOLOAD);
        !handle.is_null() && !dlsym(handle, c"Pg_magic_func".as_ptr()).is_null()
    }

    /// Fails if the file has been replaced since it was loaded. Its notes include the build ID.
    unsafe fn open_file(&self) -> io::Result<RawFd> {
        let file = File::open(OsStr::from_bytes(self.path.to_bytes()))?;
        for (range, header) in self.list_segments(PT_NOTE) {
            let mut bytes = vec![0; range.len()];
            file.read_exact_at(&mut bytes, header.p_offset)?;
            if bytes != slice::from_raw_parts(range.start as *const u8, range.len()) {
                return Err(io::Error::other(format!("{:?} has been replaced", self.path)));
            }
        }
        Ok(file.into_raw_fd())
    }

    /// Copies the relocated data to the end of `data_file`. A later mapping overrides an earlier one.
    unsafe fn add_mappings(&self, data_file: &File, mappings: &mut Vec<Mapping>) -> io::Result<()> {
        let library_file = self.open_file()?;
        for (range, header) in self.list_segments(PT_LOAD) {
            let pages = get_page_bytes(&range);
            let addresses = pages.as_ptr().addr()..pages.as_ptr().addr() + pages.len();
            if header.p_flags & PF_W == 0 {
                let protection = PROT_READ | if header.p_flags & PF_X == 0 { 0 } else { PROT_EXEC };
                let offset = round_to_page_start(header.p_offset as usize) as u64;
                mappings.push(Mapping { addresses, protection, file: library_file, offset });
                continue;
            }
            let (file, offset, start) =
                (data_file.as_raw_fd(), data_file.metadata()?.len(), addresses.start);
            data_file.write_all_at(pages, offset)?;
            mappings.push(Mapping { addresses, protection: PROT_READ | PROT_WRITE, file, offset });
            // The loader had protected these pages after their relocation.
            for (relocated, _) in self.list_segments(PT_GNU_RELRO) {
                let addresses =
                    round_to_page_start(relocated.start)..round_to_page_start(relocated.end);
                if range.contains(&relocated.start) && !addresses.is_empty() {
                    let offset = offset + (addresses.start - start) as u64;
                    mappings.push(Mapping { addresses, protection: PROT_READ, file, offset });
                }
            }
        }
        Ok(())
    }
}

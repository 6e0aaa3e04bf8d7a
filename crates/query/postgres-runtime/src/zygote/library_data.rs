//! Replaces the relocated data of a zygote's libraries with a private mapping of a copy. Until a process writes to such
//! a mapping, `fork` neither copies its page table entries nor links it to the parent's anonymous memory. That halves
//! the cost of each `fork` and `exit`, because most of the server's 40 libraries never run.

use std::{
    fs::File,
    io,
    ops::Range,
    os::{fd::AsRawFd, unix::fs::FileExt},
    slice,
};

use libc::*;

use crate::system::{check_result, create_memory_file, map_memory};

struct LoadedObject {
    base_address: usize,
    headers: &'static [Elf64_Phdr],
}

pub unsafe fn remap_library_data() -> io::Result<()> {
    // Every process uses the data of the executable, of libc, of the loader and of this library.
    let used_addresses = [
        getauxval(AT_ENTRY) as usize,
        gnu_get_libc_version().addr(),
        getauxval(AT_BASE) as usize,
        c"".as_ptr().addr(),
    ];
    let file = create_memory_file(0)?;
    for object in list_loaded_objects() {
        let mut segments = object.list_segments(|header| header.p_type == PT_LOAD);
        if !segments.any(|range| used_addresses.iter().any(|address| range.contains(address))) {
            object.move_data_to_file(&file)?;
        }
    }
    Ok(())
}

unsafe fn list_loaded_objects() -> Vec<LoadedObject> {
    unsafe extern "C" fn add_object(info: *mut dl_phdr_info, _: usize, list: *mut c_void) -> c_int {
        let info = &*info;
        (*list.cast::<Vec<LoadedObject>>()).push(LoadedObject {
            base_address: info.dlpi_addr as usize,
            headers: slice::from_raw_parts(info.dlpi_phdr, info.dlpi_phnum.into()),
        });
        0
    }
    let mut objects = Vec::new();
    dl_iterate_phdr(Some(add_object), (&raw mut objects).cast());
    objects
}

impl LoadedObject {
    fn list_segments(
        &self,
        filter: fn(&&Elf64_Phdr) -> bool,
    ) -> impl Iterator<Item = Range<usize>> {
        self.headers.iter().filter(filter).map(|header| {
            let start = self.base_address + header.p_vaddr as usize;
            start..start + header.p_memsz as usize
        })
    }

    unsafe fn move_data_to_file(&self, file: &File) -> io::Result<()> {
        let page_bytes = getauxval(AT_PAGESZ) as usize;
        let round_down = |address: usize| address - address % page_bytes;
        for range in self.list_segments(|it| (it.p_type, it.p_flags) == (PT_LOAD, PF_R | PF_W)) {
            let (start, offset) = (round_down(range.start), file.metadata()?.len());
            let size_bytes = range.end.next_multiple_of(page_bytes) - start;
            file.write_all_at(slice::from_raw_parts(start as *const u8, size_bytes), offset)?;
            let (protection, flags) = (PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_FIXED);
            let result = map_memory(
                start as _,
                size_bytes,
                protection,
                flags,
                file.as_raw_fd(),
                offset as i64,
            );
            check_result("mmap", result)?;
        }
        // The loader had protected these pages after their relocation.
        for range in self.list_segments(|it| it.p_type == PT_GNU_RELRO) {
            let (start, end) = (round_down(range.start), round_down(range.end));
            check_result("mprotect", mprotect(start as _, end - start, PROT_READ))?;
        }
        Ok(())
    }
}

//! Prints the versions of the libraries that define the order of text, as this process has loaded
//! them. `collations.rs` of `pagefork-postgres` reads the line.

use std::ffi::{CStr, c_int, c_void};

use libc::dl_phdr_info;

/// The file name ends in ICU's major version, with which its collations change.
unsafe extern "C" fn find_icu_name(
    object: *mut dl_phdr_info,
    _: usize,
    result: *mut c_void,
) -> c_int {
    let path = CStr::from_ptr((*object).dlpi_name).to_string_lossy();
    let Some(index) = path.find("libicui18n") else { return 0 };
    *result.cast::<String>() = path[index..].to_owned();
    1
}

pub unsafe fn print_library_versions() {
    let libc_version = CStr::from_ptr(libc::gnu_get_libc_version()).to_string_lossy();
    let mut icu_name = String::from("no ICU");
    libc::dl_iterate_phdr(Some(find_icu_name), (&raw mut icu_name).cast());
    let line = format!("collation libraries: glibc {libc_version}, {icu_name}\n");
    eprint!("{line}");
}

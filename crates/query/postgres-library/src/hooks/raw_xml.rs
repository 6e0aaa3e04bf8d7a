//! Lets an export read each `xml` value as it is stored. `xml_out` drops a default declaration and a leading
//! newline, whereas `xml_in` stores its input unchanged.
//!
//! `pg_dump` has no option for that, and no hook covers a built-in output function. But `COPY`, domains, arrays and
//! records all get that function's address from `fmgr_builtins`, so the library replaces it there.
//!
//! Invariant: the postmaster replaces the address before it forks, so no process has an `FmgrInfo` with the original.

use std::{io, ptr, slice};

use libc::{AT_PAGESZ, PROT_READ, PROT_WRITE, getauxval, mprotect};

use crate::{
    bindings::*,
    global::Global,
    server::{encode_sqlstate, raise_error},
    system::check_result,
};

static IS_OUTPUT_RAW: Global<bool> = Global::new(false);

pub unsafe fn install_output_function() {
    DefineCustomBoolVariable(
        c"pagefork.raw_xml".as_ptr(),
        c"Whether the output of an xml value is its stored text.".as_ptr(),
        ptr::null(),
        IS_OUTPUT_RAW.as_ptr(),
        false,
        PGC_USERSET,
        GUC_NO_SHOW_ALL as _,
        None,
        None,
        None,
    );
    if let Err(error) = replace_output_function() {
        raise_error(encode_sqlstate(b"58000"), format_args!("cannot replace xml_out: {error}"));
    }
}

unsafe fn replace_output_function() -> io::Result<()> {
    let entries = (&raw const fmgr_builtins).cast::<FmgrBuiltin>().cast_mut();
    let index = slice::from_raw_parts(entries, fmgr_nbuiltins as usize)
        .iter()
        .position(|entry| entry.foid == F_XML_OUT)
        .ok_or_else(|| io::Error::other("fmgr_builtins has no entry for F_XML_OUT"))?;
    let function = &raw mut (*entries.add(index)).func;
    // The dynamic linker makes the table read-only after its relocation. The mapping is private.
    let page_bytes = getauxval(AT_PAGESZ) as usize;
    let page = function.map_addr(|address| address - address % page_bytes).cast();
    check_result("mprotect", mprotect(page, page_bytes, PROT_READ | PROT_WRITE))?;
    function.write_volatile(Some(format_xml));
    check_result("mprotect", mprotect(page, page_bytes, PROT_READ)).map(drop)
}

/// `xml` has the representation of `text`.
unsafe extern "C" fn format_xml(call: FunctionCallInfo) -> Datum {
    if IS_OUTPUT_RAW.get() { textout(call) } else { xml_out(call) }
}

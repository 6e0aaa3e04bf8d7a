//! Lets an export read each `xml` value as it is stored. `xml_out` drops a default declaration and a leading
//! newline, whereas `xml_in` stores its input unchanged.
//!
//! `pg_dump` has no option for that, and no hook covers a built-in output function. But `COPY`, arrays and records all
//! find that function in this process's cache of `pg_type`, so a statement replaces it there with that of `text`.
//!
//! Invariant: a statement pins each entry that it changes, and restores it, also if it fails.

use std::{
    ffi::{CStr, c_char},
    ptr,
};

use crate::{bindings::*, global::Global, server::run_with_error_handler};

static TYPE_IDS: Global<*mut c_char> = Global::new(ptr::null_mut());
/// The entries that the running statements have changed, outermost first.
static CHANGED_ENTRIES: Global<Vec<HeapTuple>> = Global::new(Vec::new());

pub unsafe fn define_setting() {
    DefineCustomStringVariable(
        c"pagefork.raw_xml_types".as_ptr(),
        c"The OIDs of xml and its domains, separated by commas, whose output is their stored text."
            .as_ptr(),
        ptr::null(),
        TYPE_IDS.as_ptr(),
        c"".as_ptr(),
        PGC_USERSET,
        GUC_NO_SHOW_ALL as _,
        None,
        None,
        None,
    );
}

unsafe fn get_output_function(entry: HeapTuple) -> *mut Oid {
    let header = (*entry).t_data;
    &raw mut (*header.byte_add((*header).t_hoff.into()).cast::<FormData_pg_type>()).typoutput
}

/// `execute` must not end the transaction.
pub unsafe fn run_statement(execute: impl Fn() + Copy) {
    let type_ids = CStr::from_ptr(TYPE_IDS.get()).to_str().unwrap_or_default();
    if type_ids.is_empty() {
        return execute();
    }
    let entries = CHANGED_ENTRIES.as_ptr();
    let outer_count = (*entries).len();
    let change_and_execute = move || {
        for type_id in type_ids.split(',').flat_map(str::parse::<Oid>) {
            let entry = SearchSysCache1(TYPEOID as _, type_id as _);
            if !entry.is_null() && *get_output_function(entry) == F_XML_OUT {
                *get_output_function(entry) = F_TEXTOUT;
                (*entries).push(entry);
            } else if !entry.is_null() {
                ReleaseSysCache(entry);
            }
        }
        execute();
    };
    // After an error, the abort releases the pins.
    let restore_entries = move |must_release: bool| {
        while (*entries).len() > outer_count
            && let Some(entry) = (*entries).pop()
        {
            *get_output_function(entry) = F_XML_OUT;
            if must_release {
                ReleaseSysCache(entry);
            }
        }
    };
    run_with_error_handler(change_and_execute, move || restore_entries(false));
    restore_entries(true);
}

//! The shared library that the postmaster preloads, so that every process of an instance has it.
//! This crate has the rules that use the server's hooks, and links `pagefork-postgres-runtime`. The safety
//! contract is that of `pagefork-postgres-bindings`.

// `cargo test --lib` ignores `test = false`, and a test executable lacks the server's symbols.
#![cfg(not(test))]
#![allow(unsafe_op_in_unsafe_fn, non_upper_case_globals)]
// A declaration can have different types in different major versions.
#![allow(clippy::unnecessary_cast)]

mod hooks;
mod recovery;

use std::mem;

use pagefork_postgres_bindings::{bindings, global, server};
use pagefork_postgres_runtime::{
    READ_CALLBACK, background_processes, collation_probe, memory_budget, node, node_calls, system,
};

use crate::bindings::*;

/// The server compares the result with its own block before it calls anything else.
#[unsafe(no_mangle)]
unsafe extern "C" fn Pg_magic_func() -> *const Pg_magic_struct {
    let block: &mut Pg_magic_struct = Box::leak(Box::new(mem::zeroed()));
    block.len = size_of::<Pg_magic_struct>() as _;
    let fields = cfg_select! {
        any(feature = "postgres15", feature = "postgres16", feature = "postgres17") => &mut *block,
        _ => &mut block.abi_fields,
    };
    fields.version = (PG_MAJORVERSION_NUM * 100) as _;
    fields.funcmaxargs = FUNC_MAX_ARGS as _;
    fields.indexmaxkeys = INDEX_MAX_KEYS as _;
    fields.namedatalen = NAMEDATALEN as _;
    fields.float8byval = 1;
    FMGR_ABI_EXTRA.as_ptr().copy_to(fields.abi_extra.as_mut_ptr(), FMGR_ABI_EXTRA.count_bytes());
    block
}

#[unsafe(no_mangle)]
unsafe extern "C" fn _PG_init() {
    collation_probe::print_library_versions();
    hooks::install_hooks();
    recovery::install_callbacks();
}

//! The versions of SQLite that may load the extension, and the indexes that each may use.

use std::{
    ffi::{CStr, c_char, c_int, c_void},
    ptr,
};

use pagefork_test_support::{assert_contains, capture_output};
use rusqlite::ffi;
use tokio::process::Command;

use crate::extension::{
    drivers::{PYTHON_PATH, create_command},
    fixture::*,
};

async fn run_scenario(name: &str, library_directory: &str) {
    let fixture = Fixture::start().await;
    let mut command = create_command(&fixture, PYTHON_PATH, &["extension_indexes.py", name]).await;
    command.env("LD_LIBRARY_PATH", library_directory);
    capture_output(&mut command).await.unwrap_or_else(|output| panic!("{output}"));
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn allow_only_portable_indexes_in_system_library() {
    run_scenario("use_expression_indexes", "").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn refuse_updates_of_indexed_computed_values_in_system_library() {
    run_scenario("update_rows_with_computed_values", "").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn refuse_writes_outside_a_dependent_partial_index_in_system_library() {
    run_scenario("write_rows_outside_partial_index", "").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn read_a_part_of_a_page_beside_a_refused_index() {
    run_scenario("read_part_of_page", "").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn refuse_full_text_writes_in_system_library() {
    run_scenario("write_full_text_tables", "").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn allow_every_index_in_shipped_library() {
    let directory = tempfile::tempdir().unwrap();
    let script_path =
        concat!(env!("CARGO_MANIFEST_DIR"), "/../../../scripts/build-sqlite-library.sh");
    let output = Command::new(script_path).arg(directory.path()).env("CFLAGS", "-O0").output();
    let output = output.await.unwrap();
    assert!(output.status.success(), "{output:?}");
    for name in [
        "move_index_pages",
        "use_expression_indexes",
        "write_full_text_tables",
        "update_rows_with_computed_values",
        "write_rows_outside_partial_index",
    ] {
        run_scenario(name, directory.path().to_str().unwrap()).await;
    }
}

/// The mock's API table ends at `sqlite3_mprintf`, and has only that function and the version.
#[test]
fn refuse_to_load_into_earlier_library() {
    extern "C" fn get_version_number() -> c_int {
        3_040_000
    }
    let mut api = [ptr::null::<c_void>(); 70];
    (api[67], api[69]) = (get_version_number as _, ffi::sqlite3_mprintf as _);
    let mut message = ptr::null_mut::<c_char>();
    // SAFETY: the entry point uses no other entry for this version, and returns a C string.
    unsafe {
        let code = pagefork::sqlite3_pagefork_init(ptr::null_mut(), &mut message, api.as_ptr());
        assert_eq!(code, ffi::SQLITE_ERROR);
        assert_contains(CStr::from_ptr(message).to_str().unwrap(), "3.40.1 or later");
        ffi::sqlite3_free(message.cast());
    }
}

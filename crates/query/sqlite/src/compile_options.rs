//! Refuses a build of SQLite in which a call cannot safely suspend and resume on another thread.

use std::ffi::CStr;

use pagefork_types::{Result, ensure};

/// Each option, and what a suspension inside the allocator or the page cache would then violate.
const UNSUPPORTED_OPTIONS: [(&CStr, &str); 3] = [
    (c"THREADSAFE=0", "its global state has no mutexes"),
    (c"MUTEX_NOOP", "its global state has no mutexes"),
    (c"ENABLE_MEMORY_MANAGEMENT", "all connections share one page cache and its mutex"),
];

/// `is_used` is `sqlite3_compileoption_used`.
pub(crate) fn check_compile_options(is_used: impl Fn(&CStr) -> bool) -> Result<()> {
    for (option, consequence) in UNSUPPORTED_OPTIONS {
        ensure!(
            !is_used(option),
            Internal,
            "SQLite was compiled with SQLITE_{}, so {consequence}; remove that option from \
             LIBSQLITE3_FLAGS and build again",
            option.to_string_lossy()
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuse_a_shared_page_cache() {
        check_compile_options(|option| option == c"ENABLE_FTS5").unwrap();
        let error = check_compile_options(|option| option == c"ENABLE_MEMORY_MANAGEMENT");
        assert!(error.unwrap_err().message.contains("SQLITE_ENABLE_MEMORY_MANAGEMENT"));
    }
}

//! A timeline's `engine_tag`: a random number that identifies a schema, with flags in its lowest bits.
//!
//! | Bits | Content |
//! |---|---|
//! | 0 and 1 | [`EXPENSIVE_SCHEMA`] |
//! | 2 | [`UNCLASSIFIED_SCHEMA`] |
//! | 3 to 10 | [`IMPORT_COUNTER`] |

use crate::expensive_functions::EXPENSIVE_SCHEMA;

/// Set by an import or a commit of raw pages. [`EXPENSIVE_SCHEMA`] may then be incomplete, so each
/// connection classifies the definitions for itself.
pub(crate) const UNCLASSIFIED_SCHEMA: u64 = 1 << 2;
pub(crate) const IMPORT_COUNTER: u64 = 0xff << 3;
const ALL_FLAGS: u64 = EXPENSIVE_SCHEMA | UNCLASSIFIED_SCHEMA | IMPORT_COUNTER;

/// Returns the tag for a commit that may change the schema.
// Never inlined: the generator is thread-local.
#[inline(never)]
pub(crate) fn generate_tag(base_tag: u64, added_flags: u64) -> u64 {
    let flags = base_tag & (EXPENSIVE_SCHEMA | IMPORT_COUNTER) | added_flags;
    rand::random_range(ALL_FLAGS + 1..=u64::MAX) & !ALL_FLAGS | flags
}

pub(crate) fn generate_import_tag(base_tag: u64) -> u64 {
    let counter = base_tag.wrapping_add(1 << IMPORT_COUNTER.trailing_zeros()) & IMPORT_COUNTER;
    generate_tag(counter, UNCLASSIFIED_SCHEMA)
}

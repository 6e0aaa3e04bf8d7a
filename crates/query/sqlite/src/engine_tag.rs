//! A timeline's `engine_tag`: a random number that identifies a schema. Bits 3 to 10 count its imports, and the
//! commits that edit `sqlite_schema` without a new cookie.

pub(crate) const IMPORT_COUNTER: u64 = 0xff << 3;

/// Returns the tag for a commit that may change the schema. It is never 0.
// Never inlined: the generator is thread-local.
#[inline(never)]
pub(crate) fn generate_tag(base_tag: u64) -> u64 {
    rand::random_range(IMPORT_COUNTER << 1..=u64::MAX) & !IMPORT_COUNTER | base_tag & IMPORT_COUNTER
}

pub(crate) fn generate_import_tag(base_tag: u64) -> u64 {
    generate_tag(base_tag.wrapping_add(1 << IMPORT_COUNTER.trailing_zeros()))
}

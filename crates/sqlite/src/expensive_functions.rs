//! Finds the statements that may call a function that is superlinear and cannot yield.
//!
//! The authorizer reports the functions of a statement, its views and its triggers. It does not report
//! those in the definition of a table or an index, so the two lowest bits of the `engine_tag` record
//! whether any such definition has ever named one.

const EXPENSIVE_FUNCTIONS: [&str; 12] = [
    "format",
    "glob",
    "instr",
    "json_patch",
    "jsonb_patch",
    "like",
    "ltrim",
    "printf",
    "replace",
    "rtrim",
    "trim",
    "unhex",
];

/// Set for a constraint, a default or an index expression.
pub(crate) const EXPENSIVE_WRITES: u64 = 1;
/// Set for a generated column.
pub(crate) const EXPENSIVE_READS: u64 = 2;
pub(crate) const EXPENSIVE_SCHEMA: u64 = EXPENSIVE_WRITES | EXPENSIVE_READS;

pub(crate) fn is_expensive_function(name: &[u8]) -> bool {
    EXPENSIVE_FUNCTIONS.iter().any(|function| function.as_bytes().eq_ignore_ascii_case(name))
}

/// Returns the tag bits for the definition of a table or an index. A match in a name or a literal
/// only costs speed.
pub(crate) fn classify_definition(sql: &str) -> u64 {
    let (mut has_call, mut has_as) = (false, false);
    for word in sql.split(|character: char| !character.is_ascii_alphanumeric() && character != '_')
    {
        has_as |= word.eq_ignore_ascii_case("AS");
        if !has_call && is_expensive_function(word.as_bytes()) {
            let remainder = &sql[word.as_ptr().addr() - sql.as_ptr().addr() + word.len()..];
            let remainder = remainder.trim_start_matches(['"', '`', ']']).trim_start();
            // SQLite skips a comment or a byte order mark between a name and its arguments.
            has_call = remainder.starts_with(['(', '/', '-', '\u{feff}'])
                || word.eq_ignore_ascii_case("LIKE")
                || word.eq_ignore_ascii_case("GLOB");
        }
    }
    match (has_call, has_as) {
        (false, _) => 0,
        (true, false) => EXPENSIVE_WRITES,
        (true, true) => EXPENSIVE_SCHEMA,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn classify_definitions() {
        for (sql, expected_bits) in [
            ("CREATE TABLE t(format TEXT, a UNIQUE ON CONFLICT REPLACE, b AS (a + 1))", 0),
            ("CREATE TABLE t(a CHECK (a NOT Like 'x%'))", EXPENSIVE_WRITES),
            ("CREATE INDEX i ON t(\"TRIM\" /**/ (a, b))", EXPENSIVE_WRITES),
            ("ALTER TABLE t ADD c AS (instr(a, b))", EXPENSIVE_SCHEMA),
        ] {
            assert_eq!(classify_definition(sql), expected_bits, "{sql}");
        }
    }
}

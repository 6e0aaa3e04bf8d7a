//! The syntax of tenant and branch names. Names are compared byte by byte.

use crate::{Result, ensure};

/// The branch that every tenant starts with.
pub const MAIN_BRANCH: &str = "main";

const MAX_TENANT_NAME_BYTES: usize = 128;
pub const MAX_BRANCH_NAME_BYTES: usize = 255;

/// Accepts ASCII letters, digits, `-`, `_` and `.`, starting with a letter or digit.
pub fn validate_tenant_name(name: &str) -> Result<()> {
    validate_length("tenant", name, MAX_TENANT_NAME_BYTES)?;
    ensure!(
        name.starts_with(|first: char| first.is_ascii_alphanumeric())
            && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte)),
        InvalidArgument,
        "tenant name {name:?} must start with an ASCII letter or digit and contain only ASCII \
         letters, digits, '-', '_' and '.'"
    );
    Ok(())
}

/// Accepts every Git branch name up to the length limit.
pub fn validate_branch_name(name: &str) -> Result<()> {
    validate_length("branch", name, MAX_BRANCH_NAME_BYTES)?;
    // A branch's URL writes '/' as '~', which Git forbids too.
    ensure!(
        !name.bytes().any(|byte| byte.is_ascii_control() || b" ~".contains(&byte)),
        InvalidArgument,
        "branch name {name:?} must not contain spaces, '~' or control characters"
    );
    // URL parsers remove dot segments, which would redirect a request to another branch.
    ensure!(
        name.split('/').all(|component| !matches!(component, "" | "." | "..")),
        InvalidArgument,
        "branch name {name:?} must not have an empty, '.' or '..' component"
    );
    Ok(())
}

fn validate_length(kind: &str, name: &str, max_bytes: usize) -> Result<()> {
    ensure!(
        (1..=max_bytes).contains(&name.len()),
        InvalidArgument,
        "{kind} name has {} bytes, expected 1 to {max_bytes}",
        name.len()
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accept_git_branch_names() {
        for name in ["main", "feature/ABC-12", "renovate/@types/node-20.x", "größe/分支", "a%2Fb#1"]
        {
            assert_eq!(validate_branch_name(name), Ok(()));
        }
    }

    #[test]
    fn reject_malformed_names() {
        for name in
            ["", ".", "..", "a/../b", "/a", "a/", "a b", "a~b", "a\n", "a\0", &"x".repeat(256)]
        {
            assert!(validate_branch_name(name).is_err(), "branch name {name:?}");
            assert!(validate_tenant_name(name).is_err(), "tenant name {name:?}");
        }
    }
}

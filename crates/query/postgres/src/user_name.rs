//! The user name `TENANT~BRANCH`, which selects a branch. Neither name can contain `~`, so it also
//! stands for each `/` of the branch name, and most URLs need no percent-encoding. A branch name has
//! no empty component, so `~~ROLE` can follow it.

use pagefork_types::{Result, ensure, error, validate_branch_name};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};

pub const DEFAULT_DATABASE: &str = "postgres";
/// Precedes a user name to select the pooler. No tenant name starts with `_`.
pub const POOLED_PREFIX: &str = "_pooled~";
/// See [`crate::token_login`].
pub const TOKEN_ROLE_PREFIX: &str = "pagefork_token_";
const MAX_ROLE_NAME_BYTES: usize = 63;
const RESERVED_CHARACTERS: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');

/// `address` is `HOST:PORT`, or `HOST` for HTTP's default port.
pub fn format_url(address: &str, has_tls: bool, tenant_name: &str, branch_name: &str) -> String {
    let user_name = format!("{tenant_name}~{}", branch_name.replace('/', "~"));
    let user_name = utf8_percent_encode(&user_name, RESERVED_CHARACTERS);
    let (default_port, query) =
        if has_tls { (":443", "?sslmode=verify-full") } else { (":80", "") };
    let port = if address.contains(':') && !address.ends_with(']') { "" } else { default_port };
    format!("postgresql://{user_name}@{address}{port}/{DEFAULT_DATABASE}{query}")
}

/// Returns `None` unless `url` is a result of [`format_url`].
pub fn format_pooled_url(url: &str) -> Option<String> {
    Some(format!("postgresql://{POOLED_PREFIX}{}", url.strip_prefix("postgresql://")?))
}

/// Returns the part that selects the branch, and the name of the role if there is one.
pub fn split_role_name(user_name: &[u8]) -> Result<(&[u8], Option<&str>)> {
    let parts = str::from_utf8(user_name).ok().and_then(|text| text.split_once("~~"));
    let Some((prefix, role_name)) = parts else { return Ok((user_name, None)) };
    ensure!(
        (1..=MAX_ROLE_NAME_BYTES).contains(&role_name.len())
            || role_name.starts_with(TOKEN_ROLE_PREFIX),
        InvalidArgument,
        "ROLE in the user name TENANT~BRANCH~~ROLE must have 1 to {MAX_ROLE_NAME_BYTES} bytes"
    );
    Ok((prefix.as_bytes(), Some(role_name)))
}

/// Returns the names of the tenant and the branch.
pub fn parse_user_name(user_name: &[u8]) -> Result<(&str, String)> {
    let names = str::from_utf8(user_name).ok().and_then(|text| text.split_once('~'));
    let (tenant_name, branch_name) = names.ok_or_else(|| {
        let user_name = String::from_utf8_lossy(user_name);
        error!(
            InvalidArgument,
            "the user name \"{user_name:.100}\" must be TENANT~BRANCH, such as acme~main, with a \
             token as the password, or TENANT~BRANCH~~ROLE with the password of ROLE"
        )
    })?;
    let branch_name = branch_name.replace('~', "/");
    validate_branch_name(&branch_name)?;
    Ok((tenant_name, branch_name))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn format_and_parse_branch_names() {
        let url = format_url("db.test:7700", true, "acme", "renovate/@types/ü");
        let user_name = "acme~renovate~%40types~%C3%BC";
        assert_eq!(
            url,
            format!("postgresql://{user_name}@db.test:7700/postgres?sslmode=verify-full")
        );
        assert_eq!(format_url("[::1]", false, "a", "b"), "postgresql://a~b@[::1]:80/postgres");
        let names = parse_user_name("acme~renovate~@types/ü".as_bytes()).unwrap();
        assert_eq!(names, ("acme", "renovate/@types/ü".to_owned()));
        for user_name in [&b"acme"[..], b"acme~", b"acme~a~~b", b"acme~\xff"] {
            assert!(parse_user_name(user_name).is_err(), "user_name={user_name:?}");
        }
    }
}

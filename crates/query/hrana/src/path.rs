//! The paths under `/db/`: `/db/{tenant}/{branch}[/at/{lsn}]/{endpoint}`.
//!
//! `@libsql/client` decodes `%2F` before it sends a request, so a branch name can span several
//! segments, and a path is parsed from both ends. The same client drops the last segment of a URL
//! that has no trailing slash. A branch's own URL therefore writes `/` as `~`, which no name
//! contains: it stays one segment, and without that segment it names no other branch.
//!
//! No name ends with `/`, so a final `~` only states that the name is complete.

use std::borrow::Cow;

use pagefork_protocol::tenant::Position;
use pagefork_types::{Error, Lsn, Result, ensure, error, validate_branch_name};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use serde::{Deserialize, Serialize};

const SLASH_SUBSTITUTE: &str = "~";
const RESERVED_CHARACTERS: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');

/// Returns the path of a branch's URL, with its trailing slash. See `BranchInfo::has_nested_name`.
pub fn format_branch_path(tenant_name: &str, branch_name: &str, has_nested_name: bool) -> String {
    let terminator = if has_nested_name { SLASH_SUBSTITUTE } else { "" };
    let segment = branch_name.replace('/', SLASH_SUBSTITUTE) + terminator;
    format!("/db/{tenant_name}/{}/", utf8_percent_encode(&segment, RESERVED_CHARACTERS))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Endpoint {
    Pipeline,
    Cursor,
}

#[derive(Debug, PartialEq, Eq)]
pub struct DatabasePath<'a> {
    pub tenant_name: Cow<'a, str>,
    pub branch_name: String,
    pub position: Position,
}

/// Splits the path of an HTTP request into its database part and its endpoint. A version probe has
/// no endpoint.
pub fn split_endpoint(path: &str) -> Result<(&str, Option<Endpoint>)> {
    let (prefix, endpoint) = match split_last_segment(path) {
        (prefix, "pipeline") => (prefix, Some(Endpoint::Pipeline)),
        (prefix, "cursor") => (prefix, Some(Endpoint::Cursor)),
        _ => (path, None),
    };
    match (split_last_segment(prefix), endpoint) {
        ((database, "v3"), _) | ((database, "v2"), None | Some(Endpoint::Pipeline)) => {
            Ok((database, endpoint))
        }
        ((_, "v3-protobuf"), _) => Err(error!(
            InvalidArgument,
            "the Protobuf encoding of Hrana is not supported; use the JSON endpoints under v3"
        )),
        _ => Err(error!(
            InvalidArgument,
            "unknown endpoint; expected /db/TENANT/BRANCH/ followed by v2, v2/pipeline, v3, \
             v3/pipeline or v3/cursor, or a WebSocket upgrade"
        )),
    }
}

/// Parses a path that has no endpoint.
pub fn parse_database_path(path: &str) -> Result<DatabasePath<'_>> {
    let path = path.strip_prefix("/db/").unwrap_or_default().trim_end_matches('/');
    let (tenant, branch) = path.split_once('/').unwrap_or((path, ""));
    let (prefix, last_segment) = split_last_segment(branch);
    ensure!(
        !branch.is_empty() && (prefix.is_empty() || last_segment != "at"),
        InvalidArgument,
        "the URL lacks its branch or LSN. Some clients drop the last segment of a URL without a \
         trailing slash: use /db/TENANT/BRANCH/ or /db/TENANT/BRANCH/at/LSN/, with the trailing slash"
    );
    let (branch, position) = match prefix.strip_suffix("/at") {
        None => (branch, Position::Head),
        Some(branch) => {
            let lsn = last_segment.parse().map_err(|_| {
                error!(InvalidArgument, "the segment after /at/ must be an LSN, a decimal integer")
            })?;
            (branch, Position::Lsn(Lsn(lsn)))
        }
    };
    let branch = decode_name(branch)?;
    let branch_name =
        branch.strip_suffix(SLASH_SUBSTITUTE).unwrap_or(&branch).replace(SLASH_SUBSTITUTE, "/");
    validate_branch_name(&branch_name)?;
    Ok(DatabasePath { tenant_name: decode_name(tenant)?, branch_name, position })
}

/// Returns whether `@libsql/client` may have sent `path` for a longer name. It uses only this endpoint.
pub fn may_lack_last_segment(path: &str) -> bool {
    (path.strip_suffix("/v2/pipeline").and_then(|database| decode_name(database).ok()))
        .is_some_and(|database| !database.trim_end_matches('/').ends_with(SLASH_SUBSTITUTE))
}

pub fn create_ambiguity_error(tenant_name: &str, branch_name: &str) -> Error {
    error!(
        InvalidArgument,
        "the URL is ambiguous: a branch's name starts with \"{branch_name}/\", and some clients drop the \
         last segment of a URL without a trailing slash. For that branch, add the trailing slash; for \
         {branch_name:?}, use {}",
        format_branch_path(tenant_name, branch_name, true)
    )
}

fn split_last_segment(path: &str) -> (&str, &str) {
    let path = path.trim_end_matches('/');
    path.rsplit_once('/').unwrap_or(("", path))
}

fn decode_name(name: &str) -> Result<Cow<'_, str>> {
    percent_decode_str(name)
        .decode_utf8()
        .map_err(|_| error!(InvalidArgument, "a name in the URL is not percent-encoded UTF-8"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_path(path: &str) -> Result<(String, Position)> {
        let path = parse_database_path(split_endpoint(path)?.0)?;
        assert_eq!(path.tenant_name, "t");
        Ok((path.branch_name, path.position))
    }

    #[test]
    fn parse_formatted_paths() {
        let names = ["main", "v2", "at", "v2/pipeline", "x/at/5", "x/at", "a%2Fb#1", "@größe/分支"];
        for (name, has_nested_name) in names.into_iter().flat_map(|it| [(it, false), (it, true)]) {
            let path = format_branch_path("t", name, has_nested_name);
            assert_eq!(may_lack_last_segment(&format!("{path}v2/pipeline")), !has_nested_name);
            assert!(!may_lack_last_segment(&format!("{path}v3/pipeline")));
            for endpoint in ["v2", "v2/pipeline", "v3/cursor", "/v3/pipeline"] {
                let head_path = format!("{path}{endpoint}");
                assert_eq!(parse_path(&head_path), Ok((name.into(), Position::Head)));
                let view_path = format!("{path}at/7/{endpoint}");
                assert_eq!(parse_path(&view_path), Ok((name.into(), Position::Lsn(Lsn(7)))));
            }
        }
    }

    #[test]
    fn accept_encoded_and_literal_slashes() {
        for branch in ["a%2F%40b", "a/@b", "a~%40b", "a%7E@b"] {
            let path = format!("/db/t/{branch}/v2/pipeline");
            assert_eq!(parse_path(&path), Ok(("a/@b".into(), Position::Head)));
        }
    }

    #[test]
    fn report_dropped_last_segment() {
        for path in ["/db/t/v2/pipeline", "/db/t/b/at/v2/pipeline", "/db/t/v3", "/db/v2/pipeline"] {
            assert!(parse_path(path).unwrap_err().message.contains("trailing slash"), "{path}");
        }
    }

    #[test]
    fn reject_malformed_paths() {
        for suffix in ["b/at/-1/v2", "b/at/x/v2", "%FF/v2", "a%20b/v2", "../v2", "b/v2/cursor", "b"]
        {
            assert!(parse_path(&format!("/db/t/{suffix}")).is_err(), "{suffix}");
        }
    }
}

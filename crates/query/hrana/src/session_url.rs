//! Keeps the session of a Rust or Python `libsql` connection. See journal/decisions/hrana-session-urls.md.
//!
//! These clients send `close` and drop their baton although their connection continues, but they keep a
//! response's `base_url`. The stream therefore stays open, and `base_url` becomes a *session URL*, which
//! contains the baton: `ORIGIN/db/TENANT/BRANCH/~baton/BATON`.

use std::net::IpAddr;

use axum::http::{Uri, uri::Authority};
use pagefork_types::{Result, error};
use serde::{Deserialize, Serialize};

/// In a branch name this would be an empty segment, which is invalid.
const BATON_SEPARATOR: &str = "/~baton/";

/// What a query node knows about the URL at which clients reach it.
pub struct PublicOrigin {
    /// Has no trailing slash.
    pub public_url: Option<String>,
    /// Whether the node itself terminates TLS.
    pub has_tls: bool,
}

impl PublicOrigin {
    /// Returns the base URL for a client that sent `host`. Fails if a proxy may have terminated TLS, because
    /// the client would send its token in plaintext to an `http` URL.
    pub(crate) fn resolve_origin(&self, host: &str) -> Result<String> {
        let authority = (host.parse::<Authority>().ok().filter(|_| !host.contains('@')))
            .ok_or_else(|| error!(InvalidArgument, "the Host header must be HOST or HOST:PORT"))?;
        let has_same_host = |url: &str| {
            let uri = url.parse::<Uri>().unwrap_or_default();
            uri.host().is_some_and(|name| name.eq_ignore_ascii_case(authority.host()))
        };
        match &self.public_url {
            Some(url) if !self.has_tls || has_same_host(url) => Ok(url.clone()),
            // A client of a load balancer stays with it, and so survives this node's failure.
            _ if self.has_tls => Ok(format!("https://{host}")),
            _ if is_loopback(authority.host()) => Ok(format!("http://{host}")),
            _ => Err(error!(
                InvalidArgument,
                "the Rust and Python libsql clients keep their session in a URL that the query node \
                 returns, and it cannot tell whether host={host} uses TLS; start the node with \
                 --public-url, such as --public-url http://{host}, or with --tls-cert"
            )),
        }
    }
}

fn is_loopback(host_name: &str) -> bool {
    host_name.eq_ignore_ascii_case("localhost")
        || host_name.trim_matches(['[', ']']).parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}

/// The URL to which a Rust or Python client has sent a request, without the endpoint.
#[derive(Clone, Serialize, Deserialize)]
pub struct SessionUrl {
    /// Absolute, and without a baton or a trailing slash.
    pub database_url: String,
    /// Applies if the request's body has none.
    pub baton: Option<String>,
}

impl SessionUrl {
    pub fn format_with_baton(&self, baton: &str) -> String {
        [&self.database_url, BATON_SEPARATOR, baton].concat()
    }
}

/// Splits a path that has no endpoint into the database's path and the baton.
pub fn split_baton(path: &str) -> (&str, Option<&str>) {
    path.split_once(BATON_SEPARATOR).map_or((path, None), |(path, baton)| (path, Some(baton)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::path::parse_database_path;

    #[test]
    fn resolve_only_origins_with_a_known_scheme() {
        const NODE_URL: Option<&str> = Some("https://q1.test:7700/prefix");
        for (public_url, has_tls, host, expected) in [
            (None, false, "127.0.0.1:7700", Some("http://127.0.0.1:7700")),
            (None, false, "[::1]:80", Some("http://[::1]:80")),
            (None, false, "localhost", Some("http://localhost")),
            (None, false, "db.test", None),
            (None, false, "db.test@localhost", None),
            (None, true, "db.test/path", None),
            (None, true, "db.test", Some("https://db.test")),
            (NODE_URL, false, "127.0.0.1:7700", NODE_URL),
            (NODE_URL, true, "q1.test", NODE_URL),
            (NODE_URL, true, "balancer.test", Some("https://balancer.test")),
        ] {
            let origin = PublicOrigin { public_url: public_url.map(str::to_owned), has_tls };
            assert_eq!(origin.resolve_origin(host).ok().as_deref(), expected, "host={host}");
        }
    }

    #[test]
    fn reserve_the_separator() {
        assert!(parse_database_path(&format!("/db/t/main{BATON_SEPARATOR}name")).is_err());
    }
}

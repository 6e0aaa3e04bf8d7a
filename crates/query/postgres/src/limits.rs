//! The limits of one instance, from the settings of its branch, its tenant and the node.

use std::time::Duration;

use pagefork_protocol::ownership::OwnerInfo;

use crate::PostgresOptions;

const DEFAULT_SESSION_COUNT: u64 = 97;
/// With these, the tenant token or the admin token can end the other sessions.
pub const RESERVED_SESSION_COUNT: usize = 2;
/// `superuser_reserved_connections`, which the node's own sessions use.
const NODE_SESSION_COUNT: usize = 3;
/// The server's tables grow with the number of sessions, so this bounds them by the memory limit.
const MIN_BYTES_PER_SESSION: u64 = 640 << 10;
/// Shared buffers take this fraction of the memory limit. An unprotected branch has fewer, because
/// initializing them is a part of every start; see journal/measurements/postgres-start-time.md.
const PROTECTED_BUFFER_DIVISOR: u64 = 8;
const UNPROTECTED_BUFFER_DIVISOR: u64 = 32;

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Limits {
    pub memory_bytes: u64,
    pub session_count: usize,
    pub idle_timeout: Duration,
    pub has_logical_replication: bool,
}

impl Limits {
    pub fn resolve(options: &PostgresOptions, info: &OwnerInfo) -> Self {
        let settings = info.instance_settings;
        let memory_bytes = settings.memory_bytes.unwrap_or(options.memory_limit_bytes);
        let session_count = settings.max_sessions.unwrap_or(DEFAULT_SESSION_COUNT);
        Self {
            memory_bytes,
            session_count: session_count.min(memory_bytes / MIN_BYTES_PER_SESSION) as usize,
            idle_timeout: Duration::from_secs(
                settings.idle_timeout_seconds.unwrap_or(options.idle_timeout_seconds.into()),
            ),
            has_logical_replication: settings.has_logical_replication,
        }
    }

    pub fn get_shared_buffer_bytes(&self, is_protected: bool) -> u64 {
        self.memory_bytes
            / if is_protected { PROTECTED_BUFFER_DIVISOR } else { UNPROTECTED_BUFFER_DIVISOR }
    }

    pub fn format_session_option(&self) -> String {
        format!(
            "--max_connections={}",
            self.session_count + RESERVED_SESSION_COUNT + NODE_SESSION_COUNT
        )
    }
}

//! The limits of one instance, from the settings of its branch, its tenant and the node.

use std::time::Duration;

use pagefork_protocol::ownership::OwnerInfo;

use crate::PostgresOptions;

const DEFAULT_SESSION_COUNT: u64 = 97;
/// `superuser_reserved_connections`, which the node's own sessions use.
const RESERVED_SESSION_COUNT: u64 = 3;
/// The server's tables grow with the number of sessions, so this bounds them by the memory limit.
const MIN_BYTES_PER_SESSION: u64 = 640 << 10;
/// Shared buffers take this fraction of the memory limit. An unprotected branch has fewer, because
/// initializing them is a part of every start; see journal/measurements/postgres-start-time.md.
const PROTECTED_BUFFER_DIVISOR: u64 = 8;
const UNPROTECTED_BUFFER_DIVISOR: u64 = 32;
/// Most throwaways never get another client, and their instances would take most of a node's memory.
const THROWAWAY_IDLE_TIMEOUT_DIVISOR: u32 = 12;

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Limits {
    pub memory_bytes: u64,
    pub session_count: u64,
    idle_timeout_seconds: Option<u64>,
}

impl Limits {
    pub fn resolve(options: &PostgresOptions, info: &OwnerInfo) -> Self {
        let settings = info.instance_settings;
        let memory_bytes = settings.memory_bytes.unwrap_or(options.memory_limit_bytes);
        let session_count = settings.max_sessions.unwrap_or(DEFAULT_SESSION_COUNT);
        Self {
            memory_bytes,
            session_count: session_count.min(memory_bytes / MIN_BYTES_PER_SESSION),
            idle_timeout_seconds: settings.idle_timeout_seconds,
        }
    }

    pub fn get_idle_timeout(&self, options: &PostgresOptions, info: &OwnerInfo) -> Duration {
        let divisor = if info.is_throwaway { THROWAWAY_IDLE_TIMEOUT_DIVISOR } else { 1 };
        let default_timeout = Duration::from_secs(options.idle_timeout_seconds.into()) / divisor;
        self.idle_timeout_seconds.map_or(default_timeout, Duration::from_secs)
    }

    pub fn get_shared_buffer_bytes(&self, is_protected: bool) -> u64 {
        self.memory_bytes
            / if is_protected { PROTECTED_BUFFER_DIVISOR } else { UNPROTECTED_BUFFER_DIVISOR }
    }

    pub fn format_session_option(&self) -> String {
        format!("--max_connections={}", self.session_count + RESERVED_SESSION_COUNT)
    }
}

//! The recent server messages of each branch. The node that ran an instance keeps them in memory,
//! and a reader asks every query node.

use std::{
    collections::VecDeque,
    convert::Infallible,
    sync::Arc,
    time::{Duration, SystemTime},
};

use futures_util::{StreamExt, stream};
use pagefork_protocol::{cluster::NodeRole, define_request};
use pagefork_rpc::Router;
use pagefork_store_client::BranchAddress;
use pagefork_types::{Result, TenantId, TimelineId, ensure};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};

use crate::Service;

const MAX_BRANCH_COUNT: usize = 1024;
const MAX_BRANCH_BYTES: usize = 32 << 10;
const MAX_ENTRY_BYTES: usize = 2000;
const MAX_ENTRY_COUNT: usize = 200;
const MAX_CONCURRENT_NODES: usize = 64;
const NODE_TIMEOUT: Duration = Duration::from_secs(2);
/// Any other line continues the previous entry.
const ENTRY_PREFIXES: [&str; 4] = ["LOG:  ", "ERROR:  ", "FATAL:  ", "PANIC:  "];

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogKey(pub TenantId, pub TimelineId);

#[derive(Serialize, Deserialize)]
struct ListLogEntries(LogKey);
define_request!(429, ListLogEntries => Vec<LogEntry>);

#[derive(Clone, Serialize, Deserialize)]
pub struct LogEntry {
    pub time: SystemTime,
    pub message: String,
}

pub struct BranchLogs(Cache<LogKey, Arc<Mutex<VecDeque<LogEntry>>>>);

impl BranchLogs {
    pub fn new() -> Self {
        Self(Cache::new(MAX_BRANCH_COUNT))
    }

    pub fn add_line(&self, key: LogKey, line: &str) {
        let Ok(entries) = self.0.get_or_insert_with(&key, || Ok::<_, Infallible>(Arc::default()));
        let mut entries = entries.lock();
        let starts_entry = ENTRY_PREFIXES.iter().any(|prefix| line.starts_with(prefix));
        let message = match entries.back_mut().filter(|_| !starts_entry) {
            Some(entry) if entry.message.len() >= MAX_ENTRY_BYTES => return,
            Some(LogEntry { message, .. }) => {
                message.push('\n');
                message
            }
            None => {
                &mut entries
                    .push_back_mut(LogEntry { time: SystemTime::now(), message: String::new() })
                    .message
            }
        };
        message.push_str(&line[..line.ceil_char_boundary(MAX_ENTRY_BYTES - message.len())]);
        while entries.len() > MAX_ENTRY_COUNT
            || entries.iter().map(|entry| entry.message.len()).sum::<usize>() > MAX_BRANCH_BYTES
        {
            entries.pop_front();
        }
    }

    fn list_entries(&self, key: LogKey) -> Vec<LogEntry> {
        let mut entries =
            Vec::from(self.0.get(&key).map(|it| it.lock().clone()).unwrap_or_default());
        entries.iter_mut().for_each(|entry| redact_password(&mut entry.message));
        entries
    }
}

/// Truncates `message` at the first literal after the keyword `PASSWORD`, and removes the text that a syntax
/// error quotes before it.
pub fn redact_password(message: &mut String) {
    const KEYWORD: &str = "password";
    const QUOTATION_PREFIX: &str = " at or near ";
    let Some(start) = message.to_ascii_lowercase().find(KEYWORD) else { return };
    let is_literal = |&(index, quote): &(usize, &str)| {
        let prefix = message[..index].to_ascii_lowercase();
        let follows_keyword = prefix.trim_end().ends_with(KEYWORD) && !prefix.ends_with(KEYWORD);
        index > start && (quote != "\"" || follows_keyword)
    };
    if let Some((index, _)) = message.match_indices(['\'', '$', '"']).find(is_literal) {
        message.replace_range(index.., "[redacted]");
    }
    let end = message.find("\nSTATEMENT:  ").unwrap_or(message.len());
    if let Some(index) = message[..end].find(QUOTATION_PREFIX) {
        message.replace_range(index + QUOTATION_PREFIX.len()..end, "[redacted]");
    }
}

pub fn add_routes(service: &Arc<Service>, router: &mut Router) {
    router.add_route(service.clone(), |service, ListLogEntries(key)| async move {
        Ok(service.branch_logs.list_entries(key))
    });
}

/// Returns the entries, oldest first, and the number of query nodes that have not responded.
pub async fn collect_entries(
    service: &Service,
    branch: &BranchAddress,
) -> Result<(Vec<LogEntry>, u32)> {
    let snapshot = service.client.find_owner(branch).await?.snapshot;
    ensure!(
        crate::get_major_version(snapshot.engine).is_ok(),
        InvalidArgument,
        "only a PostgreSQL branch has logs"
    );
    ensure!(
        snapshot.is_writable,
        PermissionDenied,
        "logs contain the statements of other sessions, and require a token that can write to the branch"
    );
    let quota = service.client.get_tenant_quota(branch.tenant_id);
    let _permit = quota.acquire_list_permit(MAX_ENTRY_COUNT as u32).await?;
    let (cluster, request) =
        (&service.cluster, &ListLogEntries(LogKey(branch.tenant_id, snapshot.timeline.id)));
    let addresses = Vec::from_iter(
        cluster.get_map().list_nodes(NodeRole::Query).map(|node| node.descriptor.address.clone()),
    );
    let ask_node = |address: String| async move {
        cluster.get_rpc_client().call(&address, request, NODE_TIMEOUT).await
    };
    let results: Vec<_> = stream::iter(addresses)
        .map(ask_node)
        .buffer_unordered(MAX_CONCURRENT_NODES)
        .collect()
        .await;
    let failure_count = results.iter().filter(|result| result.is_err()).count() as u32;
    let mut entries = Vec::from_iter(results.into_iter().flatten().flatten());
    entries.sort_by_key(|entry| entry.time);
    Ok((entries.split_off(entries.len().saturating_sub(MAX_ENTRY_COUNT)), failure_count))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bound_a_flooded_log() {
        let (logs, key) = (BranchLogs::new(), LogKey(TenantId(1), TimelineId(1)));
        for index in 0..1000 {
            logs.add_line(key, &format!("LOG:  {index}"));
            (0..3).for_each(|_| logs.add_line(key, &"ü".repeat(900)));
        }
        let entries = logs.list_entries(key);
        assert_eq!(entries.len(), MAX_BRANCH_BYTES / MAX_ENTRY_BYTES);
        assert!(entries.last().unwrap().message.starts_with("LOG:  999\nü"));
    }
}

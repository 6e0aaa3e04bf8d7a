//! Serves the token keys to the query nodes that reach no controller.
//!
//! Invariants:
//! - The node counts in a majority only once it is verified: its cached map is as new as the mark of this
//!   boot, or it has read the current keys from the controller or from a quorum.
//! - The mark is a keys version in a file beside the WAL's high-water mark, which no copy of the data
//!   directory includes. It is written before the node reports that version.

use std::{
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
    time::Duration,
};

use pagefork_membership::NodeContext;
use pagefork_platform::MetadataFormat;
use pagefork_protocol::keys::{GetCachedTokenKeys, TokenKeys};
use pagefork_rpc::Router;
use pagefork_types::Result;
use parking_lot::Mutex;
use tokio::time;

const MARK_FORMAT: MetadataFormat = MetadataFormat { magic: *b"PFKEYMRK", version: 1 };
const READ_TIMEOUT: Duration = Duration::from_secs(3);

struct KeyCache {
    context: NodeContext,
    mark_path: PathBuf,
    newest_keys: Mutex<TokenKeys>,
    /// The version of `newest_keys` when the node became verified.
    verified_version: OnceLock<u64>,
    /// The version that this process last wrote to the mark.
    marked_version: tokio::sync::Mutex<Option<u64>>,
}

/// Also starts the verification. `mark_directory` must exist, and must not survive a reboot.
pub(crate) fn add_routes(context: &NodeContext, mark_directory: &Path, router: &mut Router) {
    let cache = Arc::new(KeyCache {
        context: context.clone(),
        mark_path: mark_directory.join(format!("pagefork-{}.keys", context.address)),
        newest_keys: Mutex::new(context.cluster.get_map().token_keys.clone()),
        verified_version: OnceLock::new(),
        marked_version: tokio::sync::Mutex::default(),
    });
    tokio::spawn(cache.clone().verify_keys());
    router.add_route(cache, async |cache: Arc<KeyCache>, GetCachedTokenKeys| {
        let stored_version = cache.mark_stored_version().await?;
        Ok((cache.get_keys(), stored_version))
    });
}

impl KeyCache {
    fn install_keys(&self, keys: TokenKeys) {
        let mut newest_keys = self.newest_keys.lock();
        if keys.version > newest_keys.version {
            *newest_keys = keys;
        }
    }

    fn get_keys(&self) -> TokenKeys {
        self.install_keys(self.context.cluster.get_map().token_keys.clone());
        self.newest_keys.lock().clone()
    }

    async fn verify_keys(self: Arc<Self>) {
        let NodeContext { environment, cluster, .. } = &self.context;
        let (file_system, path) = (environment.file_system.clone(), self.mark_path.clone());
        let read_mark = move || MARK_FORMAT.read_file::<u64>(&*file_system, &path);
        let marked_version = environment.run_blocking(read_mark).await.unwrap_or_default();
        if marked_version.is_none_or(|version| version > self.get_keys().version) {
            let read_keys = || cluster.read_current_keys(|keys| self.install_keys(keys));
            while time::timeout(READ_TIMEOUT, read_keys()).await.is_err() {
                tracing::warn!(
                    "cannot verify the token keys without the controller or a log quorum"
                );
            }
        }
        self.verified_version.get_or_init(|| self.get_keys().version);
        if let Err(error) = self.mark_stored_version().await {
            tracing::warn!(%error, "cannot write the mark of the token keys");
        }
    }

    /// Returns the version in the synced map once the mark covers it, or `None` while the node is unverified.
    async fn mark_stored_version(&self) -> Result<Option<u64>> {
        let Some(&verified_version) = self.verified_version.get() else { return Ok(None) };
        let NodeContext { environment, cluster, .. } = &self.context;
        let stored_version = cluster.get_stored_keys_version();
        let version = stored_version.max(verified_version);
        let mut marked_version = self.marked_version.lock().await;
        if *marked_version < Some(version) {
            let (file_system, path) = (environment.file_system.clone(), self.mark_path.clone());
            let write_mark = move || MARK_FORMAT.write_file(&*file_system, &path, &version);
            environment.run_blocking(write_mark).await?;
            *marked_version = Some(version);
        }
        Ok(Some(stored_version))
    }
}

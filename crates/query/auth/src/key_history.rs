//! The keys that this node has known. They identify the tokens of an ended key for the audit log.
//!
//! Invariant: nothing here admits a request.
//!
//! Format: a metadata file that holds the list of keys. It may be missing or outdated.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::{Arc, Weak},
};

use pagefork_platform::{Environment, MetadataFormat};
use pagefork_protocol::keys::{KeyKind, TokenKey, TokenKeys};
use pagefork_rpc::JoinSecret;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::{
    TokenSigner,
    token::{VerifiedToken, parse_key_id},
};

const FORMAT: MetadataFormat = MetadataFormat { magic: *b"PFKEYHIS", version: 1 };
/// Beyond this, the oldest of the ended keys are forgotten.
const MAX_KEY_COUNT: usize = 1024;

pub(crate) struct KeyHistory {
    secret: JoinSecret,
    /// By ID, each with the number of its refused requests.
    keys: Mutex<BTreeMap<u64, (TokenKey, u64)>>,
}

impl KeyHistory {
    /// Spawns tasks that follow `signers` until they or the history are dropped.
    pub async fn start(
        secret: JoinSecret,
        mut signers: watch::Receiver<Arc<TokenSigner>>,
        environment: &Environment,
        data_directory: &Path,
    ) -> Arc<Self> {
        let path = data_directory.join("key-history");
        let (file_system, read_path) = (environment.file_system.clone(), path.clone());
        // The keys can change while the file is read.
        let first_signer = signers.borrow().clone();
        let stored_keys: Vec<TokenKey> = environment
            .run_blocking(move || FORMAT.read_file(&*file_system, &read_path))
            .await
            .inspect_err(|error| tracing::warn!(%error, "ignoring the stored key history"))
            .unwrap_or_default()
            .unwrap_or_default();
        let history = Arc::new(Self { secret, keys: Mutex::default() });
        history.add_keys(&stored_keys);
        history.add_keys(&first_signer.get_keys().keys);
        let (key_sender, key_lists) = watch::channel(Vec::new());
        tokio::spawn(save_keys(environment.clone(), path, key_lists));
        let weak_history = Arc::downgrade(&history);
        signers.mark_changed();
        tokio::spawn(async move {
            while signers.changed().await.is_ok()
                && let Some(history) = Weak::upgrade(&weak_history)
            {
                history.add_keys(&signers.borrow_and_update().get_keys().keys);
                let keys = history.keys.lock().values().map(|(key, _)| key.clone()).collect();
                key_sender.send_replace(keys);
            }
        });
        history
    }

    fn add_keys(&self, current_keys: &[TokenKey]) {
        let mut keys = self.keys.lock();
        while keys.len() > MAX_KEY_COUNT {
            keys.pop_first();
        }
        for key in current_keys
            .iter()
            .filter(|key| key.kind != KeyKind::RevokedAdmin && !key.kind.is_imported())
        {
            // A stored key with this ID can belong to a former cluster.
            keys.entry(key.id).or_insert_with(|| (key.clone(), 0)).0 = key.clone();
        }
    }

    pub fn identify_token(&self, token: &str) -> Option<VerifiedToken> {
        let (key, _) = self.keys.lock().get(&parse_key_id(token)?)?.clone();
        let keys = TokenKeys { version: key.id, keys: vec![key] };
        TokenSigner::new(&self.secret, keys).verify_token(token).ok()
    }

    /// Returns the number of refusals for the key of `token`, including this one.
    pub fn count_refusal(&self, token: &str) -> Option<u64> {
        let mut keys = self.keys.lock();
        let (_, count) = keys.get_mut(&parse_key_id(token)?)?;
        *count += 1;
        Some(*count)
    }
}

/// Has its own task, so that a stalled disk makes the history miss no key.
async fn save_keys(
    environment: Environment,
    path: PathBuf,
    mut key_lists: watch::Receiver<Vec<TokenKey>>,
) {
    while key_lists.changed().await.is_ok() {
        let keys = key_lists.borrow_and_update().clone();
        let (file_system, path) = (environment.file_system.clone(), path.clone());
        let write_file = move || FORMAT.write_file(&*file_system, &path, &keys);
        if let Err(error) = environment.run_blocking(write_file).await {
            tracing::warn!(%error, "cannot store the key history");
        }
    }
}

//! The keys that this node has known since its start. They identify the tokens of an ended key for the audit log.
//!
//! Invariant: nothing here admits a request.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use pagefork_protocol::keys::{KeyKind, TokenKey, TokenKeys};
use pagefork_rpc::JoinSecret;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::{
    TokenSigner,
    token::{VerifiedToken, parse_key_id},
};

/// Beyond this, the oldest of the ended keys are forgotten.
const MAX_KEY_COUNT: usize = 1024;

pub(crate) struct KeyHistory {
    secret: JoinSecret,
    /// By ID, each with the number of its refused requests.
    keys: Mutex<BTreeMap<u64, (TokenKey, u64)>>,
}

impl KeyHistory {
    /// Spawns a task that follows `signers` until they or the history are dropped.
    pub fn start(secret: JoinSecret, mut signers: watch::Receiver<Arc<TokenSigner>>) -> Arc<Self> {
        let history = Arc::new(Self { secret, keys: Mutex::default() });
        let weak_history = Arc::downgrade(&history);
        signers.mark_changed();
        tokio::spawn(async move {
            while signers.changed().await.is_ok()
                && let Some(history) = Weak::upgrade(&weak_history)
            {
                history.add_keys(&signers.borrow_and_update().get_keys().keys);
            }
        });
        history
    }

    fn add_keys(&self, current_keys: &[TokenKey]) {
        let mut keys = self.keys.lock();
        while keys.len() > MAX_KEY_COUNT {
            keys.pop_first();
        }
        for key in current_keys.iter().filter(|key| key.kind != KeyKind::RevokedAdmin) {
            keys.entry(key.id).or_insert_with(|| (key.clone(), 0));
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

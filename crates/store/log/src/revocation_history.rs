//! What a log node remembers to tell whether a token has been revoked for [`GRACE_PERIOD`].

use std::{collections::VecDeque, sync::Arc, time::Duration};

use pagefork_catalog::{Catalog, Command, RecordCommand, TokenSnapshot};
use pagefork_membership::Cluster;
use pagefork_protocol::{keys::TokenKeys, record::Record, tenant::Principal};
use pagefork_types::{TenantId, Timestamp};
use parking_lot::RwLock;
use tokio::time;

/// An owner cannot abort a transaction whose commit record is in its WAL, so a refusal stops its instance. It sends
/// such WAL for at most 4.5 s after a revocation, and a revoked token must stop writing within 5 s.
const GRACE_PERIOD: Duration = Duration::from_millis(4750);

/// The tokens that each tenant accepted before each of its revocations within [`GRACE_PERIOD`], oldest first. Every
/// replica has them, so that a change of leader neither ends nor extends that period.
#[derive(Default)]
pub(crate) struct RecentRevocations(VecDeque<(Timestamp, TenantId, TokenSnapshot)>);

impl RecentRevocations {
    /// Precedes the application of `command`.
    pub fn observe_command(&mut self, catalog: &Catalog, command: &Command) {
        let now = catalog.get_time();
        while self.0.pop_front_if(|(time, ..)| *time + GRACE_PERIOD <= now).is_some() {}
        if let Command::Record(RecordCommand { tenant_id, record, .. }) = command
            && let Record::RevokeToken { .. }
            | Record::RevokeInitialToken { .. }
            | Record::RevokeAllTokens = record.strip_precondition()
            && let Some(tenant) = catalog.get_tenant(*tenant_id)
        {
            self.0.push_back((now, *tenant_id, tenant.capture_tokens()));
        }
    }

    pub fn is_in_grace_period(
        &self,
        tenant_id: TenantId,
        principal: Principal,
        now: Timestamp,
    ) -> bool {
        (self.0.iter().find(|&&(time, id, _)| id == tenant_id && now < time + GRACE_PERIOD))
            .is_some_and(|(.., tokens)| !tokens.is_revoked(principal))
    }
}

/// The keys that the node knew [`GRACE_PERIOD`] ago.
pub(crate) struct DelayedKeys(RwLock<TokenKeys>);

impl DelayedKeys {
    pub fn start(cluster: &Cluster) -> Arc<Self> {
        let mut maps = cluster.subscribe_to_map();
        let mut last_keys = maps.borrow_and_update().token_keys.clone();
        let delayed_keys = Arc::new(Self(last_keys.clone().into()));
        let task_keys = delayed_keys.clone();
        tokio::spawn(async move {
            while let Ok(map) =
                maps.wait_for(|map| map.token_keys != last_keys).await.map(|map| map.clone())
            {
                last_keys = map.token_keys.clone();
                let (delayed_keys, keys) = (task_keys.clone(), last_keys.clone());
                tokio::spawn(async move {
                    time::sleep(GRACE_PERIOD).await;
                    *delayed_keys.0.write() = keys;
                });
            }
        });
        delayed_keys
    }

    /// `key_id` is `None` if the commit does not name the key of a tenant's token.
    pub fn is_revoked(&self, principal: Principal, key_id: Option<u64>, now: Timestamp) -> bool {
        let key_id = if let Principal::AdminToken { key_id, .. } = principal {
            Some(key_id)
        } else {
            key_id
        };
        let time = Timestamp(now.0.saturating_sub(GRACE_PERIOD.as_micros() as u64));
        key_id.is_some_and(|id| self.0.read().has_key_ended(id, time))
            || (principal.get_creators().list_ids().next())
                .is_some_and(|id| self.0.read().is_revoked_admin(id))
    }
}

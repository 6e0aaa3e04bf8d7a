//! The idempotency keys that got `TenantNotFound`. See journal/bugs/replication/refused-retry-applies-later.md.
//!
//! Invariant: a key is added only while its tenant is not live and its name has no operation in progress.
//! The operation that makes a tenant live therefore sees every key that the tenant must refuse.

use imbl::{OrdMap, Vector};
use pagefork_protocol::{
    directory::{DirectoryEntry, StoreTenantRefusal},
    record::IdempotencyKey,
    tenant::Principal,
};
use pagefork_types::{Result, TenantId, Timestamp, TokenId, ensure};
use serde::{Deserialize, Serialize};

use super::{Directory, directory::OUTCOME_RETENTION};

/// The keys of two groups fit one record.
const MAX_GROUP_KEY_COUNT: usize = 1024;
/// Tenants' tokens can use only half, so that they cannot block the admin token.
const MAX_KEY_COUNT: usize = 65_536;

/// The `name` and `tenant_id` of a [`StoreTenantRefusal`].
type GroupId = (String, Option<TenantId>);
/// The token and the `key_hash`.
type KeyId = (Option<TokenId>, u128);

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct TenantRefusals {
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    groups: OrdMap<GroupId, KeyGroup>,
    /// Ascending.
    expiries: Vector<(Timestamp, GroupId, KeyId)>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct KeyGroup {
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    keys: OrdMap<KeyId, (Principal, IdempotencyKey)>,
}

fn get_ids(request: &StoreTenantRefusal) -> (GroupId, KeyId) {
    let token_id = request.principal.get_token().map(|(id, _)| id);
    ((request.name.clone(), request.tenant_id), (token_id, request.key.key_hash))
}

impl TenantRefusals {
    /// Returns whether no copy of the request can apply from now on.
    pub fn is_refusal_final(&self, request: &StoreTenantRefusal, directory: &Directory) -> bool {
        let (group_id, key_id) = get_ids(request);
        self.groups.get(&group_id).is_some_and(|group| group.keys.contains_key(&key_id))
            || request
                .tenant_id
                .is_some_and(|id| !directory.is_live_or_restorable(&request.name, id))
    }

    pub fn check_limits(&self, request: &StoreTenantRefusal) -> Result<()> {
        let (group_id, _) = get_ids(request);
        let max_key_count =
            if request.tenant_id.is_some() { MAX_KEY_COUNT / 2 } else { MAX_KEY_COUNT };
        ensure!(
            self.expiries.len() < max_key_count
                && self.groups.get(&group_id).is_none_or(|it| it.keys.len() < MAX_GROUP_KEY_COUNT),
            QuotaExceeded,
            "tenant {:?} does not exist, and the controller has reached its limit of Idempotency-Keys \
             with that outcome; retry later",
            request.name
        );
        Ok(())
    }

    /// Does nothing if the request's tenant is live.
    pub(super) fn add_refusal(
        &mut self,
        request: &StoreTenantRefusal,
        directory: &Directory,
        now: Timestamp,
    ) -> Result<()> {
        directory.check_name_is_unlocked(&request.name)?;
        let is_live = (directory.resolve_tenant(&request.name))
            .is_ok_and(|entry| request.tenant_id.is_none_or(|id| id == entry.id));
        if is_live || self.is_refusal_final(request, directory) {
            return Ok(());
        }
        let (group_id, key_id) = get_ids(request);
        self.check_limits(request)?;
        let group = self.groups.entry(group_id.clone()).or_default();
        group.keys.insert(key_id, (request.principal, request.key));
        self.expiries.push_back((now + OUTCOME_RETENTION, group_id, key_id));
        Ok(())
    }

    /// Returns the keys that the tenant of `entry` must refuse.
    pub fn list_keys(&self, entry: &DirectoryEntry) -> Vec<(Principal, IdempotencyKey)> {
        let groups = [None, Some(entry.id)].map(|id| self.groups.get(&(entry.name.clone(), id)));
        groups.into_iter().flatten().flat_map(|group| group.keys.values().copied()).collect()
    }

    pub(super) fn remove_expired_keys(&mut self, now: Timestamp) {
        while self.expiries.front().is_some_and(|&(time, ..)| time <= now) {
            let (_, group_id, key_id) = self.expiries.pop_front().expect("a key has expired");
            let keys = &mut self.groups[&group_id].keys;
            keys.remove(&key_id);
            if keys.is_empty() {
                self.groups.remove(&group_id);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use pagefork_types::{ErrorCode, codec};

    use super::*;

    #[test]
    fn limit_and_expire_keys_across_a_snapshot() {
        let create_request = |index: usize| StoreTenantRefusal {
            name: "acme".into(),
            tenant_id: None,
            principal: Principal::Admin,
            key: IdempotencyKey { key_hash: index as u128, request_hash: 0 },
        };
        let (mut refusals, directory, now) =
            (TenantRefusals::default(), Directory::default(), Timestamp(1));
        for index in (0..MAX_GROUP_KEY_COUNT).chain([0]) {
            refusals.add_refusal(&create_request(index), &directory, now).unwrap();
        }
        let result = refusals.add_refusal(&create_request(MAX_GROUP_KEY_COUNT), &directory, now);
        assert_eq!(result.unwrap_err().code, ErrorCode::QuotaExceeded);

        let mut refusals: TenantRefusals = codec::decode(&codec::encode(&refusals)).unwrap();
        refusals.remove_expired_keys(Timestamp(0) + OUTCOME_RETENTION);
        assert!(refusals.is_refusal_final(&create_request(0), &directory));
        refusals.remove_expired_keys(now + OUTCOME_RETENTION);
        assert!(refusals.groups.is_empty() && refusals.expiries.is_empty());
    }
}

//! Creates the records after which a restored tenant accepts the tokens of its source.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use pagefork_protocol::backup::{
    BranchIdentity, MAX_TIMELINES_PER_RESTORE_STEP, MAX_TOKENS_PER_MESSAGE, RestoreStep,
    TenantTokens,
};
use pagefork_types::{Lsn, TimelineId};

use crate::{
    format::{Manifest, TenantKey},
    job::RestoreJob,
};

/// Its branch IDs are those of the new tenant, and its timeline IDs those of the backup.
pub struct RestoredTokens {
    tokens: TenantTokens,
    identities: Vec<BranchIdentity>,
}

impl RestoredTokens {
    /// Returns `None` if the tenant does not keep its tokens. `manifest` is the copy whose branches are restored.
    pub async fn load(
        job: &RestoreJob,
        key: TenantKey,
        manifest: &Manifest,
    ) -> Result<Option<Self>> {
        let Some(source) = job.token_sources.get(&key) else { return Ok(None) };
        let reference = job.repository.read_manifest(&source.entry).await?.tokens;
        let Some(mut tokens) = job.repository.read_tokens(key, reference).await? else {
            return Ok(None);
        };
        let origin = tokens.create_origin(source.cluster_id, key.id, manifest.lsn);
        tokens.origins.push(origin);
        let translate_identity = |identity: &BranchIdentity| {
            let run_id = identity.run_id.and_then(|id| origin.translate_branch_id(id));
            Some(BranchIdentity {
                id: origin.translate_branch_id(identity.id)?,
                run_id,
                ..*identity
            })
        };
        let identities =
            Vec::from_iter(manifest.branch_identities.iter().filter_map(translate_identity));
        let branch_ids = BTreeSet::from_iter(identities.iter().map(|identity| identity.id));
        tokens.listed_tokens.retain_mut(|token| {
            let Some(scope) = origin.translate_scope(token.scope) else { return false };
            token.scope = scope;
            scope.get_branch_id().is_none_or(|id| branch_ids.contains(&id))
        });
        Ok(Some(Self { tokens, identities }))
    }

    /// `new_ids` maps the backup's timelines to those of the new tenant.
    pub fn create_steps(
        self,
        attempt: Lsn,
        new_ids: &BTreeMap<TimelineId, TimelineId>,
    ) -> Vec<RestoreStep> {
        let Self { tokens, mut identities } = self;
        identities
            .iter_mut()
            .for_each(|identity| identity.timeline_id = new_ids[&identity.timeline_id]);
        let identity_steps =
            (identities.chunks(MAX_TIMELINES_PER_RESTORE_STEP)).map(|identities| {
                RestoreStep::SetIdentities { attempt, identities: identities.to_vec() }
            });
        let mut revoked_chunks = tokens.revoked_ids.chunks(MAX_TOKENS_PER_MESSAGE);
        let mut listed_chunks = tokens.listed_tokens.chunks(MAX_TOKENS_PER_MESSAGE);
        let token_steps = (0..revoked_chunks.len().max(listed_chunks.len()).max(1)).map(|_| {
            let part = TenantTokens {
                origins: tokens.origins.clone(),
                revoked_ids: revoked_chunks.next().unwrap_or_default().to_vec(),
                listed_tokens: listed_chunks.next().unwrap_or_default().to_vec(),
                ..tokens
            };
            RestoreStep::AddTokens { attempt, tokens: part.into() }
        });
        identity_steps.chain(token_steps).collect()
    }
}

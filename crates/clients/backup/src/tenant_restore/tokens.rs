//! Creates the records that decide which tokens and passwords of its source a restored tenant accepts.

use std::collections::BTreeSet;

use anyhow::Result;
use pagefork_protocol::{
    backup::{
        BranchIdentity, MAX_TOKENS_PER_MESSAGE, RestoreStep, TenantDescription, TenantTokens,
    },
    revocations::{GetRevocations, TokenOrigin},
    tenant::Engine,
};
use pagefork_types::{Lsn, TenantId};

use crate::{
    cluster::send_read, format::TenantEntry, job::RestoreJob, revocations::SourceRevocations,
};

/// Also gives the branches of `description`, which is the position `last_lsn` of `entry`, their new identities.
pub async fn list_access_steps(
    job: &RestoreJob,
    entry: &TenantEntry,
    last_lsn: Lsn,
    description: &mut TenantDescription,
    attempt: Lsn,
) -> Result<Vec<RestoreStep>> {
    // Only PostgreSQL has passwords.
    let has_passwords = description.engine != Engine::Sqlite;
    let (mut steps, mut tokens) = (Vec::new(), None);
    if has_passwords || job.keeps_tokens {
        let sources = &job.revocation_sources;
        let revocations = sources.collect_revocations(entry, description).await?;
        if has_passwords {
            steps = sources.list_password_steps(entry, description, revocations.as_ref(), attempt);
        }
        if job.keeps_tokens {
            tokens = load_tokens(job, entry, last_lsn, revocations).await?;
        }
    }
    let origin = tokens.as_ref().and_then(|tokens| tokens.origins.last().copied());
    for timeline in &mut description.timelines {
        let identity = &mut timeline.extensions.identity;
        *identity = identity.zip(origin).and_then(|(it, origin)| translate_identity(it, &origin));
    }
    if let Some(mut tokens) = tokens {
        remove_tokens_without_branches(&mut tokens, description);
        steps.extend(
            split_tokens(&tokens).map(|it| RestoreStep::AddTokens { attempt, tokens: it.into() }),
        );
    }
    Ok(steps)
}

/// Warns if `job` keeps tokens, and an earlier run has restored `entry` as `tenant_id` without them.
pub async fn check_kept_tokens(
    job: &RestoreJob,
    entry: &TenantEntry,
    tenant_id: TenantId,
) -> Result<()> {
    if job.keeps_tokens {
        let revocations = send_read(&job.client, &GetRevocations { tenant_id }).await?;
        if revocations.and_then(|it| it.lineage).is_some_and(|it| it.origins.is_empty()) {
            job.repository.warnings.add_message(format!(
                "tenant {:?} was already restored without its tokens; to keep them, delete it and repeat this command",
                entry.name
            ));
        }
    }
    Ok(())
}

/// Returns the tokens under the IDs that they have in the restored tenant.
async fn load_tokens(
    job: &RestoreJob,
    entry: &TenantEntry,
    last_lsn: Lsn,
    revocations: Option<SourceRevocations>,
) -> Result<Option<TenantTokens>> {
    let Some((source, lineage)) =
        revocations.as_ref().and_then(|it| Some((it, it.lineage.as_ref()?)))
    else {
        job.repository.warnings.add_message(format!(
            "tenant {:?} does not keep its tokens, because its backup lacks their keys",
            entry.name
        ));
        return Ok(None);
    };
    let mut origins = lineage.origins.clone();
    origins.push(TokenOrigin {
        cluster_id: source.cluster_id,
        is_other_cluster: false,
        keys_version: 0,
        tenant_id: entry.key.id,
        tenant_created_at: source.tenant_created_at,
        generation: lineage.issuing_generation,
        last_lsn,
        branch_id_offset: TokenOrigin::compute_branch_id_offset(&origins),
    });
    let cluster_id = job.revocation_sources.get_target_cluster_id().await?;
    for origin in &mut origins {
        origin.is_other_cluster = origin.cluster_id != cluster_id;
        origin.keys_version = source.get_keys_version(origin);
    }
    let origin = *origins.last().expect("the source is an origin");

    let min_generation = source.get_min_generation(&origins);
    let revoked_ids = source.list_revoked_ids(&origins);
    // An admin token gets its original ID again in its own cluster.
    let translate_creator_id = |id| {
        let own_origins = origins.iter().filter(|it| !it.is_other_cluster);
        let original_id = own_origins.filter_map(|it| it.find_original_admin_id(id)).next();
        original_id.unwrap_or_else(|| origin.translate_creator_id(id))
    };
    let mut listed_tokens = match &source.newest_manifest {
        Some(manifest) => job.repository.read_token_list(entry.key, manifest).await?,
        None => Vec::new(),
    };
    listed_tokens.retain_mut(|token| {
        let Some(scope) = origin.translate_scope(token.scope) else { return false };
        (token.scope, token.creators) = (scope, token.creators.map_first_id(translate_creator_id));
        let is_revoked =
            token.creators.list_ids().chain([token.id]).any(|id| revoked_ids.contains(&id));
        !is_revoked && token.id.get_generation() >= min_generation
    });
    Ok(Some(TenantTokens {
        min_generation,
        has_legacy_tokens: lineage.issuing_generation > min_generation,
        origins,
        revoked_ids: revoked_ids.into_iter().collect(),
        listed_tokens,
    }))
}

fn translate_identity(identity: BranchIdentity, origin: &TokenOrigin) -> Option<BranchIdentity> {
    let run_id = identity.run_id.and_then(|id| origin.translate_branch_id(id));
    Some(BranchIdentity { id: origin.translate_branch_id(identity.id)?, run_id, ..identity })
}

/// A `fork` or `run` token stays listed while it has forks.
fn remove_tokens_without_branches(tokens: &mut TenantTokens, description: &TenantDescription) {
    let identities = description.timelines.iter().filter_map(|it| it.extensions.identity);
    let branch_ids = BTreeSet::from_iter(identities.clone().map(|identity| identity.id));
    let creator_ids = BTreeSet::from_iter(identities.filter_map(|identity| identity.creator_id));
    tokens.listed_tokens.retain(|token| {
        token.scope.get_branch_id().is_none_or(|id| branch_ids.contains(&id))
            || creator_ids.contains(&token.id)
    });
}

fn split_tokens(tokens: &TenantTokens) -> impl Iterator<Item = TenantTokens> {
    let mut revoked_chunks = tokens.revoked_ids.chunks(MAX_TOKENS_PER_MESSAGE);
    let mut listed_chunks = tokens.listed_tokens.chunks(MAX_TOKENS_PER_MESSAGE);
    (0..revoked_chunks.len().max(listed_chunks.len()).max(1)).map(move |_| TenantTokens {
        origins: tokens.origins.clone(),
        revoked_ids: revoked_chunks.next().unwrap_or_default().to_vec(),
        listed_tokens: listed_chunks.next().unwrap_or_default().to_vec(),
        ..*tokens
    })
}

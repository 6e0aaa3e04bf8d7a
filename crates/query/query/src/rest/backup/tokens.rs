//! Exports and imports what `backup restore --keep-tokens` needs.

use pagefork_membership::Cluster;
use pagefork_protocol::{
    backup::{
        ExportSigningKeys, ExportTokenList, ExportedKeys, ImportSigningKeys, ListTenantsByName,
        MAX_TOKENS_PER_MESSAGE,
    },
    directory::ListTenants,
    keys::ChangeTokenKeys,
    tenant::Principal,
    token_list::{ListTokens, TokenInfo},
};
use pagefork_types::{Result, TenantId, Timestamp, ensure};

use crate::rest::request::RequestContext;

/// Few names have more than one deleted tenant.
const TENANTS_PER_LISTING: u32 = 4;

pub(super) async fn export_token_list(
    _: RequestContext,
    cluster: Cluster,
    ExportTokenList { tenant_id, after }: ExportTokenList,
) -> Result<Vec<TokenInfo>> {
    let (principal, now, limit) =
        (Principal::Admin, Timestamp::default(), MAX_TOKENS_PER_MESSAGE as u32);
    cluster.query_tenant(&ListTokens { tenant_id, principal, now, after, limit }).await
}

pub(super) async fn export_signing_keys(
    context: RequestContext,
    cluster: Cluster,
    _: ExportSigningKeys,
) -> Result<ExportedKeys> {
    let authenticator = &context.state.authenticator;
    authenticator.read_current_keys().await?;
    Ok(authenticator.get_signer().export_signing_keys(cluster.get_map().bootstrap_id))
}

pub(super) async fn import_signing_keys(
    context: RequestContext,
    cluster: Cluster,
    ImportSigningKeys(ExportedKeys { secret_checksum, mut keys }): ImportSigningKeys,
) -> Result<()> {
    context.set_audit_detail(&"import the signing keys of a backup");
    let (authenticator, cluster_id) =
        (&context.state.authenticator, cluster.get_map().bootstrap_id);
    authenticator.read_current_keys().await?;
    let own_keys = authenticator.get_signer().export_signing_keys(cluster_id);
    ensure!(
        secret_checksum == own_keys.secret_checksum,
        InvalidArgument,
        "the backup's tokens need the join secret of its cluster; start the new cluster with that secret, or omit --keep-tokens"
    );
    // This cluster may have retired its own keys since the backup.
    if keys.cluster_id != cluster_id {
        let now = context.state.environment.clock.get_time();
        // Retiring an own key here would also end the tokens of the tenants that are not restored.
        for key in keys.keys.extract_if(.., |key| key.cluster_id == cluster_id) {
            let Some(end_time) = key.retires_at.map(|time| time.max(now)) else { continue };
            let is_accepted_later = own_keys.keys.keys.iter().any(|it| {
                (it.cluster_id, it.key_id) == (cluster_id, key.key_id)
                    && it.retires_at.is_none_or(|time| time > end_time)
            });
            ensure!(
                !is_accepted_later,
                InvalidArgument,
                "another cluster of the location has retired this cluster's signing key {}; replace and retire that \
                 key here too, or omit --keep-tokens",
                key.key_id
            );
        }
        authenticator.change_keys(&ChangeTokenKeys::Import(keys)).await?;
    }
    Ok(())
}

pub(super) async fn list_tenants_by_name(
    context: RequestContext,
    _: Cluster,
    ListTenantsByName { name }: ListTenantsByName,
) -> Result<Vec<TenantId>> {
    let mut tenant_ids = Vec::new();
    for deleted in [false, true] {
        let mut last_id = Some(TenantId::default());
        while let Some(after_id) = last_id {
            let after = Some((name.clone(), after_id));
            let request = ListTenants { deleted, after, limit: TENANTS_PER_LISTING };
            let entries = context.state.cluster.query_controller(&request).await?;
            last_id = entries.last().filter(|entry| entry.name == name).map(|entry| entry.id);
            tenant_ids.extend(entries.iter().filter(|entry| entry.name == name).map(|it| it.id));
        }
    }
    Ok(tenant_ids)
}

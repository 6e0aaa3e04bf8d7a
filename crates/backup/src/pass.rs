//! Selects the tenants that one pass of `create` copies, and the number that orders its backup.

use anyhow::{Result, bail, ensure};
use pagefork_protocol::backup::{SummarizeTenants, TenantSummary};
use pagefork_types::Timestamp;

use crate::{
    cluster::{send_first_request, send_read},
    create::BackupJob,
    repository::ignore_damage,
};

pub(crate) struct Pass {
    /// Exceeds the number of each backup that was complete before the tenants were listed.
    pub backup_number: u64,
    pub start_time: Timestamp,
    pub summaries: Vec<TenantSummary>,
}

impl BackupJob {
    /// Leaves out a tenant that is being restored or that its partition lacks, unless `selection` names it.
    pub async fn begin_pass(&self, selection: &[String], is_first: bool) -> Result<Pass> {
        let backup_number = self.repository.get_next_number().await?;
        let start_time = Timestamp(jiff::Timestamp::now().as_microsecond().try_into()?);
        let mut summaries = Vec::<TenantSummary>::new();
        loop {
            let request = match selection.get(summaries.len()) {
                Some(name) => SummarizeTenants::Named(name.clone()),
                None if selection.is_empty() => SummarizeTenants::After(
                    summaries.last().map(|last| (last.name.clone(), last.id)),
                ),
                None => break,
            };
            let page = match is_first && summaries.is_empty() {
                true => send_first_request(&self.client, &request).await?,
                false => send_read(&self.client, &request).await?,
            };
            if page.is_empty() {
                break;
            }
            summaries.extend(page);
        }
        if selection.is_empty() {
            let incomplete_tenants =
                summaries.extract_if(.., |summary| summary.fingerprint.is_none());
            let incomplete_names: Vec<_> = incomplete_tenants.map(|summary| summary.name).collect();
            self.check_omission(&incomplete_names).await?;
        }
        // An empty replacement cluster must not make the newest backup an empty one.
        ensure!(!summaries.is_empty(), "the cluster has no tenant to back up");
        Ok(Pass { backup_number, start_time, summaries })
    }

    /// Fails if a backup has a tenant of `names`. A newer backup of the cluster without that tenant would
    /// count as evidence of its deletion, and a rerun of its restore would select it.
    async fn check_omission(&self, names: &[String]) -> Result<()> {
        if names.is_empty() {
            return Ok(());
        }
        for id in self.repository.list_backup_ids().await? {
            let Some(root) = ignore_damage(self.repository.read_root(&id).await)? else { continue };
            if let Some(tenant) = root.tenants.iter().find(|tenant| names.contains(&tenant.name)) {
                bail!(
                    "no backup was created, because it would replace backup {id} without tenant {:?}, \
                     which cannot be read: its restore is incomplete, or its log partition has lost it; \
                     finish the restore, purge the tenant and restore it, or name the others with --tenant",
                    tenant.name
                );
            }
        }
        Ok(())
    }
}

//! Describes a location's backups to the user.

use anyhow::Result;
use serde::Serialize;

use crate::{
    Repository, convert_time, format::TenantEntry, repository::ignore_damage,
    selection::BackupSelector,
};

#[derive(Debug, Serialize)]
pub struct BackupSummary {
    pub id: String,
    pub created_at: Option<jiff::Timestamp>,
    /// The time of its last point.
    pub archived_until: Option<jiff::Timestamp>,
    pub point_count: u64,
    /// `cluster`, `tenants`, or `damaged` if the root cannot be read.
    pub scope: &'static str,
    pub tenant_count: usize,
    pub failed_tenant_count: usize,
    pub branch_count: u64,
}

#[derive(Debug, Serialize)]
pub struct BackupTenant {
    pub name: String,
    pub id: u64,
    pub created_at: jiff::Timestamp,
    pub branch_count: u64,
}

impl Repository {
    /// Newest first.
    pub async fn list_backups(&self) -> Result<Vec<BackupSummary>> {
        let (mut summaries, archives) = (Vec::new(), self.list_archives().await?);
        for id in self.list_backup_ids().await? {
            let root = ignore_damage(self.read_root(&id).await)?;
            let tenants = root.as_ref().map_or(&[][..], |root| &root.tenants);
            let last_point = archives.get(&id).and_then(|points| points.last());
            summaries.push(BackupSummary {
                id,
                created_at: root.as_ref().map(|root| convert_time(root.created_at)),
                archived_until: last_point.map(|point| convert_time(point.end_time)),
                point_count: last_point.map_or(0, |point| point.point_number),
                scope: match &root {
                    Some(root) if root.selection.is_empty() => "cluster",
                    Some(_) => "tenants",
                    None => "damaged",
                },
                tenant_count: tenants.len(),
                failed_tenant_count: root.as_ref().map_or(0, |root| root.failed_tenants.len()),
                branch_count: tenants.iter().map(|tenant| tenant.branch_count).sum(),
            });
        }
        Ok(summaries)
    }

    pub async fn list_tenants(&self, backup_id: &str) -> Result<Vec<BackupTenant>> {
        let describe_tenant = |TenantEntry { name, key, branch_count, .. }| BackupTenant {
            name,
            id: key.id.0,
            created_at: convert_time(key.created_at),
            branch_count,
        };
        let (_, root) = self.find_backup(&BackupSelector::Id(backup_id.to_owned()), &[]).await?;
        Ok(root.tenants.into_iter().map(describe_tenant).collect())
    }
}

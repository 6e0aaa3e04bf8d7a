//! Tells `create` which absent tenants a replacement cluster has restored, and so has deleted since.
//!
//! Format: a [`Receipt`] in `locks/receipt-BACKUP_ID.RANDOM`, which is removed with its backup.

use anyhow::Result;
use pagefork_protocol::backup::{SummarizeTenants, TenantSummary};
use pagefork_sdk::ApiClient;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use crate::{
    Repository, cluster::send_read, format::TenantKey, lock::LOCK_DIRECTORY,
    pass::get_restore_source, repository::ignore_damage,
};

pub(crate) const RECEIPT_PREFIX: &str = "receipt-";

#[derive(Serialize, Deserialize)]
struct Receipt {
    restored_names: Vec<String>,
    /// The tenants that the cluster had afterwards. They distinguish it from other clusters.
    cluster_keys: Vec<TenantKey>,
}

impl Repository {
    pub(crate) async fn write_receipt(
        &self,
        client: &ApiClient,
        backup_id: &str,
        restored_names: Vec<String>,
    ) -> Result<()> {
        let mut receipt = Receipt { restored_names, cluster_keys: Vec::new() };
        let mut cursor = Some(Default::default());
        while cursor.is_some() {
            let request = SummarizeTenants::After { cursor, partition_ids: Some(Vec::new()) };
            let summaries = send_read(client, &request).await?;
            receipt.cluster_keys.extend(summaries.iter().map(TenantKey::from));
            cursor = summaries.last().map(|last| (last.name.clone(), last.id));
        }
        let suffix = rand::random::<u64>();
        let path = format!("{LOCK_DIRECTORY}/{RECEIPT_PREFIX}{backup_id}.{suffix:x}").into();
        self.write_value(&path, &receipt).await
    }

    /// Returns the names that the cluster that has `summaries` has restored. A restore no longer counts once the
    /// cluster has restored one of its names again, or if its backup precedes `backup_id` and the cluster has also
    /// restored from the latter.
    pub(crate) async fn list_restored_names(
        &self,
        backup_id: &str,
        summaries: &[TenantSummary],
    ) -> Result<Vec<String>> {
        let mut receipts = Vec::new();
        for (id, object) in self.list_backup_references(RECEIPT_PREFIX).await? {
            let receipt: Option<Receipt> = ignore_damage(self.read_object(&object.location).await)?;
            let Some(Receipt { restored_names, cluster_keys }) = receipt else { continue };
            let cluster_keys = FxHashSet::from_iter(cluster_keys);
            let is_listed = |summary: &TenantSummary| cluster_keys.contains(&summary.into());
            let later_names: FxHashSet<_> = (summaries.iter())
                .filter(|it| get_restore_source(it).is_some() && !is_listed(it))
                .map(|it| &it.name)
                .collect();
            if summaries.iter().any(is_listed)
                && !restored_names.iter().any(|name| later_names.contains(name))
            {
                receipts.push((id, restored_names));
            }
        }
        if receipts.iter().any(|(id, _)| id == backup_id) {
            let ids = self.list_backup_ids().await?.into_iter();
            let older_ids: FxHashSet<_> = ids.skip_while(|id| id != backup_id).skip(1).collect();
            receipts.retain(|(id, _)| !older_ids.contains(id));
        }
        Ok(receipts.into_iter().flat_map(|(_, names)| names).collect())
    }
}

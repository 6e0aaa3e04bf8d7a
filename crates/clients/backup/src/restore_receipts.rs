//! Tells `create` which absent tenants a replacement cluster has restored, and so has deleted since.
//!
//! Format: a [`Receipt`] in `locks/receipt-BACKUP_ID.RANDOM`, which is removed with its backup.

use anyhow::Result;
use pagefork_protocol::backup::SummarizeTenants;
use pagefork_sdk::ApiClient;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use crate::{
    Repository,
    cluster::send_read,
    format::{TenantKey, encode_object},
    lock::LOCK_DIRECTORY,
    repository::ignore_damage,
};

pub(crate) const RECEIPT_PREFIX: &str = "receipt-";

#[derive(Serialize, Deserialize)]
struct Receipt {
    restored_names: Vec<String>,
    /// Some tenants that the cluster had afterwards. They distinguish it from other clusters.
    cluster_keys: Vec<TenantKey>,
}

impl Repository {
    pub(crate) async fn write_receipt(
        &self,
        client: &ApiClient,
        backup_id: &str,
        restored_names: Vec<String>,
    ) -> Result<()> {
        let summaries =
            send_read(client, &SummarizeTenants::After(Some(Default::default()))).await?;
        let receipt =
            Receipt { restored_names, cluster_keys: summaries.iter().map(Into::into).collect() };
        let suffix = rand::random::<u64>();
        let path = format!("{LOCK_DIRECTORY}/{RECEIPT_PREFIX}{backup_id}.{suffix:x}").into();
        self.write_bytes(&path, encode_object(&path, &receipt)).await
    }

    /// Returns each restored tenant's name in its backup, and whether it went to the cluster that has `keys`.
    pub(crate) async fn list_restored_names(
        &self,
        keys: &FxHashSet<TenantKey>,
    ) -> Result<Vec<(String, bool)>> {
        let mut names = Vec::new();
        for (_, object) in self.list_backup_references(RECEIPT_PREFIX).await? {
            let receipt: Option<Receipt> = ignore_damage(self.read_object(&object.location).await)?;
            let Some(Receipt { restored_names, cluster_keys }) = receipt else { continue };
            let is_own = cluster_keys.iter().any(|key| keys.contains(key));
            names.extend(restored_names.into_iter().map(|name| (name, is_own)));
        }
        Ok(names)
    }
}

//! Copies what `restore --keep-tokens` needs besides the revocations. Only an encrypted location gets it.

use anyhow::Result;
use pagefork_protocol::{
    backup::{
        ExportSigningKeys, ExportTokenList, ExportedKeys, MAX_TOKENS_PER_MESSAGE, TenantDescription,
    },
    revocations::{GetKeyStates, KeyStates},
    token_list::TokenInfo,
};

use crate::{
    cluster::send_read,
    format::{Manifest, ObjectId, ObjectKind, TenantKey},
    job::BackupJob,
};

impl BackupJob {
    /// Returns `RootExtensions::keys` and `RootExtensions::signing_keys`.
    pub async fn fetch_keys(&self) -> Result<(KeyStates, Option<ExportedKeys>)> {
        let signing_keys = match self.repository.is_encrypted() {
            true => Some(send_read(&self.client, &ExportSigningKeys).await?),
            false => None,
        };
        // Only a final ID tells the cluster's own keys from imported ones.
        let signing_keys = signing_keys.filter(|it| it.keys.cluster_id.is_final());
        Ok((send_read(&self.client, &GetKeyStates).await?, signing_keys))
    }

    /// Returns `ManifestExtensions::token_list_id`.
    pub async fn copy_token_list(
        &self,
        key: TenantKey,
        description: &TenantDescription,
        previous: Option<&Manifest>,
    ) -> Result<Option<ObjectId>> {
        let checksum = description.extensions.token_list_checksum;
        if checksum.is_none() || !self.repository.is_encrypted() {
            return Ok(None);
        }
        if let Some(previous) = previous
            && previous.description.extensions.token_list_checksum == checksum
        {
            return Ok(previous.extensions.token_list_id);
        }
        let mut tokens = Vec::<TokenInfo>::new();
        loop {
            let request =
                ExportTokenList { tenant_id: key.id, after: tokens.last().map(|token| token.id) };
            let page = send_read(&self.client, &request).await?;
            let is_last = page.len() < MAX_TOKENS_PER_MESSAGE;
            tokens.extend(page);
            if is_last {
                break;
            }
        }
        self.repository
            .write_object(key, ObjectKind::Tokens, self.object_tag, &tokens)
            .await
            .map(Some)
    }
}

//! A cluster's join secret and admin token, each in a file of mode 0600.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use pagefork_auth::TokenSigner;
use pagefork_platform::{FileSystem, OsFileSystem};
use pagefork_protocol::keys::TokenKeys;
use pagefork_rpc::JoinSecret;

use crate::files::{read_text_file, write_private_file};

pub struct Credentials {
    pub join_secret: JoinSecret,
    pub join_secret_path: PathBuf,
    pub admin_token: String,
    pub admin_token_path: PathBuf,
}

impl Credentials {
    pub fn get_join_secret_path(directory: &Path) -> PathBuf {
        directory.join("join-secret")
    }

    /// Reads the credentials in `directory`, and creates the files that are missing.
    pub fn open_or_create(directory: &Path) -> Result<Self> {
        OsFileSystem.create_directory(directory)?;
        let join_secret_path = Self::get_join_secret_path(directory);
        let admin_token_path = directory.join("admin-token");
        let is_new = !join_secret_path.try_exists()?;
        if is_new {
            write_private_file(&join_secret_path, &hex::encode(rand::random::<[u8; 32]>()))?;
        }
        let join_secret = read_join_secret(&join_secret_path)?;
        if is_new || !admin_token_path.try_exists()? {
            let admin_token =
                TokenSigner::new(&join_secret, TokenKeys::default()).create_admin_token();
            write_private_file(&admin_token_path, &admin_token)?;
        }
        let admin_token = read_text_file(&admin_token_path)?.trim().to_owned();
        Ok(Self { join_secret, join_secret_path, admin_token, admin_token_path })
    }

    /// Returns the admin token under `keys`, and replaces the file if the token has been rotated.
    pub(crate) fn refresh_admin_token(&self, keys: &TokenKeys) -> Result<String> {
        let admin_token = TokenSigner::new(&self.join_secret, keys.clone()).create_admin_token();
        if admin_token != self.admin_token {
            write_private_file(&self.admin_token_path, &admin_token)?;
        }
        Ok(admin_token)
    }
}

pub fn read_join_secret(path: &Path) -> Result<JoinSecret> {
    JoinSecret::parse(&read_text_file(path)?)
        .with_context(|| format!("invalid secret file {}", path.display()))
}

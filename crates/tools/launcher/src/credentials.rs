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
    /// Written once the cluster serves, because its founding decides the token.
    pub admin_token_path: PathBuf,
}

impl Credentials {
    pub fn get_join_secret_path(directory: &Path) -> PathBuf {
        directory.join("join-secret")
    }

    /// Reads the join secret in `directory`, and creates it if it is missing.
    pub fn open_or_create(directory: &Path) -> Result<Self> {
        OsFileSystem.create_directory(directory)?;
        let join_secret_path = Self::get_join_secret_path(directory);
        let admin_token_path = directory.join("admin-token");
        if !join_secret_path.try_exists()? {
            write_private_file(&join_secret_path, &generate_secret())?;
        }
        let join_secret = read_join_secret(&join_secret_path)?;
        Ok(Self { join_secret, join_secret_path, admin_token_path })
    }

    /// Returns the admin token under `keys`, and writes the file unless it has that token.
    pub(crate) fn refresh_admin_token(&self, keys: &TokenKeys) -> Result<String> {
        let admin_token = TokenSigner::new(&self.join_secret, keys.clone()).create_admin_token();
        if !read_text_file(&self.admin_token_path).is_ok_and(|text| text.trim() == admin_token) {
            write_private_file(&self.admin_token_path, &admin_token)?;
        }
        Ok(admin_token)
    }
}

pub(crate) fn generate_secret() -> String {
    hex::encode(rand::random::<[u8; 32]>())
}

pub fn read_join_secret(path: &Path) -> Result<JoinSecret> {
    JoinSecret::parse(&read_text_file(path)?)
        .with_context(|| format!("invalid secret file {}", path.display()))
}

//! Encrypts the objects of a location with AES-256-GCM.
//!
//! Each object has its own key, which HKDF-SHA256 derives from the location's key and the object's path. A message
//! is the ciphertext, the tag and a random nonce. Its associated data is a little-endian `u32`: a block's offset in its
//! pack, or a metadata object's format version.

use std::fs;

use anyhow::{Context, Result};
use aws_lc_rs::{
    aead::{AES_256_GCM, Aad, NONCE_LEN, Nonce, RandomizedNonceKey},
    hkdf::{HKDF_SHA256, Prk, Salt},
};
use object_store::path::Path;

const KEY_BYTES: usize = 32;

/// The object is intact, so this is no damage.
#[derive(Debug, thiserror::Error)]
pub enum KeyMismatch {
    #[error("the location is encrypted; pass its key with --key-file")]
    Missing,
    #[error("--key-file is not the location's key, or an object was altered")]
    Wrong,
    #[error(
        "the location is not encrypted; omit --key-file, or use a new location for encrypted backups"
    )]
    Unexpected,
}

pub struct EncryptionKey(Prk);

impl EncryptionKey {
    pub fn read_file(path: &std::path::Path) -> Result<Self> {
        let text = fs::read(path)
            .with_context(|| format!("cannot read the key file {}", path.display()))?;
        let mut bytes = [0; KEY_BYTES];
        // The cause would quote a character of the file.
        hex::decode_to_slice(text.trim_ascii(), &mut bytes).ok().with_context(|| {
            format!("the key file {} must have 64 hexadecimal digits; `openssl rand -hex 32` prints a key", path.display())
        })?;
        Ok(Self::new(&bytes))
    }

    pub(crate) fn new(bytes: &[u8; KEY_BYTES]) -> Self {
        Self(Salt::new(HKDF_SHA256, b"pagefork backup").extract(bytes))
    }

    fn derive_object_key(&self, path: &Path) -> RandomizedNonceKey {
        let (info, mut bytes) = ([path.as_ref().as_bytes()], [0; KEY_BYTES]);
        let result = self.0.expand(&info, HKDF_SHA256).and_then(|output| output.fill(&mut bytes));
        result
            .and_then(|()| RandomizedNonceKey::new(&AES_256_GCM, &bytes))
            .expect("the key lengths match")
    }

    pub(crate) fn encrypt_message(&self, path: &Path, context: u32, mut bytes: Vec<u8>) -> Vec<u8> {
        let result = self
            .derive_object_key(path)
            .seal_in_place_append_tag(Aad::from(context.to_le_bytes()), &mut bytes);
        bytes.extend(result.expect("an object is shorter than the limit of GCM").as_ref());
        bytes
    }

    pub(crate) fn decrypt_message(
        &self,
        path: &Path,
        context: u32,
        message: &[u8],
    ) -> Result<Vec<u8>, KeyMismatch> {
        let (ciphertext, nonce) =
            message.split_last_chunk::<NONCE_LEN>().ok_or(KeyMismatch::Wrong)?;
        let (mut bytes, associated_data) = (ciphertext.to_vec(), Aad::from(context.to_le_bytes()));
        let result = self.derive_object_key(path).open_in_place(
            Nonce::from(nonce),
            associated_data,
            &mut bytes,
        );
        let length = result.map_err(|_| KeyMismatch::Wrong)?.len();
        bytes.truncate(length);
        Ok(bytes)
    }
}

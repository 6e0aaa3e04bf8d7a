//! Batons: the state of an HTTP stream, kept by its client. See journal/decisions/hrana-batons.md.
//!
//! Format: unpadded URL-safe Base64 of `nonce: [u8; 12], ciphertext, tag: [u8; 16]`. The plaintext
//! is a postcard [`Baton`], encrypted with AES-256-GCM-SIV. The associated data is the postcard
//! tuple `(FORMAT_VERSION, tenant ID, principal, branch name, position)`, so a baton is valid only
//! with the URL and the token that obtained it.

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use pagefork_rpc::JoinSecret;
use pagefork_sqlite::{SessionState, SqlError, SqlResult};
use pagefork_store_client::BranchAddress;
use pagefork_types::codec;
use serde::{Deserialize, Serialize};

use crate::{Target, pinned_streams::StreamTicket};

/// Also covers the encoding of [`SessionState`].
const FORMAT_VERSION: u32 = 1;

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Baton {
    /// Any node can continue the stream, at any time.
    Portable(StreamState),
    /// The stream is in the memory of one node.
    Pinned {
        node_address: String,
        ticket: StreamTicket,
        /// The state before the open transaction, from which the stream continues if it is lost.
        recovery_state: Option<StreamState>,
    },
    /// Like `Portable`. The transaction was lost, and a request may have committed it before that.
    OutcomeUnknown(StreamState),
}

#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamState {
    pub session: SessionState,
    pub stored_sql: Vec<(i32, Box<str>)>,
    /// Set while the client has not ended a transaction that was aborted.
    pub abort_reason: Option<String>,
}

pub struct BatonCipher(LessSafeKey);

impl BatonCipher {
    pub fn new(join_secret: &JoinSecret) -> Self {
        let key = UnboundKey::new(&AES_256_GCM_SIV, &join_secret.derive_key("Hrana baton key"));
        Self(LessSafeKey::new(key.expect("a derived key has 256 bits")))
    }

    pub fn encode_baton(&self, target: &Target, baton: &Baton) -> String {
        let nonce: [u8; NONCE_LEN] = rand::random();
        let mut ciphertext = codec::encode(baton);
        self.0
            .seal_in_place_append_tag(
                Nonce::assume_unique_for_key(nonce),
                create_associated_data(target),
                &mut ciphertext,
            )
            .expect("a baton is shorter than the cipher's limit");
        // The nonce is a multiple of three bytes, so the two encodings can be concatenated.
        let mut text = URL_SAFE_NO_PAD.encode(nonce);
        URL_SAFE_NO_PAD.encode_string(ciphertext, &mut text);
        text
    }

    pub fn decode_baton(&self, target: &Target, text: &str) -> SqlResult<Baton> {
        let decrypt_baton = || {
            let mut bytes = URL_SAFE_NO_PAD.decode(text).ok()?;
            let (nonce, ciphertext) = bytes.split_first_chunk_mut()?;
            let nonce = Nonce::assume_unique_for_key(*nonce);
            let plaintext = self.0.open_in_place(nonce, create_associated_data(target), ciphertext);
            codec::decode(plaintext.ok()?).ok()
        };
        decrypt_baton().ok_or_else(|| SqlError::Sql {
            code: "BATON_INVALID",
            message: "the baton was not issued for this URL and token".into(),
        })
    }
}

fn create_associated_data(target: &Target) -> Aad<Vec<u8>> {
    let BranchAddress { tenant_id, principal, name } = &target.branch;
    Aad::from(codec::encode(&(FORMAT_VERSION, tenant_id, principal, name, target.position)))
}

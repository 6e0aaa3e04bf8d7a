//! The text of a [`PasswordOrigin`]. The server's library stores that of a session with each verifier that the
//! session sets, and does not interpret it.

use pagefork_protocol::{
    ownership::OwnerInfo, passwords::PasswordOrigin, revocations::TokenIdentity,
};
use pagefork_types::codec;

/// The encoding has no version, but each version appends a field.
const FORMAT_VERSIONS: [u32; 2] = [2, 1];

pub fn format_password_origin(token: Option<TokenIdentity>, info: &OwnerInfo) -> String {
    encode_password_origin(&create_password_origin(token, info))
}

pub fn encode_password_origin(origin: &PasswordOrigin) -> String {
    hex::encode(codec::encode(origin))
}

pub fn create_password_origin(token: Option<TokenIdentity>, info: &OwnerInfo) -> PasswordOrigin {
    PasswordOrigin {
        token,
        tenant_created_at: info.tenant_created_at,
        branch_created_at: info.branch_created_at,
        is_branch_protected: info.snapshot.is_protected,
        branch_name: info.branch_name.clone(),
        epoch: info.protection_epoch,
    }
}

pub fn parse_password_origin(text: &[u8]) -> Option<PasswordOrigin> {
    let bytes = hex::decode(text).ok()?;
    FORMAT_VERSIONS.into_iter().find_map(|version| codec::decode_version(&bytes, version).ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parse_origins_with_and_without_an_epoch() {
        for (text, expected_number) in [("000102000161", None), ("0001020001610106", Some(3))] {
            let origin = parse_password_origin(text.as_bytes()).unwrap();
            assert_eq!(origin.branch_name, "a");
            assert_eq!(origin.epoch.map(|epoch| epoch.get_number()), expected_number);
        }
        assert!(parse_password_origin(b"").is_none());
    }
}

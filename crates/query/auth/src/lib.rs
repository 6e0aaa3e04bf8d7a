//! Tokens, authentication, the certificate for clients, and the public form of errors.
//!
//! Invariants:
//! - The tenant ID of a request with a tenant token comes from the token, never from its URL.
//! - A token of another tenant gets the same error as a tenant that does not exist.
//! - This crate checks signature, key, expiry and tenant. The catalog checks scope and revocation.
//!   Work that outlasts its request to the catalog holds a [`TokenLease`].

mod authenticator;
mod certificate;
mod directory_mirror;
mod key_history;
mod key_mirror;
mod public_error;
mod redaction;
mod revocations;
mod token;
mod token_lease;

pub use authenticator::{Access, Actor, Authenticator, DataRead, parse_bearer_token};
pub use certificate::PublicCertificate;
pub use public_error::{get_http_status, get_public_code};
pub use redaction::redact_tokens;
pub use token::{TenantGrant, TokenSigner, round_expiry_time};
pub use token_lease::TokenLease;

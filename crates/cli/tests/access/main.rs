//! TLS for clients, key rotation, and the refusal of every token that lacks access.

mod support;
mod tls;

//! Tokens and authentication.

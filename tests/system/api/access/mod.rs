//! TLS for clients, key rotation, and the refusal of every token that lacks access.

mod admin_tokens;
mod audit;
mod fixture;
mod markers;
mod openapi;
mod principals;
mod rebuilt_cluster;
mod refusals;
mod rotation;
mod routes;
mod secrets;
mod tls;

//! What a platform team uses around the database: CI integration, recovery, alerts and releases.

mod action;
mod alerts;
mod branch_diff;
mod branch_identity;
mod branch_run;
mod commands;
mod detached_copies;
mod examples;
mod fixture;
mod prometheus;
mod proxies;
mod sessions;
mod setup_keys;
mod undoing_mistakes;

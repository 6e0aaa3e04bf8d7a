//! Runs the instance of a branch that has logical replication, and removes the slots of any other.
//!
//! Invariants:
//! - A slot exists only on the timeline that created it. A fork, a reset and a restore have another history than
//!   its consumer has seen, and would retain WAL for nobody.
//! - A slot is durably removed before the server writes WAL without `wal_level=logical`, which it would skip.
//!
//! See journal/decisions/logical-replication.md.

use std::{ffi::OsString, io};

use pagefork_protocol::{
    ownership::OwnerInfo,
    tenant::{Principal, TokenScope},
};
use pagefork_types::{Result, ensure};
use pagefork_volume::Volume;
use tokio::task;

use crate::{Installation, server::Server};

/// Identifies the timeline that last ran with logical replication.
const OWNER_FILE_NAME: &str = "pagefork.slot_owner";
/// Any other plugin would let a client load a library of its choice.
const SERVER_ARGUMENTS: [&str; 4] = [
    "--wal_level=logical",
    "--max_wal_senders=20",
    "--max_replication_slots=20",
    "--output_plugin_libraries=pgoutput",
];
/// The server's library refuses slots to a read token's session, which has the same role. The transaction ID
/// forces a commit, because a WAL sender must not report the position after a checkpoint that is not durable.
const PREPARE_SERVER: &str = "
    UPDATE pg_authid SET rolreplication = true WHERE rolname = 'pagefork_reader' AND NOT rolreplication;
    SELECT pg_current_xact_id()";

fn is_enabled(info: &OwnerInfo) -> bool {
    info.instance_settings.has_logical_replication
}

pub fn add_server_arguments(command: &mut Vec<OsString>, info: &OwnerInfo) {
    if is_enabled(info) {
        command.extend(SERVER_ARGUMENTS.map(OsString::from));
    }
}

/// Precedes the change of the setting, with which an unsuitable server would not start.
pub async fn check_installation(installation: Installation) -> Result<()> {
    let problem =
        "cannot restrict output plugins; install a minor release from August 2026 or later";
    let check = move || installation.check_settings(&SERVER_ARGUMENTS, problem);
    task::spawn_blocking(check).await.map_err(io::Error::from)?
}

/// Precedes the server's start.
pub async fn prepare_slots(volume: &Volume, info: &OwnerInfo) -> Result<()> {
    // A restored tenant has a new creation time, and can reuse a timeline's ID.
    let owner = format!("{} {}", info.tenant_created_at.0, info.snapshot.timeline.id.0);
    let is_owner = async || {
        let stored_owner = volume.read_root_file(OWNER_FILE_NAME).await;
        stored_owner.map(|it| it.as_deref() == Some(owner.as_bytes()))
    };
    if is_enabled(info) {
        if !is_owner().await? {
            volume.remove_replication_slots().await?;
            volume.write_root_file(OWNER_FILE_NAME, owner.as_bytes()).await?;
        }
    } else if volume.remove_replication_slots().await? && is_owner().await? {
        volume.try_persist_files().await?;
    }
    Ok(())
}

/// Precedes the first session.
pub async fn prepare_server(server: &Server, info: &OwnerInfo) -> Result<()> {
    if is_enabled(info) {
        server.run_admin_sql(PREPARE_SERVER).await?;
    }
    Ok(())
}

pub fn check_replication_access(principal: Principal) -> Result<()> {
    ensure!(
        principal.get_token().is_none_or(|(_, scope)| matches!(
            scope,
            TokenScope::Replication(_) | TokenScope::Tenant
        )),
        PermissionDenied,
        "a replication connection needs the tenant token, or one from `token create --access replication`"
    );
    Ok(())
}

/// Precedes the login of a replication connection.
pub fn check_is_enabled(info: &OwnerInfo) -> Result<()> {
    ensure!(
        is_enabled(info),
        InvalidArgument,
        "branch {:?} accepts no replication connections; enable them with `branch update --logical-replication`",
        info.branch_name
    );
    Ok(())
}

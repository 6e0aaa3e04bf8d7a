//! Bounds the WAL that a fork of a running branch replays, with checkpoints that all its forks
//! share. This only saves time: a fork is exact without it.

use std::{convert::Infallible, sync::Arc, time::Duration};

use futures_util::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use pagefork_protocol::{define_request, ownership::NodeLeaseState, tenant::Engine};
use pagefork_rpc::Router;
use pagefork_store_client::BranchAddress;
use pagefork_types::{Result, TenantId, TimelineId};
use serde::{Deserialize, Serialize};
use tokio::time::{self, Instant};

use crate::{Service, owner_calls::call_responsive_owner, server::Server};

/// With more WAL than this to replay, a fork starts a checkpoint for later forks. The measurements
/// behind both sizes are in postgres-forks.md and postgres-lifecycle.md of journal/decisions.
const CHECKPOINT_REDO_BYTES: u64 = 64 << 10;
/// With more than this, the checkpoint takes less time than the replay, so the fork waits for it.
const WAIT_REDO_BYTES: u64 = 128 << 10;
/// A branch with more than [`WAIT_REDO_BYTES`] takes a checkpoint once it has written no WAL for the
/// first interval, and at the latest after the second.
const IDLE_INTERVAL: Duration = Duration::from_millis(500);
const BUSY_CHECKPOINT_INTERVAL: Duration = Duration::from_secs(10);
const PREPARATION_TIMEOUT: Duration = Duration::from_secs(5);
/// `CREATE DATABASE` fails if a session stays in its template for 5 s. The checkpoint outlasts the statement.
const REQUEST_CHECKPOINT: &str = "SET statement_timeout = '1s'; CHECKPOINT";
/// A checkpoint that has failed is requested again after this time.
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(30);
const CHECKPOINT_POLL_INTERVAL: Duration = Duration::from_millis(20);
const PING_TIMEOUT: Duration = Duration::from_millis(200);

#[derive(Serialize, Deserialize)]
pub struct PrepareFork(TenantId, TimelineId);
define_request!(424, PrepareFork => ());

pub fn add_routes(service: &Arc<Service>, router: &mut Router) {
    router.add_route(service.clone(), |service, request| async move {
        prepare_local_fork(&service, request).await;
        Ok(())
    });
}

pub async fn prepare_fork(service: &Service, parent: &BranchAddress) {
    let Ok(info) = service.client.find_owner(parent).await else { return };
    if info.snapshot.engine == Engine::Sqlite {
        return service.sqlite_tenants.insert(parent.tenant_id, ());
    }
    let request = PrepareFork(parent.tenant_id, info.snapshot.timeline.id);
    match info.owner {
        Some(owner) if owner.address == service.address => {
            prepare_local_fork(service, request).await
        }
        Some(owner) if info.owner_lease == NodeLeaseState::Current => {
            call_responsive_owner(
                service,
                &owner.address,
                &request,
                PREPARATION_TIMEOUT,
                PING_TIMEOUT,
            )
            .await;
        }
        _ => {}
    }
}

async fn prepare_local_fork(service: &Service, PrepareFork(tenant_id, timeline_id): PrepareFork) {
    let Some(server) = service.registry.find_server((tenant_id, timeline_id)) else { return };
    let redo_bytes = server.volume.get_redo_bytes();
    if redo_bytes <= CHECKPOINT_REDO_BYTES {
        return;
    }
    let checkpoint = start_checkpoint(&server);
    if redo_bytes > WAIT_REDO_BYTES {
        let _ = time::timeout(PREPARATION_TIMEOUT, checkpoint).await;
    }
}

/// Takes checkpoints before any fork asks for one. A fork at the head of an idle branch then need not
/// wait, and one at an earlier position replays little. A new fork is left alone, because a checkpoint
/// would copy its parent's changes.
pub async fn run_checkpoints(server: &Arc<Server>) -> Infallible {
    let volume = &server.volume;
    loop {
        volume.wait_for_redo_bytes(WAIT_REDO_BYTES).await;
        let (mut previous_bytes, deadline) = (0, Instant::now() + BUSY_CHECKPOINT_INTERVAL);
        while previous_bytes != volume.get_redo_bytes() && Instant::now() < deadline {
            previous_bytes = volume.get_redo_bytes();
            time::sleep(IDLE_INTERVAL).await;
        }
        if volume.get_redo_bytes() > WAIT_REDO_BYTES {
            start_checkpoint(server).await;
        }
    }
}

/// Joins a running checkpoint, if there is one. It continues if the result is dropped.
fn start_checkpoint(server: &Arc<Server>) -> Shared<BoxFuture<'static, ()>> {
    let spawn_task = || {
        let server = server.clone();
        let task = tokio::spawn(async move {
            let checkpoint = async {
                take_checkpoint(&server).await?;
                server.volume.persist_files().await
            };
            if let Err(error) = checkpoint.await {
                tracing::debug!(%error, "cannot take a checkpoint");
            }
            server.checkpoint.lock().take();
        });
        task.map(drop).boxed().shared()
    };
    server.checkpoint.lock().get_or_insert_with(spawn_task).clone()
}

async fn take_checkpoint(server: &Server) -> Result<()> {
    let previous_position = server.volume.get_redo_position();
    let deadline = Instant::now() + CHECKPOINT_TIMEOUT;
    let error = match server.run_admin_sql(REQUEST_CHECKPOINT).await {
        Err(error) if error.message.contains("statement timeout") => error,
        result => return result.map(drop),
    };
    while server.volume.get_redo_position() == previous_position {
        server.volume.check_is_unfenced()?;
        if Instant::now() >= deadline {
            return Err(error);
        }
        time::sleep(CHECKPOINT_POLL_INTERVAL).await;
    }
    Ok(())
}

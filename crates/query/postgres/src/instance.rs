//! The life of one instance: attach the volume, start PostgreSQL in a sandbox, stop, detach.
//!
//! Invariant: the volume is detached only after every process of the sandbox has exited.

use std::{
    ffi::OsString,
    io::ErrorKind::{BrokenPipe, ConnectionReset},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use pagefork_protocol::ownership::OwnerInfo;
use pagefork_sandbox::{EXTRA_RECOVERY_BYTES, Program};
use pagefork_scheduler::Priority;
use pagefork_types::{Error, ErrorCode, Result, error};
use tokio::time::{self, Instant};

use crate::{
    Service,
    branch_logs::LogKey,
    collations::{VERSIONS_LINE_PREFIX, add_char_signedness, update_indexes},
    commit_visibility::wait_before_start,
    extensions::add_preloaded_extensions,
    fork_preparation::run_checkpoints,
    get_major_version,
    installation::Installation,
    limits::Limits,
    logical_replication,
    metering::meter_instance,
    pacing::pace_processes,
    registry::Instance,
    server::{SOCKET_NAME, Server},
    server_log::{READY_LINE, ServerLog, stop_server},
    tenant::Tenant,
    unlogged_conversion::UnloggedConversion,
    zygotes::CloneRequest,
};

/// A start fails after this long without a file operation. An interrupted recovery begins anew, and a
/// quota can slow it arbitrarily, so its total duration has no limit.
const START_TIMEOUT: Duration = Duration::from_secs(600);
/// Within a tenant, an unprotected branch gets a third of the CPU weight of a protected one.
const UNPROTECTED_NICE_INCREMENT: i32 = 5;

/// Returns after it has set the instance's stop reason.
pub async fn run_instance(
    service: &Service,
    tenant: &Tenant,
    info: &OwnerInfo,
    instance: &Instance,
) {
    if let Err(error) = try_run_instance(service, tenant, info, instance).await {
        instance.set_stop_reason(error);
    }
    // The routine stops of throwaways would evict the logs of other branches.
    if let Some(reason) = instance.get_stop_reason()
        && (!info.is_throwaway || reason.code == ErrorCode::QuotaExceeded)
    {
        let line = format!("LOG:  instance stopped: {}", reason.message);
        service.branch_logs.add_line(LogKey(tenant.id, info.snapshot.timeline.id), &line);
    }
}

async fn try_run_instance(
    service: &Service,
    tenant: &Tenant,
    info: &OwnerInfo,
    instance: &Instance,
) -> Result<()> {
    let started_at = Instant::now();
    let runtime = service.get_runtime().await?;
    let major_version = get_major_version(info.snapshot.engine)?;
    let installation = runtime.get_installation(Some(major_version)).await?;
    let priority = Priority::from_protection(info.snapshot.is_protected);
    let limits = Limits::resolve(&service.options, info);
    let create_sandbox = async {
        Box::pin(wait_before_start(service, tenant.id, info)).await?;
        let start_permit = service.start_queue.acquire_permit(tenant.id, priority).await?;
        let cgroup = tenant.get_cgroup(service, runtime).await?;
        let command = create_command(service, installation, info);
        let request = CloneRequest {
            tenant_id: tenant.id,
            cgroup: cgroup.clone(),
            installation,
            command,
            memory_limit_bytes: limits.memory_bytes,
        };
        let pool = runtime.get_sandbox_pool().await?;
        runtime.templates.record_start(installation, &pool);
        let (sandbox, zygote_use) = match runtime.zygotes.create_clone(pool, request).await {
            Some((sandbox, zygote_use)) => (sandbox, Some(zygote_use)),
            None => (runtime.take_sandbox(limits.memory_bytes).await?, None),
        };
        Ok::<_, Error>((start_permit, cgroup, sandbox, zygote_use))
    };
    let (start_permit, cgroup, mut sandbox, _zygote_use) = tokio::select! {
        result = Box::pin(create_sandbox) => result?,
        () = instance.wait_until_stopping(Duration::ZERO) => return Ok(()),
    };
    let paced_processes =
        runtime.cgroup.is_none().then(|| sandbox.get_process_tree()).transpose()?;
    let _node_lease = service.client.hold_node_lease(tenant.id, &service.address);
    let volume = runtime.file_server.attach_volume(tenant.id, info).await?;

    let extra_memory_bytes = AtomicU64::new(EXTRA_RECOVERY_BYTES);
    let serve = async {
        if volume.is_empty() {
            // `pg_control_system()` returns the identifier as a signed number.
            let system_identifier = rand::random::<u64>() >> 1;
            volume
                .copy_template(&*runtime.get_template(installation).await?, system_identifier)
                .await?;
        }
        let conversion = Box::pin(UnloggedConversion::prepare_files(&volume)).await?;
        Box::pin(logical_replication::prepare_slots(&volume, info)).await?;
        let program = create_program(service, installation, info);
        let shared_files = Some(volume.create_shared_files()?);
        let output = match sandbox.start_program(&program, cgroup, shared_files).await {
            Err(error) if matches!(error.kind(), BrokenPipe | ConnectionReset) => {
                return Err(create_killed_error());
            }
            result => result?,
        };
        let mut log = ServerLog::new(output);
        let read_start = async {
            let versions = sandbox.resume_during(log.read_until(VERSIONS_LINE_PREFIX)).await?;
            log.read_until(READY_LINE).await.and(Some(add_char_signedness(versions)))
        };
        let collation_versions = tokio::select! {
            versions = read_start => versions,
            () = wait_until_stalled(|| volume.get_operation_count(), || volume.is_committing()) => None,
        };
        let Some(collation_versions) = collation_versions else {
            // A server that exits by itself logs the cause.
            return Err(match log.is_empty() {
                true => create_killed_error(),
                false => log.create_error("PostgreSQL did not start"),
            });
        };
        drop(start_permit);
        let socket_file = sandbox.open_socket_file(SOCKET_NAME)?;
        let server = Server::new(
            volume.clone(),
            limits,
            info.snapshot.undelete_lsn,
            socket_file,
            major_version,
            sandbox.create_memory_gauge()?,
        );
        let record_line = |line: &str| {
            service.branch_logs.add_line(LogKey(tenant.id, info.snapshot.timeline.id), line)
        };
        let run_server = async {
            extra_memory_bytes.store(0, Relaxed);
            sandbox.lower_memory_limit().await?;
            let upgrade_databases = async {
                Box::pin(conversion.update_catalogs(&server)).await?;
                Box::pin(logical_replication::prepare_server(&server, info)).await?;
                update_indexes(&server, &collation_versions).await
            };
            tokio::select! {
                result = upgrade_databases => result?,
                () = instance.wait_until_stopping(START_TIMEOUT) => return Ok(None),
            }
            if !info.is_throwaway {
                record_line("LOG:  instance started");
            }
            instance.set_server(server.clone());
            let count_operations =
                || if info.is_throwaway { 0 } else { volume.get_operation_count() };
            let instance_count = service.metrics.count_instance(started_at.elapsed());
            tokio::select! {
                () = instance.wait_until_stopping_after_work(limits.idle_timeout, count_operations) => Ok(Some(instance_count)),
                never = run_checkpoints(&server) => match never {},
                never = meter_instance(service.client.get_tenant_quota(tenant.id), info.is_throwaway, limits.memory_bytes) => match never {},
            }
        };
        // A server that has started is shut down cleanly, even if it has accepted no session.
        let _instance_count = tokio::select! {
            result = run_server => result.map_err(|error| instance.set_stop_reason(error)),
            () = log.forward_lines(record_line) => return Err(log.create_exit_error()),
        };
        Ok(stop_server(&sandbox, &mut log).await)
    };
    let pace = async {
        Some(
            pace_processes(
                service,
                tenant,
                paced_processes?,
                priority,
                limits.memory_bytes,
                &extra_memory_bytes,
            )
            .await,
        )
    };
    let result = tokio::select! {
        biased;
        error = volume.wait_until_fenced() => Err(error),
        result = serve => result,
        Some(error) = pace => Err(error),
    };
    if let Err(error) = &result {
        instance.set_stop_reason(error.clone());
    }
    if result != Ok(true) {
        let cause = result.clone().err();
        volume.fail_operations(
            cause.unwrap_or_else(|| error!(Unavailable, "the instance was killed")),
        );
    }
    sandbox.destroy().await;
    if result == Ok(true)
        && let Err(error) = volume.persist_after_stop().await
    {
        tracing::warn!(%error, "cannot persist a stopped branch; its next start is a recovery");
    }
    volume.detach().await;
    result.map(drop)
}

/// The login starts another instance after this error.
pub fn create_killed_error() -> Error {
    error!(Unavailable, "PostgreSQL did not start, because its process was killed")
}

/// Returns once the count has not changed for [`START_TIMEOUT`]. A commit waits for the log without a
/// limit, and without changing the count.
async fn wait_until_stalled(
    get_operation_count: impl Fn() -> u64,
    is_committing: impl Fn() -> bool,
) {
    loop {
        let (previous_count, was_committing) = (get_operation_count(), is_committing());
        time::sleep(START_TIMEOUT).await;
        if get_operation_count() == previous_count && !was_committing {
            return;
        }
    }
}

fn create_command(
    service: &Service,
    installation: &Installation,
    info: &OwnerInfo,
) -> Vec<OsString> {
    let limits = Limits::resolve(&service.options, info);
    let mut command =
        installation.create_command(limits.get_shared_buffer_bytes(info.snapshot.is_protected));
    command.push(limits.format_session_option().into());
    logical_replication::add_server_arguments(&mut command, info);
    add_preloaded_extensions(command, installation, &service.options.list_extensions(), info)
}

fn create_program(service: &Service, installation: &Installation, info: &OwnerInfo) -> Program {
    Program {
        command: create_command(service, installation, info),
        environment: installation.create_server_environment(),
        nice_increment: if info.snapshot.is_protected { 0 } else { UNPROTECTED_NICE_INCREMENT },
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn time_out_only_a_start_without_progress() {
        const RECOVERY_DURATION: Duration = Duration::from_secs(5000);
        let start_time = Instant::now();
        wait_until_stalled(|| start_time.elapsed().min(RECOVERY_DURATION).as_secs(), || false)
            .await;
        let expected_range =
            RECOVERY_DURATION + START_TIMEOUT..=RECOVERY_DURATION + 2 * START_TIMEOUT;
        assert!(expected_range.contains(&start_time.elapsed()), "{:?}", start_time.elapsed());
    }

    #[tokio::test(start_paused = true)]
    async fn outlast_a_commit_during_a_log_outage() {
        const OUTAGE_DURATION: Duration = Duration::from_secs(5000);
        let start_time = Instant::now();
        wait_until_stalled(|| 0, || start_time.elapsed() < OUTAGE_DURATION).await;
        let expected_range = OUTAGE_DURATION + START_TIMEOUT..=OUTAGE_DURATION + 2 * START_TIMEOUT;
        assert!(expected_range.contains(&start_time.elapsed()), "{:?}", start_time.elapsed());
    }
}

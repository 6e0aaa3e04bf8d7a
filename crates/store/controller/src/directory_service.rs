//! Serves the tenant directory, and delivers its records to the log partitions.
//!
//! A request only begins an operation and waits for its outcome. The leader's background task
//! completes every operation, so one that a leader change interrupts takes the ordinary path.

use std::{sync::Arc, time::Duration};

use pagefork_protocol::{
    backup::{GetDirectoryVersion, GetMapVersion, ReadClocks},
    directory::{
        CheckTenantsAreLive, CreateTenant, DeleteTenant, DeleteTenantById, DirectoryChanges,
        DirectoryEntry, DirectoryRequestKey, IsRequestKeyUsed, ListPredecessors, ListTenants,
        PurgeTenant, RelistTenants, ResolveTenant, RestoreTenant, StoreTenantRefusal,
        WatchDirectory,
    },
    record::{AppendRecord, GetSessionGeneration, Record, RecordOutcome},
    tenant::Principal,
    tenant_moves::{ListTenantMoves, MoveTenant, TenantMoveList, TransferTenant},
    ticket::{Ticket, Ticketed},
};
use pagefork_rpc::Router;
use pagefork_types::{Error, ErrorCode, Result, error, validate_tenant_name};
use tokio::{task::JoinSet, time};

use crate::{
    Controller,
    state::{
        Command, Directory, DirectoryChange, Operation, PartitionAction, RecordResult,
        choose_first_tenant_number,
    },
};

const OUTCOME_TIMEOUT: Duration = Duration::from_secs(5);
const MOVE_SOURCE_TIMEOUT: Duration = Duration::from_secs(7);
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// Ends a move that itself makes each leader of its source fail.
const MAX_MOVE_RESTARTS: u32 = 3;
const DEADLINE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) fn add_routes(controller: &Arc<Controller>, router: &mut Router) {
    router.add_route(controller.clone(), async |controller: Arc<Controller>, _: ReadClocks| {
        Ok(vec![controller.clock.get_time()])
    });
    router.add_route(
        controller.clone(),
        async |controller: Arc<Controller>, _: GetDirectoryVersion| {
            let directory_version =
                controller.read_directory().await?.name_changes.get_last_version();
            let map_version = controller.state_machine.read_state().membership.get_map().version;
            Ok((map_version, directory_version))
        },
    );
    router.add_route(
        controller.clone(),
        async |controller: Arc<Controller>, IsRequestKeyUsed { request_key }| {
            controller.group.confirm_leadership().await?;
            Ok(controller.state_machine.read_state().is_request_key_used(request_key))
        },
    );
    router.add_route(
        controller.clone(),
        async |controller: Arc<Controller>, Ticketed { ticket, request }| {
            let CreateTenant { request_key, name, engine, settings } = request;
            let layout = engine.get_layout(controller.config.tenant_layout);
            let change = DirectoryChange::Create { engine, layout, settings };
            controller.change_directory(ticket, request_key, name, change).await
        },
    );
    router.add_route(
        controller.clone(),
        async |controller: Arc<Controller>, Ticketed { ticket, request }| {
            let DeleteTenant { request_key, name, purge } = request;
            let change = DirectoryChange::Delete { purge };
            controller.change_directory(ticket, request_key, name, change).await.map(drop)
        },
    );
    router.add_route(
        controller.clone(),
        async |controller: Arc<Controller>, Ticketed { ticket, request }| {
            let DeleteTenantById { request_key, name, tenant_id, purge } = request;
            let change = DirectoryChange::DeleteById { tenant_id, purge };
            controller.change_directory(ticket, request_key, name, change).await.map(drop)
        },
    );
    router.add_route(
        controller.clone(),
        async |controller: Arc<Controller>, Ticketed { ticket, request }| {
            let PurgeTenant { request_key, name, tenant_id } = request;
            let change = DirectoryChange::Purge { tenant_id };
            controller.change_directory(ticket, request_key, name, change).await.map(drop)
        },
    );
    router.add_route(
        controller.clone(),
        async |controller: Arc<Controller>, Ticketed { ticket, request }| {
            let RestoreTenant { request_key, name, tenant_id } = request;
            controller
                .change_directory(ticket, request_key, name, DirectoryChange::Restore { tenant_id })
                .await
        },
    );
    router.add_route(controller.clone(), async |controller: Arc<Controller>, request| {
        let ResolveTenant { name } = request;
        controller.wait_for_relisting().await?;
        controller.read_directory().await?.resolve_tenant(&name)
    });
    router.add_route(
        controller.clone(),
        async |controller: Arc<Controller>, request: ListTenants| {
            controller.wait_for_relisting().await?;
            controller.read_directory().await?.list_tenants(request)
        },
    );
    router.add_route(controller.clone(), async |controller: Arc<Controller>, request| {
        let CheckTenantsAreLive { tenant_ids } = request;
        Ok(controller.read_directory().await?.check_tenants_are_live(tenant_ids))
    });
    router.add_route(controller.clone(), async |controller: Arc<Controller>, request| {
        let ListPredecessors { tenant_id } = request;
        Ok(controller.read_directory().await?.list_predecessors_by_id(tenant_id))
    });
    router.add_route(controller.clone(), async |controller: Arc<Controller>, _: GetMapVersion| {
        controller.read_directory().await?;
        Ok(controller.state_machine.read_state().membership.get_map().version)
    });
    router.add_route(
        controller.clone(),
        async |controller: Arc<Controller>, Ticketed { ticket, request }| {
            let MoveTenant { request_key, name, tenant_id, partition_id } = request;
            let change = DirectoryChange::Move { tenant_id, partition_id };
            controller.request_change(ticket, request_key, name, change).await
        },
    );
    router.add_route(controller.clone(), async |controller: Arc<Controller>, ListTenantMoves| {
        // A move that finishes between the two reads is in both lists.
        let pending_target_ids = controller.read_directory().await?.list_pending_move_targets();
        let membership = controller.state_machine.read_state().membership.clone();
        Ok(TenantMoveList {
            locations: membership.get_map().list_tenant_locations().collect(),
            pending_target_ids,
            has_forced_recovery: membership.has_forced_recovery(),
        })
    });
    router.add_route(controller.clone(), async |controller: Arc<Controller>, request| {
        let RelistTenants { partition_id } = request;
        controller.group.confirm_leadership().await?;
        controller.relist_tenants(partition_id).await?
    });
    router.add_route(controller.clone(), Controller::watch_directory);
    router.add_route(controller.clone(), Controller::store_tenant_refusal);
}

impl Controller {
    async fn change_directory(
        &self,
        ticket: Ticket,
        request_key: DirectoryRequestKey,
        name: String,
        change: DirectoryChange,
    ) -> Result<DirectoryEntry> {
        self.request_change(ticket, request_key, name, change).await?
    }

    /// The inner result is the outcome of `request_key`.
    pub(crate) async fn request_change(
        &self,
        ticket: Ticket,
        request_key: DirectoryRequestKey,
        name: String,
        change: DirectoryChange,
    ) -> Result<Result<DirectoryEntry>> {
        validate_tenant_name(&name)?;
        self.wait_for_relisting().await?;
        let refusal = match change {
            DirectoryChange::Move { .. } => self.check_move_source(request_key, &name).await?,
            DirectoryChange::Purge { tenant_id: None } => {
                self.check_name_is_certain(request_key, &name)?;
                None
            }
            _ => None,
        };
        let min_tenant_number = self.get_min_tenant_number();
        let command = match refusal {
            Some(error) => Command::RefuseChange { request_key, error },
            None => Command::BeginChangeInTerm { request_key, name, change, min_tenant_number },
        };
        self.propose_once(ticket, command).await?;
        let outcome =
            self.state_machine.wait_for_state(|state| state.directory.get_outcome(request_key));
        time::timeout(OUTCOME_TIMEOUT, outcome).await.map_err(|_| {
            error!(
                OutcomeUnknown,
                "the tenant's log partition has not confirmed the change within \
                 {OUTCOME_TIMEOUT:?}; the controller keeps trying"
            )
        })
    }

    pub(crate) fn get_min_tenant_number(&self) -> u32 {
        *(self.min_tenant_number.lock())
            .get_or_insert_with(|| choose_first_tenant_number(self.random.generate_u64()))
    }

    /// Returns the refusal of a new move whose source does not serve. Only the source can cancel one that has begun.
    async fn check_move_source(
        &self,
        request_key: DirectoryRequestKey,
        name: &str,
    ) -> Result<Option<Error>> {
        let directory = self.read_directory().await?;
        let entry = directory.resolve_tenant(name).ok();
        let Some(entry) = entry.filter(|_| !directory.is_request_key_used(request_key)) else {
            return Ok(None);
        };
        let partition_id = self.cluster.locate_tenant(entry.id);
        let request = GetSessionGeneration { partition_id };
        let response = self.cluster.query_partition(partition_id, &request);
        let is_serving = matches!(time::timeout(MOVE_SOURCE_TIMEOUT, response).await, Ok(Ok(_)));
        Ok((!is_serving).then(|| {
            error!(
                Unavailable,
                "the tenant stays in partition {partition_id}: a move needs every replica of that \
                 partition, but it has no leader that responds"
            )
        }))
    }

    async fn store_tenant_refusal(
        self: Arc<Self>,
        Ticketed { ticket, request }: Ticketed<StoreTenantRefusal>,
    ) -> Result<bool> {
        validate_tenant_name(&request.name)?;
        self.read_directory().await?;
        let is_refusal_final = || {
            let state = self.state_machine.read_state();
            state.tenant_refusals.is_refusal_final(&request, &state.directory)
        };
        if !is_refusal_final() {
            // A request beyond the limits must not cost a log entry.
            self.state_machine.read_state().tenant_refusals.check_limits(&request)?;
            self.propose_once(ticket, Command::StoreTenantRefusal(request.clone().into())).await?;
        }
        Ok(is_refusal_final())
    }

    /// Returns a linearizable copy. A controller without partitions refuses: it may have lost its
    /// state, and must not report that the tenants of the real cluster are missing.
    pub(crate) async fn read_directory(&self) -> Result<Directory> {
        self.group.confirm_leadership().await?;
        let state = self.state_machine.read_state();
        state.membership.check_partitions_exist()?;
        Ok(state.directory.clone())
    }

    async fn watch_directory(self: Arc<Self>, request: WatchDirectory) -> Result<DirectoryChanges> {
        self.read_directory().await?;
        let version = request.known_version;
        let mut versions = self.state_machine.subscribe_to_directory_version();
        self.wait_for_change(async { drop(versions.wait_for(|&latest| latest > version).await) })
            .await;
        let changes = self.state_machine.read_state().directory.name_changes.list_changes(version);
        Ok(changes.unwrap_or(DirectoryChanges { version, changes: Vec::new() }))
    }

    /// Runs on the leader. Completes all operations in progress concurrently.
    pub(crate) async fn complete_operations(self: &Arc<Self>) {
        let mut tasks = JoinSet::new();
        let mut last_started_id = 0;
        loop {
            let new_operations = self.state_machine.wait_for_state(move |state| {
                Some(state.directory.list_operations(last_started_id))
                    .filter(|list| !list.is_empty())
            });
            for (operation_id, operation) in new_operations.await {
                last_started_id = operation_id;
                tasks.spawn(self.clone().complete_operation(operation_id, operation));
            }
            while tasks.try_join_next().is_some() {}
        }
    }

    async fn complete_operation(self: Arc<Self>, operation_id: u64, operation: Operation) {
        loop {
            let attempt = async {
                let result = match operation.create_action(operation_id) {
                    PartitionAction::Append(record) => {
                        self.append_record(&operation, *record).await?
                    }
                    PartitionAction::Move(destination) => {
                        let request = TransferTenant { tenant_id: operation.entry.id, destination };
                        match self.cluster.submit_to_tenant(&request).await? {
                            Err(error) if operation.restart_count >= MAX_MOVE_RESTARTS => {
                                Err(Error::new(ErrorCode::Unavailable, error.message))
                            }
                            result => result.map(|()| None),
                        }
                    }
                };
                self.group.propose(Command::FinishChange { operation_id, result }).await?
            };
            let Err(error) = attempt.await else { return };
            tracing::warn!(%error, tenant = operation.entry.name, "retrying a directory change");
            time::sleep(RETRY_DELAY).await;
        }
    }

    /// An error is final only if every copy of the record gets it. After any other, a copy that an
    /// earlier attempt or leader sent may still apply, so the outer error asks for a retry.
    async fn append_record(&self, operation: &Operation, record: Record) -> Result<RecordResult> {
        let tenant_id = operation.entry.id;
        let create_request = |record| AppendRecord {
            tenant_id,
            principal: Principal::Admin,
            request_id: None,
            idempotency_key: None,
            record,
            undelete_lsn: None,
            release_lock: None,
            known_lsn: None,
            author_tokens: Vec::new(),
        };
        let predecessor_ids =
            self.state_machine.read_state().directory.list_predecessors(&operation.entry);
        let request = create_request(record);
        let refused_keys =
            self.state_machine.read_state().tenant_refusals.list_keys(&operation.entry);
        if !matches!(request.record, Record::DeleteTenant { .. }) {
            let records = [
                (!predecessor_ids.is_empty()).then_some(Record::AddPredecessors(predecessor_ids)),
                (!refused_keys.is_empty()).then_some(Record::AddRefusals(refused_keys)),
            ];
            for record in records {
                let Some(record) = record else { continue };
                let request = create_request(record);
                self.cluster.submit_to_tenant(&request).await?;
            }
        }
        let result = self.cluster.submit_to_tenant(&request).await;
        if result.is_ok() && matches!(request.record, Record::CreateTenant { .. }) {
            let request = create_request(Record::SetTenantName(operation.entry.name.clone()));
            self.cluster.submit_to_tenant(&request).await?;
        }
        match result {
            Ok(response) => Ok(Ok(match response.outcome {
                RecordOutcome::TenantDeleted { restorable_until } => restorable_until,
                _ => None,
            })),
            Err(error) => match error.code {
                ErrorCode::InvalidArgument | ErrorCode::TenantNotFound => Ok(Err(error)),
                ErrorCode::AlreadyExists => {
                    let error = error!(
                        Internal,
                        "the controller assigned tenant_id={tenant_id} twice, so it has lost \
                         committed changes; the tenant was not created: {error}"
                    );
                    tracing::error!(%error, tenant = operation.entry.name);
                    Ok(Err(error))
                }
                _ => Err(error),
            },
        }
    }

    /// Runs on the leader. Proposes an entry when a deadline has passed and nothing else did.
    pub(crate) async fn expire_deadlines(&self) {
        loop {
            let deadline = self.state_machine.read_state().directory.get_next_deadline();
            let is_due = deadline.is_some_and(|deadline| deadline <= self.group.get_quorum_time());
            if !is_due || self.group.propose(Command::AdvanceTime).await.is_err() {
                time::sleep(DEADLINE_CHECK_INTERVAL).await;
            }
        }
    }
}

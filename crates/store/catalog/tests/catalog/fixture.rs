use std::time::Duration;

use pagefork_catalog::{
    Catalog, Command, Effects, PartitionSettings, RecordCommand, RulesVersion, StorageNode, Tenant,
};
use pagefork_protocol::{
    cluster::NodeState,
    lookup::{OpenSnapshot, SnapshotInfo},
    record::{Commit, Fork, Record, RecordOutcome},
    tenant::{BranchInfo, Engine, Position, Principal, TenantSettings, TimelineAttributes},
};
use pagefork_types::{
    ErrorCode, Lsn, NodeId, PageBatch, PageBatchBuilder, PageNumber, Result, TenantId,
    TenantLayout, Timestamp, codec,
};

pub const TENANT_ID: TenantId = TenantId(1);
pub const LAYOUT: TenantLayout = TenantLayout { page_size: 64, pages_per_segment: 10 };
pub const RETENTION: Duration = Duration::from_secs(60);
pub const MAX_BACKLOG_BYTES: u64 = 1 << 20;

/// A catalog with one tenant, and five storage nodes in three failure domains.
pub struct Fixture {
    pub catalog: Catalog,
    pub effects: Effects,
    pub tenant_id: TenantId,
    pub principal: Principal,
}

pub fn create_pages(page_numbers: impl IntoIterator<Item = PageNumber>) -> PageBatch {
    let mut builder = PageBatchBuilder::default();
    page_numbers
        .into_iter()
        .for_each(|page_number| builder.add_page(TENANT_ID, page_number, &[7; 64], None));
    builder.take_batch()
}

pub fn create_fork(name: &str, parent: &str) -> Fork {
    Fork {
        name: Some(name.into()),
        parent: parent.into(),
        position: Position::Head,
        ttl_seconds: None,
        if_not_exists: false,
    }
}

pub fn get_error_code<T: std::fmt::Debug>(result: Result<T>) -> ErrorCode {
    result.unwrap_err().code
}

impl Fixture {
    pub fn new() -> Self {
        Self::with_rules(RulesVersion::CURRENT)
    }

    pub fn with_rules(rules_version: RulesVersion) -> Self {
        let mut fixture = Self {
            catalog: Catalog::default(),
            effects: Effects::default(),
            tenant_id: TENANT_ID,
            principal: Principal::Admin,
        };
        let storage_nodes = (0..5).map(|id| StorageNode {
            id: NodeId(id),
            failure_domain: (id % 3).to_string(),
            state: NodeState::Healthy,
            assignment: Default::default(),
        });
        let settings = PartitionSettings {
            map_version: 1,
            cell_id: Default::default(),
            storage_nodes: storage_nodes.collect(),
            storage_replica_count: 3,
            max_backlog_bytes: MAX_BACKLOG_BYTES,
        };
        fixture.catalog.apply_command(Command::Configure(settings), &mut fixture.effects).unwrap();
        fixture.set_rules(rules_version);
        fixture.advance_time(Duration::from_secs(1000));
        fixture.create_tenant().unwrap();
        fixture
    }

    pub fn set_rules(&mut self, version: RulesVersion) {
        self.catalog.apply_command(Command::SetRulesVersion(version), &mut self.effects).unwrap();
    }

    pub fn create_tenant(&mut self) -> Result<RecordOutcome> {
        let settings =
            TenantSettings { retention_seconds: RETENTION.as_secs(), ..Default::default() };
        self.append_record(Record::CreateTenant {
            engine: Engine::Sqlite,
            layout: LAYOUT,
            settings,
            creation_nonce: 1,
        })
    }

    pub fn get_tenant(&self) -> &Tenant {
        self.catalog.get_tenant(self.tenant_id).unwrap()
    }

    /// Appends an entry at each deadline, as a leader does.
    pub fn advance_time(&mut self, duration: Duration) {
        let previous_catalog = self.catalog.clone();
        let end_time: Timestamp = self.catalog.get_time() + duration;
        while let Some(deadline) =
            self.catalog.get_next_deadline().filter(|&deadline| deadline <= end_time)
        {
            self.catalog.advance_time(deadline, &mut self.effects);
        }
        self.catalog.advance_time(end_time, &mut self.effects);
        self.catalog.check_retention_updates(&previous_catalog);
    }

    pub fn create_command(&self, record: Record) -> RecordCommand {
        RecordCommand {
            tenant_id: self.tenant_id,
            principal: self.principal,
            request_id: None,
            idempotency_key: None,
            record,
            undelete_lsn: None,
        }
    }

    /// Also checks that a rejected record changes nothing, and that a replica restored from a
    /// snapshot reaches the same state.
    pub fn apply_command(&mut self, command: RecordCommand) -> Result<RecordOutcome> {
        let snapshot = codec::encode(&self.catalog);
        let mut replica: Catalog = codec::decode(&snapshot).unwrap();
        let replica_outcome =
            replica.apply_command(Command::Record(command.clone()), &mut Effects::default());
        let previous_catalog = self.catalog.clone();
        let outcome =
            self.catalog.apply_command(Command::Record(command.clone()), &mut self.effects);
        self.catalog.check_invariants();
        self.catalog.check_retention_updates(&previous_catalog);
        let new_snapshot = codec::encode(&self.catalog);
        assert_eq!((&outcome, &new_snapshot), (&replica_outcome, &codec::encode(&replica)));
        assert!(
            outcome.is_ok()
                || command.request_id.is_some()
                || command.idempotency_key.is_some()
                || new_snapshot == snapshot,
            "{command:?}"
        );
        outcome
    }

    pub fn append_record(&mut self, record: Record) -> Result<RecordOutcome> {
        self.apply_command(self.create_command(record))
    }

    pub fn change_branch(&mut self, record: Record) -> Result<BranchInfo> {
        match self.append_record(record)? {
            RecordOutcome::Branch { branch, .. } => Ok(*branch),
            outcome => panic!("unexpected outcome {outcome:?}"),
        }
    }

    pub fn fork_branch(&mut self, name: &str, parent: &str) -> Result<BranchInfo> {
        self.change_branch(Record::Fork(create_fork(name, parent)))
    }

    pub fn delete_branch(&mut self, name: &str, purge: bool) -> Result<RecordOutcome> {
        self.append_record(Record::DeleteBranch { name: name.into(), purge })
    }

    pub fn open_snapshot(&self, branch: &str, position: Position) -> Result<SnapshotInfo> {
        let (tenant_id, principal) = (self.tenant_id, self.principal);
        let request = OpenSnapshot {
            tenant_id,
            principal,
            branch: branch.into(),
            position,
            lock: None,
            known_lsn: None,
        };
        self.catalog
            .find_tenant(tenant_id, principal)?
            .open_snapshot(&request, self.catalog.get_time())
    }

    /// Returns a commit on the branch's head that writes page 0.
    pub fn create_commit(&self, branch: &str, page_count: u32) -> Commit {
        let snapshot = self.open_snapshot(branch, Position::Head).unwrap();
        Commit {
            timeline_id: snapshot.timeline.id,
            base_lsn: snapshot.lsn,
            attributes: TimelineAttributes { page_count, engine_tag: 0 },
            discards: Vec::new(),
            stage_id: None,
            pages: create_pages([0]),
            may_use_storage_reserve: false,
        }
    }

    pub fn apply_commit(&mut self, commit: Commit) -> Result<Lsn> {
        match self.append_record(Record::Commit(commit))? {
            RecordOutcome::Committed(lsn) => Ok(lsn),
            outcome => panic!("unexpected outcome {outcome:?}"),
        }
    }

    pub fn write_branch(&mut self, branch: &str, page_count: u32) -> Result<Lsn> {
        self.apply_commit(self.create_commit(branch, page_count))
    }
}

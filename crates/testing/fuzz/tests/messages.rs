//! Fuzzes the messages of `pagefork_protocol`, page batches, and the catalog's commands and snapshots.

use pagefork_catalog::{
    Catalog, Command, Effects, PartitionSettings, RecordCommand, RulesVersion, StorageNode,
};
use pagefork_fuzz::{fuzz_request, fuzz_type, generate_encoding, mutate_bytes, run_cases};
use pagefork_protocol::{
    audit, backup, cluster, directory, history, keys, lookup, ownership, quota, record, retention,
    routing, storage, tenant, tenant_moves, verification,
};
use pagefork_types::{
    Lsn, MAIN_BRANCH, NodeId, PageBatch, PageBatchBuilder, TenantId, TenantLayout, TimelineId,
    Timestamp, codec,
};
use rand::RngExt;

const TENANT_ID: TenantId = TenantId(1);
const PAGE_SIZE: usize = 256;
const LAYOUT: TenantLayout = TenantLayout { page_size: PAGE_SIZE as u32, pages_per_segment: 2 };

/// Holds a compressed image, a plain image and a delta.
fn create_page_batch() -> PageBatch {
    let (mut builder, page) = (PageBatchBuilder::default(), Vec::from_iter(0..=u8::MAX));
    builder.add_page(TENANT_ID, 0, &b"pagefork".repeat(PAGE_SIZE / 8), None);
    builder.add_page(TENANT_ID, 1, &page, None);
    builder.add_page(TENANT_ID, 2, &[&page[..250], &[0; 6]].concat(), Some(&page));
    builder.take_batch()
}

#[test]
fn fuzz_every_request_and_response() {
    fuzz_request::<audit::AppendAuditEvents>();
    fuzz_request::<audit::ListAuditEvents>();
    fuzz_request::<cluster::SendHeartbeat>();
    fuzz_request::<cluster::AnnounceShutdown>();
    fuzz_request::<cluster::DrainNode>();
    fuzz_request::<cluster::DrainNodeOnce>();
    fuzz_request::<cluster::RemoveNode>();
    fuzz_request::<cluster::RemoveNodeOnce>();
    fuzz_request::<cluster::GetControllerStatus>();
    fuzz_request::<cluster::GetPartitionStatus>();
    fuzz_request::<directory::CreateTenant>();
    fuzz_request::<directory::DeleteTenant>();
    fuzz_request::<directory::PurgeTenant>();
    fuzz_request::<directory::RestoreTenant>();
    fuzz_request::<directory::ResolveTenant>();
    fuzz_request::<directory::IsRequestKeyUsed>();
    fuzz_request::<cluster::IsMapOfOtherHistory>();
    fuzz_request::<directory::ListTenants>();
    fuzz_request::<directory::WatchDirectory>();
    fuzz_request::<routing::Routed<history::ListHistory>>();
    fuzz_request::<keys::ChangeTokenKeys>();
    fuzz_request::<routing::Routed<lookup::OpenSnapshot>>();
    fuzz_request::<pagefork_protocol::batch::PartitionBatch>();
    fuzz_request::<routing::Routed<lookup::RenewLock>>();
    fuzz_request::<routing::Routed<lookup::ReleaseLock>>();
    fuzz_request::<routing::Routed<lookup::LockAndAppend>>();
    fuzz_request::<routing::Routed<pagefork_protocol::forwarding::ReplaceCommitter>>();
    fuzz_request::<pagefork_protocol::forwarding::ForwardWrite>();
    fuzz_request::<pagefork_protocol::forwarding::ProbeCommitter>();
    fuzz_request::<pagefork_protocol::forwarding::StopForwardedWrite>();
    fuzz_request::<routing::Routed<lookup::GetTenant>>();
    fuzz_request::<routing::Routed<lookup::GetBranch>>();
    fuzz_request::<routing::Routed<lookup::ListBranches>>();
    fuzz_request::<routing::Routed<lookup::ListDeletedBranches>>();
    fuzz_request::<routing::Routed<pagefork_protocol::token_list::ListTokens>>();
    fuzz_request::<routing::Routed<lookup::GetWrittenPages>>();
    fuzz_request::<routing::Routed<ownership::FindOwner>>();
    fuzz_request::<quota::ReportUsage>();
    fuzz_request::<quota::ListBusiestTenants>();
    fuzz_request::<routing::Routed<record::AppendRecord>>();
    fuzz_request::<record::FindOutcome>();
    fuzz_request::<routing::Routed<retention::GetAncestry>>();
    fuzz_request::<retention::GetRetention>();
    fuzz_request::<retention::ListReplacedSegments>();
    fuzz_request::<routing::Routed<retention::ListReplicas>>();
    fuzz_request::<tenant_moves::MoveTenant>();
    fuzz_request::<tenant_moves::StoreTenantChunk>();
    fuzz_request::<tenant_moves::GetMoveDecision>();
    fuzz_request::<tenant_moves::ListTenantLocations>();
    fuzz_request::<tenant_moves::ListTenantMoves>();
    fuzz_request::<tenant_moves::GetTenantResidences>();
    fuzz_request::<tenant_moves::GetMoveState>();
    fuzz_request::<cluster::ReadmitPartition>();
    fuzz_request::<backup::DescribePin>();
    fuzz_request::<backup::GetTenantStatuses>();
    fuzz_request::<backup::ComparePositions>();
    fuzz_request::<backup::IsTenantDeleted>();
    fuzz_request::<pagefork_protocol::revocations::GetRevocations>();
    fuzz_request::<routing::Routed<pagefork_protocol::passwords::CheckPassword>>();
    fuzz_request::<backup::ListPinnedTimelines>();
    fuzz_request::<backup::ListReplicaVersions>();
    fuzz_request::<backup::ReadBlocks>();
    fuzz_request::<backup::ListVersions>();
    fuzz_request::<backup::SummarizeTenants>();
    fuzz_request::<backup::BeginRestore>();
    fuzz_request::<backup::SubmitRecord>();
    fuzz_request::<storage::IngestRecords>();
    fuzz_request::<storage::GetSegmentStatus>();
    fuzz_request::<storage::FenceSegments>();
    fuzz_request::<storage::ApproveRemovals>();
    fuzz_request::<storage::RepairSegments>();
    fuzz_request::<storage::ReadPages>();
    fuzz_request::<verification::ListSegments>();
    fuzz_request::<verification::CountSegments>();
    fuzz_request::<verification::ScrubSegment>();
    fuzz_request::<verification::ComputeDigests>();
}

#[test]
fn fuzz_page_batches() {
    let valid_bytes = create_page_batch().as_bytes().to_vec();
    run_cases("page batch", 20_000, |random| {
        let mut bytes = valid_bytes.clone();
        mutate_bytes(&mut bytes, random);
        let batch = PageBatch::from_bytes(bytes.into());
        let failure_count =
            batch.iter().filter(|write| write.apply_to(&mut [0; PAGE_SIZE]).is_err()).count();
        let split_bytes: usize =
            batch.split_by_segment(LAYOUT).map(|(_, part)| part.as_bytes().len()).sum();
        let is_valid = batch.validate(LAYOUT.page_size).is_ok();
        assert!(!is_valid || split_bytes == batch.as_bytes().len());
        is_valid && failure_count == 0
    });
}

/// Returns a catalog after valid commands that create a tenant, commit to it and fork it.
fn create_catalog(rules_version: RulesVersion) -> (Catalog, [record::Record; 3]) {
    let node = StorageNode {
        id: NodeId(1),
        failure_domain: "a".into(),
        state: cluster::NodeState::Healthy,
        assignment: Default::default(),
    };
    let settings = PartitionSettings {
        map_version: 1,
        cell_id: Default::default(),
        storage_nodes: vec![node],
        storage_replica_count: 1,
        max_backlog_bytes: 1 << 20,
    };
    let records = [
        record::Record::CreateTenant {
            engine: Default::default(),
            layout: LAYOUT,
            settings: Default::default(),
            creation_nonce: 1,
        },
        record::Record::Commit(record::Commit {
            timeline_id: TimelineId(1),
            base_lsn: Lsn::ZERO,
            attributes: tenant::TimelineAttributes { page_count: 3, engine_tag: 0 },
            discards: Vec::new(),
            stage_id: None,
            pages: create_page_batch(),
            may_use_storage_reserve: false,
        }),
        record::Record::Fork(record::Fork {
            name: Some("child".into()),
            parent: MAIN_BRANCH.into(),
            position: tenant::Position::Head,
            ttl_seconds: Some(5),
            if_not_exists: false,
        }),
    ];
    let mut catalog = Catalog::default();
    for command in [Command::SetRulesVersion(rules_version), Command::Configure(settings)]
        .into_iter()
        .chain(records.clone().map(create_command))
    {
        catalog.apply_command(command, &mut Effects::default()).unwrap();
    }
    (catalog, records)
}

fn create_command(record: record::Record) -> Command {
    let principal = tenant::Principal::Admin;
    Command::Record(RecordCommand {
        tenant_id: TENANT_ID,
        principal,
        request_id: None,
        idempotency_key: None,
        record,
        undelete_lsn: None,
    })
}

/// A record that a query node can encode must not stop the state machine, which every replica replays.
#[test]
fn apply_arbitrary_records_to_a_catalog() {
    fuzz_type::<Command>();
    apply_arbitrary_records(RulesVersion::CURRENT);
}

/// The log of an earlier release replays under these rules.
#[test]
fn apply_arbitrary_records_under_version_1_rules() {
    apply_arbitrary_records(RulesVersion::Initial);
}

fn apply_arbitrary_records(rules_version: RulesVersion) {
    let (initial_catalog, records) = create_catalog(rules_version);
    run_cases("records", 10_000, |random| {
        let (mut catalog, mut effects) = (initial_catalog.clone(), Effects::default());
        let mut is_accepted = false;
        for _ in 0..8 {
            let mut bytes = match records.get(random.random_range(0..2 * records.len())) {
                Some(record) => codec::encode(record),
                None => generate_encoding::<record::Record>(random),
            };
            mutate_bytes(&mut bytes, random);
            let Ok(record) = codec::decode(&bytes) else { continue };
            is_accepted |= catalog.apply_command(create_command(record), &mut effects).is_ok();
        }
        let mut upgraded_catalog = catalog.clone();
        let upgrade = Command::SetRulesVersion(RulesVersion::CURRENT);
        upgraded_catalog.apply_command(upgrade, &mut effects).unwrap();
        for mut catalog in [catalog, upgraded_catalog] {
            catalog.advance_time(Timestamp(1 << 50), &mut effects);
        }
        is_accepted
    });
}

#[test]
fn fuzz_catalog_snapshots() {
    for rules_version in [RulesVersion::Initial, RulesVersion::CURRENT] {
        let valid_bytes = codec::encode(&create_catalog(rules_version).0);
        run_cases("catalog", 20_000, |random| {
            let mut bytes = valid_bytes.clone();
            mutate_bytes(&mut bytes, random);
            codec::decode::<Catalog>(&bytes).is_ok()
        });
    }
}

#[test]
fn fuzz_messages_of_the_sqlite_extension() {
    fuzz_type::<pagefork_sqlite_format::file_protocol::FileRequest>();
    fuzz_type::<pagefork_sqlite_format::file_protocol::FileResponse>();
}

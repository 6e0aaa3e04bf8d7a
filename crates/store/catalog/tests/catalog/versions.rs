//! The log and the snapshots of earlier releases.

use pagefork_catalog::{Catalog, Command, Effects, RecordCommand, RulesVersion};
use pagefork_protocol::record::{FindOutcome, RecordOutcome};
use pagefork_types::{Timestamp, codec};

/// Written by the release 35b8736: each entry's time and command, and the snapshot after it. The entries
/// reach every rule that [`RulesVersion::BranchIdentity`] changes.
const VERSION_1_LOG: &[u8] = include_bytes!("version_1_log.bin");

#[test]
fn replay_a_version_1_log_from_each_of_its_snapshots() {
    let entries: Vec<(Timestamp, Vec<u8>, Vec<u8>)> = codec::decode(VERSION_1_LOG).unwrap();
    let snapshots = entries.iter().map(|(_, _, bytes)| Catalog::decode_snapshot(1, bytes).unwrap());
    let states: Vec<_> = [Catalog::default()].into_iter().chain(snapshots).collect();
    assert!(entries.len() > 20);
    for (start_index, mut catalog) in states.iter().cloned().enumerate() {
        for (index, (time, command, _)) in entries.iter().enumerate().skip(start_index) {
            catalog.advance_time(*time, &mut Effects::default());
            catalog
                .apply_command(codec::decode(command).unwrap(), &mut Effects::default())
                .unwrap();
            assert!(
                codec::encode(&catalog) == codec::encode(&states[index + 1]),
                "the state differs after index={index}, from start_index={start_index}"
            );
        }
        assert_eq!(catalog.get_rules_version(), RulesVersion::Initial);
    }
}

/// Written by the release 94ad23a, like `VERSION_1_LOG`, but most snapshots are omitted. The records come from
/// `generate_record`, and half of them have an idempotency key.
const VERSION_4_LOG: &[u8] = include_bytes!("version_4_log.bin");

#[test]
fn replay_a_version_4_log_to_each_of_its_snapshots() {
    let entries: Vec<(Timestamp, Vec<u8>, Vec<u8>)> = codec::decode(VERSION_4_LOG).unwrap();
    let mut catalog = Catalog::decode_snapshot(4, &entries[0].2).unwrap();
    for (index, (time, command, snapshot)) in entries.iter().enumerate() {
        catalog.advance_time(*time, &mut Effects::default());
        _ = catalog.apply_command(codec::decode(command).unwrap(), &mut Effects::default());
        if !snapshot.is_empty() {
            let expected_bytes = codec::encode(&Catalog::decode_snapshot(4, snapshot).unwrap());
            assert!(
                codec::encode(&catalog) == expected_bytes,
                "the state differs after index={index}"
            );
        }
    }
}

#[test]
fn return_the_outcomes_of_idempotency_keys_from_a_version_4_snapshot() {
    let entries: Vec<(Timestamp, Vec<u8>, Vec<u8>)> = codec::decode(VERSION_4_LOG).unwrap();
    let catalog = Catalog::decode_snapshot(4, &entries.last().unwrap().2).unwrap();
    let mut branch_count = 0;
    for (_, command, _) in &entries {
        if let Command::Record(RecordCommand {
            tenant_id,
            principal,
            idempotency_key: Some(key),
            ..
        }) = codec::decode(command).unwrap()
        {
            let request = FindOutcome {
                partition_id: tenant_id.get_initial_partition_id(),
                tenant_ids: [tenant_id].into_iter().collect(),
                principal,
                key_hash: key.key_hash,
            };
            let outcome = catalog.find_outcome(&request).unwrap().outcome.unwrap();
            assert_eq!(outcome.request_hash, key.request_hash);
            branch_count += u32::from(matches!(outcome.result, Ok(RecordOutcome::Branch { .. })));
        }
    }
    assert!(branch_count > 5, "branch_count={branch_count}");
}

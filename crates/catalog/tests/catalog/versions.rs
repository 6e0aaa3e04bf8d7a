//! The log and the snapshots of earlier releases.

use pagefork_catalog::{Catalog, Effects, RulesVersion};
use pagefork_types::{Timestamp, codec};

/// Written by the release 35b8736: each entry's time and command, and the snapshot after it. The entries
/// reach every rule that [`RulesVersion::V2`] changes.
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
        assert_eq!(catalog.get_rules_version(), RulesVersion::V1);
    }
}

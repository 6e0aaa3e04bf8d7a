//! Recovers WAL segments whose batches are mutated before their checksums are computed.

use openraft::EntryPayload;
use pagefork_fuzz::{Random, generate_encoding, mutate_bytes, overwrite_bytes, run_cases};
use pagefork_platform::IoMode;
use pagefork_simulated_platform::SimulatedDisk;
use pagefork_types::{Timestamp, codec};
use rand::RngExt;

use super::{
    format::{BLOCK_BYTES, BatchHeader, HEADER_BYTES},
    segments::get_segment_path,
    *,
};
use crate::raft_types::{CommandBatch, create_log_id};

const BATCH_COUNT: u64 = 4;

/// Returns one append and one arbitrary record, which are sometimes mutated.
fn generate_body(index: u64, random: &mut Random) -> Vec<u8> {
    let batch = CommandBatch { id: 1, time: Timestamp(1), commands: vec![1; 4].into() };
    let entry = Entry { log_id: create_log_id(1, index), payload: EntryPayload::Normal(batch) };
    let append = Record { replica_id: 1, change: Change::Append { entry, last_committed: None } };
    let mut body = Vec::new();
    for mut record in [codec::encode(&append), generate_encoding::<Record>(random)] {
        if random.random_bool(0.15) {
            mutate_bytes(&mut record, random);
        }
        body.extend((record.len() as u32).to_le_bytes().into_iter().chain(record));
    }
    if random.random_bool(0.05) {
        mutate_bytes(&mut body, random);
    }
    body
}

fn generate_batch(disk_id: u64, index: u64, random: &mut Random) -> AlignedBuffer {
    let body = generate_body(index, random);
    let mut batch = AlignedBuffer::new(BLOCK_BYTES);
    batch[HEADER_BYTES..][..body.len()].copy_from_slice(&body);
    let header = BatchHeader {
        body_checksum: crc_fast::crc32_iscsi(&body),
        body_length: body.len(),
        disk_id,
        segment_number: 0,
        sequence: index + 1,
        first_segment_number: 0,
    };
    header.encode_into(&mut batch);
    if random.random_bool(0.2) {
        let (checksum, fields) = batch[..HEADER_BYTES].split_at_mut(4);
        overwrite_bytes(fields, random);
        checksum.copy_from_slice(&crc_fast::crc32_iscsi(fields).to_le_bytes());
    }
    batch
}

#[test]
fn fuzz_wal_segments() {
    let mut config = ReplicationConfig::new("node:1", "/data");
    (config.wal_segment_bytes, config.entry_cache_bytes) = (BATCH_COUNT * BLOCK_BYTES as u64, 0);
    run_cases("WAL", 10_000, |random| {
        let file_system = SimulatedDisk::new(1).get_file_system();
        let environment =
            Environment { file_system: file_system.clone(), ..Environment::from_os() };
        file_system.create_directory(&config.directory).unwrap();
        let disk_id = recovery::create_wal(&environment, &config).unwrap().disk_id;
        let file =
            file_system.open_file(&get_segment_path(&config.directory, 0), IoMode::Direct).unwrap();
        for index in 0..BATCH_COUNT {
            let batch = generate_batch(disk_id, index, random);
            file.write_all_at(&batch, index * BLOCK_BYTES as u64).unwrap();
        }

        let result = recovery::recover_wal(&*file_system, &config);
        let Ok(wal) = result.inspect_err(|error| assert!(is_corrupt(error), "{error}")) else {
            return false;
        };
        for log in wal.expect("the WAL exists").logs.into_values() {
            read_entries(&log.entries.into_values().collect::<Vec<_>>()).unwrap();
        }
        true
    });
}

//! Crashes and corrupts a WAL that one replica appends to.

use std::{
    collections::BTreeSet,
    sync::atomic::{AtomicU64, Ordering},
};

use openraft::EntryPayload;
use pagefork_platform::{AlignedBuffer, IoMode};
use pagefork_simulated_platform::{DiskOperation, Host, run_simulation};
use pagefork_types::Timestamp;
use tokio::time;

use super::{format::BLOCK_BYTES, segments::get_segment_path, *};
use crate::raft_types::{CommandBatch, Vote, create_log_id};

const REPLICA_ID: ReplicaId = 7;
const RETAINED_ENTRY_COUNT: u64 = 12;
const WRITE_TIMEOUT: Duration = Duration::from_secs(120);

/// Entries have up to four blocks.
fn create_payload(index: u64) -> Vec<u8> {
    vec![index as u8 | 1; 600 + (index as usize * 2731) % (3 * BLOCK_BYTES)]
}

struct OpenedWal {
    wal: Arc<Wal>,
    log: LogContent,
    data_loss: Option<Error>,
}

fn open_wal(host: &Host, boot_number: u32) -> OpenedWal {
    let environment = host.start_process();
    let mut config = ReplicationConfig::new("node:1", "/data");
    config.high_water_mark_directory = format!("/run/boot-{boot_number}").into();
    config.wal_segment_bytes = 8 * BLOCK_BYTES as u64;
    config.entry_cache_bytes = 0;
    environment.file_system.create_directory(&config.directory).unwrap();
    let mut data_loss = None;
    let (wal, mut logs) =
        Wal::open(&environment, &config, &BTreeSet::from([REPLICA_ID]), |error| {
            data_loss = Some(error);
            Ok(())
        })
        .unwrap();
    OpenedWal { wal, log: logs.remove(&REPLICA_ID).unwrap_or_default(), data_loss }
}

impl OpenedWal {
    fn get_entry_count(&self) -> u64 {
        self.log.entries.last_key_value().map_or(0, |(index, _)| index + 1)
    }

    /// Checks that the unpurged entries are consecutive and intact.
    fn check_entries(&self) {
        let stored_entries: Vec<_> = self.log.entries.values().cloned().collect();
        let first_index = self.log.state.last_purged.map_or(0, |log_id| log_id.index + 1);
        for (entry, index) in read_entries(&stored_entries).unwrap().into_iter().zip(first_index..)
        {
            let EntryPayload::Normal(batch) = entry.payload else { panic!("{entry}") };
            assert_eq!((entry.log_id.index, batch.commands), (index, create_payload(index).into()));
        }
    }

    /// Appends one entry per batch until the log has `entry_count`, or the process crashes. Returns the
    /// number of acknowledged entries.
    async fn append_until(mut self, host: &Host, entry_count: u64) -> u64 {
        let acknowledged_count = Arc::new(AtomicU64::new(self.get_entry_count()));
        let counter = acknowledged_count.clone();
        let _ = host
            .spawn_task(async move {
                let (wal, first_index) = (self.wal.clone(), self.get_entry_count());
                wal.spawn_background_tasks();
                for index in first_index..entry_count {
                    let mut state = self.log.state.clone();
                    state.vote = state.vote.or(Some(Vote::new(3, REPLICA_ID)));
                    if index >= RETAINED_ENTRY_COUNT {
                        state.last_purged = Some(create_log_id(1, index - RETAINED_ENTRY_COUNT));
                    }
                    wal.set_state(REPLICA_ID, &mut self.log, state);
                    let batch = CommandBatch {
                        id: 0,
                        time: Timestamp(0),
                        commands: create_payload(index).into(),
                    };
                    let entry = Entry {
                        log_id: create_log_id(1, index),
                        payload: EntryPayload::Normal(batch),
                    };
                    let counter = counter.clone();
                    let on_synced = move || counter.store(index + 1, Ordering::Relaxed);
                    wal.append_entries(REPLICA_ID, &mut self.log, [entry], on_synced);
                    wal.flush().await;
                    time::sleep(Duration::from_millis(3)).await;
                }
            })
            .await;
        acknowledged_count.load(Ordering::Relaxed)
    }
}

#[test]
fn keep_acknowledged_entries_and_report_no_loss_after_a_crash_at_any_write() {
    check_crashes(None);
}

#[test]
fn keep_acknowledged_entries_after_a_crash_during_erasures() {
    check_crashes(Some(Duration::from_millis(7)));
}

/// A crash or a full disk can interrupt the creation of a spare.
#[test]
fn recycle_segments_on_a_full_disk_after_a_restart_with_an_incomplete_spare() {
    run_simulation(0, async |simulation| {
        let host = simulation.add_host("node");
        let disk = host.get_disk();
        open_wal(&host, 0);
        for (number, block_count) in [(1, 8), (2, 1)] {
            let path = get_segment_path("/data".as_ref(), number);
            let file = disk.get_file_system().create_file(&path, IoMode::Direct).unwrap();
            file.write_all_at(&AlignedBuffer::new(block_count * BLOCK_BYTES), 0).unwrap();
        }
        let wal = open_wal(&host, 0).wal;
        disk.set_capacity(disk.get_used_bytes());
        let writes = host.spawn_task(async move {
            wal.spawn_background_tasks();
            wal.start_clean_segment().await;
            write_empty_batches(&wal, 40, Duration::from_millis(500)).await;
        });
        time::timeout(WRITE_TIMEOUT, writes).await.expect("the WAL has stalled").unwrap();
    });
}

#[test]
fn leave_a_full_segment_on_a_full_disk_while_spares_are_erased() {
    run_simulation(0, async |simulation| {
        let host = simulation.add_host("node");
        let (wal, task_host) = (open_wal(&host, 0).wal, host.clone());
        let writes = host.spawn_task(async move {
            wal.spawn_background_tasks();
            write_empty_batches(&wal, 7, Duration::from_millis(50)).await;
            let disk = task_host.get_disk();
            disk.set_capacity(disk.get_used_bytes());
            let write_during_erasure = async {
                while !wal.segments.lock().must_leave_current() {
                    time::sleep(Duration::from_millis(1)).await;
                }
                write_empty_batches(&wal, 2, Duration::ZERO).await;
            };
            tokio::join!(biased; wal.start_clean_segment(), write_during_erasure);
            write_empty_batches(&wal, 40, Duration::from_millis(500)).await;
        });
        time::timeout(WRITE_TIMEOUT, writes).await.expect("the WAL has stalled").unwrap();
    });
}

/// Each batch takes one block.
async fn write_empty_batches(wal: &Arc<Wal>, batch_count: usize, interval: Duration) {
    for _ in 0..batch_count {
        wal.submit_writes(|writes| writes.is_batch_required = true);
        wal.flush().await;
        time::sleep(interval).await;
    }
}

fn check_crashes(erasure_interval: Option<Duration>) {
    for seed in 0..300 {
        run_simulation(seed, async |simulation| {
            let host = simulation.add_host("node");
            let (mut acknowledged_count, mut boot_number) = (0, 0);
            for round in 0..4 {
                let opened = open_wal(&host, boot_number);
                // The first round finds no WAL at all.
                assert_eq!(opened.data_loss.is_some(), round == 0, "seed={seed}");
                assert!(opened.get_entry_count() >= acknowledged_count, "seed={seed}");
                assert!(acknowledged_count == 0 || opened.log.state.vote.is_some(), "seed={seed}");
                opened.check_entries();

                let disk = host.get_disk();
                disk.schedule_crash((seed + round * 37) % 150);
                if seed % 3 == 0 {
                    disk.set_error_probability(DiskOperation::Sync, 0.1);
                    disk.set_error_probability(DiskOperation::Write, 0.1);
                }
                if let Some(interval) = erasure_interval {
                    let wal = opened.wal.clone();
                    host.spawn_task(async move {
                        loop {
                            time::sleep(interval).await;
                            wal.start_clean_segment().await;
                        }
                    });
                }
                acknowledged_count = opened.append_until(&host, u64::MAX).await;
                disk.clear_faults();
                if seed >> round & 1 == 0 {
                    disk.lose_power();
                    boot_number += 1;
                }
            }
        });
    }
}

#[test]
fn never_drop_an_acknowledged_entry_silently_after_a_bit_flip() {
    let mut detection_count = 0;
    for seed in 0..200 {
        run_simulation(seed, async |simulation| {
            let host = simulation.add_host("node");
            open_wal(&host, 0).append_until(&host, 10).await;
            host.get_disk().flip_random_bit(&get_segment_path("/data".as_ref(), seed % 3));
            let opened = open_wal(&host, 0);
            opened.check_entries();
            match opened.data_loss {
                Some(_) => detection_count += 1,
                // The bit was in padding.
                None => assert_eq!(opened.get_entry_count(), 10, "seed={seed}"),
            }
        });
    }
    assert!(detection_count > 150, "detection_count={detection_count}");
}

#[test]
fn tell_corruption_from_a_torn_tail_without_the_high_water_mark() {
    // The two batches have one block each.
    for (block_index, is_corrupt) in [(0, true), (1, false)] {
        run_simulation(0, async |simulation| {
            let host = simulation.add_host("node");
            open_wal(&host, 0).append_until(&host, 2).await;
            let bit_index = 8 * (block_index * BLOCK_BYTES as u64 + 100);
            host.get_disk().flip_bit(&get_segment_path("/data".as_ref(), 0), bit_index);
            let opened = open_wal(&host, 1);
            assert_eq!(opened.data_loss.is_some(), is_corrupt);
            assert_eq!(opened.get_entry_count(), block_index);
        });
    }
}

#[test]
fn report_any_missing_segment_that_holds_entries() {
    for number in 0..3 {
        run_simulation(0, async |simulation| {
            let host = simulation.add_host("node");
            open_wal(&host, 0).append_until(&host, 10).await;
            let path = get_segment_path("/data".as_ref(), number);
            host.get_disk().get_file_system().remove_file(&path).unwrap();
            assert!(open_wal(&host, 0).data_loss.is_some(), "number={number}");
        });
    }
}

#[test]
fn detect_corruption_when_an_entry_is_read_back() {
    run_simulation(0, async |simulation| {
        let host = simulation.add_host("node");
        open_wal(&host, 0).append_until(&host, 1).await;
        let stored_entries: Vec<_> = open_wal(&host, 0).log.entries.into_values().collect();
        host.get_disk().flip_bit(&get_segment_path("/data".as_ref(), 0), 8 * 300);
        assert!(is_corrupt(&read_entries(&stored_entries).unwrap_err()));
    });
}

//! Opens stores whose manifest is damaged, unreadable or of an earlier format.

use std::path::PathBuf;

use pagefork_platform::{IoMode, MetadataFormat};
use pagefork_simulated_platform::DiskOperation;
use pagefork_types::{ErrorCode, TenantId, TenantLayout, codec};

use super::replica::Replica;
use crate::{
    StoreOptions,
    location::compute_block_checksum,
    tenant_model::{ROOT_TIMELINE_ID as ROOT_ID, TenantModel},
};

/// Returns a store whose manifest log has two records.
fn create_store() -> (TenantModel, Replica) {
    let layout = TenantLayout { page_size: 512, pages_per_segment: 256 };
    let mut model = TenantModel::new(TenantId(1), layout);
    let options = StoreOptions { cache_bytes: 1 << 16, step_bytes: 4096, ..Default::default() };
    let replica = Replica::new(1, options);
    for _ in 0..2 {
        model.edit_pages(ROOT_ID, 0..4);
        replica.flush_all(&model).unwrap();
    }
    (model, replica)
}

fn list_files(replica: &Replica, suffix: &str) -> Vec<(PathBuf, u64)> {
    let mut files = replica.disk.list_files();
    files.retain(|(path, _)| path.to_string_lossy().ends_with(suffix));
    files
}

/// Calls `check` after each removal, truncation and flipped byte of a file of the manifest.
fn check_each_damage(check: impl Fn(&mut Replica, &str)) {
    let (_, mut replica) = create_store();
    let intact_disk = replica.disk.create_copy();
    let files = ["manifest", ".log", ".count"].map(|suffix| list_files(&replica, suffix));
    for (path, length) in files.concat() {
        replica.disk.restore_copy(&intact_disk);
        replica.disk.get_file_system().remove_file(&path).unwrap();
        check(&mut replica, &format!("{path:?} is missing"));
        for offset in 0..length {
            replica.disk.restore_copy(&intact_disk);
            replica.disk.flip_bit(&path, offset * 8 + offset % 8);
            check(&mut replica, &format!("{path:?} is corrupt at offset={offset}"));

            replica.disk.restore_copy(&intact_disk);
            let file = replica.disk.get_file_system().open_file(&path, IoMode::Buffered);
            file.unwrap().set_length(offset).unwrap();
            check(&mut replica, &format!("{path:?} ends at offset={offset}"));
        }
    }
}

#[test]
fn refuse_any_damage_of_the_manifest_without_replicas() {
    check_each_damage(|replica, description| {
        let files = replica.disk.list_files();
        let result = replica.restart_store(false).map_err(|error| error.code);
        assert_eq!(result, Err(ErrorCode::Corrupt), "{description}");
        assert_eq!(replica.disk.list_files(), files, "{description}");
    });
}

#[test]
fn keep_the_layer_files_of_a_damaged_manifest_through_restarts() {
    check_each_damage(|replica, description| {
        let layer_files = list_files(replica, ".layers");
        for _ in 0..2 {
            replica.restart_store(true).unwrap();
            replica.store.release_resources();
            assert_eq!(list_files(replica, ".layers"), layer_files, "{description}");
        }
    });
}

#[test]
fn keep_the_other_layer_files_of_a_segment_that_lacks_one() {
    let (_, mut replica) = create_store();
    let layer_files = list_files(&replica, ".layers");
    replica.disk.get_file_system().remove_file(&layer_files[0].0).unwrap();
    replica.restart_store(true).unwrap();
    replica.store.release_resources();
    assert_eq!(list_files(&replica, ".layers"), [layer_files[1].clone()]);
}

#[test]
fn change_nothing_after_a_read_error_at_startup() {
    let (model, mut replica) = create_store();
    let files = replica.disk.list_files();
    replica.disk.set_error_probability(DiskOperation::Read, 1.0);
    assert!(replica.restart_store(true).is_err());
    assert_eq!(replica.disk.list_files(), files);
    replica.disk.clear_faults();
    replica.restart_store(true).unwrap();
    assert_eq!(replica.store.list_segments().len(), 1);
    replica.check_retained_positions(&model).unwrap();
}

#[test]
fn open_a_version_1_manifest() {
    let (model, mut replica) = create_store();
    let segment = replica.store.manifest.lock().segments.values().next().unwrap().clone();
    let fields = (segment.key, segment.layout, segment.lsn, &segment.layers, segment.retained_set);
    let payload = codec::encode(&vec![(0u8, fields)]);
    let length = (payload.len() as u32).to_le_bytes();
    let record = [&length, &compute_block_checksum(&payload), &payload[..]].concat();
    let intact_disk = replica.disk.create_copy();
    let cases = [
        (vec![fields], None, Ok(())),
        (vec![], Some([&record[..], &record[..20], &[0; 20]].concat()), Ok(())),
        (vec![], Some([&record[..20], &record[..]].concat()), Err(ErrorCode::Corrupt)),
    ];
    for (segments, log_bytes, expected) in cases {
        replica.disk.restore_copy(&intact_disk);
        let file_system = replica.disk.get_file_system();
        let format = MetadataFormat { magic: *b"PFLAYERS", version: 1 };
        format.write_file(&*file_system, "/layers/manifest".as_ref(), &(1u64, segments)).unwrap();
        if let Some(bytes) = log_bytes {
            let path = "/layers/0000000000000001.log".as_ref();
            let file = file_system.create_file(path, IoMode::Buffered).unwrap();
            file.write_all_at(&bytes, 0).unwrap();
        }
        // The second start reads the upgraded manifest.
        for _ in 0..2 {
            assert_eq!(replica.restart_store(false).map_err(|error| error.code), expected);
            if expected.is_ok() {
                assert_eq!(replica.store.list_segments()[0].get_applied_lsn(), segment.lsn);
                replica.check_retained_positions(&model).unwrap();
            }
        }
    }
}

#[test]
fn open_a_version_2_or_3_manifest() {
    for version in [2, 3] {
        let (model, mut replica) = create_store();
        replica.restart_store(false).unwrap();
        let (file_system, path) = (replica.disk.get_file_system(), "/layers/manifest".as_ref());
        let format = MetadataFormat { magic: *b"PFLAYERS", version: 4 };
        type Snapshot = (u64, Vec<crate::SegmentManifest>, Vec<u64>, Vec<(u64, Vec<u64>)>);
        let snapshot: Snapshot = format.read_file(&*file_system, path).unwrap().unwrap();
        let format = MetadataFormat { version, ..format };
        match version {
            2 => format.write_file(&*file_system, path, &(snapshot.0, snapshot.1, snapshot.2)),
            _ => format.write_file(&*file_system, path, &snapshot),
        }
        .unwrap();
        // The second start reads the upgraded manifest.
        for _ in 0..2 {
            replica.restart_store(false).unwrap();
            replica.check_retained_positions(&model).unwrap();
            assert_eq!(replica.store.list_segments().len(), 1);
        }
    }
}

#[test]
fn keep_the_layer_files_of_a_version_1_log_that_is_missing_or_ends_in_damage() {
    for log_bytes in [None, Some([7; 20])] {
        let (_, mut replica) = create_store();
        let file_system = replica.disk.get_file_system();
        let format = MetadataFormat { magic: *b"PFLAYERS", version: 1 };
        let snapshot = (1u64, Vec::<u8>::new());
        format.write_file(&*file_system, "/layers/manifest".as_ref(), &snapshot).unwrap();
        if let Some(bytes) = log_bytes {
            let path = "/layers/0000000000000001.log".as_ref();
            file_system
                .create_file(path, IoMode::Buffered)
                .unwrap()
                .write_all_at(&bytes, 0)
                .unwrap();
        }
        let layer_files = list_files(&replica, ".layers");
        replica.restart_store(true).unwrap();
        replica.store.release_resources();
        assert_eq!(list_files(&replica, ".layers"), layer_files);
    }
}

#[test]
fn count_an_uncounted_record_that_a_start_on_a_full_disk_adopts() {
    let (mut model, mut replica) = create_store();
    let file_system = replica.disk.get_file_system();
    let (count_path, _) = list_files(&replica, ".count").remove(0);
    let old_count = file_system.read_file(&count_path).unwrap().unwrap();
    model.edit_pages(ROOT_ID, 0..4);
    replica.flush_all(&model).unwrap();
    let count_file = file_system.open_file(&count_path, IoMode::Buffered).unwrap();
    count_file.write_all_at(&old_count, 0).unwrap();
    replica.disk.set_capacity(replica.disk.get_used_bytes());
    replica.restart_store(false).unwrap();

    let (log_path, length) =
        list_files(&replica, ".log").into_iter().max_by_key(|file| file.1).unwrap();
    replica.disk.flip_bit(&log_path, length * 8 - 1);
    assert_eq!(replica.restart_store(false).map_err(|error| error.code), Err(ErrorCode::Corrupt));
}

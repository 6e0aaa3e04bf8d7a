//! Opens, reads, scrubs and merges a store whose files are mutated behind valid checksums.

use pagefork_fuzz::{Random, mutate_bytes, overwrite_bytes, run_cases};
use pagefork_platform::IoMode;
use pagefork_types::{TenantId, TenantLayout};

use super::replica::{Replica, run_job};
use crate::{
    GarbageScan, StoreOptions,
    fault::{ENABLED_FAULT, Fault},
    location::compute_block_checksum,
    tenant_model::{ModelCommit, ROOT_TIMELINE_ID as ROOT_ID, TenantModel},
};

/// The pages are small, so that most bytes of a layer are structure. The manifest's snapshot describes
/// the first layer and a retained set, and the one record of its log adds the second layer.
fn create_store() -> (TenantModel, Replica) {
    let mut model =
        TenantModel::new(TenantId(1), TenantLayout { page_size: 64, pages_per_segment: 8 });
    let options = StoreOptions {
        cache_bytes: 1 << 16,
        step_bytes: 4096,
        index_block_entries: 3,
        max_run_deltas: 2,
        ..StoreOptions::default()
    };
    let mut replica = Replica::new(1, options);
    model.edit_pages(ROOT_ID, 0..4);
    let child_id = model.fork_timeline(model.get_head(ROOT_ID));
    for _ in 0..3 {
        model.edit_pages(child_id, 1..3);
    }
    model.set_retained_from(child_id, Some(model.get_head(child_id).1));
    replica.collect_all(&model).unwrap();
    replica.restart_store(false).unwrap();
    let discards = std::iter::once(2..8).collect();
    model.apply_commit(child_id, ModelCommit { discards, ..ModelCommit::default() });
    let grandchild_id = model.fork_timeline(model.get_head(child_id));
    for _ in 0..3 {
        model.edit_pages(grandchild_id, 0..3);
    }
    replica.flush_all(&model).unwrap();
    (model, replica)
}

/// Returns whether every operation succeeded.
fn use_store(model: &TenantModel, replica: &mut Replica) -> bool {
    if replica.restart_store(false).is_err() {
        return false;
    }
    let mut has_succeeded = true;
    for position in model.list_retained_positions() {
        for request in model.create_reads(position) {
            has_succeeded &= replica.read_pages(model, &request).is_ok();
        }
    }
    for segment in replica.store.list_segments() {
        let rules = replica.create_rules(model.create_snapshot());
        has_succeeded &= run_job(segment.create_scrub()).is_ok();
        has_succeeded &= run_job(GarbageScan::new(&segment, rules)).is_ok();
    }
    has_succeeded &=
        run_job(replica.create_rewrite(Some(0), Some(model.create_snapshot()))).is_ok();
    has_succeeded && replica.store.get_statistics().segment_count == 1
}

fn fuzz_files(suffix: &str, mutate_file: impl Fn(&mut Vec<u8>, &mut Random)) {
    let (model, mut replica) = create_store();
    let intact_disk = replica.disk.create_copy();
    let mut files = replica.disk.list_files();
    files.retain(|(path, _)| path.to_string_lossy().ends_with(suffix));
    assert!(!files.is_empty(), "no file ends with {suffix}");
    assert!(use_store(&model, &mut replica));
    ENABLED_FAULT.set(Some(Fault::SkipBlockChecksum));
    for (path, length) in files {
        run_cases(suffix, 3000, |random| {
            replica.disk.restore_copy(&intact_disk);
            let file = replica.disk.get_file_system().open_file(&path, IoMode::Buffered).unwrap();
            let mut bytes = vec![0; length as usize];
            file.read_exact_at(&mut bytes, 0).unwrap();
            mutate_file(&mut bytes, random);
            file.write_all_at(&bytes, 0).unwrap();
            file.set_length(bytes.len() as u64).unwrap();
            use_store(&model, &mut replica)
        });
    }
}

#[test]
fn fuzz_layer_files() {
    fuzz_files(".layers", |bytes, random| {
        let unpadded_length = bytes.iter().rposition(|&byte| byte != 0).unwrap() + 1;
        overwrite_bytes(&mut bytes[..unpadded_length], random);
    });
}

#[test]
fn fuzz_manifest_snapshots() {
    fuzz_files("manifest", |bytes, random| {
        bytes.truncate(bytes.len() - 4);
        mutate_bytes(bytes, random);
        bytes.extend(compute_block_checksum(bytes));
    });
}

#[test]
fn fuzz_manifest_logs() {
    fuzz_files(".log", |bytes, random| {
        let mut payload = bytes.split_off(8);
        mutate_bytes(&mut payload, random);
        let length = (payload.len() as u32).to_le_bytes();
        *bytes = [&length, &compute_block_checksum(&payload), &payload[..]].concat();
    });
}

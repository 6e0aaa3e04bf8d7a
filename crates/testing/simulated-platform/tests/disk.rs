use std::{collections::BTreeSet, io::ErrorKind, path::Path, sync::Arc};

use pagefork_platform::{File, IoMode};
use pagefork_simulated_platform::{DiskOperation, SimulatedDisk};

const SEED_COUNT: u64 = 200;

fn create_durable_file(disk: &SimulatedDisk, path: &str, bytes: &[u8]) -> Arc<dyn File> {
    let file_system = disk.get_file_system();
    let file = file_system.create_file(Path::new(path), IoMode::Buffered).unwrap();
    file.write_all_at(bytes, 0).unwrap();
    file.sync_data().unwrap();
    file_system.sync_directory(Path::new("/")).unwrap();
    file
}

fn read_file(disk: &SimulatedDisk, path: &str) -> Option<Vec<u8>> {
    let file = disk.get_file_system().open_file(Path::new(path), IoMode::Buffered).ok()?;
    let mut bytes = vec![0; file.get_length().unwrap() as usize];
    file.read_exact_at(&mut bytes, 0).unwrap();
    Some(bytes)
}

/// Returns the distinct results of `run` over all seeds.
fn collect_outcomes<T: Ord>(run: impl Fn(&SimulatedDisk) -> T) -> Vec<T> {
    let outcomes: BTreeSet<T> =
        (0..SEED_COUNT).map(|seed| run(&SimulatedDisk::new(seed))).collect();
    outcomes.into_iter().collect()
}

#[test]
fn tear_unsynced_writes_by_sector() {
    let outcomes = collect_outcomes(|disk| {
        create_durable_file(disk, "/a", &[1; 1536]).write_all_at(&[2; 1024], 512).unwrap();
        disk.lose_power();
        let bytes = read_file(disk, "/a").unwrap();
        assert!(bytes.chunks(512).all(|sector| sector == [sector[0]; 512]));
        [bytes[0], bytes[512], bytes[1024]]
    });
    assert_eq!(outcomes, [[1, 1, 1], [1, 1, 2], [1, 2, 1], [1, 2, 2]]);
}

#[test]
fn undo_unsynced_renames_atomically() {
    let outcomes = collect_outcomes(|disk| {
        create_durable_file(disk, "/a", b"a");
        create_durable_file(disk, "/b", b"b");
        disk.get_file_system().rename_file(Path::new("/a"), Path::new("/b")).unwrap();
        disk.lose_power();
        ["/a", "/b"].map(|path| read_file(disk, path).map(|bytes| bytes[0]))
    });
    assert_eq!(outcomes, [[None, Some(b'a')], [Some(b'a'), Some(b'b')]]);
}

#[test]
fn undo_unsynced_creates_and_removes_independently() {
    let outcomes = collect_outcomes(|disk| {
        create_durable_file(disk, "/a", b"a");
        let file_system = disk.get_file_system();
        file_system.create_file(Path::new("/b"), IoMode::Buffered).unwrap().sync_data().unwrap();
        file_system.remove_file(Path::new("/a")).unwrap();
        disk.lose_power();
        disk.get_file_system().list_directory(Path::new("/")).unwrap().concat()
    });
    assert_eq!(outcomes, ["", "a", "ab", "b"]);
}

#[test]
fn leave_sectors_unsynced_after_a_failed_sync() {
    let outcomes = collect_outcomes(|disk| {
        let file = create_durable_file(disk, "/a", b"1");
        file.write_all_at(b"2", 0).unwrap();
        disk.set_error_probability(DiskOperation::Sync, 1.0);
        file.sync_data().unwrap_err();
        disk.clear_faults();
        file.sync_data().unwrap();
        disk.lose_power();
        read_file(disk, "/a").unwrap()
    });
    assert_eq!(outcomes, [b"1", b"2"]);
}

#[test]
fn invalidate_handles_at_a_scheduled_crash() {
    let disk = SimulatedDisk::new(0);
    let file = create_durable_file(&disk, "/a", b"1");
    disk.schedule_crash(1);
    file.write_all_at(b"2", 0).unwrap();
    file.sync_data().unwrap_err();
    file.write_all_at(b"3", 0).unwrap_err();
    assert_eq!(read_file(&disk, "/a").unwrap(), b"2");
}

#[test]
fn restore_flip_and_wipe_content() {
    let disk = SimulatedDisk::new(0);
    let file = create_durable_file(&disk, "/a", &[1, 1]);
    let copy = disk.create_copy();
    file.write_all_at(&[2, 2, 2], 0).unwrap();
    disk.restore_copy(&copy);
    disk.flip_bit(Path::new("/a"), 9);
    assert_eq!(read_file(&disk, "/a").unwrap(), [1, 3]);
    disk.wipe_content();
    assert_eq!(read_file(&disk, "/a"), None);
}

#[test]
fn keep_tmpfs_files_until_a_power_loss() {
    let disk = SimulatedDisk::new(0);
    disk.get_file_system().create_directory(Path::new("/dev/shm")).unwrap();
    create_durable_file(&disk, "/dev/shm/a", b"a");
    disk.wipe_content();
    assert_eq!(read_file(&disk, "/dev/shm/a").unwrap(), b"a");
    disk.lose_power();
    assert_eq!(read_file(&disk, "/dev/shm/a"), None);
}

#[test]
fn refuse_growth_past_the_capacity() {
    let disk = SimulatedDisk::new(0);
    let file = create_durable_file(&disk, "/a", &[1; 100]);
    disk.set_capacity(100);
    file.write_all_at(&[2; 100], 0).unwrap();
    assert_eq!(file.write_all_at(&[2], 100).unwrap_err().kind(), ErrorKind::StorageFull);
}

#[test]
#[should_panic(expected = "direct I/O is not aligned")]
fn enforce_direct_io_alignment() {
    let file_system = SimulatedDisk::new(0).get_file_system();
    let file = file_system.create_file(Path::new("/a"), IoMode::Direct).unwrap();
    let _ = file.write_all_at(&[0; 100], 0);
}

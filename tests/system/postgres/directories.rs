//! Directory listings through the kernel.

use std::fs::{self, File};

use crate::{fixture::*, storage::get_mount_point};

/// These are the scans of a cancelled `pg_database_size()`, of `CREATE DATABASE ... STRATEGY file_copy`,
/// and of another `pg_database_size()` during the copy.
pub async fn list_all_files_beside_other_scans(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let _session = fixture.connect(0, "main").await;
    let directory = get_mount_point(&fixture).join("1/files");
    fs::create_dir(&directory).unwrap();
    let create_file = |index| drop(File::create(directory.join(format!("f{index:0100}"))).unwrap());
    let start_scan = || fs::read_dir(&directory).unwrap().map(Result::unwrap);

    (0..2000).for_each(create_file);
    assert_eq!(start_scan().take(1000).count(), 1000);
    (2000..2200).for_each(create_file);
    let mut scan = start_scan();
    assert_eq!(scan.by_ref().take(1).count(), 1);
    assert_eq!(start_scan().count(), 2200);
    assert_eq!(scan.count(), 2199);
    Ok(())
}

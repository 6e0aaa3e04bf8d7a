//! Directory listings that take several requests.

use crate::{fixture::*, volume_files::VolumeFiles};

/// These are the scans of a cancelled `pg_database_size()`, of `CREATE DATABASE ... STRATEGY file_copy`,
/// and of another `pg_database_size()` during the copy.
pub async fn list_all_files_beside_other_scans(major_version: u8) -> TestResult {
    const DIRECTORY: &str = "base/5";
    /// Every other file of a database has whole pages.
    const COUNT_FILES: &str = "SELECT pg_database_size('postgres') % 8192";
    let fixture = Fixture::start(major_version).await?;
    let session = fixture.connect(0, "main").await;
    let files = VolumeFiles::find_newest(&fixture);
    let count_files = async || run_query(&session, COUNT_FILES).await.parse::<usize>().unwrap();
    let create_file = |index| files.write_file(&format!("{DIRECTORY}/f{index:0100}"), "x");
    let initial_count = count_files().await;

    (0..2000).for_each(create_file);
    let (mut names, mut position) = files.list_names(DIRECTORY, 0);
    assert!(position.is_some());
    // The directory doubles during the scan.
    (2000..6000).for_each(create_file);
    assert_eq!(count_files().await, (initial_count + 6000) % 8192);
    while let Some((next_names, next_position)) = position.map(|it| files.list_names(DIRECTORY, it))
    {
        names.extend(next_names);
        position = next_position;
    }
    names.retain(|name| {
        name.strip_prefix('f').is_some_and(|index| index.parse::<u32>().unwrap() < 2000)
    });
    names.sort();
    assert!(names == Vec::from_iter((0..2000).map(|index| format!("f{index:0100}"))));
    Ok(())
}

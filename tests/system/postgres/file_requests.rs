//! The requests in shared memory, with which an instance accesses its files.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{IoSlice, IoSliceMut, Write},
    os::unix::fs::{OpenOptionsExt, PermissionsExt},
    sync::{Arc, atomic::Ordering::Relaxed},
};

use pagefork_instance_memory::{
    DATA_BYTES, DoorbellMessage, Doorbells, Errno, MAX_PATH_BYTES, OpenFlags, Operation, Request,
};
use pagefork_test_support::{NodeRole, TEST_TIMEOUT, wait_until};
use rustix::process::{Signal, kill_process};
use tokio::{process::Command, task, time};

use crate::{
    fixture::*,
    sessions::find_processes,
    volume_files::{VolumeFiles, get_node_directory, list_doorbells},
};

const CREATE_FLAGS: OpenFlags = OpenFlags::RDWR.union(OpenFlags::CREATE);
const COUNT_ROWS: &str = "CREATE TEMP TABLE rows AS SELECT generate_series(1, 100000) AS id;
    CREATE TABLE items AS TABLE rows; CHECKPOINT; SELECT count(*) FROM items";

pub async fn transfer_vectors_that_exceed_a_slot(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let _session = fixture.connect(0, "main").await;
    let files = VolumeFiles::find_newest(&fixture);
    let mut status = files.open_file(0, "vectors", CREATE_FLAGS).unwrap();
    let content = Vec::from_iter((0..3 * DATA_BYTES + 5).map(|index| (index % 251) as u8));
    let parts = [&content[..3], &[], &content[3..DATA_BYTES + 1], &content[DATA_BYTES + 1..]];
    let length = files.get_client().write_file(0, &parts.map(IoSlice::new), 7, &mut status);
    assert_eq!((length, status.size), (Ok(content.len()), content.len() as u64 + 7));

    let mut buffer = vec![0; 4 * DATA_BYTES];
    let mut parts = Vec::from_iter(buffer.chunks_mut(50_001).map(IoSliceMut::new));
    assert_eq!(files.get_client().read_file(0, &mut parts, 9), Ok(content.len() - 2));
    assert!(buffer[..content.len() - 2] == content[2..]);
    Ok(())
}

pub async fn refuse_invalid_requests(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let session = fixture.connect(0, "main").await;
    let (files, other_process) =
        (VolumeFiles::find_newest(&fixture), VolumeFiles::find_newest(&fixture));
    files.open_file(1, "PG_VERSION", OpenFlags::RDONLY).unwrap();
    files.open_file(2, "scratch", CREATE_FLAGS).unwrap();
    assert_eq!(other_process.send_request(Operation::GetStatus, 1, 0), Err(Errno::BADF));
    for (operation, handle, argument, length, expected_errno) in [
        (Operation::Read, 0, 0, 1, Errno::BADF),
        (Operation::Close, 0, 0, 0, Errno::BADF),
        (Operation::Write, 1, 0, 1, Errno::BADF),
        (Operation::SetSize, 1, 0, 0, Errno::BADF),
        (Operation::Read, 1, 0, DATA_BYTES + 1, Errno::INVAL),
        (Operation::Prefetch, 1, 0, DATA_BYTES + 1, Errno::INVAL),
        (Operation::Write, 2, 0, DATA_BYTES + 1, Errno::INVAL),
        (Operation::Write, 2, u64::MAX, 1, Errno::FBIG),
        (Operation::Extend, 2, u64::MAX, 0, Errno::FBIG),
        (Operation::Open, 3, 0, MAX_PATH_BYTES + 1, Errno::INVAL),
        (Operation::Rename, 0, u64::MAX, 1, Errno::INVAL),
        (Operation::PermitCommits, 0, u64::MAX, 0, Errno::ACCESS),
    ] {
        let request =
            Request { length: length as u32, ..Request::new(operation, handle, argument) };
        assert_eq!(files.get_client().send_request(request), Err(expected_errno), "{request:?}");
    }
    for (operation, path, expected_errno) in [
        (Operation::GetPathStatus, "../data", Errno::NOENT),
        (Operation::CreateDirectory, "base/..", Errno::NOENT),
        (Operation::CreateDirectory, "pg_wal", Errno::EXIST),
        (Operation::CreateDirectory, &"x".repeat(256), Errno::NAMETOOLONG),
        (Operation::GetPathStatus, "PG_VERSION/x", Errno::NOTDIR),
        (Operation::ListDirectory, "PG_VERSION", Errno::NOTDIR),
        (Operation::RemoveDirectory, ".", Errno::PERM),
        (Operation::RemoveFile, "base", Errno::ISDIR),
    ] {
        assert_eq!(files.send_path_request(operation, path), Err(expected_errno), "{path}");
    }
    assert_eq!(files.get_client().rename_file(b"base", b"./base/5/x"), Err(Errno::INVAL));
    assert_eq!(files.open_file(3, "base", OpenFlags::RDWR), Err(Errno::ISDIR));
    assert_eq!(files.open_file(3, "scratch", CREATE_FLAGS | OpenFlags::EXCL), Err(Errno::EXIST));
    assert_eq!(files.list_names("base", u64::MAX).1, None);
    assert_eq!(run_query(&session, COUNT_ROWS).await, "100000");
    Ok(())
}

/// A message with a sibling's key makes the node inspect only the sibling's own slot.
pub async fn execute_requests_only_on_their_own_branch(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    fixture.fork_branch("main", "fork", None).await;
    let sessions = [fixture.connect(0, "main").await, fixture.connect(0, "fork").await];
    let main = VolumeFiles::open_process(&fixture, find_processes(&fixture, &sessions[0]).await[0]);
    let fork = VolumeFiles::find_newest(&fixture);
    let instance_key = main.memory.instance_key.load(Relaxed);
    assert_ne!(fork.memory.instance_key.swap(instance_key, Relaxed), instance_key);
    for slot_index in 0..=u8::MAX {
        (&fork).ring_local_doorbell(DoorbellMessage { instance_key, slot_index });
    }
    fork.write_file("written", "fork");
    assert_eq!(fork.read_text("written"), "fork");
    assert!(!main.has_file("written"));
    assert_eq!(run_query(&sessions[0], COUNT_ROWS).await, "100000");
    Ok(())
}

pub async fn serve_requests_beside_full_or_missing_doorbells(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let directory = get_node_directory(&fixture, "doorbells");
    let paths = Vec::from_iter(list_doorbells(&fixture).iter().map(|name| directory.join(name)));
    let open_doorbell = |path| {
        assert_eq!(fs::metadata(path).unwrap().permissions().mode() & 0o777, 0o222);
        let flags = OpenFlags::NONBLOCK.bits() as i32;
        File::options().write(true).custom_flags(flags).open(path).unwrap()
    };
    let doorbells = Vec::from_iter(paths.iter().map(open_doorbell));
    let fill_doorbells = async {
        let mut interval = time::interval(time::Duration::from_millis(2));
        loop {
            interval.tick().await;
            // An incomplete message comes last.
            for bytes in [&[0x91; 64 << 10][..], &[1, 2, 3]] {
                doorbells.iter().for_each(|mut doorbell| _ = doorbell.write(bytes));
            }
        }
    };
    let count_rows = async |name| {
        fixture.fork_branch("main", name, None).await;
        assert_eq!(run_query(&fixture.connect(0, name).await, COUNT_ROWS).await, "100000");
    };
    tokio::select! {
        () = count_rows("full") => {}
        () = fill_doorbells => {}
    }
    paths.iter().for_each(|path| fs::remove_file(path).unwrap());
    count_rows("missing").await;
    Ok(())
}

/// The file system reuses the inode that it has freed last.
pub async fn free_a_removed_file_once_no_process_has_it_open(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let (_idle_session, session) =
        (fixture.connect(0, "main").await, fixture.connect(0, "main").await);
    let files = VolumeFiles::find_newest(&fixture);
    let mut file_count = 0;
    let mut create_inode = || {
        file_count += 1;
        files.open_file(1, &format!("new{file_count}"), CREATE_FLAGS).unwrap().inode_number
    };
    files.write_file("removed", "content");
    let inode_number = files.open_file(0, "removed", OpenFlags::RDONLY).unwrap().inode_number;
    files.remove_file("removed");
    assert_ne!(create_inode(), inode_number);
    let mut buffer = [0; 10];
    assert_eq!(files.get_client().read_file(0, &mut [IoSliceMut::new(&mut buffer)], 0), Ok(7));
    files.send_request(Operation::Close, 0, 0).unwrap();
    assert_eq!(create_inode(), inode_number);

    let sql = "CREATE TABLE items (id integer); TABLE items; SELECT pg_relation_filepath('items')";
    let path = run_query(&session, sql).await;
    let inode_number =
        files.send_path_request(Operation::GetPathStatus, &path).unwrap().inode_number;
    files.remove_file(&path);
    assert_ne!(create_inode(), inode_number);
    drop(session);
    wait_until(async || create_inode() == inode_number, TEST_TIMEOUT).await;
    Ok(())
}

/// No commit can end while the log is paused.
pub async fn fail_waiting_requests_when_the_instance_ends(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let session = fixture.connect(0, "main").await;
    let [_, backend] = find_processes(&fixture, &session).await;
    let files = Arc::new(VolumeFiles::find_newest(&fixture));
    let log_node_id = fixture.cluster.list_node_ids(NodeRole::Log)[0];
    fixture.cluster.pause_node(log_node_id).unwrap();
    files.write_file("pg_wal/unconfirmed", "content");
    let waiting_files = files.clone();
    let sync = task::spawn_blocking(move || waiting_files.send_request(Operation::SyncWal, 0, 0));
    assert!(files.has_file("PG_VERSION"));
    kill_process(backend, Signal::KILL).unwrap();
    assert_eq!(time::timeout(TEST_TIMEOUT, sync).await.unwrap().unwrap(), Err(Errno::IO));
    fixture.cluster.resume_node(log_node_id).unwrap();
    assert_eq!(files.send_path_request(Operation::GetPathStatus, "PG_VERSION"), Err(Errno::IO));

    fixture.fork_branch("main", "fork", None).await;
    let session = fixture.connect(0, "fork").await;
    assert_eq!(run_query(&session, COUNT_ROWS).await, "100000");
    let files = VolumeFiles::find_newest(&fixture);
    fixture.admin.delete_branch(TENANT, "fork", true).await.unwrap();
    let has_failed =
        async || files.send_path_request(Operation::GetPathStatus, ".") == Err(Errno::IO);
    wait_until(has_failed, TEST_TIMEOUT).await;
    Ok(())
}

/// These statements use `fopen` and `fileno`.
pub async fn read_and_write_streams(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let exporter = fixture.connect(0, "main").await;
    run_query(&exporter, "CREATE EXTENSION pg_stat_statements; CREATE TABLE items (id integer)")
        .await;
    let importer = fixture.connect(0, "main").await;
    let sql = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT pg_export_snapshot()";
    let snapshot_name = run_query(&exporter, sql).await;
    run_query(&importer, "INSERT INTO items VALUES (1)").await;
    let sql = format!(
        "BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{snapshot_name}';
        SELECT count(*) FROM items"
    );
    assert_eq!(run_query(&importer, &sql).await, "0");
    let sql = "SELECT count(*) FROM pg_stat_statements WHERE query = 'SELECT count(*) FROM items'";
    assert_eq!(run_query(&importer, sql).await, "1");
    Ok(())
}

async fn list_symbols(selection: &str, paths: &[String]) -> TestResult<BTreeSet<String>> {
    let output = Command::new("nm").args(["--dynamic", selection]).args(paths).output().await;
    let output = output.map_err(|cause| MissingRequirement(format!("cannot run nm: {cause}")))?;
    assert!(output.status.success(), "{output:?}");
    let text = String::from_utf8(output.stdout).unwrap();
    let names = text.lines().filter_map(|line| line.split_whitespace().last()?.split('@').next());
    Ok(names.map(str::to_owned).collect())
}

/// A function that is not replaced would fail for the data directory, which is empty to the kernel.
pub async fn replace_every_imported_file_function(major_version: u8) -> TestResult {
    /// The functions of glibc that take a path, a descriptor of a file or a directory stream, without the
    /// decorations of their variants. The server applies the omitted ones, such as `chmod`, only to other files.
    const FILE_FUNCTIONS: &str = "access close closedir copy_file_range creat dirfd faccessat fallocate \
        fchdir fdatasync fdopen fdopendir fileno fopen fstat fstatat fsync ftruncate fxstat fxstatat lseek \
        lstat lxstat mkdir mkdirat mkstemp open openat opendir posix_fadvise posix_fallocate pread preadv \
        pwrite pwritev read readdir readdir_r readv remove rename renameat rewinddir rmdir scandir sendfile \
        stat statx sync_file_range syncfs truncate unlink unlinkat write writev xstat";
    let fixture = Fixture::start(major_version).await?;
    let session = fixture.connect(0, "main").await;
    let [postmaster, _] = find_processes(&fixture, &session).await;
    let root = format!("/proc/{postmaster}/root");
    assert_eq!(fs::read_dir(format!("{root}/data")).unwrap().count(), 0);
    let error = File::create(format!("{root}/data/file")).unwrap_err();
    assert_eq!(error.kind(), std::io::ErrorKind::ReadOnlyFilesystem);

    let library_paths = [format!("{root}/pagefork/pagefork_{major_version}.so")];
    let replaced_names = list_symbols("--defined-only", &library_paths).await?;
    let mut paths = Vec::from(library_paths);
    let maps = fs::read_to_string(format!("/proc/{postmaster}/maps")).unwrap();
    let module_path = maps.split_whitespace().find(|it| it.ends_with("/pg_stat_statements.so"));
    paths.extend([module_path.unwrap().to_owned(), format!("/proc/{postmaster}/exe")]);
    let is_file_function = |name: &String| {
        let name = name.replace("64", "");
        let name = name.trim_start_matches('_').trim_end_matches("_chk").trim_end_matches("_2");
        FILE_FUNCTIONS.split(' ').any(|function| function == name)
    };
    let mut names = list_symbols("--undefined-only", &paths).await?;
    names.retain(is_file_function);
    assert!(names.len() > 20, "{names:?}");
    assert_eq!(Vec::from_iter(names.difference(&replaced_names)), [""; 0]);
    Ok(())
}

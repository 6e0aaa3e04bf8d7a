//! Accesses the files of a running instance as its own processes do, with requests in its shared memory.

use std::{
    fs::{self, File},
    io::{IoSlice, IoSliceMut, Write},
    os::{fd::OwnedFd, unix::fs::OpenOptionsExt},
    path::PathBuf,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
};

use pagefork_instance_memory::{
    Client, DOORBELL_DIRECTORY, DoorbellMessage, Doorbells, Errno, FALLBACK_DESCRIPTOR, FileStatus,
    OpenFlags, Operation, Request, decode_entry,
};
use pagefork_volume::SharedMemory;
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use crate::fixture::Fixture;

pub const VERSIONS_PATH: &str = "pagefork.collations";

/// Above the ID of every real process.
static NEXT_PROCESS_ID: AtomicU32 = AtomicU32::new(1 << 30);

pub struct VolumeFiles {
    pub memory: SharedMemory,
    doorbell: File,
    fallback_doorbell: File,
    process_id: u32,
}

impl Doorbells for &VolumeFiles {
    fn ring_local_doorbell(&self, message: DoorbellMessage) -> bool {
        (&self.doorbell).write(&message.encode()).is_ok()
    }

    fn ring_fallback_doorbell(&self) {
        (&self.fallback_doorbell).write_all(&1u64.to_ne_bytes()).unwrap();
    }
}

/// Returns a subdirectory of the first query node's directory for PostgreSQL.
pub fn get_node_directory(fixture: &Fixture, name: &str) -> PathBuf {
    fixture.cluster.get_node(fixture.get_node_id(0)).data_dir.join("postgres").join(name)
}

/// Returns the names of the first query node's FIFOs.
pub fn list_doorbells(fixture: &Fixture) -> Vec<String> {
    let entries = fs::read_dir(get_node_directory(fixture, "doorbells")).unwrap();
    entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect()
}

impl VolumeFiles {
    /// Selects the instance that the first query node has started last.
    pub fn find_newest(fixture: &Fixture) -> Self {
        let add_start_time = |pid| {
            let socket = fs::metadata(format!("/proc/{pid}/root/tmp/.s.PGSQL.5432")).ok()?;
            Some((socket.modified().unwrap(), pid))
        };
        let postmasters = fixture.list_sandboxes().into_iter().filter_map(add_start_time);
        Self::open_process(fixture, postmasters.max_by_key(|it| it.0).unwrap().1)
    }

    /// `pid` is any process of an instance of the first query node.
    pub fn open_process(fixture: &Fixture, pid: Pid) -> Self {
        let pidfd = pidfd_open(pid, PidfdFlags::empty()).unwrap();
        let copy_descriptor = |descriptor| -> OwnedFd {
            pidfd_getfd(&pidfd, descriptor, PidfdGetfdFlags::empty()).unwrap()
        };
        let path = format!("/proc/{pid}/root{DOORBELL_DIRECTORY}/{}", list_doorbells(fixture)[0]);
        let flags = OpenFlags::NONBLOCK.bits() as i32;
        Self {
            memory: SharedMemory::map_file(&copy_descriptor(0)).unwrap(),
            doorbell: File::options().write(true).custom_flags(flags).open(path).unwrap(),
            fallback_doorbell: copy_descriptor(FALLBACK_DESCRIPTOR).into(),
            process_id: NEXT_PROCESS_ID.fetch_add(1, Relaxed),
        }
    }

    pub fn get_client(&self) -> Client<'_, &Self> {
        Client { memory: &self.memory, doorbells: self, process_id: self.process_id }
    }

    pub fn send_request(
        &self,
        operation: Operation,
        handle: u8,
        argument: u64,
    ) -> Result<FileStatus, Errno> {
        Ok(self.get_client().send_request(Request::new(operation, handle, argument))?.status)
    }

    pub fn send_path_request(&self, operation: Operation, path: &str) -> Result<FileStatus, Errno> {
        Ok(self
            .get_client()
            .send_path_request(Request::new(operation, 0, 0), path.as_bytes())?
            .status)
    }

    pub fn open_file(&self, handle: u8, path: &str, flags: OpenFlags) -> Result<FileStatus, Errno> {
        let request = Request::new(Operation::Open, handle, flags.bits().into());
        Ok(self.get_client().send_path_request(request, path.as_bytes())?.status)
    }

    pub fn has_file(&self, path: &str) -> bool {
        self.send_path_request(Operation::GetPathStatus, path).is_ok()
    }

    pub fn read_file(&self, path: &str) -> Vec<u8> {
        let mut content =
            vec![0; self.open_file(0, path, OpenFlags::RDONLY).unwrap().size as usize];
        let length = self.get_client().read_file(0, &mut [IoSliceMut::new(&mut content)], 0);
        assert_eq!(length, Ok(content.len()));
        self.send_request(Operation::Close, 0, 0).unwrap();
        content
    }

    pub fn read_text(&self, path: &str) -> String {
        String::from_utf8(self.read_file(path)).unwrap()
    }

    /// An existing file is never empty meanwhile.
    pub fn write_file(&self, path: &str, content: impl AsRef<[u8]>) {
        let content = content.as_ref();
        let mut status = self.open_file(0, path, OpenFlags::WRONLY | OpenFlags::CREATE).unwrap();
        let length = self.get_client().write_file(0, &[IoSlice::new(content)], 0, &mut status);
        assert_eq!(length, Ok(content.len()));
        self.send_request(Operation::SetSize, 0, content.len() as u64).unwrap();
        self.send_request(Operation::Close, 0, 0).unwrap();
    }

    pub fn remove_file(&self, path: &str) {
        self.send_path_request(Operation::RemoveFile, path).unwrap();
    }

    /// Returns one reply's names, and the position of the next ones.
    pub fn list_names(&self, path: &str, position: u64) -> (Vec<String>, Option<u64>) {
        let (entries, next_position) =
            self.get_client().list_directory(path.as_bytes(), position).unwrap();
        let mut input = &entries[..];
        let names = std::iter::from_fn(|| decode_entry(&mut input));
        (names.map(|(name, _)| String::from_utf8(name.into()).unwrap()).collect(), next_position)
    }

    /// Removes a directory of a few files, if it exists.
    pub fn remove_directory(&self, path: &str) {
        if self.has_file(path) {
            self.list_names(path, 0)
                .0
                .iter()
                .for_each(|name| self.remove_file(&format!("{path}/{name}")));
            self.send_path_request(Operation::RemoveDirectory, path).unwrap();
        }
    }
}

//! Messages with file descriptors between the node, the spawner and a sandbox. All three run the
//! same executable, so the messages need no version.

use std::{
    ffi::OsString,
    io::{self, IoSlice, IoSliceMut},
    mem::MaybeUninit,
    os::fd::{AsFd, BorrowedFd, OwnedFd},
    path::PathBuf,
};

use pagefork_types::codec;
use rustix::net::{
    self, AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, SocketFlags, SocketType,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::io::{Interest, unix::AsyncFd};

const MAX_DESCRIPTORS: usize = 8;
const CONTROL_BUFFER_BYTES: usize = rustix::cmsg_space!(ScmRights(MAX_DESCRIPTORS));

/// The first message to the spawner, which answers with a [`Status`].
#[derive(Serialize, Deserialize)]
pub struct SpawnerConfig {
    /// An empty directory, on which the spawner builds the sandboxes' root in its own namespace.
    pub root_directory: PathBuf,
    /// Host files and directories that a sandbox sees at the same path. Missing ones are skipped.
    pub read_only_paths: Vec<PathBuf>,
    /// Files below those paths, each with a text that a sandbox sees after its content.
    pub file_suffixes: Vec<(PathBuf, String)>,
    /// Executables below those paths that run very often. A sandbox sees a copy in huge pages, until the host
    /// removes or replaces the file.
    pub frequent_executables: Vec<PathBuf>,
    /// Has the FIFOs through which an instance announces its requests.
    pub doorbell_directory: PathBuf,
    /// Has the descriptors of the system catalogs. The node can add files to it later.
    pub relcache_directory: PathBuf,
    /// That of the prepared sandboxes.
    pub memory_limit_bytes: u64,
    /// Removed with their descendants once the node and every sandbox have ended.
    pub cgroup_directories: Vec<PathBuf>,
}

/// Asks the spawner for a sandbox. It carries the sandbox's channel and its output pipe. The sandbox
/// answers on its channel with a [`Status`], its pidfd and its `/tmp`.
#[derive(Serialize, Deserialize)]
pub struct CreateSandbox {
    pub user_id: u32,
    pub is_zygote: bool,
    /// Bounds `/tmp` and each process's private memory.
    pub memory_limit_bytes: u64,
}

impl CreateSandbox {
    pub fn encode(&self) -> Vec<u8> {
        codec::encode(self)
    }
}

/// Tells a sandbox what to execute. It carries the files through which the sandbox joins its cgroups,
/// and then the two that it shares with the node.
#[derive(Serialize, Deserialize)]
pub struct Program {
    /// The executable's path, then its arguments.
    pub command: Vec<OsString>,
    pub environment: Vec<(String, OsString)>,
    /// Lowers its share of the CPU among the sandboxes of its tenant.
    pub nice_increment: i32,
}

pub type Status = Result<(), String>;

/// Returns the node's end and the other, blocking end.
pub fn create_channel() -> io::Result<(AsyncChannel, OwnedFd)> {
    let (local_socket, remote_socket) =
        net::socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
    rustix::io::ioctl_fionbio(&local_socket, true)?;
    Ok((AsyncChannel(register_descriptor(local_socket)?), remote_socket))
}

pub fn register_descriptor(descriptor: OwnedFd) -> io::Result<AsyncFd<OwnedFd>> {
    // SAFETY: the result owns the descriptor, and no caller replaces it.
    Ok(unsafe { AsyncFd::register(descriptor) }?)
}

pub fn send_message(
    socket: impl AsFd,
    message: &impl Serialize,
    descriptors: &[BorrowedFd],
) -> io::Result<()> {
    send_bytes(socket, &codec::encode(message), descriptors)
}

fn send_bytes(socket: impl AsFd, bytes: &[u8], descriptors: &[BorrowedFd]) -> io::Result<()> {
    let mut space = [MaybeUninit::uninit(); CONTROL_BUFFER_BYTES];
    let mut control = SendAncillaryBuffer::new(&mut space);
    let has_space = control.push(SendAncillaryMessage::ScmRights(descriptors));
    assert!(has_space, "{} descriptors exceed {MAX_DESCRIPTORS}", descriptors.len());
    net::sendmsg(socket, &[IoSlice::new(bytes)], &mut control, SendFlags::NOSIGNAL)?;
    Ok(())
}

/// Fails with `UnexpectedEof` once the other end is closed.
pub fn receive_message<T: DeserializeOwned>(socket: impl AsFd) -> io::Result<(T, Vec<OwnedFd>)> {
    let (_, size_bytes) = net::recv(&socket, &mut [0u8; 0], RecvFlags::PEEK | RecvFlags::TRUNC)?;
    if size_bytes == 0 {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    let mut bytes = vec![0; size_bytes];
    let mut space = [MaybeUninit::uninit(); CONTROL_BUFFER_BYTES];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    net::recvmsg(
        socket,
        &mut [IoSliceMut::new(&mut bytes)],
        &mut control,
        RecvFlags::CMSG_CLOEXEC,
    )?;
    let descriptors = match control.drain().next() {
        Some(RecvAncillaryMessage::ScmRights(descriptors)) => descriptors.collect(),
        _ => Vec::new(),
    };
    Ok((codec::decode(&bytes).map_err(io::Error::other)?, descriptors))
}

pub fn convert_to_array<const N: usize>(descriptors: Vec<OwnedFd>) -> io::Result<[OwnedFd; N]> {
    descriptors.try_into().map_err(|descriptors: Vec<_>| {
        io::Error::other(format!("received {} file descriptors, expected {N}", descriptors.len()))
    })
}

pub struct AsyncChannel(AsyncFd<OwnedFd>);

impl AsyncChannel {
    pub async fn send_bytes(&self, bytes: &[u8], descriptors: &[BorrowedFd<'_>]) -> io::Result<()> {
        let send = |socket: &OwnedFd| send_bytes(socket, bytes, descriptors);
        self.0.async_io(Interest::WRITABLE, send).await
    }

    /// Returns the descriptors of a successful [`Status`].
    pub async fn receive_status(&self) -> io::Result<Vec<OwnedFd>> {
        let receive = |socket: &OwnedFd| receive_message::<Status>(socket);
        let (status, descriptors) = self.0.async_io(Interest::READABLE, receive).await?;
        status.map(|()| descriptors).map_err(io::Error::other)
    }
}

//! A connection to PostgreSQL, and the process that serves it.
//!
//! Invariant: a backend receives `SIGTERM` at most [`EXIT_TIMEOUT`] after its [`Backend`] is dropped.
//! A signal needs no connection slot, lock or running postmaster, and a paused backend handles it
//! before it reads another request. From then on it cannot begin a commit.

use std::{
    io::{self, IoSliceMut},
    mem::MaybeUninit,
    os::fd::{AsRawFd, OwnedFd},
    pin::pin,
    sync::Arc,
    time::Duration,
};

use futures_util::future::BoxFuture;
use pagefork_auth::TokenLease;
use pagefork_protocol::revocations::TokenIdentity;
use pagefork_volume::{ClientBackend, CommitAuthorizer, Volume};
use rustix::{
    net::{self, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, sockopt},
    process::{self, Pid, PidfdFlags, Signal},
};
use tokio::{
    io::{AsyncWriteExt, Interest},
    net::UnixStream,
    sync::watch,
    time,
};

use crate::{
    backend_socket::BackendSocket,
    token_lease::wait_for_confirmation,
    wire::{self, CancelKey},
};

/// An idle backend exits as soon as its connection closes. One that is still busy is terminated.
const EXIT_TIMEOUT: Duration = Duration::from_millis(500);
/// Each renewal succeeds, so any long duration suffices.
const PASSWORD_LEASE_DURATION: Duration = Duration::from_secs(3600);
const LEASE_RENEWAL_AGE: Duration = Duration::from_secs(1);

pub struct Backend {
    pub process: BackendProcess,
    stream: Option<BackendSocket>,
    registration: Option<Arc<ClientBackend>>,
    is_terminated: watch::Sender<bool>,
}

struct SessionAuthorizer {
    lease: Arc<TokenLease>,
    token: TokenIdentity,
    is_terminated: watch::Receiver<bool>,
}

impl CommitAuthorizer for SessionAuthorizer {
    fn confirm_token(&self) -> BoxFuture<'_, Option<time::Instant>> {
        Box::pin(async {
            // A session that has ended no longer renews the lease.
            self.lease.poll_invalidity(LEASE_RENEWAL_AGE);
            wait_for_confirmation(|| self.lease.confirm_not_revoked()).await.ok()?;
            self.lease.get_deadline()
        })
    }

    fn authorize_commit(&self) -> BoxFuture<'_, Option<time::Instant>> {
        let mut is_terminated = self.is_terminated.clone();
        Box::pin(async move {
            let confirm_validity = async {
                self.lease.poll_invalidity(LEASE_RENEWAL_AGE);
                wait_for_confirmation(|| self.lease.confirm_token()).await.ok()?;
                self.lease.get_deadline()
            };
            tokio::select! {
                biased;
                _ = is_terminated.wait_for(|&is_terminated| is_terminated) => None,
                deadline = confirm_validity => deadline,
            }
        })
    }

    fn get_token(&self) -> Option<TokenIdentity> {
        Some(self.token)
    }
}

/// A password whose token is unknown is checked only at the login.
struct PasswordAuthorizer;

impl CommitAuthorizer for PasswordAuthorizer {
    fn confirm_token(&self) -> BoxFuture<'_, Option<time::Instant>> {
        Box::pin(async { Some(time::Instant::now() + PASSWORD_LEASE_DURATION) })
    }

    fn authorize_commit(&self) -> BoxFuture<'_, Option<time::Instant>> {
        self.confirm_token()
    }

    fn get_token(&self) -> Option<TokenIdentity> {
        None
    }
}

/// Holds a pidfd.
#[derive(Clone)]
pub struct BackendProcess(Arc<OwnedFd>);

impl BackendProcess {
    pub fn send_signal(&self, signal: Signal) {
        // The only possible error is that the process has exited.
        let _ = process::pidfd_send_signal(&self.0, signal);
    }
}

impl Backend {
    /// The caller sends the startup packet. The process ID in `BackendKeyData` is that of the sandbox's
    /// namespace, and arrives only after the login. So this requests TLS first, which a backend refuses
    /// on a Unix socket, and the kernel names the sender of the refusal.
    pub async fn connect(socket_file: &OwnedFd) -> io::Result<Self> {
        let path = format!("/proc/self/fd/{}", socket_file.as_raw_fd());
        let mut stream = UnixStream::connect(path).await?;
        sockopt::set_socket_passcred(&stream, true)?;
        stream.write_all(&wire::encode_ssl_request()).await?;
        let pid = stream.async_io(Interest::READABLE, || receive_ssl_refusal(&stream)).await?;
        let process = BackendProcess(process::pidfd_open(pid, PidfdFlags::empty())?.into());
        sockopt::set_socket_passcred(&stream, false)?;
        let is_terminated = watch::Sender::new(false);
        Ok(Self {
            process,
            stream: Some(BackendSocket::new(stream)?),
            registration: None,
            is_terminated,
        })
    }

    /// Applies the storage quota, and makes each of the backend's commits wait for a confirmation of `lease`.
    pub fn register_client(
        &mut self,
        volume: &Volume,
        key: CancelKey,
        lease: Option<(Arc<TokenLease>, TokenIdentity)>,
    ) {
        let authorizer: Box<dyn CommitAuthorizer> = match lease {
            Some((lease, token)) => Box::new(SessionAuthorizer {
                lease,
                token,
                is_terminated: self.is_terminated.subscribe(),
            }),
            None => Box::new(PasswordAuthorizer),
        };
        let pid = wire::get_process_id(key);
        self.registration =
            Some(volume.add_client_backend(pid, self.process.0.clone(), authorizer));
    }

    pub fn get_stream(&mut self) -> &mut BackendSocket {
        self.stream.as_mut().expect("only `drop` takes the stream")
    }
}

/// Returns the sender's process ID.
fn receive_ssl_refusal(stream: &UnixStream) -> io::Result<Pid> {
    // The postmaster itself responds if it cannot fork, and the end of the stream has no sender.
    let mut response = [0];
    net::recv(stream, &mut response, RecvFlags::PEEK)?;
    if response != *b"N" {
        return Err(io::Error::other("the server did not start a backend"));
    }
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmCredentials(1))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    net::recvmsg(
        stream,
        &mut [IoSliceMut::new(&mut response)],
        &mut control,
        RecvFlags::CMSG_CLOEXEC,
    )?;
    match control.drain().next() {
        Some(RecvAncillaryMessage::ScmCredentials(sender)) => Ok(sender.pid),
        _ => Err(io::Error::other("the backend's response has no SCM_CREDENTIALS")),
    }
}

impl Drop for Backend {
    fn drop(&mut self) {
        let (Some(mut stream), process) = (self.stream.take(), self.process.clone()) else {
            return;
        };
        let (registration, is_terminated) = (self.registration.take(), self.is_terminated.clone());
        tokio::spawn(async move {
            let mut wait_for_exit = pin!(async {
                stream.shutdown().await?;
                tokio::io::copy(&mut stream, &mut tokio::io::sink()).await
            });
            if time::timeout(EXIT_TIMEOUT, &mut wait_for_exit).await.is_err() {
                process.send_signal(Signal::TERM);
                is_terminated.send_replace(true);
                registration.iter().for_each(|backend| backend.revoke_permit());
                // An error also means that the process has exited.
                let _ = wait_for_exit.await;
            }
            drop(registration);
        });
    }
}

//! Gives a clone its own open files, under the numbers that the server has stored.

use std::{
    fs::File,
    io,
    os::{
        fd::{AsRawFd, BorrowedFd, FromRawFd, RawFd},
        unix::net::UnixListener,
    },
};

use libc::*;

use crate::{bindings::postmaster_alive_fds, global::Global, system::check_result};

/// A new descriptor gets the lowest free number, and the postmaster has fewer than ten.
const MAX_CHECKED_DESCRIPTOR: RawFd = 64;

pub static LISTENER: Global<RawFd> = Global::new(-1);
/// The postmaster's `signalfd` and its mask, since version 16.
pub static SIGNAL_FILE: Global<Option<(RawFd, sigset_t)>> = Global::new(None);

/// Fails if the server or a preloaded library has opened a file that clones would share.
pub unsafe fn check_all_are_replaceable() -> io::Result<()> {
    let [reader, writer] = postmaster_alive_fds;
    let known = [reader, writer, LISTENER.get(), SIGNAL_FILE.get().map_or(-1, |file| file.0)];
    match (3..=MAX_CHECKED_DESCRIPTOR).find(|it| !known.contains(it) && fcntl(*it, F_GETFD) != -1) {
        Some(descriptor) => Err(io::Error::other(format!("descriptor={descriptor} is unknown"))),
        None => Ok(()),
    }
}

pub unsafe fn replace_standard_streams(output: File) -> io::Result<()> {
    let input = File::open("/dev/null")?;
    for (target, file) in (0..).zip([&input, &output, &output]) {
        check_result("dup2", dup2(file.as_raw_fd(), target))?;
    }
    Ok(())
}

pub unsafe fn replace_server_descriptors() -> io::Result<()> {
    let (reader, writer) = io::pipe()?;
    replace_descriptor(postmaster_alive_fds[0], reader)?;
    replace_descriptor(postmaster_alive_fds[1], writer)?;
    if let Some((target, mask)) = SIGNAL_FILE.get() {
        let descriptor = check_result("signalfd", signalfd(-1, &mask, 0))?;
        replace_descriptor(target, File::from_raw_fd(descriptor))?;
    }
    let listener = UnixListener::from(BorrowedFd::borrow_raw(LISTENER.get()).try_clone_to_owned()?);
    replace_descriptor(LISTENER.get(), UnixListener::bind_addr(&listener.local_addr()?)?)
}

/// Keeps the flags of `target`.
unsafe fn replace_descriptor(target: RawFd, file: impl AsRawFd) -> io::Result<()> {
    let (descriptor_flags, status_flags) = (fcntl(target, F_GETFD), fcntl(target, F_GETFL));
    check_result("dup2", dup2(file.as_raw_fd(), target))?;
    check_result("F_SETFD", fcntl(target, F_SETFD, descriptor_flags))?;
    check_result("F_SETFL", fcntl(target, F_SETFL, status_flags)).map(drop)
}

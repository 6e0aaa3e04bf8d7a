//! The messages with file descriptors that a zygote and its clones exchange with the node.

use std::{
    fs::File,
    io, mem,
    os::fd::{FromRawFd, RawFd},
};

use libc::*;

use crate::system::check_result;

const MAX_DESCRIPTORS: usize = 8;
const MAX_MESSAGE_BYTES: usize = 8192;

#[repr(C)]
struct ControlMessage {
    header: cmsghdr,
    descriptors: [RawFd; MAX_DESCRIPTORS],
}

/// Passes `call` a header for `bytes` and `control`. Returns its result and the header's flags.
unsafe fn transfer_message(
    bytes: &mut [u8],
    control: &mut ControlMessage,
    control_bytes: usize,
    call: impl FnOnce(&mut msghdr) -> isize,
) -> (isize, c_int) {
    let mut buffer = iovec { iov_base: bytes.as_mut_ptr().cast(), iov_len: bytes.len() };
    let mut header: msghdr = mem::zeroed();
    (header.msg_iov, header.msg_iovlen) = (&raw mut buffer, 1);
    (header.msg_control, header.msg_controllen) = ((&raw mut *control).cast(), control_bytes);
    (call(&mut header), header.msg_flags)
}

/// Sends the encoding of `Status::Ok`.
pub unsafe fn send_success<const N: usize>(socket: RawFd, files: [RawFd; N]) -> io::Result<()> {
    let cmsg_len = size_of::<cmsghdr>() + size_of_val(&files);
    let header = cmsghdr { cmsg_len, cmsg_level: SOL_SOCKET, cmsg_type: SCM_RIGHTS };
    let mut control = ControlMessage { header, descriptors: [0; _] };
    control.descriptors[..N].copy_from_slice(&files);
    let (result, _) =
        transfer_message(&mut [0], &mut control, cmsg_len, |it| sendmsg(socket, it, 0));
    check_result("sendmsg", result).map(drop)
}

/// Returns `None` once the other end is closed.
pub unsafe fn receive_message(socket: RawFd) -> io::Result<Option<(Vec<u8>, Vec<File>)>> {
    let mut bytes = vec![0; MAX_MESSAGE_BYTES];
    let mut control: ControlMessage = mem::zeroed();
    let control_bytes = size_of_val(&control);
    let (result, flags) =
        transfer_message(&mut bytes, &mut control, control_bytes, |it| recvmsg(socket, it, 0));
    let size_bytes = check_result("recvmsg", result)?;
    if flags & (MSG_TRUNC | MSG_CTRUNC) != 0 {
        return Err(io::Error::other(format!(
            "a message exceeds {MAX_MESSAGE_BYTES} bytes or {MAX_DESCRIPTORS} descriptors"
        )));
    }
    // `cmsg_len` remains 0 without a control message.
    let count = control.header.cmsg_len.saturating_sub(size_of::<cmsghdr>()) / size_of::<RawFd>();
    let files = control.descriptors[..count].iter().map(|&it| File::from_raw_fd(it)).collect();
    bytes.truncate(size_bytes as usize);
    Ok((size_bytes > 0).then_some((bytes, files)))
}

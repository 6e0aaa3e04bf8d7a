//! The node's end of a backend's Unix socket.
//!
//! Such a socket reports that it is writable whenever its peer has read a request. Tokio's `UnixStream` always
//! asks for those events, so each statement would wake the node once more. This one asks only after a write has blocked.

use std::{
    io::{self, Write},
    net::Shutdown,
    os::unix::net::UnixStream,
    pin::Pin,
    task::{Context, Poll, ready},
};

use rustix::{
    io::Errno,
    net::{self, RecvFlags},
};
use tokio::{
    io::{AsyncRead, AsyncWrite, Interest, ReadBuf, unix::AsyncFd},
    runtime::{self, Handle},
};

/// Like a [`pagefork_platform::TcpConnection`], it moves to the runtime of the one task that polls it.
pub struct BackendSocket {
    /// Is `None` after a failed registration.
    socket: Option<AsyncFd<UnixStream>>,
    registration: (runtime::Id, Interest),
}

impl BackendSocket {
    pub fn new(stream: tokio::net::UnixStream) -> io::Result<Self> {
        let socket = register_socket(stream.into_std()?, Interest::READABLE)?;
        Ok(Self {
            socket: Some(socket),
            registration: (Handle::current().id(), Interest::READABLE),
        })
    }

    /// Returns whether the backend has neither sent a byte nor closed its end.
    pub fn is_open_and_empty(&self) -> bool {
        let peek = |socket| net::recv(socket, &mut [0], RecvFlags::PEEK);
        self.socket.as_ref().is_some_and(|socket| peek(socket).err() == Some(Errno::AGAIN))
    }

    /// Adds `interest` to the events that the socket reports.
    fn get_socket(
        &mut self,
        context: &Context<'_>,
        interest: Interest,
    ) -> io::Result<&AsyncFd<UnixStream>> {
        let registration = (Handle::current().id(), self.registration.1 | interest);
        if let Some(socket) = self.socket.take_if(|_| registration != self.registration) {
            self.socket = Some(register_socket(socket.into_inner(), registration.1)?);
            self.registration = registration;
            // The task must register again for the other direction.
            context.waker().wake_by_ref();
        }
        Ok(self.socket.as_ref().ok_or(io::ErrorKind::NotConnected)?)
    }
}

fn register_socket(stream: UnixStream, interest: Interest) -> io::Result<AsyncFd<UnixStream>> {
    // SAFETY: the result owns the descriptor, and nothing replaces it.
    Ok(unsafe { AsyncFd::register_with_interest(stream, interest) }?)
}

impl AsyncRead for BackendSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let socket = self.get_socket(context, Interest::READABLE)?;
        loop {
            let mut readiness = ready!(socket.poll_read_ready(context))?;
            // SAFETY: the kernel only writes to these bytes.
            let unfilled = unsafe { buffer.unfilled_mut() };
            let capacity = unfilled.len();
            let read = |socket: &AsyncFd<_>| Ok(rustix::io::read(socket, unfilled)?.0.len());
            let Ok(result) = readiness.try_io(read) else { continue };
            let length = result?;
            // A short read has emptied the socket, which saves the call that would report that.
            if (1..capacity).contains(&length) {
                readiness.clear_ready();
            }
            // SAFETY: the read has initialized `length` bytes.
            unsafe { buffer.assume_init(length) };
            buffer.advance(length);
            return Poll::Ready(Ok(()));
        }
    }
}

impl AsyncWrite for BackendSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        match self.get_socket(context, Interest::READABLE)?.get_ref().write(bytes) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            result => return Poll::Ready(result),
        }
        let socket = self.get_socket(context, Interest::WRITABLE)?;
        loop {
            let mut readiness = ready!(socket.poll_write_ready(context))?;
            if let Ok(result) = readiness.try_io(|socket| socket.get_ref().write(bytes)) {
                return Poll::Ready(result);
            }
        }
    }

    /// A socket has no buffer to flush.
    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(
            self.get_socket(context, Interest::READABLE)?.get_ref().shutdown(Shutdown::Write),
        )
    }
}

#[cfg(test)]
mod tests {
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        runtime::Runtime,
    };

    use super::*;

    #[test]
    fn transfer_more_than_the_socket_holds_in_both_directions_after_a_move() {
        let (peer, stream) = UnixStream::pair().unwrap();
        stream.set_nonblocking(true).unwrap();
        let create_socket = async { BackendSocket::new(stream.try_into().unwrap()).unwrap() };
        let (mut reader, mut writer) =
            tokio::io::split(Runtime::new().unwrap().block_on(create_socket));
        let echo = std::thread::spawn(move || io::copy(&mut &peer, &mut &peer).unwrap());
        let (bytes, mut received) =
            (Vec::from_iter((0..4 << 20).map(|it: u32| (it % 251) as u8)), Vec::new());
        Runtime::new().unwrap().block_on(async {
            let write = async { writer.write_all(&bytes).await.and(writer.shutdown().await) };
            tokio::try_join!(reader.read_to_end(&mut received), write).unwrap();
        });
        assert!(received == bytes && echo.join().unwrap() == bytes.len() as u64);
    }
}

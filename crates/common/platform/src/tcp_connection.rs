//! A TCP stream that moves to the runtime of the task that polls it.
//!
//! Tokio reports a socket's readiness through the runtime that created it. After its task has moved to another
//! runtime, each packet would wake a thread of both.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    task::{Context, Poll},
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    runtime::{self, Handle},
};

/// One task must poll both directions, because a move drops the waker of each.
pub struct TcpConnection {
    /// Is `None` after a failed move.
    stream: Option<TcpStream>,
    runtime_id: runtime::Id,
}

impl TcpConnection {
    /// `stream` belongs to the current runtime.
    pub fn new(stream: TcpStream) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        Ok(Self { stream: Some(stream), runtime_id: Handle::current().id() })
    }

    fn get_stream(&mut self, context: &Context<'_>) -> io::Result<Pin<&mut TcpStream>> {
        let runtime_id = Handle::current().id();
        if let Some(stream) = self.stream.take_if(|_| runtime_id != self.runtime_id) {
            self.stream = Some(TcpStream::from_std(stream.into_std()?)?);
            self.runtime_id = runtime_id;
            // The task must register again for the other direction.
            context.waker().wake_by_ref();
        }
        Ok(Pin::new(self.stream.as_mut().ok_or(io::ErrorKind::NotConnected)?))
    }
}

impl AsyncRead for TcpConnection {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.get_stream(context)?.poll_read(context, buffer)
    }
}

impl AsyncWrite for TcpConnection {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.get_stream(context)?.poll_write(context, buffer)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.get_stream(context)?.poll_write_vectored(context, buffers)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    /// A socket has no buffer to flush.
    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_stream(context)?.poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        runtime::Runtime,
    };

    use crate::{Network, TcpNetwork};

    #[test]
    fn continue_after_the_first_runtime_has_stopped() {
        let [first_runtime, second_runtime] = [(); 2].map(|()| Runtime::new().unwrap());
        let (mut client, mut server) = first_runtime.block_on(async {
            let listener = TcpNetwork.listen("127.0.0.1:0").await.unwrap();
            let mut client = TcpNetwork.connect(&listener.get_address().unwrap()).await.unwrap();
            client.write_u8(1).await.unwrap();
            (client, listener.accept().await.unwrap())
        });
        drop(first_runtime);
        second_runtime.block_on(async {
            assert_eq!(server.read_u8().await.unwrap(), 1);
            let (read_result, write_result) = tokio::join!(client.read_u8(), server.write_u8(2));
            assert_eq!((read_result.unwrap(), write_result.unwrap()), (2, ()));
        });
    }
}

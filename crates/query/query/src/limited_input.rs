//! Bounds the memory of HTTP connections' read buffers, which hyper enlarges for long headers and for
//! fast senders.
//!
//! Invariant: a connection's buffer stays near [`MAX_READ_BYTES`] unless the connection has a slot in the
//! table for long headers.

use std::{
    io,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Poll},
};

use pagefork_hrana::{ConnectionSlot, ConnectionTable};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};

/// hyper doubles its buffer after each read that fills it.
const MAX_READ_BYTES: u64 = 16 * 1024 - 1;
const MAX_SHORT_HEADER_BYTES: u64 = 8 * 1024;
/// Up to this size, a copy and `send` cost less than `writev`.
const MAX_COPIED_WRITE_BYTES: usize = 4096;

/// The bytes that a connection may still read before its header counts as long.
pub(crate) struct HeaderAllowance(AtomicU64);

impl HeaderAllowance {
    pub fn new() -> Arc<Self> {
        Arc::new(Self(MAX_SHORT_HEADER_BYTES.into()))
    }

    pub fn begin_header(&self) {
        self.0.store(MAX_SHORT_HEADER_BYTES, Relaxed);
    }

    /// The request's handler accounts for the input that follows.
    pub fn end_header(&self) {
        self.0.store(u64::MAX, Relaxed);
    }
}

pub(crate) struct LimitedInput<S> {
    stream: S,
    allowance: Arc<HeaderAllowance>,
    slot: Arc<ConnectionSlot>,
    long_headers: Arc<ConnectionTable>,
    /// Kept until the connection closes, as the buffer may be.
    long_header_slot: Option<Arc<ConnectionSlot>>,
}

impl<S> LimitedInput<S> {
    pub fn new(
        stream: S,
        allowance: Arc<HeaderAllowance>,
        slot: Arc<ConnectionSlot>,
        long_headers: Arc<ConnectionTable>,
    ) -> Self {
        Self { stream, allowance, slot, long_headers, long_header_slot: None }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for LimitedInput<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { stream, allowance, slot, long_headers, long_header_slot } = self.get_mut();
        let allowed_bytes = allowance.0.load(Relaxed);
        // Checked before the read, so that a body that arrives together with its header does not count.
        let has_new_owner =
            long_header_slot.take_if(|it| it.get_owner() != slot.get_owner()).is_some();
        if allowed_bytes == 0 || has_new_owner {
            long_header_slot.get_or_insert_with(|| long_headers.add_existing_connection(slot));
        }
        let mut stream = stream.take(MAX_READ_BYTES);
        let result = Pin::new(&mut stream).poll_read(context, buffer);
        allowance.0.store(allowed_bytes.saturating_sub(MAX_READ_BYTES - stream.limit()), Relaxed);
        result
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for LimitedInput<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if slices.iter().map(|slice| slice.len()).sum::<usize>() > MAX_COPIED_WRITE_BYTES {
            return Pin::new(&mut self.stream).poll_write_vectored(context, slices);
        }
        let mut bytes = Vec::with_capacity(MAX_COPIED_WRITE_BYTES);
        slices.iter().for_each(|slice| bytes.extend_from_slice(slice));
        self.poll_write(context, &bytes)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

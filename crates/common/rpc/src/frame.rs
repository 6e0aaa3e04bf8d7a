//! The wire format.
//!
//! Frames follow the [handshake](crate::handshake), little-endian:
//! `length: u32, request_id: u64, method: u16, payload`, where `length` counts the bytes after it.
//! A response repeats its request's ID and method, and its payload is a `Result<Response>`.

use std::sync::atomic::{AtomicBool, Ordering};

use bytes::{Buf, BytesMut};
use futures_util::StreamExt;
use pagefork_platform::Stream;
use pagefork_types::{Error, Result, codec, ensure, error};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::{
    io::{AsyncWriteExt, ReadHalf, WriteHalf},
    sync::Notify,
};
use tokio_util::codec::{Decoder, FramedRead};

use crate::counters::{SENT_FRAME_COUNT, SENT_REQUEST_COUNT, SOCKET_WRITE_COUNT};

/// The largest request or response.
pub const MAX_FRAME_BYTES: usize = 128 * 1024 * 1024;
/// The method of an empty request that shows whether the peer is alive.
pub(crate) const PING_METHOD: u16 = 0;
/// The method of an empty first request that moves its connection to the server's bulk runtime.
pub(crate) const BULK_METHOD: u16 = u16::MAX;
/// The method of an empty first request after which the server polls for the connection's next requests.
pub(crate) const POLLING_METHOD: u16 = u16::MAX - 1;

const LENGTH_BYTES: usize = 4;
const HEADER_BYTES: usize = 10;
const INITIAL_READ_BUFFER_BYTES: usize = 32 * 1024;
/// The buffer for a larger frame grows by doubling while the frame arrives.
const MAX_RESERVED_BYTES: usize = 8 * 1024 * 1024;
/// A write buffer that grew past this size is freed after use.
const MAX_IDLE_WRITE_BUFFER_BYTES: usize = 4 * 1024 * 1024;

pub(crate) struct Frame {
    pub request_id: u64,
    pub method: u16,
    pub payload: BytesMut,
}

pub(crate) struct FrameReader(FramedRead<ReadHalf<Box<dyn Stream>>, FrameDecoder>);

/// Unlike `LengthDelimitedCodec`, it allocates for the bytes that arrive and not for a claimed length.
struct FrameDecoder;

impl Decoder for FrameDecoder {
    type Item = BytesMut;
    type Error = Error;

    fn decode(&mut self, buffer: &mut BytesMut) -> Result<Option<BytesMut>> {
        let Some(&length) = buffer.first_chunk() else { return Ok(None) };
        let length = u32::from_le_bytes(length) as usize;
        ensure!(
            length <= MAX_FRAME_BYTES,
            Corrupt,
            "frame has {length} bytes, limit {MAX_FRAME_BYTES}"
        );
        let missing_bytes = (LENGTH_BYTES + length).saturating_sub(buffer.len());
        if missing_bytes > 0 {
            if buffer.capacity() - buffer.len() < missing_bytes.min(MAX_RESERVED_BYTES) {
                buffer.reserve(missing_bytes.min(buffer.len().max(MAX_RESERVED_BYTES)));
            }
            return Ok(None);
        }
        buffer.advance(LENGTH_BYTES);
        Ok(Some(buffer.split_to(length)))
    }
}

pub(crate) fn split_stream(stream: Box<dyn Stream>) -> (FrameReader, WriteHalf<Box<dyn Stream>>) {
    let (read_half, write_half) = tokio::io::split(stream);
    let reader = FramedRead::with_capacity(read_half, FrameDecoder, INITIAL_READ_BUFFER_BYTES);
    (FrameReader(reader), write_half)
}

impl FrameReader {
    pub fn count_buffered_bytes(&self) -> usize {
        self.0.read_buffer().len()
    }

    pub async fn read_frame(&mut self) -> Result<Frame> {
        let mut payload =
            self.0.next().await.ok_or_else(|| error!(Unavailable, "connection closed"))??;
        ensure!(
            payload.len() >= HEADER_BYTES,
            Corrupt,
            "frame has {} bytes, expected at least {HEADER_BYTES}",
            payload.len()
        );
        Ok(Frame { request_id: payload.get_u64_le(), method: payload.get_u16_le(), payload })
    }
}

/// The frames that wait to be written to one connection.
#[derive(Default)]
pub(crate) struct FrameQueue {
    buffer: Mutex<Vec<u8>>,
    is_urgent: AtomicBool,
    frame_added: Notify,
    buffer_taken: Notify,
}

impl FrameQueue {
    pub fn push_frame(&self, request_id: u64, method: u16, payload: &impl Serialize) -> Result<()> {
        let mut buffer = self.buffer.lock();
        let start = buffer.len();
        buffer.extend_from_slice(&[0; LENGTH_BYTES]);
        buffer.extend_from_slice(&request_id.to_le_bytes());
        buffer.extend_from_slice(&method.to_le_bytes());
        codec::encode_into(payload, &mut buffer);
        let length = buffer.len() - start - LENGTH_BYTES;
        if length > MAX_FRAME_BYTES {
            buffer.truncate(start);
            return Err(error!(
                TooLarge,
                "message of method={method} has {length} bytes, limit {MAX_FRAME_BYTES}"
            ));
        }
        buffer[start..][..LENGTH_BYTES].copy_from_slice(&(length as u32).to_le_bytes());
        drop(buffer);
        if start == 0 {
            self.frame_added.notify_one();
        }
        Ok(())
    }

    /// Returns whether the peer has stopped reading for so long that no more frames should be added.
    pub fn is_full(&self) -> bool {
        self.buffer.lock().len() >= MAX_FRAME_BYTES
    }

    /// Only one task may wait at a time.
    pub async fn wait_for_space(&self) {
        while self.is_full() {
            self.buffer_taken.notified().await;
        }
    }

    /// Makes the next write start without waiting for the frames of other tasks.
    pub fn mark_urgent(&self) {
        self.is_urgent.store(true, Ordering::Relaxed);
    }

    /// Writes frames until the connection fails.
    pub async fn write_frames(
        &self,
        mut writer: WriteHalf<Box<dyn Stream>>,
        is_client: bool,
    ) -> Result<()> {
        let mut frames = Vec::new();
        loop {
            self.frame_added.notified().await;
            if !self.is_urgent.swap(false, Ordering::Relaxed) {
                // Lets the tasks that are ready add their frames to this write.
                tokio::task::yield_now().await;
            }
            std::mem::swap(&mut frames, &mut self.buffer.lock());
            self.buffer_taken.notify_one();
            writer.write_all(&frames).await?;
            writer.flush().await?;
            let frame_count = count_encoded_frames(&frames);
            SENT_FRAME_COUNT.fetch_add(frame_count, Ordering::Relaxed);
            SOCKET_WRITE_COUNT.fetch_add(1, Ordering::Relaxed);
            if is_client {
                SENT_REQUEST_COUNT.fetch_add(frame_count, Ordering::Relaxed);
            }
            frames.clear();
            frames.shrink_to(MAX_IDLE_WRITE_BUFFER_BYTES);
        }
    }
}

fn count_encoded_frames(mut frames: &[u8]) -> u64 {
    let mut frame_count = 0;
    while let Some((length, rest)) = frames.split_first_chunk() {
        frames = &rest[u32::from_le_bytes(*length) as usize..];
        frame_count += 1;
    }
    frame_count
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use pagefork_fuzz::{mutate_bytes, run_cases};

    use super::*;
    use crate::handshake::Handshake;

    /// Returns the number of frames before the first error or the end of `bytes`.
    async fn count_frames(bytes: &[u8]) -> usize {
        let stream = tokio::io::join(std::io::Cursor::new(bytes.to_vec()), tokio::io::sink());
        let mut stream: Box<dyn Stream> = Box::new(stream);
        if Handshake::default().exchange_with_peer(&mut stream).await.is_err() {
            return 0;
        }
        let (mut reader, _writer) = split_stream(stream);
        let mut frame_count = 0;
        while reader.read_frame().await.is_ok() {
            frame_count += 1;
        }
        frame_count
    }

    #[test]
    fn fuzz_handshake_and_frames() {
        let queue = FrameQueue::default();
        for payload in ["", "a", "a longer payload"] {
            queue.push_frame(7, 1, &payload).unwrap();
        }
        assert_eq!(count_encoded_frames(&queue.buffer.lock()), 3);
        let valid_bytes =
            [&Handshake::default().encode_with_header().unwrap()[..], &queue.buffer.lock()]
                .concat();
        run_cases("frames", 20_000, |random| {
            let mut bytes = valid_bytes.clone();
            mutate_bytes(&mut bytes, random);
            count_frames(&bytes).now_or_never() == Some(3)
        });
    }
}

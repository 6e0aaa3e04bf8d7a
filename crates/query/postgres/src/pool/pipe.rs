//! One direction of a pooled session. A message passes in parts, unless the pooler needs its body.

use bytes::{Buf, BytesMut};
use pagefork_types::{Result, ensure};

use crate::wire::HEADER_BYTES;

#[derive(Default)]
pub struct MessagePipe {
    pub input: BytesMut,
    pub output: BytesMut,
    /// Of the message that is being forwarded.
    remaining_bytes: usize,
}

#[derive(Clone, Copy)]
pub struct Header {
    pub message_type: u8,
    pub body_bytes: usize,
}

impl MessagePipe {
    /// Returns the header of the next message, once the previous one has passed.
    pub fn peek_header(&mut self) -> Result<Option<Header>> {
        self.move_bytes();
        let Some(&[message_type, ref length @ ..]) = self.input.first_chunk::<HEADER_BYTES>()
        else {
            return Ok(None);
        };
        let length = i32::from_be_bytes(*length);
        ensure!(length >= 4, InvalidArgument, "a message has length={length}, expected at least 4");
        Ok(Some(Header { message_type, body_bytes: length as usize - 4 }))
    }

    /// Returns the first `max_bytes` of the body, once they have arrived.
    pub fn peek_body(&self, header: Header, max_bytes: usize) -> Option<&[u8]> {
        self.input.get(HEADER_BYTES..HEADER_BYTES + header.body_bytes.min(max_bytes))
    }

    pub fn forward_message(&mut self, header: Header) {
        self.remaining_bytes = HEADER_BYTES + header.body_bytes;
        self.move_bytes();
    }

    /// The whole message must have arrived.
    pub fn discard_message(&mut self, header: Header) {
        self.input.advance(HEADER_BYTES + header.body_bytes);
    }

    pub fn is_between_messages(&self) -> bool {
        self.remaining_bytes == 0
    }

    fn move_bytes(&mut self) {
        let byte_count = self.remaining_bytes.min(self.input.len());
        self.output.extend_from_slice(&self.input[..byte_count]);
        self.input.advance(byte_count);
        self.remaining_bytes -= byte_count;
    }

    pub fn get_capacity_bytes(&self) -> usize {
        self.input.capacity() + self.output.capacity()
    }

    pub fn free_empty_buffers(&mut self) {
        for buffer in [&mut self.input, &mut self.output] {
            if buffer.is_empty() {
                *buffer = BytesMut::new();
            }
        }
    }
}

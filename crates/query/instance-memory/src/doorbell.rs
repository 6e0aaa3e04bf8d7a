//! The messages that tell the node which slot has a request.
//!
//! Each CPU has a FIFO that all instances can write to, and none can read. A message only makes the node
//! inspect a slot, so a forged or repeated one has no effect.
//!
//! Invariant: a message is decoded whatever bytes precede it in the FIFO.

/// In a sandbox, it has one FIFO for each CPU of the node, named by the CPU's number.
pub const DOORBELL_DIRECTORY: &str = "/pagefork/doorbells";
/// In each process of an instance: an `eventfd` that no other instance has. It makes the node inspect all slots.
pub const FALLBACK_DESCRIPTOR: i32 = 63;

/// Each byte of a message has this many of its bits. The remaining bit marks the last byte.
const BITS_PER_BYTE: usize = 7;
const END_BIT: u8 = 1 << BITS_PER_BYTE;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct DoorbellMessage {
    /// A random number up to [`Self::MAX_INSTANCE_KEY`], which only the node and the instance know.
    pub instance_key: u64,
    pub slot_index: u8,
}

impl DoorbellMessage {
    pub const SIZE_BYTES: usize = 8;
    pub const MAX_INSTANCE_KEY: u64 = (1 << (Self::SIZE_BYTES * BITS_PER_BYTE - 8)) - 1;

    /// The result must be written with one system call.
    pub fn encode(self) -> [u8; Self::SIZE_BYTES] {
        let bits = self.instance_key << 8 | u64::from(self.slot_index);
        let mut bytes = std::array::from_fn(|index| {
            (bits >> ((Self::SIZE_BYTES - 1 - index) * BITS_PER_BYTE)) as u8 & !END_BIT
        });
        bytes[Self::SIZE_BYTES - 1] |= END_BIT;
        bytes
    }
}

/// Has the last bits of one FIFO, because a read can end within a message.
#[derive(Default)]
pub struct DoorbellDecoder(u64);

impl DoorbellDecoder {
    pub fn decode_byte(&mut self, byte: u8) -> Option<DoorbellMessage> {
        self.0 = self.0 << BITS_PER_BYTE | u64::from(byte & !END_BIT);
        (byte & END_BIT != 0).then_some(DoorbellMessage {
            instance_key: self.0 >> 8 & DoorbellMessage::MAX_INSTANCE_KEY,
            slot_index: self.0 as u8,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decode_a_message_after_any_bytes() {
        let mut decoder = DoorbellDecoder::default();
        for (instance_key, slot_index) in
            [(0, 0), (0x1234_5678_9abc, 0x81), (DoorbellMessage::MAX_INSTANCE_KEY, u8::MAX)]
        {
            let message = DoorbellMessage { instance_key, slot_index };
            for prefix in [&[][..], &[0x7f; 3], &[0xff; 11], &message.encode()[..5]] {
                prefix.iter().for_each(|&byte| _ = decoder.decode_byte(byte));
                let messages = message.encode().map(|byte| decoder.decode_byte(byte));
                assert_eq!(Vec::from_iter(messages.into_iter().flatten()), [message]);
            }
        }
    }
}

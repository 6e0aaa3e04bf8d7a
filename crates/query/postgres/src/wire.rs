//! The parts of PostgreSQL's wire protocol 3.0 that the proxy reads or writes. It relays the rest
//! as bytes.
//!
//! A message is a type byte, a big-endian 32-bit length that includes itself, and a body. A packet,
//! which a client sends first, has no type byte, and its body starts with a 32-bit code.

use std::time::Duration;

use bytes::{BufMut, Bytes};
use pagefork_types::{Error, ErrorCode, Result, ensure, error};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

const PROTOCOL_VERSION: u32 = 3 << 16;
const CANCEL_REQUEST_CODE: u32 = 80_877_102;
const SSL_REQUEST_CODE: u32 = 80_877_103;
const GSS_REQUEST_CODE: u32 = 80_877_104;
const CLEARTEXT_PASSWORD_CODE: u32 = 3;
/// PostgreSQL's own limit on a packet. It also bounds the messages that the proxy reads whole.
const MAX_BODY_BYTES: u32 = 10_000;
pub const HEADER_BYTES: usize = 5;
const FATAL_ERROR_TIMEOUT: Duration = Duration::from_secs(1);

pub const BACKEND_KEY_DATA: u8 = b'K';
pub const DATA_ROW: u8 = b'D';
pub const ERROR_RESPONSE: u8 = b'E';
pub const PASSWORD_MESSAGE: u8 = b'p';
pub const READY_FOR_QUERY: u8 = b'Z';

/// The process ID and secret that identify a session in a cancel request.
pub type CancelKey = [u8; 8];
/// Names and values, in the client's encoding.
pub type Parameters = Vec<(Bytes, Bytes)>;

#[derive(Debug, PartialEq, Eq)]
pub enum Packet {
    Startup { minor_version: u16, parameters: Parameters },
    Cancel(CancelKey),
    SslRequest,
    GssRequest,
}

/// Reads no byte past the packet, so that plaintext cannot be injected before a TLS handshake.
pub async fn read_packet(stream: &mut (impl AsyncRead + Unpin)) -> Result<Packet> {
    let body = read_body(stream, MAX_BODY_BYTES).await?;
    let (code, rest) = body.split_first_chunk().ok_or_else(|| create_malformed_error("packet"))?;
    match u32::from_be_bytes(*code) {
        SSL_REQUEST_CODE => Ok(Packet::SslRequest),
        GSS_REQUEST_CODE => Ok(Packet::GssRequest),
        CANCEL_REQUEST_CODE => rest
            .try_into()
            .map(Packet::Cancel)
            .map_err(|_| create_malformed_error("cancel request")),
        version if version >> 16 == PROTOCOL_VERSION >> 16 => {
            let parameters = parse_parameters(&body.slice_ref(rest))
                .ok_or_else(|| create_malformed_error("startup packet"))?;
            Ok(Packet::Startup { minor_version: version as u16, parameters })
        }
        version => Err(error!(InvalidArgument, "protocol version {} is not 3", version >> 16)),
    }
}

fn parse_parameters(bytes: &Bytes) -> Option<Parameters> {
    let mut strings = bytes.split_inclusive(|&byte| byte == 0);
    let mut read_string = || Some(bytes.slice_ref(strings.next()?.strip_suffix(b"\0")?));
    let mut parameters = Vec::new();
    loop {
        match read_string()? {
            name if name.is_empty() => return strings.next().is_none().then_some(parameters),
            name => parameters.push((name, read_string()?)),
        }
    }
}

/// Removes every occurrence, and like PostgreSQL returns the last.
pub fn remove_parameter(parameters: &mut Parameters, name: &str) -> Option<Bytes> {
    parameters.extract_if(.., |parameter| parameter.0 == name).last().map(|(_, value)| value)
}

/// Returns the bytes before and after the first NUL.
pub fn split_string(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let text = std::ffi::CStr::from_bytes_until_nul(bytes).ok()?.to_bytes();
    Some((text, &bytes[text.len() + 1..]))
}

/// Removes the first message from `bytes`, and returns its type and body.
pub fn split_message<'a>(bytes: &mut &'a [u8]) -> Option<(u8, &'a [u8])> {
    let &[message_type, ref length @ ..] = bytes.first_chunk::<HEADER_BYTES>()?;
    let message = bytes.split_off(..=u32::from_be_bytes(*length) as usize)?;
    Some((message_type, message.get(HEADER_BYTES..)?))
}

fn create_malformed_error(name: &str) -> Error {
    error!(InvalidArgument, "the {name} is malformed")
}

async fn read_body(stream: &mut (impl AsyncRead + Unpin), max_bytes: u32) -> Result<Bytes> {
    let length = stream.read_u32().await?;
    ensure!(
        (4..=max_bytes).contains(&length),
        InvalidArgument,
        "a message has length={length}, expected 4 to {max_bytes}"
    );
    let mut body = vec![0; length as usize - 4];
    stream.read_exact(&mut body).await?;
    Ok(body.into())
}

/// Returns the type and body of a short message.
pub async fn read_message(stream: &mut (impl AsyncRead + Unpin)) -> Result<(u8, Bytes)> {
    read_bounded_message(stream, MAX_BODY_BYTES).await
}

pub async fn read_bounded_message(
    stream: &mut (impl AsyncRead + Unpin),
    max_bytes: u32,
) -> Result<(u8, Bytes)> {
    Ok((stream.read_u8().await?, read_body(stream, max_bytes).await?))
}

pub async fn send_bytes(stream: &mut (impl AsyncWrite + Unpin), bytes: &[u8]) -> Result<()> {
    stream.write_all(bytes).await?;
    Ok(stream.flush().await?)
}

fn encode_packet(code: u32, body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32 + 8).to_be_bytes(), &code.to_be_bytes(), body].concat()
}

/// Returns the ID of the key's backend, in the sandbox's namespace.
pub fn get_process_id(key: CancelKey) -> u32 {
    u32::from_be_bytes(*key.first_chunk().expect("a key has 8 bytes"))
}

pub fn encode_message(message_type: u8, body: &[u8]) -> Vec<u8> {
    [&[message_type][..], &(body.len() as u32 + 4).to_be_bytes(), body].concat()
}

pub fn encode_startup_packet(parameters: &Parameters) -> Vec<u8> {
    let strings = parameters.iter().flat_map(|(name, value)| [&name[..], b"\0", value, b"\0"]);
    encode_packet(PROTOCOL_VERSION, &Vec::from_iter(strings.flatten().copied().chain([0])))
}

pub fn encode_ssl_request() -> Vec<u8> {
    encode_packet(SSL_REQUEST_CODE, &[])
}

pub fn encode_query(sql: &[u8]) -> Vec<u8> {
    encode_message(b'Q', &[sql, b"\0"].concat())
}

pub fn encode_password_request() -> Vec<u8> {
    encode_message(b'R', &CLEARTEXT_PASSWORD_CODE.to_be_bytes())
}

/// Tells a client that the session uses protocol 3.0, without the options that it asked for.
pub fn encode_version_negotiation(refused_options: &Parameters) -> Vec<u8> {
    let mut body = Vec::new();
    body.put_u32(PROTOCOL_VERSION);
    body.put_u32(refused_options.len() as u32);
    body.extend(refused_options.iter().flat_map(|(name, _)| name.iter().chain(b"\0")));
    encode_message(b'v', &body)
}

/// Ends a connection with `error`, unless the client has stopped reading.
pub async fn send_fatal_error(stream: &mut (impl AsyncWrite + Unpin), error: &Error) {
    let sqlstate = match error.code {
        ErrorCode::Unauthenticated => "28P01",
        ErrorCode::PermissionDenied => "28000",
        ErrorCode::TenantNotFound | ErrorCode::BranchNotFound => "3D000",
        ErrorCode::InvalidArgument | ErrorCode::TooLarge => "08004",
        ErrorCode::QuotaExceeded => "53300",
        ErrorCode::StorageFull => "53100",
        ErrorCode::Corrupt | ErrorCode::Internal => "XX000",
        // As after any lost connection, a commit in progress may or may not have been applied.
        _ => "08006",
    };
    let message = error.message.replace('\0', " ");
    let body = format!("SFATAL\0VFATAL\0C{sqlstate}\0M{message}\0\0");
    let send = async {
        stream.write_all(&encode_message(ERROR_RESPONSE, body.as_bytes())).await?;
        stream.shutdown().await
    };
    let _ = tokio::time::timeout(FATAL_ERROR_TIMEOUT, send).await;
}

/// With TLS, a client reports an error if the connection ends without `close_notify`.
pub async fn close_stream(stream: &mut (impl AsyncWrite + Unpin)) {
    let _ = tokio::time::timeout(FATAL_ERROR_TIMEOUT, stream.shutdown()).await;
}

/// Returns the message in the body of an `ErrorResponse`.
pub fn parse_error_message(body: &[u8]) -> String {
    let message = body.split(|&byte| byte == 0).find_map(|field| field.strip_prefix(b"M"));
    String::from_utf8_lossy(message.unwrap_or_default()).into_owned()
}

/// Follows the message boundaries in one direction of a session, however it is divided into reads.
#[derive(Default)]
pub struct MessageScanner {
    header: [u8; HEADER_BYTES],
    header_length: usize,
    remaining_body_bytes: usize,
}

impl MessageScanner {
    /// Calls `visit_message` with the type of each message whose header ends in `bytes`.
    pub fn scan_bytes(&mut self, mut bytes: &[u8], mut visit_message: impl FnMut(u8)) {
        while let [first_byte, rest @ ..] = bytes {
            if self.remaining_body_bytes > 0 {
                let byte_count = self.remaining_body_bytes.min(bytes.len());
                self.remaining_body_bytes -= byte_count;
                bytes = &bytes[byte_count..];
                continue;
            }
            self.header[self.header_length] = *first_byte;
            self.header_length = (self.header_length + 1) % HEADER_BYTES;
            bytes = rest;
            if self.header_length == 0 {
                let [message_type, length @ ..] = self.header;
                visit_message(message_type);
                self.remaining_body_bytes = u32::from_be_bytes(length).saturating_sub(4) as usize;
            }
        }
    }

    pub fn is_between_messages(&self) -> bool {
        self.header_length == 0 && self.remaining_body_bytes == 0
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use proptest::{collection::vec, prelude::*};

    use super::*;

    fn parse_packet(mut bytes: &[u8]) -> Result<Packet> {
        read_packet(&mut bytes).now_or_never().expect("reading a slice does not wait")
    }

    #[test]
    fn parse_encoded_packets() {
        let parameters = vec![("user".into(), "a~b".into()), ("options".into(), Bytes::new())];
        let bytes = encode_startup_packet(&parameters);
        assert_eq!(parse_packet(&bytes), Ok(Packet::Startup { minor_version: 0, parameters }));
        assert_eq!(
            parse_packet(&encode_packet(CANCEL_REQUEST_CODE, &[7; 8])),
            Ok(Packet::Cancel([7; 8]))
        );
    }

    #[test]
    fn reject_malformed_packets() {
        for body in [&b""[..], b"user", b"user\0", b"user\0a\0", b"user\0a\0\0user\0b\0\0"] {
            assert!(parse_packet(&encode_packet(PROTOCOL_VERSION, body)).is_err(), "{body:?}");
        }
        assert!(parse_packet(&encode_packet(2 << 16, b"\0")).is_err());
        assert!(parse_packet(&[0xff; 8]).is_err());
    }

    proptest! {
        #[test]
        fn accept_only_canonical_startup_packets(body in vec(0u8..3, 0..12)) {
            let bytes = encode_packet(PROTOCOL_VERSION, &body);
            if let Ok(Packet::Startup { parameters, .. }) = parse_packet(&bytes) {
                prop_assert_eq!(encode_startup_packet(&parameters), bytes);
            }
        }

        #[test]
        fn scan_responses_in_any_chunks(row in vec(any::<u8>(), 0..40), chunk_bytes in 1usize..20) {
            let bytes = [encode_message(b'Z', b"I"), encode_message(b'D', &row)].concat();
            let mut scanner = MessageScanner::default();
            for (index, chunk) in bytes.chunks(chunk_bytes).enumerate() {
                scanner.scan_bytes(chunk, drop);
                let offset = index * chunk_bytes + chunk.len();
                prop_assert_eq!(scanner.is_between_messages(), offset == 6 || offset == bytes.len());
            }
        }
    }
}

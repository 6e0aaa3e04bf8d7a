//! A blocking WebSocket to a query node.

use std::{
    fmt,
    io::{self, Read, Write},
    net::{TcpStream, ToSocketAddrs},
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use pagefork_sdk::{ErrorBody, create_tls_config, encode_path_segment};
use pagefork_sqlite_format::file_protocol::{FileRequest, FileResponse, SUBPROTOCOL};
use pagefork_types::codec;
use rustls::{ClientConfig, ClientConnection, StreamOwned, pki_types::ServerName};
use tungstenite::{
    ClientRequestBuilder, HandshakeError, Message, WebSocket, http::Uri, protocol::WebSocketConfig,
};

use crate::error::{FileError, Result};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
pub const RESPONSE_TIMEOUT: Duration = Duration::from_secs(120);
/// A NAT or a proxy may have dropped a connection that was idle for longer, without notice.
const MAX_IDLE_DURATION: Duration = Duration::from_secs(50);
/// The WebSocket zeroes this much before every read.
const READ_BUFFER_BYTES: usize = 32 << 10;

pub struct Endpoint {
    uri: Uri,
    token: String,
    tls_config: Option<Arc<ClientConfig>>,
}

impl Endpoint {
    /// `url` is a branch's URL after SQLite has percent-decoded it.
    pub fn new(url: &str, token: &str, ca_file: Option<&Path>) -> Result<Self> {
        let create_error = |message: &str| FileError::new("invalid_argument", message);
        let parse_url = || {
            let (scheme, remainder) = url.split_once("://")?;
            let (authority, path) = remainder.split_once('/').filter(|it| !it.0.contains('@'))?;
            let segments: Vec<_> =
                path.split('/').map(|segment| encode_path_segment(segment).to_string()).collect();
            let scheme = scheme.replace("http", "ws");
            format!("{scheme}://{authority}/{}", segments.join("/")).parse::<Uri>().ok()
        };
        let uri = parse_url().filter(|uri| uri.path().contains("/db/")).ok_or_else(|| {
            create_error("expected the file name http[s]://HOST[:PORT]/db/TENANT/BRANCH/")
        })?;
        let token = token.trim_start_matches('\u{feff}').trim().to_owned();
        if token.is_empty() || !token.bytes().all(|byte| byte.is_ascii_graphic()) {
            let message =
                "set PAGEFORK_TOKEN, or the URI parameter token or token_file, to a token";
            return Err(FileError::new("unauthenticated", message));
        }
        let tls_config = (uri.scheme_str() == Some("wss")).then(|| create_tls_config(ca_file));
        let tls_config =
            tls_config.transpose().map_err(|error| create_error(&error.to_string()))?;
        Ok(Self { uri, token, tls_config })
    }

    pub fn connect(&self) -> Result<Connection> {
        let create_error = |cause: &dyn fmt::Display| {
            let authority = self.uri.authority().map_or("", |authority| authority.as_str());
            FileError::new("unavailable", format!("cannot connect to {authority}: {cause}"))
        };
        let (stream, socket) = self.open_stream().map_err(|cause| create_error(&cause))?;
        let request = ClientRequestBuilder::new(self.uri.clone())
            .with_sub_protocol(SUBPROTOCOL)
            .with_header("Authorization", format!("Bearer {}", self.token));
        let config = WebSocketConfig::default().read_buffer_size(READ_BUFFER_BYTES);
        match tungstenite::client::client_with_config(request, stream, Some(config)) {
            Ok((web_socket, _)) => Ok(Connection {
                web_socket,
                socket,
                process_id: std::process::id(),
                used_at: Instant::now(),
            }),
            Err(HandshakeError::Failure(tungstenite::Error::Http(response))) => {
                Err(match serde_json::from_slice(response.body().as_deref().unwrap_or_default()) {
                    Ok(ErrorBody { code, message }) => FileError { code, message },
                    Err(_) => create_error(&format_args!("HTTP {}", response.status())),
                })
            }
            Err(HandshakeError::Failure(cause)) => Err(create_error(&cause)),
            Err(HandshakeError::Interrupted(_)) => Err(create_error(&"timeout")),
        }
    }

    fn open_stream(&self) -> io::Result<(Box<dyn Stream>, Arc<TcpStream>)> {
        let host = self.uri.host().unwrap_or_default().trim_matches(['[', ']']);
        let port = self.uri.port_u16().unwrap_or(if self.tls_config.is_some() { 443 } else { 80 });
        let mut result = Err(io::Error::other("the host name has no address"));
        for address in (host, port).to_socket_addrs()? {
            result = result.or_else(|_| TcpStream::connect_timeout(&address, CONNECT_TIMEOUT));
        }
        let socket = Arc::new(result?);
        socket.set_nodelay(true)?;
        socket.set_read_timeout(Some(RESPONSE_TIMEOUT))?;
        socket.set_write_timeout(Some(RESPONSE_TIMEOUT))?;
        let stream = Socket(socket.clone());
        let Some(config) = self.tls_config.clone() else { return Ok((Box::new(stream), socket)) };
        let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
        let connection = ClientConnection::new(config, name).map_err(io::Error::other)?;
        Ok((Box::new(StreamOwned::new(connection, stream)), socket))
    }
}

trait Stream: Read + Write + Send {}

impl<T: Read + Write + Send> Stream for T {}

/// Tolerates the host's signals. It has no vectored write, which unlike `send` can raise SIGPIPE.
struct Socket(Arc<TcpStream>);

fn retry_after_signal(mut call: impl FnMut() -> io::Result<usize>) -> io::Result<usize> {
    loop {
        match call() {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                return Err(io::ErrorKind::TimedOut.into());
            }
            result => return result,
        }
    }
}

impl Read for Socket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        retry_after_signal(|| (&*self.0).read(buffer))
    }
}

impl Write for Socket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        retry_after_signal(|| (&*self.0).write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Dropping it sends nothing, so a forked child can drop its copy.
pub struct Connection {
    web_socket: WebSocket<Box<dyn Stream>>,
    socket: Arc<TcpStream>,
    process_id: u32,
    used_at: Instant,
}

impl Connection {
    /// Returns whether a new transaction may use the connection.
    pub fn is_reusable(&self) -> bool {
        self.process_id == std::process::id() && self.used_at.elapsed() < MAX_IDLE_DURATION
    }

    /// After an error, drop the connection.
    pub fn send_request(
        &mut self,
        request: &FileRequest,
        timeout: Duration,
    ) -> Result<Option<FileResponse>> {
        let create_error = |cause: &dyn fmt::Display| {
            FileError::new(
                "unavailable",
                format!("the connection to the query node failed: {cause}"),
            )
        };
        if self.process_id != std::process::id() {
            return Err(create_error(&"the transaction belongs to the parent process"));
        }
        self.used_at = Instant::now();
        let message = Message::binary(codec::encode(request));
        self.web_socket.send(message).map_err(|cause| create_error(&cause))?;
        if !request.operation.has_response() {
            return Ok(None);
        }
        let set_timeout = |socket: &TcpStream, new_timeout| match timeout == RESPONSE_TIMEOUT {
            true => Ok(()),
            false => {
                socket.set_read_timeout(Some(new_timeout)).map_err(|cause| create_error(&cause))
            }
        };
        set_timeout(&self.socket, timeout)?;
        loop {
            if let Message::Binary(bytes) =
                self.web_socket.read().map_err(|it| create_error(&it))?
            {
                set_timeout(&self.socket, RESPONSE_TIMEOUT)?;
                return codec::decode(&bytes).map(Some).map_err(|cause| create_error(&cause));
            }
        }
    }
}

//! A pool of HTTP/1.1 connections to one server.
//!
//! A connection has no task of its own: the task that awaits a response polls it, which saves two
//! task switches per request. A connection returns to the pool only after a complete response.

use std::{
    convert::Infallible,
    error::Error,
    future::poll_fn,
    io,
    path::{Path, PathBuf},
    pin::{Pin, pin},
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use http::{HeaderValue, Request, Uri, response::Parts};
use http_body_util::{BodyExt, Full, channel::Channel};
use hyper::{body::Incoming, client::conn::http1};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustls::{ClientConfig, RootCertStore, crypto::aws_lc_rs, pki_types::ServerName};
use tokio::{
    io::DuplexStream,
    net::TcpStream,
    runtime::{self, Handle},
};
use tokio_rustls::{TlsConnector, client::TlsStream};
use tokio_util::either::Either;

use crate::{ApiError, Result};

/// Less than the server's idle timeout, so that a request does not race the server's close.
const MAX_IDLE_DURATION: Duration = Duration::from_secs(30);
const MAX_IDLE_CONNECTIONS: usize = 4096;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) type RequestBody = http_body_util::Either<Full<Bytes>, StreamingBody>;
pub(crate) type StreamingBody = Channel<Bytes, Infallible>;
type Socket = TokioIo<Either<TcpStream, Either<Box<TlsStream<TcpStream>>, DuplexStream>>>;

/// Opens connections to a query node of the same process.
pub trait LocalTransport: Send + Sync {
    fn connect_http(&self) -> DuplexStream;
    fn connect_postgres(&self) -> DuplexStream;
}

/// Performs a connection's I/O. `None` once the connection has closed.
struct Driver(Option<http1::Connection<Socket, RequestBody>>);

impl Driver {
    async fn run_until<F: Future>(&mut self, future: F) -> F::Output {
        let mut future = pin!(future);
        poll_fn(|context| {
            // hyper reports a connection's error through the pending response or body as well.
            self.0.take_if(|connection| Pin::new(connection).poll(context).is_ready());
            future.as_mut().poll(context)
        })
        .await
    }
}

struct Connection {
    sender: http1::SendRequest<RequestBody>,
    driver: Driver,
    last_used: Instant,
    runtime_id: runtime::Id,
}

pub(crate) struct ConnectionPool {
    /// Without a trailing slash.
    pub base_url: String,
    /// The path of `base_url`, for a server behind a reverse proxy.
    pub path_prefix: String,
    pub host_header: HeaderValue,
    pub host: String,
    pub port: u16,
    pub tls_connector: Option<TlsConnector>,
    pub ca_file: Option<PathBuf>,
    pub local_transport: Option<Box<dyn LocalTransport>>,
    /// By the runtime that polls their sockets. The most recently used is last. Boxed, because a
    /// connection is large and moves on each use.
    #[expect(clippy::vec_box)]
    idle_connections: Mutex<FxHashMap<runtime::Id, Vec<Box<Connection>>>>,
}

impl ConnectionPool {
    pub fn new(url: &str, ca_file: Option<&Path>) -> Result<Self> {
        let create_error = || {
            // User information or a query may hold a token.
            let url = if url.contains(['@', '?']) { "(hidden)" } else { url };
            ApiError::InvalidRequest(format!(
                "url={url:?} is invalid, expected http://HOST[:PORT] or https://HOST[:PORT]"
            ))
        };
        let uri: Uri = url.parse().map_err(|_| create_error())?;
        let authority = uri.authority().ok_or_else(create_error)?;
        let (default_port, tls_connector) = match uri.scheme_str() {
            Some("http") => (80, None),
            Some("https") => (443, Some(create_tls_config(ca_file)?.into())),
            _ => return Err(create_error()),
        };
        // Fails for user information too, which would otherwise be ignored.
        let port = match authority.as_str().strip_prefix(authority.host()) {
            Some("") => Some(default_port),
            suffix => suffix.and_then(|suffix| suffix.strip_prefix(':')?.parse().ok()),
        };
        Ok(Self {
            base_url: url.trim_end_matches('/').to_owned(),
            path_prefix: uri.path().trim_end_matches('/').to_owned(),
            host_header: authority.as_str().parse().map_err(|_| create_error())?,
            host: authority.host().trim_matches(['[', ']']).to_owned(),
            port: port.filter(|_| uri.query().is_none()).ok_or_else(create_error)?,
            tls_connector,
            ca_file: ca_file.map(Path::to_owned),
            local_transport: None,
            idle_connections: Mutex::default(),
        })
    }

    pub async fn send_request(
        &self,
        request: Request<RequestBody>,
    ) -> Result<(Parts, ResponseBody)> {
        let mut connection = self.acquire_connection().await?;
        let response = connection.sender.send_request(request);
        let response = connection.driver.run_until(response).await.map_err(convert_error)?;
        let (head, body) = response.into_parts();
        Ok((head, ResponseBody { body, connection: Some(connection) }))
    }

    async fn acquire_connection(&self) -> Result<Box<Connection>> {
        let runtime_id = Handle::current().id();
        let pop_connection = || self.idle_connections.lock().get_mut(&runtime_id)?.pop();
        while let Some(mut connection) = pop_connection() {
            let Connection { sender, driver, last_used, .. } = &mut *connection;
            if last_used.elapsed() > MAX_IDLE_DURATION {
                self.idle_connections.lock().remove(&runtime_id);
            } else if driver.run_until(sender.ready()).await.is_ok() && driver.0.is_some() {
                return Ok(connection);
            }
        }
        let connection = Box::pin(tokio::time::timeout(CONNECT_TIMEOUT, self.open_connection()));
        connection.await.unwrap_or_else(|timeout| Err(timeout.into())).map_err(|cause| {
            ApiError::Connect { url: self.base_url.clone(), cause: cause.to_string() }
        })
    }

    async fn open_socket(&self) -> io::Result<Socket> {
        if let Some(transport) = &self.local_transport {
            return Ok(TokioIo::new(Either::Right(Either::Right(transport.connect_http()))));
        }
        let stream = TcpStream::connect((self.host.as_str(), self.port)).await?;
        stream.set_nodelay(true)?;
        Ok(TokioIo::new(match &self.tls_connector {
            None => Either::Left(stream),
            Some(connector) => {
                let name = ServerName::try_from(self.host.clone()).map_err(io::Error::other)?;
                Either::Right(Either::Left(Box::new(connector.connect(name, stream).await?)))
            }
        }))
    }

    async fn open_connection(&self) -> io::Result<Box<Connection>> {
        let handshake = http1::Builder::new().writev(false).handshake(self.open_socket().await?);
        let (sender, connection) = handshake.await.map_err(io::Error::other)?;
        let driver = Driver(Some(connection));
        Ok(Box::new(Connection {
            sender,
            driver,
            last_used: Instant::now(),
            runtime_id: Handle::current().id(),
        }))
    }

    fn release_connection(&self, mut connection: Box<Connection>) {
        connection.last_used = Instant::now();
        let mut idle_connections = self.idle_connections.lock();
        let idle_connections = idle_connections.entry(connection.runtime_id).or_default();
        if idle_connections.len() < MAX_IDLE_CONNECTIONS {
            idle_connections.push(connection);
        }
    }
}

/// Trusts `ca_file`, or else `SSL_CERT_FILE` and `SSL_CERT_DIR`, or else the operating system's roots.
pub fn create_tls_config(ca_file: Option<&Path>) -> Result<Arc<ClientConfig>> {
    let loaded = match ca_file {
        Some(_) => rustls_native_certs::load_certs_from_paths(ca_file, None),
        None => rustls_native_certs::load_native_certs(),
    };
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(loaded.certs);
    if let Some(path) = ca_file.filter(|_| roots.is_empty()) {
        let cause =
            loaded.errors.first().map_or("it holds no PEM certificate".into(), ToString::to_string);
        return Err(ApiError::InvalidRequest(format!("cannot use CA file {path:?}: {cause}")));
    }
    let config = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()
        .expect("the default provider supports the default versions");
    Ok(Arc::new(config.with_root_certificates(roots).with_no_client_auth()))
}

fn convert_error(error: hyper::Error) -> ApiError {
    ApiError::Transport(match error.source() {
        Some(cause) => format!("{error}: {cause}"),
        None => error.to_string(),
    })
}

/// Dropping it before its end closes the connection.
pub(crate) struct ResponseBody {
    body: Incoming,
    /// `None` after the end of the body.
    connection: Option<Box<Connection>>,
}

impl ResponseBody {
    /// At the end of the body, returns `None` and releases the connection to `pool`.
    pub async fn read_chunk(&mut self, pool: &ConnectionPool) -> Result<Option<Bytes>> {
        let Some(connection) = &mut self.connection else { return Ok(None) };
        match connection.driver.run_until(self.body.frame()).await {
            Some(frame) => Ok(Some(frame.map_err(convert_error)?.into_data().unwrap_or_default())),
            None => {
                self.connection.take().into_iter().for_each(|idle| pool.release_connection(idle));
                Ok(None)
            }
        }
    }

    /// Does not copy a body that arrives in one chunk.
    pub async fn read_to_end(&mut self, pool: &ConnectionPool) -> Result<Bytes> {
        let first_chunk = self.read_chunk(pool).await?.unwrap_or_default();
        let mut buffer = Vec::new();
        while let Some(chunk) = self.read_chunk(pool).await? {
            if buffer.is_empty() {
                buffer.extend_from_slice(&first_chunk);
            }
            buffer.extend_from_slice(&chunk);
        }
        Ok(if buffer.is_empty() { first_chunk } else { buffer.into() })
    }
}

//! The HTTP/1.1 client of the job's requests. It sends what the SDK sends, with one buffer for each
//! connection and no lock, because the load generator shares its cores with the servers.
//!
//! Invariant: a connection returns to its thread's pool only after a complete response.

use std::{
    cell::RefCell,
    io::{self, Write},
    ops::Range,
    sync::atomic::{AtomicUsize, Ordering},
    time::{Duration, Instant},
};

use bytes::Bytes;
use pagefork_sdk::{
    ApiError, LSN_HEADER, RawResponse, Result, StatusCode, create_tls_config, http::Uri,
};
use serde::Serialize;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};
use tokio_rustls::{TlsConnector, client::TlsStream};
use tokio_util::either::Either;

/// Less than the server's idle timeout, so that a request does not race the server's close.
const MAX_IDLE_DURATION: Duration = Duration::from_secs(30);
/// Less than a request's default timeout, which leaves time to try another node.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(2500);
const MIN_READ_BYTES: usize = 4096;
const MAX_HEADER_COUNT: usize = 32;

thread_local! {
    /// By [`HttpClient::id`]. The most recently used connection is last.
    static IDLE_CONNECTIONS: RefCell<Vec<Vec<Connection>>> = const { RefCell::new(Vec::new()) };
}

struct Connection {
    socket: Either<TcpStream, Box<TlsStream<TcpStream>>>,
    /// Holds the request, and then the response.
    buffer: Vec<u8>,
    last_used: Instant,
}

pub struct HttpRequest<'a, B> {
    pub method: &'static str,
    /// The parts of the path, which are already percent-encoded.
    pub path: &'a [&'a str],
    pub token: &'a str,
    pub json: Option<&'a B>,
}

pub struct HttpResponse<'a> {
    pub status: StatusCode,
    /// The `Pagefork-Lsn` header.
    pub lsn: Option<u64>,
    pub body: &'a [u8],
}

struct ResponseHead {
    status: StatusCode,
    lsn: Option<u64>,
    length: usize,
    /// `None` for a chunked body.
    content_length: Option<usize>,
    is_closing: bool,
}

/// A client of one query node.
pub struct HttpClient {
    id: usize,
    uri: Uri,
    /// The `Host` header.
    pub host: String,
    tls_connector: Option<TlsConnector>,
}

impl HttpClient {
    /// `url` must be valid for [`pagefork_sdk::ApiClient::new`].
    pub fn new(url: &str) -> anyhow::Result<Self> {
        static NEXT_ID: AtomicUsize = AtomicUsize::new(0);
        let uri: Uri = url.parse()?;
        let is_secure = uri.scheme_str() == Some("https");
        let tls_config = is_secure.then(|| create_tls_config(None)).transpose()?;
        let id = NEXT_ID.fetch_add(1, Ordering::Relaxed);
        let host = uri.authority().map(ToString::to_string).unwrap_or_default();
        Ok(Self { id, uri, host, tls_connector: tls_config.map(TlsConnector::from) })
    }

    /// Passes a 2xx response to `decode_response`, and converts any other to an error.
    pub async fn send_request<T>(
        &self,
        request: HttpRequest<'_, impl Serialize>,
        decode_response: impl FnOnce(HttpResponse) -> Result<T>,
    ) -> Result<T> {
        let mut connection = match self.take_idle_connection() {
            Some(connection) => connection,
            None => Box::pin(self.open_connection()).await.map_err(|cause| ApiError::Connect {
                url: self.uri.to_string(),
                cause: cause.to_string(),
            })?,
        };
        self.encode_request(request, &mut connection.buffer);
        let response = connection.exchange_messages().await;
        let (head, body) = response.map_err(|cause| ApiError::Transport(cause.to_string()))?;
        let body = &connection.buffer[body];
        let result = if head.status.is_success() {
            decode_response(HttpResponse { status: head.status, lsn: head.lsn, body })
        } else {
            let body = Bytes::copy_from_slice(body);
            let response = RawResponse { status: head.status, headers: Default::default(), body };
            Err(response.check_status().expect_err("the status is not 2xx"))
        };
        if !head.is_closing {
            connection.last_used = Instant::now();
            self.with_idle_connections(|connections| connections.push(connection));
        }
        result
    }

    fn with_idle_connections<T>(&self, access: impl FnOnce(&mut Vec<Connection>) -> T) -> T {
        IDLE_CONNECTIONS.with_borrow_mut(|pools| {
            if pools.len() <= self.id {
                pools.resize_with(self.id + 1, Vec::new);
            }
            access(&mut pools[self.id])
        })
    }

    fn take_idle_connection(&self) -> Option<Connection> {
        self.with_idle_connections(|connections| {
            std::iter::from_fn(|| connections.pop()).find(Connection::is_usable)
        })
    }

    async fn open_connection(&self) -> io::Result<Connection> {
        let host = self.uri.host().unwrap_or_default().trim_matches(['[', ']']);
        let default_port = if self.tls_connector.is_some() { 443 } else { 80 };
        let connect = TcpStream::connect((host, self.uri.port_u16().unwrap_or(default_port)));
        let stream = tokio::time::timeout(CONNECT_TIMEOUT, connect).await??;
        stream.set_nodelay(true)?;
        let socket = match &self.tls_connector {
            None => Either::Left(stream),
            Some(connector) => {
                let name = host.to_owned().try_into().map_err(io::Error::other)?;
                Either::Right(Box::new(connector.connect(name, stream).await?))
            }
        };
        Ok(Connection { socket, buffer: Vec::new(), last_used: Instant::now() })
    }

    fn encode_request(&self, request: HttpRequest<'_, impl Serialize>, buffer: &mut Vec<u8>) {
        buffer.clear();
        if let Some(json) = request.json {
            serde_json::to_writer(&mut *buffer, json).expect("request types have only string keys");
        }
        let body_length = buffer.len();
        let start = [request.method, " ", self.uri.path().trim_end_matches('/')];
        let headers =
            [" HTTP/1.1\r\nhost: ", &self.host, "\r\nauthorization: Bearer ", request.token];
        for part in start.iter().chain(request.path).chain(&headers) {
            buffer.extend_from_slice(part.as_bytes());
        }
        if request.json.is_some() {
            write!(buffer, "\r\ncontent-type: application/json\r\ncontent-length: {body_length}")
                .expect("a write into a Vec does not fail");
        }
        buffer.extend_from_slice(b"\r\n\r\n");
        buffer.rotate_left(body_length);
    }
}

impl Connection {
    /// An idle socket becomes readable when the server closes it. Otherwise this makes no system call.
    fn is_usable(&self) -> bool {
        let stream = match &self.socket {
            Either::Left(stream) => stream,
            Either::Right(stream) => stream.get_ref().0,
        };
        self.last_used.elapsed() < MAX_IDLE_DURATION
            && stream.try_read(&mut [0]).is_err_and(|it| it.kind() == io::ErrorKind::WouldBlock)
    }

    /// Sends the buffer, and returns the head of the response and the range of its body in the buffer.
    async fn exchange_messages(&mut self) -> io::Result<(ResponseHead, Range<usize>)> {
        self.socket.write_all(&self.buffer).await?;
        self.socket.flush().await?;
        self.buffer.clear();
        let head = loop {
            self.read_more().await?;
            if let Some(head) = parse_head(&self.buffer)? {
                break head;
            }
        };
        let end = match head.content_length {
            Some(length) => head.length + length,
            None => Box::pin(self.join_chunks(head.length)).await?,
        };
        while self.buffer.len() < end {
            self.read_more().await?;
        }
        let body = head.length..end;
        Ok((head, body))
    }

    /// Removes the framing of the chunks from `end` on, and returns the end of their data.
    async fn join_chunks(&mut self, mut end: usize) -> io::Result<usize> {
        loop {
            match httparse::parse_chunk_size(&self.buffer[end..]) {
                Err(_) => return Err(io::Error::other("invalid chunk size")),
                Ok(httparse::Status::Complete((start, size)))
                    if (self.buffer.len() - end - start) as u64 >= size.saturating_add(2) =>
                {
                    self.buffer.drain(end..end + start);
                    end += size as usize;
                    self.buffer.drain(end..end + 2);
                    if size == 0 {
                        return Ok(end);
                    }
                }
                Ok(_) => self.read_more().await?,
            }
        }
    }

    async fn read_more(&mut self) -> io::Result<()> {
        self.buffer.reserve(MIN_READ_BYTES);
        match self.socket.read_buf(&mut self.buffer).await? {
            0 => Err(io::ErrorKind::UnexpectedEof.into()),
            _ => Ok(()),
        }
    }
}

/// Returns `None` while the head is incomplete.
fn parse_head(bytes: &[u8]) -> io::Result<Option<ResponseHead>> {
    let mut headers = [httparse::EMPTY_HEADER; MAX_HEADER_COUNT];
    let mut response = httparse::Response::new(&mut headers);
    let httparse::Status::Complete(length) = response.parse(bytes).map_err(io::Error::other)?
    else {
        return Ok(None);
    };
    let find_header = |name: &str| {
        let header = response.headers.iter().find(|it| it.name.eq_ignore_ascii_case(name))?;
        str::from_utf8(header.value).ok()
    };
    let status = StatusCode::from_u16(response.code.unwrap_or_default());
    let status = status.map_err(io::Error::other)?;
    let content_length = match status {
        StatusCode::NO_CONTENT => Some(0),
        _ => find_header("content-length").and_then(|value| value.parse().ok()),
    };
    Ok(Some(ResponseHead {
        status,
        lsn: find_header(LSN_HEADER).and_then(|value| value.parse().ok()),
        length,
        content_length,
        is_closing: find_header("connection").is_some_and(|it| it.eq_ignore_ascii_case("close")),
    }))
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    const EXPECTED_REQUEST: &str = "POST /prefix/a/b HTTP/1.1\r\nhost: HOST\r\n\
        authorization: Bearer token\r\ncontent-type: application/json\r\ncontent-length: 3\r\n\r\n[7]";

    #[tokio::test]
    async fn decode_each_framing_and_replace_a_closed_connection() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let host = listener.local_addr().unwrap().to_string();
        let client = HttpClient::new(&format!("http://{host}/prefix/")).unwrap();
        let responses_by_connection: [&[&str]; 2] = [
            &[
                "200 OK\r\nPagefork-Lsn: 9\r\ncontent-length: 2\r\n\r\nok",
                "200 OK\r\ntransfer-encoding: chunked\r\n\r\n1\r\no\r\n1\r\nk\r\n0\r\n\r\n",
                "204 No Content\r\nconnection: close\r\n\r\n",
            ],
            &[
                "404 Not Found\r\ncontent-length: 26\r\n\r\n{\"code\":\"a\",\"message\":\"b\"}",
                "200 OK\r\ncontent-length: 9\r\n\r\nshort",
            ],
        ];
        let serve_requests = async {
            let expected_request = EXPECTED_REQUEST.replace("HOST", &host);
            for responses in responses_by_connection {
                let (mut socket, _) = listener.accept().await.unwrap();
                socket.set_nodelay(true).unwrap();
                for response in responses {
                    let mut request = vec![0; expected_request.len()];
                    socket.read_exact(&mut request).await.unwrap();
                    assert_eq!(request, expected_request.as_bytes());
                    for byte in format!("HTTP/1.1 {response}").bytes() {
                        socket.write_u8(byte).await.unwrap();
                        tokio::task::yield_now().await;
                    }
                }
            }
        };
        let send_request = || {
            let request = HttpRequest {
                method: "POST",
                path: &["/a", "/b"],
                token: "token",
                json: Some(&[7]),
            };
            client.send_request(request, |response| Ok((response.body.to_vec(), response.lsn)))
        };
        let send_requests = async {
            assert_eq!(send_request().await, Ok((b"ok".to_vec(), Some(9))));
            assert_eq!(send_request().await, Ok((b"ok".to_vec(), None)));
            assert_eq!(send_request().await, Ok((Vec::new(), None)));
            assert_eq!(send_request().await.unwrap_err().get_code(), Some("a"));
            assert!(matches!(send_request().await, Err(ApiError::Transport(_))));
        };
        tokio::join!(serve_requests, send_requests);
    }
}

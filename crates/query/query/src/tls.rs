//! The start of a connection to the public port: its TLS handshake, and the choice of its protocol.

use std::{io, time::Duration};

use rustix::net::sockopt;
use tokio::{io::AsyncWriteExt, net::TcpStream, time};
use tokio_rustls::{TlsAcceptor, server::TlsStream};
use tokio_util::either::Either;

const KEEPALIVE_IDLE_DURATION: Duration = Duration::from_secs(60);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// The first byte that a TLS client sends. No HTTP method starts with it.
const HANDSHAKE_RECORD_TYPE: u8 = 22;
const PLAINTEXT_RESPONSE: &str = "HTTP/1.1 400 Bad Request\r\n\
    content-type: application/json\r\nconnection: close\r\n\r\n\
    {\"code\":\"tls_required\",\"message\":\"this port requires TLS; use an https:// or wss:// URL\"}";

pub(crate) type PublicStream = Either<TcpStream, Box<TlsStream<TcpStream>>>;

pub(crate) enum Protocol {
    Http,
    /// Without `has_tls`, the client may still negotiate TLS in PostgreSQL's own way.
    Postgres {
        has_tls: bool,
    },
}

/// Performs the handshake if there is an `acceptor`. An HTTP client without TLS is told to use it.
/// Without an `acceptor`, `plaintext_timeout` bounds the wait for the first byte.
pub(crate) async fn accept_stream(
    mut stream: TcpStream,
    acceptor: Option<TlsAcceptor>,
    plaintext_timeout: Duration,
) -> io::Result<(Protocol, PublicStream)> {
    let timeout = if acceptor.is_some() { HANDSHAKE_TIMEOUT } else { plaintext_timeout };
    let handshake = async {
        let mut first_byte = [u8::MAX];
        stream.peek(&mut first_byte).await?;
        if first_byte == [pagefork_postgres::FIRST_BYTE] {
            enable_keepalive(&stream)?;
            return Ok((Protocol::Postgres { has_tls: false }, Either::Left(stream)));
        }
        let Some(acceptor) = acceptor else { return Ok((Protocol::Http, Either::Left(stream))) };
        if first_byte != [HANDSHAKE_RECORD_TYPE] {
            stream.write_all(PLAINTEXT_RESPONSE.as_bytes()).await?;
            stream.shutdown().await?;
            // Closing a socket with unread input would reset it and destroy the response.
            tokio::io::copy(&mut stream, &mut tokio::io::sink()).await?;
            return Err(io::Error::other("the client did not start a TLS handshake"));
        }
        let stream = Box::new(acceptor.accept(stream).await?);
        let (socket, session) = stream.get_ref();
        if session.alpn_protocol() == Some(pagefork_postgres::ALPN_PROTOCOL.as_bytes()) {
            enable_keepalive(socket)?;
            return Ok((Protocol::Postgres { has_tls: true }, Either::Right(stream)));
        }
        Ok((Protocol::Http, Either::Right(stream)))
    };
    // Boxed, so that a connection does not keep the handshake's state for its whole life.
    Box::pin(time::timeout(timeout, handshake)).await?
}

/// A PostgreSQL session has no idle timeout, and keeps its instance running.
fn enable_keepalive(stream: &TcpStream) -> io::Result<()> {
    sockopt::set_socket_keepalive(stream, true)?;
    sockopt::set_tcp_keepidle(stream, KEEPALIVE_IDLE_DURATION)?;
    Ok(sockopt::set_tcp_keepintvl(stream, KEEPALIVE_INTERVAL)?)
}

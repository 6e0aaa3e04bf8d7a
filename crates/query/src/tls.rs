//! The TLS handshake of the HTTP listener.

use std::{io, time::Duration};

use tokio::{io::AsyncWriteExt, net::TcpStream, time};
use tokio_rustls::{TlsAcceptor, server::TlsStream};
use tokio_util::either::Either;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// The first byte that a TLS client sends. No HTTP method starts with it.
const HANDSHAKE_RECORD_TYPE: u8 = 22;
const PLAINTEXT_RESPONSE: &str = "HTTP/1.1 400 Bad Request\r\n\
    content-type: application/json\r\nconnection: close\r\n\r\n\
    {\"code\":\"tls_required\",\"message\":\"this port requires TLS; use an https:// or wss:// URL\"}";

pub(crate) type PublicStream = Either<TcpStream, Box<TlsStream<TcpStream>>>;

/// Performs the handshake if there is an `acceptor`. A client without TLS is told to use it.
pub(crate) async fn accept_stream(
    mut stream: TcpStream,
    acceptor: Option<TlsAcceptor>,
) -> io::Result<PublicStream> {
    let Some(acceptor) = acceptor else { return Ok(Either::Left(stream)) };
    let handshake = async {
        let mut first_byte = [0];
        stream.peek(&mut first_byte).await?;
        if first_byte != [HANDSHAKE_RECORD_TYPE] {
            stream.write_all(PLAINTEXT_RESPONSE.as_bytes()).await?;
            stream.shutdown().await?;
            // Closing a socket with unread input would reset it and destroy the response.
            tokio::io::copy(&mut stream, &mut tokio::io::sink()).await?;
            return Err(io::Error::other("the client did not start a TLS handshake"));
        }
        Ok(Either::Right(Box::new(acceptor.accept(stream).await?)))
    };
    // Boxed, so that a connection does not keep the handshake's state for its whole life.
    Box::pin(time::timeout(HANDSHAKE_TIMEOUT, handshake)).await?
}

//! Opens a replication connection, for which the driver has no option. The driver still authenticates:
//! it talks to an in-memory pipe, and this module relays that to the socket with a longer startup message.

use std::{
    future::{Ready, ready},
    io,
    pin::Pin,
    task::{Context as TaskContext, Poll},
};

use anyhow::{Context, Result, ensure};
use rustix::net::sockopt::set_tcp_user_timeout;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream, ReadBuf},
    net::{TcpStream, UnixStream},
};
use tokio_postgres::{
    config::{Host, SslMode, SslNegotiation},
    tls::{ChannelBinding, MakeTlsConnect, TlsConnect, TlsStream},
};

use super::source_server::{NETWORK_TIMEOUT, SourceServer};
use crate::session::convert_error;

const SSL_REQUEST: [u8; 8] = [0, 0, 0, 8, 0x04, 0xd2, 0x16, 0x2f];
const DEFAULT_PORT: u16 = 5432;
const PIPE_BYTES: usize = 16 << 10;

pub trait Socket: AsyncRead + AsyncWrite + Unpin + Send {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send> Socket for T {}

/// Returns a socket on which the server awaits the first command.
pub async fn log_in_for_replication(server: &SourceServer) -> Result<Box<dyn Socket>> {
    let (mut socket, tls_socket) = open_socket(server).await?;
    let mut config = server.config.clone();
    match tls_socket {
        Some(_) => config.ssl_mode(SslMode::Require).ssl_negotiation(SslNegotiation::Direct),
        None => config.ssl_mode(SslMode::Disable),
    };
    let (driver_pipe, mut pipe) = tokio::io::duplex(PIPE_BYTES);
    let relay_login = async {
        let mut message = vec![0; pipe.read_u32().await? as usize - size_of::<u32>()];
        pipe.read_exact(&mut message).await?;
        message.pop();
        message.extend(b"replication\0database\0\0");
        let length = (message.len() + size_of::<u32>()) as u32;
        socket.write_all(&[&length.to_be_bytes(), &message[..]].concat()).await?;
        socket.flush().await?;
        tokio::io::copy_bidirectional(&mut pipe, &mut socket).await?;
        // The driver reports the server's last message.
        std::future::pending::<io::Result<()>>().await
    };
    let tls = EstablishedTls(tls_socket.unwrap_or_else(ChannelBinding::none));
    tokio::select! {
        result = config.connect_raw(driver_pipe, tls) => drop(result.map_err(convert_error)?),
        result = relay_login => result?,
    }
    Ok(socket)
}

/// The result has a channel binding if the socket uses TLS.
async fn open_socket(server: &SourceServer) -> Result<(Box<dyn Socket>, Option<ChannelBinding>)> {
    let port = server.config.get_ports().first().copied().unwrap_or(DEFAULT_PORT);
    let host = match &server.config.get_hosts()[0] {
        Host::Tcp(host) => host,
        Host::Unix(directory) => {
            let path = directory.join(format!(".s.PGSQL.{port}"));
            return Ok((Box::new(UnixStream::connect(path).await?), None));
        }
    };
    let mut socket = TcpStream::connect((host.as_str(), port)).await?;
    socket.set_nodelay(true)?;
    set_tcp_user_timeout(&socket, NETWORK_TIMEOUT.as_millis() as u32)?;
    let mode = server.config.get_ssl_mode();
    if mode == SslMode::Disable {
        return Ok((Box::new(socket), None));
    }
    socket.write_all(&SSL_REQUEST).await?;
    if socket.read_u8().await? != b'S' {
        ensure!(mode == SslMode::Prefer, "the source does not support TLS");
        return Ok((Box::new(socket), None));
    }
    let connector =
        MakeTlsConnect::<TcpStream>::make_tls_connect(&mut server.tls_connector.clone(), host)?;
    let socket = connector.connect(socket).await.context("the TLS handshake failed")?;
    let channel_binding = socket.channel_binding();
    Ok((Box::new(socket), Some(channel_binding)))
}

/// Gives the driver the channel binding of the socket behind its pipe.
struct EstablishedTls(ChannelBinding);

struct BoundPipe {
    pipe: DuplexStream,
    /// The driver asks once, and the type cannot be cloned.
    channel_binding: std::cell::Cell<Option<ChannelBinding>>,
}

impl TlsConnect<DuplexStream> for EstablishedTls {
    type Stream = BoundPipe;
    type Error = io::Error;
    type Future = Ready<io::Result<BoundPipe>>;

    fn connect(self, pipe: DuplexStream) -> Self::Future {
        ready(Ok(BoundPipe { pipe, channel_binding: Some(self.0).into() }))
    }
}

impl TlsStream for BoundPipe {
    fn channel_binding(&self) -> ChannelBinding {
        self.channel_binding.take().unwrap_or_else(ChannelBinding::none)
    }
}

impl AsyncRead for BoundPipe {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut TaskContext<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.pipe).poll_read(context, buffer)
    }
}

impl AsyncWrite for BoundPipe {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut TaskContext<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.pipe).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut TaskContext<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.pipe).poll_flush(context)
    }

    fn poll_shutdown(
        mut self: Pin<&mut Self>,
        context: &mut TaskContext<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.pipe).poll_shutdown(context)
    }
}

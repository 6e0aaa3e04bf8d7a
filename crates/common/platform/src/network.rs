use std::io;

use async_trait::async_trait;
use pagefork_types::BootstrapId;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpSocket, TcpStream},
    sync::watch,
};

use crate::tcp_connection::TcpConnection;

const LISTEN_BACKLOG: u32 = 4096;

/// A reliable, ordered byte stream.
pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin + 'static {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin + 'static> Stream for T {}

/// Addresses are `host:port`.
#[async_trait]
pub trait Network: Send + Sync + 'static {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>>;
    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>>;

    /// Returns the bootstrap ID that this process presents on its connections.
    fn subscribe_to_bootstrap_id(&self) -> watch::Receiver<BootstrapId> {
        watch::channel(BootstrapId::Unknown).1
    }
}

#[async_trait]
pub trait Listener: Send + Sync + 'static {
    async fn accept(&self) -> io::Result<Box<dyn Stream>>;
    /// Returns the bound address, with port 0 resolved.
    fn get_address(&self) -> io::Result<String>;
}

pub struct TcpNetwork;

impl TcpNetwork {
    /// Binds a listener that a restarted process can bind again at once.
    pub async fn bind_listener(address: &str) -> io::Result<TcpListener> {
        let bind = async {
            let address =
                tokio::net::lookup_host(address).await?.next().ok_or(io::ErrorKind::NotFound)?;
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            socket.listen(LISTEN_BACKLOG)
        };
        bind.await.map_err(|error| {
            io::Error::new(error.kind(), format!("cannot listen on {address}: {error}"))
        })
    }
}

#[async_trait]
impl Network for TcpNetwork {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        Ok(Box::new(TcpConnection::new(TcpStream::connect(address).await?)?))
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        Ok(Box::new(Self::bind_listener(address).await?))
    }
}

#[async_trait]
impl Listener for TcpListener {
    async fn accept(&self) -> io::Result<Box<dyn Stream>> {
        let (stream, _) = TcpListener::accept(self).await?;
        Ok(Box::new(TcpConnection::new(stream)?))
    }

    fn get_address(&self) -> io::Result<String> {
        Ok(self.local_addr()?.to_string())
    }
}

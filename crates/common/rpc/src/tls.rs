//! Mutual TLS between nodes. Every node derives the same key pair from each membership secret and
//! trusts only those keys, so there are no certificates to distribute or renew.
//!
//! Invariant: a connection uses one membership secret, and fails once either side has retired it.

use std::{
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use async_trait::async_trait;
use aws_lc_rs::signature::Ed25519KeyPair;
use futures_util::{
    FutureExt,
    future::{BoxFuture, MaybeDone},
};
use pagefork_platform::{Listener, Network, Stream};
use pagefork_types::{Result, error};
use parking_lot::Mutex;
use rustls::{
    ClientConfig, RootCertStore, ServerConfig,
    pki_types::{PrivatePkcs8KeyDer, ServerName},
    server::{Acceptor, WebPkiClientVerifier},
};
use tokio::{
    io::{AsyncRead, AsyncWrite, BufReader, ReadBuf},
    sync::oneshot,
};
use tokio_rustls::{LazyConfigAcceptor, TlsConnector, TlsStream};

use crate::{JoinSecret, join_secret::derive_key};

const CERTIFICATE_NAME: &str = "node.pagefork.invalid";
const READ_BUFFER_BYTES: usize = 64 * 1024;

/// `rustls` reads 4 KiB at a time, which would be a system call each.
fn add_read_buffer(stream: Box<dyn Stream>) -> Box<dyn Stream> {
    Box::new(BufReader::with_capacity(READ_BUFFER_BYTES, stream))
}

/// Wraps another network in TLS 1.3, and admits only peers that hold one of its membership secrets.
pub struct TlsNetwork {
    transport: Arc<dyn Network>,
    keys: Arc<NodeKeys>,
}

/// Newest first, and never empty.
#[derive(Default)]
struct NodeKeys(Mutex<Vec<NodeKey>>);

struct NodeKey {
    configs: KeyConfigs,
    /// Dropping a sender fails its connection.
    connection_senders: Vec<oneshot::Sender<()>>,
}

#[derive(Clone)]
struct KeyConfigs {
    /// The client sends it as its ALPN protocol, which selects the server's key.
    key_id: [u8; 32],
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
}

impl NodeKeys {
    fn list_configs(&self) -> Vec<KeyConfigs> {
        self.0.lock().iter().map(|key| key.configs.clone()).collect()
    }

    fn register_connection(
        self: &Arc<Self>,
        key_id: [u8; 32],
        stream: TlsStream<Box<dyn Stream>>,
    ) -> Connection {
        let (sender, retirement) = oneshot::channel();
        if let Some(key) = self.0.lock().iter_mut().find(|key| key.configs.key_id == key_id) {
            key.connection_senders.retain(|sender| !sender.is_closed());
            key.connection_senders.push(sender);
        }
        Connection { stream, retirement: MaybeDone::Future(retirement), _keys: self.clone() }
    }
}

impl TlsNetwork {
    pub fn new(transport: Arc<dyn Network>, secret: &JoinSecret) -> Result<Self> {
        let network = Self { transport, keys: Arc::default() };
        network.replace_secret(secret)?;
        Ok(network)
    }

    /// Fails the open connections that use a membership secret which `secret` lacks.
    pub fn replace_secret(&self, secret: &JoinSecret) -> Result<()> {
        let secrets = secret.list_membership_secrets().iter().rev();
        let new_configs =
            (secrets.map(|secret| create_configs(secret)).collect::<Result<Vec<_>, _>>())
                .map_err(|cause| error!(Internal, "cannot set up TLS: {cause}"))?;
        let mut keys = self.keys.0.lock();
        let mut old_keys = std::mem::take(&mut *keys);
        for configs in new_configs {
            let kept_key =
                old_keys.extract_if(.., |key| key.configs.key_id == configs.key_id).next();
            keys.push(kept_key.unwrap_or(NodeKey { configs, connection_senders: Vec::new() }));
        }
        Ok(())
    }

    /// Returns whether the node at `address` holds one of this network's secrets. Fails if it does not
    /// answer. Has no timeout.
    pub async fn shares_secret_with(&self, address: &str) -> io::Result<bool> {
        Ok(self.connect_with_shared_key(address).await?.is_some())
    }

    /// Returns `None` if the peer has presented another certificate for each key.
    async fn connect_with_shared_key(&self, address: &str) -> io::Result<Option<Connection>> {
        for KeyConfigs { key_id, client, .. } in self.keys.list_configs() {
            let server_name =
                ServerName::try_from(CERTIFICATE_NAME).expect("the name is a valid DNS name");
            let stream = add_read_buffer(self.transport.connect(address).await?);
            match TlsConnector::from(client).connect(server_name, stream).await {
                Ok(stream) => {
                    return Ok(Some(self.keys.register_connection(key_id, stream.into())));
                }
                Err(cause) => match cause.get_ref().and_then(|cause| cause.downcast_ref()) {
                    Some(rustls::Error::InvalidCertificate(_)) => {}
                    _ => return Err(create_handshake_error(cause)),
                },
            }
        }
        Ok(None)
    }
}

fn create_handshake_error(cause: impl std::fmt::Display) -> io::Error {
    io::Error::other(format!(
        "TLS handshake failed; the peer must be a node with the same join secret: {cause}"
    ))
}

fn create_configs(secret: &str) -> Result<KeyConfigs, Box<dyn std::error::Error>> {
    let key_document =
        Ed25519KeyPair::from_seed_unchecked(&derive_key(secret, "node TLS key"))?.to_pkcs8v1()?;
    let key = PrivatePkcs8KeyDer::from(key_document.as_ref().to_vec());
    let mut parameters = rcgen::CertificateParams::new([CERTIFICATE_NAME.to_owned()])?;
    // The certificate only carries the key, so it must be valid whatever a clock shows. It ends in 4096.
    parameters.not_before = rcgen::date_time_ymd(1970, 1, 1);
    let certificate = parameters.self_signed(&rcgen::KeyPair::try_from(&key)?)?.der().clone();
    let mut roots = RootCertStore::empty();
    roots.add(certificate.clone())?;
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let client_verifier =
        WebPkiClientVerifier::builder_with_provider(roots.clone().into(), provider.clone())
            .build()?;
    let mut client_config = ClientConfig::builder_with_provider(provider.clone())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_client_auth_cert(vec![certificate.clone()], key.clone_key().into())?;
    let server_config = ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_client_cert_verifier(client_verifier)
        .with_single_cert(vec![certificate], key.into())?;
    let key_id = derive_key(secret, "node TLS key ID");
    client_config.alpn_protocols = vec![key_id.into()];
    Ok(KeyConfigs { key_id, client: client_config.into(), server: server_config.into() })
}

#[async_trait]
impl Network for TlsNetwork {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        let connection = (self.connect_with_shared_key(address).await?)
            .ok_or_else(|| create_handshake_error("invalid peer certificate"))?;
        Ok(Box::new(NodeStream(MaybeDone::Done(Ok(connection)))))
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        let transport = self.transport.listen(address).await?;
        Ok(Box::new(TlsListener { transport, keys: self.keys.clone() }))
    }
}

struct TlsListener {
    transport: Box<dyn Listener>,
    keys: Arc<NodeKeys>,
}

/// A client with an unknown key gets the newest certificate, which tells it that the key is refused.
async fn accept_connection(stream: Box<dyn Stream>, keys: Arc<NodeKeys>) -> io::Result<Connection> {
    let handshake = LazyConfigAcceptor::new(Acceptor::default(), add_read_buffer(stream)).await?;
    let all_configs = keys.list_configs();
    let key_id = handshake.client_hello().alpn().and_then(|mut protocols| protocols.next());
    let configs = all_configs.iter().find(|configs| key_id == Some(&configs.key_id));
    let configs = configs.unwrap_or(&all_configs[0]);
    let stream = handshake.into_stream(configs.server.clone()).await?;
    Ok(keys.register_connection(configs.key_id, stream.into()))
}

#[async_trait]
impl Listener for TlsListener {
    async fn accept(&self) -> io::Result<Box<dyn Stream>> {
        let handshake = accept_connection(self.transport.accept().await?, self.keys.clone());
        Ok(Box::new(NodeStream(MaybeDone::Future(handshake.boxed()))))
    }

    fn get_address(&self) -> io::Result<String> {
        self.transport.get_address()
    }
}

struct Connection {
    stream: TlsStream<Box<dyn Stream>>,
    /// Completes when the connection's key is retired.
    retirement: MaybeDone<oneshot::Receiver<()>>,
    /// Holds the sender of `retirement`, so that the connection can outlive its network.
    _keys: Arc<NodeKeys>,
}

/// An accepted stream performs the handshake on first use, so that a slow peer does not delay the listener.
struct NodeStream(MaybeDone<BoxFuture<'static, io::Result<Connection>>>);

impl NodeStream {
    fn poll_connection(&mut self, context: &mut Context<'_>) -> Poll<io::Result<&mut Connection>> {
        ready!(self.0.poll_unpin(context));
        let result = Pin::new(&mut self.0).output_mut().expect("the handshake has completed");
        Poll::Ready(result.as_mut().map_err(|cause| io::Error::other(cause.to_string())))
    }

    fn poll_stream(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<io::Result<Pin<&mut impl Stream>>> {
        self.poll_connection(context).map_ok(|connection| Pin::new(&mut connection.stream))
    }
}

impl AsyncRead for NodeStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let connection = ready!(self.get_mut().poll_connection(context))?;
        if connection.retirement.poll_unpin(context).is_ready() {
            return Poll::Ready(Err(io::Error::other("the connection's join secret was retired")));
        }
        Pin::new(&mut connection.stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for NodeStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        ready!(self.get_mut().poll_stream(context))?.poll_write(context, buffer)
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.get_mut().poll_stream(context))?.poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.get_mut().poll_stream(context))?.poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rustls::{pki_types::UnixTime, time_provider::TimeProvider};
    use tokio_rustls::TlsAcceptor;

    use super::*;

    #[derive(Debug)]
    struct EpochClock;

    impl TimeProvider for EpochClock {
        fn current_time(&self) -> Option<UnixTime> {
            Some(UnixTime::since_unix_epoch(Duration::ZERO))
        }
    }

    #[tokio::test]
    async fn complete_a_handshake_with_clocks_at_the_epoch() {
        let KeyConfigs { client, server, .. } = create_configs("secret").unwrap();
        let (mut client_config, mut server_config) = ((*client).clone(), (*server).clone());
        client_config.time_provider = Arc::new(EpochClock);
        server_config.time_provider = Arc::new(EpochClock);
        let (client_stream, server_stream) = tokio::io::duplex(1 << 16);
        let server_name = ServerName::try_from(CERTIFICATE_NAME).unwrap();
        tokio::try_join!(
            TlsConnector::from(Arc::new(client_config)).connect(server_name, client_stream),
            TlsAcceptor::from(Arc::new(server_config)).accept(server_stream),
        )
        .unwrap();
    }
}

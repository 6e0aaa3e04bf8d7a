//! Mutual TLS between nodes. Every node derives the same key pair from the join secret and trusts
//! only that key, so there are no certificates to distribute or renew.

use std::{
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use async_trait::async_trait;
use aws_lc_rs::{hmac, signature::Ed25519KeyPair};
use futures_util::{FutureExt, future::MaybeDone};
use pagefork_platform::{Listener, Network, Stream};
use pagefork_types::{Result, ensure, error};
use rustls::{
    ClientConfig, RootCertStore, ServerConfig,
    pki_types::{PrivatePkcs8KeyDer, ServerName},
    server::WebPkiClientVerifier,
};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_rustls::{Accept, TlsAcceptor, TlsConnector};

const CERTIFICATE_NAME: &str = "node.pagefork.invalid";
const MIN_SECRET_BYTES: usize = 32;

/// The secret that every node of a cluster holds. All other keys derive from it.
#[derive(Clone)]
pub struct JoinSecret(hmac::Key);

impl JoinSecret {
    /// Ignores surrounding white space and a byte order mark.
    pub fn parse(text: &str) -> Result<Self> {
        let text = text.trim_start_matches('\u{feff}').trim();
        ensure!(
            text.len() >= MIN_SECRET_BYTES,
            InvalidArgument,
            "the join secret has {} characters, expected at least {MIN_SECRET_BYTES}",
            text.len()
        );
        Ok(Self(hmac::Key::new(hmac::HMAC_SHA256, text.as_bytes())))
    }

    /// Returns a key that is independent of the key for any other `purpose`.
    pub fn derive_key(&self, purpose: &str) -> [u8; 32] {
        hmac::sign(&self.0, purpose.as_bytes()).as_ref().try_into().expect("SHA-256 has 32 bytes")
    }
}

/// Wraps another network in TLS 1.3, and admits only peers that hold the same join secret.
pub struct TlsNetwork {
    transport: Arc<dyn Network>,
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

impl TlsNetwork {
    pub fn new(transport: Arc<dyn Network>, secret: &JoinSecret) -> Result<Self> {
        let (client_config, server_config) = create_configs(secret)
            .map_err(|cause| error!(Internal, "cannot set up TLS: {cause}"))?;
        let connector = Arc::new(client_config).into();
        Ok(Self { transport, connector, acceptor: Arc::new(server_config).into() })
    }
}

fn create_configs(
    secret: &JoinSecret,
) -> Result<(ClientConfig, ServerConfig), Box<dyn std::error::Error>> {
    let key_document =
        Ed25519KeyPair::from_seed_unchecked(&secret.derive_key("node TLS key"))?.to_pkcs8v1()?;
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
    let client_config = ClientConfig::builder_with_provider(provider.clone())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_client_auth_cert(vec![certificate.clone()], key.clone_key().into())?;
    let server_config = ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_client_cert_verifier(client_verifier)
        .with_single_cert(vec![certificate], key.into())?;
    Ok((client_config, server_config))
}

#[async_trait]
impl Network for TlsNetwork {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        let server_name =
            ServerName::try_from(CERTIFICATE_NAME).expect("the name is a valid DNS name");
        let stream = self.transport.connect(address).await?;
        match self.connector.connect(server_name, stream).await {
            Ok(stream) => Ok(Box::new(stream)),
            Err(cause) => Err(io::Error::other(format!(
                "TLS handshake failed; the peer must be a node with the same join secret: {cause}"
            ))),
        }
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        let transport = self.transport.listen(address).await?;
        Ok(Box::new(TlsListener { transport, acceptor: self.acceptor.clone() }))
    }
}

struct TlsListener {
    transport: Box<dyn Listener>,
    acceptor: TlsAcceptor,
}

#[async_trait]
impl Listener for TlsListener {
    async fn accept(&self) -> io::Result<Box<dyn Stream>> {
        let handshake = self.acceptor.accept(self.transport.accept().await?);
        Ok(Box::new(AcceptedStream(MaybeDone::Future(handshake))))
    }

    fn get_address(&self) -> io::Result<String> {
        self.transport.get_address()
    }
}

/// Performs the handshake on first use, so that a slow peer does not delay the listener.
struct AcceptedStream(MaybeDone<Accept<Box<dyn Stream>>>);

impl AcceptedStream {
    fn poll_stream(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<io::Result<Pin<&mut impl Stream>>> {
        ready!(self.0.poll_unpin(context));
        let result = Pin::new(&mut self.0).output_mut().expect("the handshake has completed");
        Poll::Ready(
            result.as_mut().map(Pin::new).map_err(|cause| io::Error::other(cause.to_string())),
        )
    }
}

impl AsyncRead for AcceptedStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        ready!(self.get_mut().poll_stream(context))?.poll_read(context, buffer)
    }
}

impl AsyncWrite for AcceptedStream {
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
        let secret = JoinSecret::parse(&"a".repeat(MIN_SECRET_BYTES)).unwrap();
        let (mut client_config, mut server_config) = create_configs(&secret).unwrap();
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

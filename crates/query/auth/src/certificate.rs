//! The certificate that a query node presents to clients, on every public port.
//!
//! Invariant: the certificate in use always matches its key. A renewal that has replaced only one of
//! the two files, or has written only part of one, leaves the previous pair in use.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::{Arc, Weak},
    thread,
    time::Duration,
};

use aws_lc_rs::digest;
use pagefork_types::{Result, ensure, error};
use parking_lot::RwLock;
use rustls::{
    ServerConfig,
    crypto::aws_lc_rs::default_provider,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    server::{ClientHello, ResolvesServerCert},
    sign::CertifiedKey,
};
use tokio_rustls::TlsAcceptor;
use x509_cert::{
    Certificate,
    der::{Decode, oid::db::rfc5912},
};

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

/// A certificate chain and its private key, which follow their PEM files. Clones share them.
#[derive(Clone, Debug)]
pub struct PublicCertificate(Arc<CertificateFiles>);

#[derive(Debug)]
struct CertificateFiles {
    chain_path: PathBuf,
    key_path: PathBuf,
    certified_key: RwLock<Arc<CertifiedKey>>,
}

impl PublicCertificate {
    /// Reads the files now, and again every second until the last clone and acceptor are dropped.
    /// Both paths may name one file.
    pub fn open(chain_path: &Path, key_path: &Path) -> Result<Self> {
        let files = Arc::new(CertificateFiles {
            chain_path: chain_path.to_owned(),
            key_path: key_path.to_owned(),
            certified_key: RwLock::new(read_certified_key(chain_path, key_path)?.into()),
        });
        let weak_files = Arc::downgrade(&files);
        thread::spawn(move || reload_files(&weak_files));
        Ok(Self(files))
    }

    /// Returns the `tls-server-end-point` channel binding of RFC 5929. It is undefined if the
    /// certificate's signature algorithm names no hash function.
    pub fn get_channel_binding(&self) -> Option<Vec<u8>> {
        let key = self.0.certified_key.read().clone();
        let bytes = key.cert.first()?;
        let algorithm = match Certificate::from_der(bytes).ok()?.signature_algorithm.oid {
            rfc5912::SHA_1_WITH_RSA_ENCRYPTION
            | rfc5912::SHA_256_WITH_RSA_ENCRYPTION
            | rfc5912::ECDSA_WITH_SHA_256 => &digest::SHA256,
            rfc5912::SHA_384_WITH_RSA_ENCRYPTION | rfc5912::ECDSA_WITH_SHA_384 => &digest::SHA384,
            rfc5912::SHA_512_WITH_RSA_ENCRYPTION | rfc5912::ECDSA_WITH_SHA_512 => &digest::SHA512,
            _ => return None,
        };
        Some(digest::digest(algorithm, bytes).as_ref().to_vec())
    }

    /// Returns an acceptor of TLS 1.2 and 1.3 for ALPN `protocols` such as `http/1.1`.
    pub fn create_acceptor(&self, protocols: &[&str]) -> TlsAcceptor {
        let mut config = ServerConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()
            .expect("the default provider supports the default versions")
            .with_no_client_auth()
            .with_cert_resolver(self.0.clone());
        config.alpn_protocols = protocols.iter().map(|&protocol| protocol.into()).collect();
        Arc::new(config).into()
    }
}

impl ResolvesServerCert for CertificateFiles {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.certified_key.read().clone())
    }
}

fn reload_files(files: &Weak<CertificateFiles>) {
    let mut last_error = None;
    while let Some(files) = files.upgrade() {
        thread::sleep(RELOAD_INTERVAL);
        let result = read_certified_key(&files.chain_path, &files.key_path);
        match &result {
            Ok(new_key) if new_key.cert != files.certified_key.read().cert => {
                *files.certified_key.write() = new_key.clone().into();
                tracing::info!(path = %files.chain_path.display(), "loaded a new TLS certificate");
            }
            Err(error) if last_error.as_ref() != Some(error) => {
                tracing::warn!(%error, "keeping the previous TLS certificate");
            }
            _ => {}
        }
        last_error = result.err();
    }
}

/// Omits the PEM parser's errors, which quote a line of the file.
fn read_certified_key(chain_path: &Path, key_path: &Path) -> Result<CertifiedKey> {
    let chain = CertificateDer::pem_slice_iter(read_text(chain_path)?.as_bytes())
        .collect::<Result<Vec<_>, _>>()
        .unwrap_or_default();
    ensure!(!chain.is_empty(), InvalidArgument, "{chain_path:?} is not a PEM certificate chain");
    let key = PrivateKeyDer::from_pem_slice(read_text(key_path)?.as_bytes()).map_err(|_| {
        error!(InvalidArgument, "{key_path:?} is not a PEM private key without a passphrase")
    })?;
    CertifiedKey::from_der(chain, key, &default_provider()).map_err(|cause| {
        error!(
            InvalidArgument,
            "cannot use key {key_path:?} with the first certificate in {chain_path:?}: {cause}"
        )
    })
}

fn read_text(path: &Path) -> Result<String> {
    let bytes =
        fs::read(path).map_err(|cause| error!(InvalidArgument, "cannot read {path:?}: {cause}"))?;
    Ok(String::from_utf8_lossy(&bytes).replace('\u{feff}', ""))
}

//! The options of `up` and `node` that secure a query node's public ports.

use std::{net::SocketAddr, path::PathBuf};

use anyhow::{Context, Result, ensure};
use pagefork_auth::PublicCertificate;

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "TLS for clients")]
pub struct TlsOptions {
    /// Serve clients over TLS with this PEM certificate chain. A renewed file is picked up.
    #[arg(long = "tls-cert", value_name = "FILE", requires = "key_file")]
    certificate_file: Option<PathBuf>,
    /// The certificate's PEM private key.
    #[arg(long = "tls-key", value_name = "FILE", requires = "certificate_file")]
    key_file: Option<PathBuf>,
    /// Serve clients without TLS on an address other than loopback, as behind a TLS proxy.
    #[arg(long, conflicts_with = "certificate_file")]
    allow_plaintext: bool,
}

impl TlsOptions {
    pub fn is_enabled(&self) -> bool {
        self.certificate_file.is_some()
    }

    pub fn open_certificate(&self) -> Result<Option<PublicCertificate>> {
        let paths = self.certificate_file.as_ref().zip(self.key_file.as_ref());
        Ok(paths.map(|(chain, key)| PublicCertificate::open(chain, key)).transpose()?)
    }

    /// Fails if a public listener on `address` would let tokens cross a network unencrypted.
    pub async fn check_listen_address(&self, address: &str) -> Result<()> {
        let mut addresses = tokio::net::lookup_host(address)
            .await
            .with_context(|| format!("invalid listen address {address:?}, expected HOST:PORT"))?;
        let is_loopback = |address: SocketAddr| address.ip().to_canonical().is_loopback();
        ensure!(
            self.is_enabled() || self.allow_plaintext || addresses.all(is_loopback),
            "{address} is not a loopback address, so tokens and data would cross the network \
             unencrypted; pass --tls-cert and --tls-key, or --allow-plaintext behind a TLS proxy or \
             on a trusted network"
        );
        Ok(())
    }

    /// Returns these options as arguments of `pagefork node`, for any working directory.
    pub fn format_arguments(&self) -> Result<Vec<String>> {
        let mut arguments =
            Vec::from_iter(self.allow_plaintext.then(|| "--allow-plaintext".into()));
        for (option, path) in
            [("--tls-cert", &self.certificate_file), ("--tls-key", &self.key_file)]
        {
            let Some(path) = path.as_ref().map(std::path::absolute).transpose()? else { continue };
            let path =
                path.to_str().with_context(|| format!("path {path:?} is not valid UTF-8"))?;
            arguments.extend([option.to_owned(), path.to_owned()]);
        }
        Ok(arguments)
    }
}

//! Proves which node, of which founding of the cluster, has answered a connection.
//!
//! Each side first sends `"PAGEFORK", protocol_version: u32, length: u16`, little-endian, and an encoded
//! [`Handshake`] of `length` bytes. Neither sends or reads a frame unless both handshakes match.
//!
//! Invariant: a response comes from the node that advertises the request's address, whatever DNS, a
//! proxy or a relay has done with the connection.

use pagefork_platform::Stream;
use pagefork_protocol::PROTOCOL_VERSION;
use pagefork_types::{BootstrapId, Result, codec, ensure, error};
use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    sync::watch,
};

const MAGIC: &[u8; 8] = b"PAGEFORK";

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Handshake {
    /// The address that the server advertises, or that the client expects it to advertise.
    pub server_address: String,
    /// The sender's own.
    pub bootstrap_id: BootstrapId,
    /// See [`crate::Router::accept_upgrading_peers`]. False for a client.
    pub accepts_upgrading_peers: bool,
}

impl Handshake {
    pub fn encode_with_header(&self) -> Result<Vec<u8>> {
        let body = codec::encode(self);
        let length = u16::try_from(body.len()).map_err(|_| {
            error!(InvalidArgument, "the handshake has {} bytes, limit {}", body.len(), u16::MAX)
        })?;
        Ok([&MAGIC[..], &PROTOCOL_VERSION.to_le_bytes(), &length.to_le_bytes(), &body].concat())
    }

    /// Sends this handshake, and returns the peer's.
    pub async fn exchange_with_peer(&self, stream: &mut Box<dyn Stream>) -> Result<Self> {
        stream.write_all(&self.encode_with_header()?).await?;
        stream.flush().await?;
        let mut magic = [0; MAGIC.len()];
        stream.read_exact(&mut magic).await?;
        ensure!(
            magic == *MAGIC,
            InvalidArgument,
            "the peer does not speak the Pagefork node protocol"
        );
        let version = stream.read_u32_le().await?;
        ensure!(
            version == PROTOCOL_VERSION,
            InvalidArgument,
            "the peer has protocol version {version}, expected {PROTOCOL_VERSION}"
        );
        let mut body = vec![0; stream.read_u16_le().await?.into()];
        stream.read_exact(&mut body).await?;
        codec::decode(&body)
    }

    /// Fails once this node's bootstrap ID advances to one that excludes `peer`. That is every peer
    /// that has not presented the same ID, except that an upgrade keeps the connections to a controller, and
    /// those of peers without an ID. Otherwise it never returns.
    pub async fn detect_unverified_peer(
        &self,
        peer: &Self,
        mut bootstrap_ids: watch::Receiver<BootstrapId>,
    ) -> Result<()> {
        let mut was_unknown = self.bootstrap_id == BootstrapId::Unknown;
        while !self.bootstrap_id.is_final() && bootstrap_ids.changed().await.is_ok() {
            let bootstrap_id = *bootstrap_ids.borrow_and_update();
            let is_verified = match std::mem::take(&mut was_unknown) {
                true => peer.bootstrap_id == bootstrap_id,
                false if peer.bootstrap_id == BootstrapId::Legacy => {
                    self.accepts_upgrading_peers || peer.accepts_upgrading_peers
                }
                false => peer.bootstrap_id.is_compatible_with(bootstrap_id),
            };
            ensure!(
                is_verified,
                Unavailable,
                "the connection predates this node's bootstrap_id={bootstrap_id}"
            );
        }
        std::future::pending().await
    }
}

pub(crate) fn check_handshakes(client: &Handshake, server: &Handshake) -> Result<()> {
    ensure!(
        client.server_address == server.server_address,
        Unavailable,
        "the connection to {} reached the node that advertises {}",
        client.server_address,
        server.server_address
    );
    ensure!(
        client.bootstrap_id.is_compatible_with(server.bootstrap_id),
        Unavailable,
        "node {} has bootstrap_id={} and its caller has bootstrap_id={}, so their data directories \
         belong to different clusters with the same join secret",
        server.server_address,
        server.bootstrap_id,
        client.bootstrap_id
    );
    // A `Legacy` node cannot tell its cluster's ID from that of another upgraded cluster.
    let is_upgrading = matches!(
        (client.bootstrap_id, server.bootstrap_id),
        (BootstrapId::Legacy, BootstrapId::Upgraded(_))
            | (BootstrapId::Upgraded(_), BootstrapId::Legacy)
    );
    ensure!(
        !is_upgrading || server.accepts_upgrading_peers,
        Unavailable,
        "node {} has bootstrap_id={} and its caller has bootstrap_id={}; the legacy node must first \
         receive its ID from the controller",
        server.server_address,
        server.bootstrap_id,
        client.bootstrap_id
    );
    Ok(())
}

//! The founding ID of a running node, which its connections present in their handshakes.

use std::{io, sync::Arc};

use async_trait::async_trait;
use pagefork_platform::{Listener, Network, Stream};
use pagefork_types::{FoundingId, Result, ensure};
use tokio::sync::watch;

/// Clones share the ID. It changes only until it is final.
#[derive(Clone)]
pub struct SharedFoundingId(watch::Sender<FoundingId>);

impl SharedFoundingId {
    pub fn new(founding_id: FoundingId) -> Self {
        Self(watch::Sender::new(founding_id))
    }

    pub fn get_id(&self) -> FoundingId {
        *self.0.borrow()
    }

    /// Adopts the ID of a cluster map, unless the node knows a more precise one. Fails if the map belongs
    /// to another cluster.
    pub fn adopt_id(&self, map_id: FoundingId) -> Result<()> {
        self.0.send_if_modified(|own_id| {
            let can_advance = own_id.can_advance_to(map_id);
            if can_advance {
                *own_id = map_id;
            }
            can_advance
        });
        let own_id = self.get_id();
        ensure!(
            own_id.is_compatible_with(map_id),
            InvalidArgument,
            "the cluster map has founding_id={map_id}, but this node has founding_id={own_id}"
        );
        Ok(())
    }

    /// Returns `network` with this ID, for every RPC client and server of the node.
    pub fn attach_to_network(&self, network: Arc<dyn Network>) -> Arc<dyn Network> {
        Arc::new(MemberNetwork { network, founding_id: self.clone() })
    }
}

struct MemberNetwork {
    network: Arc<dyn Network>,
    founding_id: SharedFoundingId,
}

#[async_trait]
impl Network for MemberNetwork {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        self.network.connect(address).await
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        self.network.listen(address).await
    }

    fn subscribe_to_founding_id(&self) -> watch::Receiver<FoundingId> {
        self.founding_id.0.subscribe()
    }
}

//! Reaches a node through another node, when the direct link is cut.
//!
//! The relay copies the bytes of a whole connection, so every request can be relayed, and keeps its
//! order and its errors.

use std::{io, sync::Arc, time::Duration};

use async_trait::async_trait;
use futures_util::{StreamExt, future::BoxFuture, stream::FuturesUnordered};
use pagefork_platform::{Listener, Network, Stream};
use pagefork_protocol::cluster::Ping;
use pagefork_rpc::{RELAY_HEADER_PREFIX, RpcClient, format_relayed_address};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, BufReader},
    sync::Mutex,
    time,
};

const MAX_HEADER_BYTES: u64 = 512;
const SETUP_TIMEOUT: Duration = Duration::from_secs(10);
const PING_TIMEOUT: Duration = Duration::from_millis(200);
const COPY_BUFFER_BYTES: usize = 64 * 1024;

pub(crate) async fn is_reachable(rpc: &RpcClient, address: &str) -> bool {
    rpc.call(address, &Ping, PING_TIMEOUT).await.is_ok()
}

/// Returns `target` if it responds directly, or else its address through `relay` if it responds there.
pub(crate) async fn find_responding_address(
    rpc: &RpcClient,
    target: Arc<str>,
    relay: Arc<str>,
) -> Option<Arc<str>> {
    if is_reachable(rpc, &target).await {
        return Some(target);
    }
    let address = format_relayed_address(&target, &relay);
    is_reachable(rpc, &address).await.then(|| address.into())
}

type PendingStream = BoxFuture<'static, io::Result<Option<Box<dyn Stream>>>>;

/// Relays the connections that ask for it, and returns the others.
pub struct RelayListener {
    listener: Box<dyn Listener>,
    network: Arc<dyn Network>,
    pending_streams: Mutex<FuturesUnordered<PendingStream>>,
}

impl RelayListener {
    pub fn new(listener: Box<dyn Listener>, network: Arc<dyn Network>) -> Self {
        Self { listener, network, pending_streams: Mutex::default() }
    }
}

#[async_trait]
impl Listener for RelayListener {
    async fn accept(&self) -> io::Result<Box<dyn Stream>> {
        let mut pending_streams = self.pending_streams.lock().await;
        loop {
            tokio::select! {
                biased;
                Some(result) = pending_streams.next() => match result {
                    Ok(Some(stream)) => return Ok(stream),
                    Ok(None) => {}
                    Err(error) => tracing::info!(%error, "refused a connection"),
                },
                stream = self.listener.accept() => {
                    let dispatch = dispatch_stream(stream?, self.network.clone());
                    let dispatch = time::timeout(SETUP_TIMEOUT, dispatch);
                    pending_streams.push(Box::pin(async { dispatch.await? }));
                }
            }
        }
    }

    fn get_address(&self) -> io::Result<String> {
        self.listener.get_address()
    }
}

/// Returns `stream` unread, or starts to relay it.
async fn dispatch_stream(
    stream: Box<dyn Stream>,
    network: Arc<dyn Network>,
) -> io::Result<Option<Box<dyn Stream>>> {
    // Every read bypasses an empty buffer of this size.
    let mut stream = BufReader::with_capacity(RELAY_HEADER_PREFIX.len(), stream);
    if stream.fill_buf().await? != RELAY_HEADER_PREFIX.as_bytes() {
        return Ok(Some(Box::new(stream)));
    }
    let mut header = String::new();
    (&mut stream).take(MAX_HEADER_BYTES).read_line(&mut header).await?;
    let address = header[RELAY_HEADER_PREFIX.len()..].strip_suffix('\n');
    let address = address.ok_or_else(|| io::Error::other("the relay header is incomplete"))?;
    let mut target = network.connect(address).await?;
    tokio::spawn(async move {
        let size = COPY_BUFFER_BYTES;
        let result = tokio::io::copy_bidirectional_with_sizes(&mut stream, &mut target, size, size);
        let result = result.await;
        tracing::debug!(?result, "closed a relayed connection");
    });
    Ok(None)
}

#[cfg(test)]
mod tests {
    use pagefork_platform::TcpNetwork;
    use pagefork_protocol::define_request;
    use pagefork_rpc::{JoinSecret, Router, TlsNetwork};
    use pagefork_types::ErrorCode;
    use serde::{Deserialize, Serialize};

    use super::*;

    #[derive(Serialize, Deserialize)]
    struct AppendName(String);
    define_request!(1, AppendName => String);

    async fn start_server(network: &Arc<dyn Network>, name: &'static str) -> String {
        let listener = network.listen("127.0.0.1:0").await.unwrap();
        let listener = RelayListener::new(listener, network.clone());
        let (address, mut router) = (listener.get_address().unwrap(), Router::default());
        router.add_route(name, async |name: &'static str, AppendName(text)| Ok(text + name));
        tokio::spawn(router.serve(Box::new(listener)));
        address
    }

    #[tokio::test]
    async fn relay_small_and_large_requests_over_tls() {
        let secret = JoinSecret::parse(&"ab".repeat(32)).unwrap();
        let network: Arc<dyn Network> =
            Arc::new(TlsNetwork::new(Arc::new(TcpNetwork), &secret).unwrap());
        let relay = start_server(&network, "relay").await;
        let target = start_server(&network, "target").await;
        let _silent_stream = TcpNetwork.connect(&relay).await.unwrap();
        let rpc = RpcClient::new(network);
        for length in [0, 3 << 20] {
            let request = AppendName("x".repeat(length));
            for (address, name) in [(&relay, "relay"), (&format!("{target} via {relay}"), "target")]
            {
                let response = rpc.send_request(address, &request).await.unwrap();
                assert_eq!(response[length..], *name);
            }
        }
        let error = rpc.send_request(&format!("no-port via {relay}"), &Ping).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::Unavailable);
    }
}

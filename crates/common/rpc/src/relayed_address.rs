//! Addresses of the form `target via relay`, where `relay` may be a relayed address itself.
//!
//! A relayed connection starts with one header per relay: `>`, the next node's address and a newline.

use std::io;

use pagefork_platform::{Network, Stream};
use tokio::io::AsyncWriteExt;

const ADDRESS_SEPARATOR: &str = " via ";
pub const RELAY_HEADER_PREFIX: &str = ">";

pub fn format_relayed_address(target: &str, relay: &str) -> String {
    format!("{target}{ADDRESS_SEPARATOR}{relay}")
}

/// Returns the target and the relay of a relayed address.
pub fn split_relayed_address(address: &str) -> Option<(&str, &str)> {
    address.split_once(ADDRESS_SEPARATOR)
}

/// Connects to a direct or relayed `address`.
pub(crate) async fn open_stream(
    network: &dyn Network,
    address: &str,
) -> io::Result<Box<dyn Stream>> {
    let Some((target, relay)) = split_relayed_address(address) else {
        return network.connect(address).await;
    };
    let mut stream = Box::pin(open_stream(network, relay)).await?;
    stream.write_all(format!("{RELAY_HEADER_PREFIX}{target}\n").as_bytes()).await?;
    Ok(stream)
}

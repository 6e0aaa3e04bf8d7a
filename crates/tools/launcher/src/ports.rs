//! Reserves TCP ports for the nodes, also while a node is down.
//!
//! A reservation is a socket that is bound with `SO_REUSEADDR` and does not listen. A node, which also
//! sets that option, can listen on the port. The kernel does not assign it to any other socket, and
//! another launcher's search skips it, because the search binds without the option.

use std::{
    io,
    net::{IpAddr, SocketAddr},
    ops::Range,
};

use anyhow::{Context, Result};
use tokio::net::TcpSocket;

/// Below Linux's ephemeral range, so that no outgoing connection takes the port of a stopped cluster.
const PORT_RANGE: Range<u16> = 10_000..32_768;
const MAX_SEARCH_ATTEMPTS: usize = 1000;

#[derive(Default)]
pub struct PortReservations {
    sockets: Vec<TcpSocket>,
}

impl PortReservations {
    /// Reserves a given port. Succeeds while connections of an earlier run are in `TIME_WAIT`.
    pub fn reserve_address(&mut self, address: SocketAddr) -> Result<()> {
        self.bind_socket(address, true).with_context(|| format!("cannot listen on {address}"))
    }

    pub fn reserve_free_port(&mut self, host: IpAddr) -> Result<u16> {
        for _ in 0..MAX_SEARCH_ATTEMPTS {
            let port = rand::random_range(PORT_RANGE);
            match self.bind_socket(SocketAddr::new(host, port), false) {
                Err(error) if error.kind() == io::ErrorKind::AddrInUse => {}
                result => {
                    return result
                        .map(|()| port)
                        .with_context(|| format!("cannot listen on {host}"));
                }
            }
        }
        anyhow::bail!("found no free port of {host} in {PORT_RANGE:?}")
    }

    fn bind_socket(&mut self, address: SocketAddr, reuse_address: bool) -> io::Result<()> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(reuse_address)?;
        socket.bind(address)?;
        socket.set_reuseaddr(true)?;
        self.sockets.push(socket);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use pagefork_platform::TcpNetwork;

    use super::*;

    #[tokio::test]
    async fn admit_a_node_and_exclude_another_launcher() {
        let mut reservations = PortReservations::default();
        let host = Ipv4Addr::LOCALHOST.into();
        let address = SocketAddr::new(host, reservations.reserve_free_port(host).unwrap());
        for _ in 0..2 {
            let error = PortReservations::default().bind_socket(address, false).unwrap_err();
            assert_eq!(error.kind(), io::ErrorKind::AddrInUse);
            let _listener = TcpNetwork::bind_listener(&address.to_string()).await.unwrap();
            assert!(PortReservations::default().reserve_address(address).is_err());
        }
    }
}

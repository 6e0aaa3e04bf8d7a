//! A server with a backlog of connections.

use std::time::Duration;

use pagefork_platform::Listener;
use pagefork_rpc::HandshakeQueue;
use pagefork_simulated_platform::run_simulation;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time,
};

#[test]
fn serve_the_newest_connections_of_a_backlog_and_close_the_outdated_ones() {
    const CONNECTION_COUNT: u16 = 300;
    run_simulation(1, async |simulation| {
        let network = simulation.add_host("server").start_process().network;
        let queue = HandshakeQueue::new(network.listen("server:1").await.unwrap());
        let mut clients = Vec::new();
        for index in 0..CONNECTION_COUNT {
            let mut client = network.connect("server:1").await.unwrap();
            client.write_u16(index).await.unwrap();
            clients.push(client);
        }
        for index in (CONNECTION_COUNT - 20..CONNECTION_COUNT).rev() {
            assert_eq!(queue.accept().await.unwrap().read_u16().await.unwrap(), index);
        }
        time::sleep(Duration::from_secs(3)).await;
        assert!(time::timeout(Duration::from_secs(1), queue.accept()).await.is_err());
        assert!(clients[0].read_u8().await.is_err());
    });
}

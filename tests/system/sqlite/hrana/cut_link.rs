//! Cuts the link from one query node to the one that holds a stream.

#[path = "../../shared/process_sockets.rs"]
mod process_sockets;

use pagefork_test_support::{TEST_TIMEOUT, wait_until};
use serde_json::json;
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
};

use crate::hrana::fixture::*;

/// Forwards connections to `target`, and closes those of process `refused_pid`.
async fn run_proxy(listener: TcpListener, target: String, refused_pid: u32) {
    while let Ok((mut client, source)) = listener.accept().await {
        let target = target.clone();
        tokio::spawn(async move {
            if !process_sockets::has_connection(refused_pid, source, client.local_addr()?) {
                let mut server = TcpStream::connect(&target).await?;
                client.set_nodelay(true).and(server.set_nodelay(true))?;
                copy_bidirectional(&mut client, &mut server).await?;
            }
            std::io::Result::Ok(())
        });
    }
}

#[tokio::test]
async fn commit_through_a_query_node_that_cannot_connect_to_the_owner_of_the_stream() {
    let fixture = Fixture::start().await;
    let (cluster, owner_id) = (&fixture.cluster, fixture.get_query_node_id(0));
    cluster.kill_node(owner_id).await;
    let address = cluster.get_node(owner_id).address;
    let target = address.replace("127.0.0.1", "127.0.0.2");
    cluster.add_node_option(owner_id, &format!("--advertise={address}"));
    cluster.add_node_option(owner_id, &format!("--listen={target}"));
    let listener = TcpListener::bind(&address).await.unwrap();
    tokio::spawn(run_proxy(listener, target, cluster.get_node(fixture.get_query_node_id(1)).pid));
    cluster.start_node(owner_id).await.unwrap();
    cluster.wait_until_serving().await.unwrap();

    let [owner_client, other_client] = &fixture.clients;
    // On a loaded machine, the pings of one route search can time out.
    let commit_transaction = async || {
        let mut stream = HttpStream::new(MAIN_PATH);
        let sql = "BEGIN IMMEDIATE; INSERT INTO items (name) VALUES ('a');";
        let script = json!({"type": "sequence", "sql": sql});
        stream.run_pipeline(owner_client, &[script]).await[0]["type"] == "ok"
            && stream.execute_sql(other_client, "COMMIT").await["type"] == "ok"
    };
    wait_until(commit_transaction, TEST_TIMEOUT).await;
    assert_eq!(fixture.query_rows("SELECT name FROM items").await, json!([["a"]]));
}

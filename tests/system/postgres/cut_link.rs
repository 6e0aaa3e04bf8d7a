//! Cuts the link between a branch's owner and another node.

#[path = "../shared/process_sockets.rs"]
mod process_sockets;

use std::{pin::pin, time::Duration};

use bytes::Bytes;
use futures_util::{SinkExt, TryStreamExt, future::join_all};
use pagefork_test_support::{NodeRole, TEST_TIMEOUT, wait_until};
use tokio::{
    io::{self, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, copy_bidirectional},
    net::{TcpListener, TcpStream},
    sync::watch,
    task::{JoinSet, block_in_place},
    time,
};
use tokio_postgres::NoTls;

use crate::fixture::*;

/// Forwards connections to `target`. Those of process `pid` become silent while `cut_target` names it.
async fn run_proxy(
    listener: TcpListener,
    target: String,
    pid: u32,
    cut_target: watch::Receiver<String>,
) {
    let mut connections = JoinSet::new();
    while let Ok((mut client, source)) = listener.accept().await {
        let (target, mut cut_target) = (target.clone(), cut_target.clone());
        connections.spawn(async move {
            let (address, mut server) = (client.local_addr()?, TcpStream::connect(&target).await?);
            client.set_nodelay(true).and(server.set_nodelay(true))?;
            let is_cut = async {
                cut_target.wait_for(|it| *it == target).await.is_ok()
                    && block_in_place(|| process_sockets::has_connection(pid, source, address))
            };
            tokio::select! {
                biased;
                true = is_cut => drop(cut_target.wait_for(|it| *it != target).await),
                result = copy_bidirectional(&mut client, &mut server) => result.map(drop)?,
            }
            std::io::Result::Ok(())
        });
    }
}

/// Listens on a stopped node's address. Also returns the address on which the node listens after its next start.
async fn bind_node_address(fixture: &Fixture, node_id: u32) -> (TcpListener, String) {
    let address = fixture.cluster.get_node(node_id).address;
    let target = address.replace("127.0.0.1", "127.0.0.2");
    fixture.cluster.add_node_option(node_id, &format!("--advertise={address}"));
    fixture.cluster.add_node_option(node_id, &format!("--listen={target}"));
    (TcpListener::bind(&address).await.unwrap(), target)
}

/// Restarts the nodes of `role`, except the first query node, behind proxies.
/// Returns `cut_target`, the proxies, and each node's target.
async fn start_proxies(
    fixture: &Fixture,
    role: NodeRole,
) -> (watch::Sender<String>, JoinSet<()>, Vec<(u32, String)>) {
    let cluster = &fixture.cluster;
    let owner_pid = cluster.get_node(fixture.get_node_id(0)).pid;
    let (cut_target, mut proxies) = (watch::Sender::new(String::new()), JoinSet::new());
    let (mut node_ids, mut targets) = (cluster.list_node_ids(role), Vec::new());
    node_ids.retain(|&node_id| node_id != fixture.get_node_id(0));
    cluster.kill_nodes(&node_ids).await;
    for node_id in node_ids {
        let (listener, target) = bind_node_address(fixture, node_id).await;
        proxies.spawn(run_proxy(listener, target.clone(), owner_pid, cut_target.subscribe()));
        cluster.start_node(node_id).await.unwrap();
        targets.push((node_id, target));
    }
    cluster.wait_until_serving().await.unwrap();
    (cut_target, proxies, targets)
}

pub async fn commit_while_the_owner_cannot_reach_the_log(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let (cut_target, _proxies, targets) = start_proxies(&fixture, NodeRole::Log).await;
    let owner_session = fixture.connect(0, "main").await;
    run_query(&owner_session, "CREATE TABLE items AS SELECT 1 AS id").await;
    cut_target.send_replace(targets[0].1.clone());
    // No single login outlasts the owner's lease.
    let admin = fixture.cluster.create_client(1, &fixture.cluster.get_description().admin_token);
    let has_taken_over = async || {
        let url = fixture.format_url(1, "main");
        let _ = time::timeout(Duration::from_secs(2), connect_url(&url, &fixture.token)).await;
        admin.get_metrics().await.unwrap().contains("pagefork_postgres_instances 1")
    };
    wait_until(has_taken_over, TEST_TIMEOUT).await;
    let sql = "INSERT INTO items VALUES (2); SELECT count(*) FROM items";
    assert_eq!(run_query(&fixture.connect(1, "main").await, sql).await, "2");
    Ok(())
}

/// Each log node is cut off in turn, so one of the rounds concerns the leader.
pub async fn commit_while_the_owner_cannot_reach_a_log_node(major_version: u8) -> TestResult {
    let fixture = Fixture::start_with_log_nodes(major_version, &[], 3).await?;
    let (cut_target, _proxies, targets) = start_proxies(&fixture, NodeRole::Log).await;
    run_query(&fixture.connect(0, "main").await, "CREATE TABLE items (id integer)").await;
    for (node_id, target) in targets {
        cut_target.send_replace(target);
        let insert_row = async |node_index| {
            let session = fixture.connect(node_index, "main").await;
            run_query(&session, "INSERT INTO items VALUES (1)").await
        };
        join_all([0, 1].map(insert_row)).await;
        let problems = fixture.admin.get_cluster_status().await.unwrap().problems.join("\n");
        assert_contains(&problems, &format!("cannot reach node {node_id}"));
    }
    assert_eq!(
        run_query(&fixture.connect(1, "main").await, "SELECT count(*) FROM items").await,
        "6"
    );
    Ok(())
}

/// Creates `dev`. The second node writes its table, so the first has not cached it.
async fn create_uncached_fork(fixture: &Fixture) {
    fixture.fork_branch("main", "parent", None).await;
    let sql = "CREATE TABLE items AS SELECT generate_series(1, 100000); COMMIT; CHECKPOINT";
    let sql = format!("{sql}; {}", crate::recovery::PERSIST_FILES);
    run_query(&fixture.connect(1, "parent").await, &sql).await;
    fixture.fork_branch("parent", "dev", None).await;
}

/// Each change of the owner moves the head.
pub async fn take_no_ownership_while_storage_is_unreachable(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let (cut_target, _proxies, targets) = start_proxies(&fixture, NodeRole::Storage).await;
    create_uncached_fork(&fixture).await;
    cut_target.send_replace(targets[0].1.clone());
    let get_head_lsn = async || fixture.admin.get_branch(TENANT, "dev").await.unwrap().head_lsn;
    wait_until(async || fixture.admin.check_health().await.is_err(), TEST_TIMEOUT).await;
    let expected_lsn = get_head_lsn().await;
    let result = connect_url(&fixture.format_url(0, "dev"), &fixture.token).await;
    assert_contains(&describe_error(result), "no storage node");
    assert_eq!(get_head_lsn().await, expected_lsn);
    cut_target.send_replace(String::new());
    let can_connect =
        async || connect_url(&fixture.format_url(0, "dev"), &fixture.token).await.is_ok();
    wait_until(can_connect, TEST_TIMEOUT).await;
    fixture.admin.check_health().await.unwrap();
    Ok(())
}

pub async fn read_while_the_owner_cannot_reach_storage(major_version: u8) -> TestResult {
    const COUNT_ROWS: &str = "SELECT count(*) FROM items";
    let fixture = Fixture::start(major_version).await?;
    let (cut_target, _proxies, targets) = start_proxies(&fixture, NodeRole::Storage).await;
    create_uncached_fork(&fixture).await;
    let owner_session = fixture.connect(0, "dev").await;
    cut_target.send_replace(targets[0].1.clone());
    let owner_query = tokio::spawn(async move { owner_session.simple_query(COUNT_ROWS).await });
    let is_taken_over = async || {
        fixture.connect(1, "dev").await;
        owner_query.is_finished()
    };
    wait_until(is_taken_over, TEST_TIMEOUT).await;
    assert_eq!(run_query(&fixture.connect(1, "dev").await, COUNT_ROWS).await, "100000");
    Ok(())
}

/// A takeover would end the owner's session.
pub async fn forward_and_cancel_without_a_link_to_the_owner(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let (cut_target, _proxies, targets) = start_proxies(&fixture, NodeRole::Query).await;
    cut_target.send_replace(targets[0].1.clone());
    fixture.fork_branch("main", "dev", None).await;
    let owner_session = fixture.connect(1, "dev").await;
    run_query(&owner_session, "CREATE TABLE items AS SELECT 1 AS id").await;
    let session = fixture.connect(0, "dev").await;
    assert_eq!(run_query(&session, "TABLE items").await, "1");
    let cancel_token = session.cancel_token();
    let query = tokio::spawn(async move { try_query(&session, "SELECT pg_sleep(1000)").await });
    let cancel_query = async || {
        cancel_token.cancel_query(NoTls).await.unwrap();
        query.is_finished()
    };
    wait_until(cancel_query, TEST_TIMEOUT).await;
    assert_contains(&describe_error(query.await.unwrap()), "57014");
    assert_eq!(run_query(&owner_session, "TABLE items").await, "1");
    Ok(())
}

async fn copy_with_delay(
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
) -> io::Result<()> {
    const ONE_WAY_DELAY: Duration = Duration::from_millis(150);
    let mut buffer = Vec::with_capacity(4 << 20);
    while reader.read_buf(&mut buffer).await? > 0 {
        time::sleep(ONE_WAY_DELAY).await;
        writer.write_all(&buffer).await?;
        buffer.clear();
    }
    writer.shutdown().await
}

pub async fn keep_an_owner_that_only_a_slow_relay_reaches(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let (cut_target, mut proxies, targets) = start_proxies(&fixture, NodeRole::Query).await;
    cut_target.send_replace(targets[0].1.clone());
    fixture.fork_branch("main", "dev", None).await;
    let owner_session = fixture.connect(1, "dev").await;
    run_query(&owner_session, "CREATE TABLE items AS SELECT 1 AS id").await;

    let log_node_id = fixture.cluster.list_node_ids(NodeRole::Log)[0];
    fixture.cluster.kill_node(log_node_id).await;
    let (listener, target) = bind_node_address(&fixture, log_node_id).await;
    proxies.spawn(async move {
        let mut connections = JoinSet::new();
        while let Ok((client, _)) = listener.accept().await {
            let Ok(server) = TcpStream::connect(&target).await else { continue };
            let [(client_reader, client_writer), (server_reader, server_writer)] =
                [client, server].map(TcpStream::into_split);
            connections.spawn(copy_with_delay(client_reader, server_writer));
            connections.spawn(copy_with_delay(server_reader, client_writer));
        }
    });
    fixture.cluster.start_node(log_node_id).await.unwrap();
    for session in [&fixture.connect(0, "dev").await, &owner_session] {
        assert_eq!(run_query(session, "TABLE items").await, "1");
    }
    Ok(())
}

pub async fn continue_a_forwarded_session_after_its_link_is_cut(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let (cut_target, _proxies, targets) = start_proxies(&fixture, NodeRole::Query).await;
    fixture.fork_branch("main", "dev", None).await;
    let owner_session = fixture.connect(1, "dev").await;
    let session = fixture.connect(0, "dev").await;
    run_query(&session, "BEGIN; CREATE TABLE items AS SELECT 1 AS id").await;
    cut_target.send_replace(targets[0].1.clone());
    run_query(&session, "INSERT INTO items VALUES (2)").await;
    // This closes the former route's connection.
    cut_target.send_replace(String::new());
    run_query(&session, "SELECT pg_sleep(1); INSERT INTO items VALUES (3); COMMIT").await;
    assert_eq!(run_query(&owner_session, "SELECT array_agg(id) FROM items").await, "{1,2,3}");
    Ok(())
}

pub async fn leave_the_relay_after_a_cut_has_ended(major_version: u8) -> TestResult {
    const RENEWALS_DURATION: Duration = Duration::from_secs(9);
    let fixture = Fixture::start(major_version).await?;
    let (cut_target, _proxies, targets) = start_proxies(&fixture, NodeRole::Query).await;
    cut_target.send_replace(targets[0].1.clone());
    fixture.fork_branch("main", "dev", None).await;
    let _owner_session = fixture.connect(1, "dev").await;
    let session = fixture.connect(0, "dev").await;
    cut_target.send_replace(String::new());
    // Nothing shows a session's route.
    time::sleep(RENEWALS_DURATION).await;
    let log_node_id = fixture.cluster.list_node_ids(NodeRole::Log)[0];
    fixture.cluster.kill_node(log_node_id).await;
    fixture.cluster.start_node(log_node_id).await.unwrap();
    assert_eq!(run_query(&session, "SELECT 1").await, "1");
    Ok(())
}

#[derive(Clone, Copy, PartialEq)]
enum Route {
    Direct,
    Relayed,
}

/// Forwards connections to `target`. Those of process `pid` are the direct route. The bytes on `stalled_route`
/// are delivered when the stall ends.
async fn run_stalling_proxy(
    listener: TcpListener,
    target: String,
    pid: u32,
    stalled_route: watch::Receiver<Option<Route>>,
) {
    let mut connections = JoinSet::new();
    while let Ok((mut client, source)) = listener.accept().await {
        let (target, mut stalled_route) = (target.clone(), stalled_route.clone());
        connections.spawn(async move {
            let (address, mut server) = (client.local_addr()?, TcpStream::connect(&target).await?);
            client.set_nodelay(true).and(server.set_nodelay(true))?;
            let is_direct =
                block_in_place(|| process_sockets::has_connection(pid, source, address));
            let route = Some(if is_direct { Route::Direct } else { Route::Relayed });
            let mut copy = pin!(copy_bidirectional(&mut client, &mut server));
            while stalled_route.wait_for(|it| *it != route).await.is_ok() {
                tokio::select! {
                    biased;
                    Ok(()) = stalled_route.changed() => {}
                    result = &mut copy => return result.map(drop),
                }
            }
            Ok(())
        });
    }
}

pub async fn copy_each_byte_once_while_routes_alternate(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let (owner_id, stalled_route) = (fixture.get_node_id(1), watch::Sender::new(None));
    fixture.cluster.kill_nodes(&[owner_id]).await;
    let (listener, target) = bind_node_address(&fixture, owner_id).await;
    let (pid, mut proxies) = (fixture.cluster.get_node(fixture.get_node_id(0)).pid, JoinSet::new());
    proxies.spawn(run_stalling_proxy(listener, target, pid, stalled_route.subscribe()));
    fixture.cluster.start_node(owner_id).await.unwrap();
    let admin = fixture.cluster.create_client(1, &fixture.cluster.get_description().admin_token);
    wait_until(async || admin.check_health().await.is_ok(), TEST_TIMEOUT).await;
    fixture.fork_branch("main", "dev", None).await;
    let _owner_session = fixture.connect(1, "dev").await;
    let session = fixture.connect(0, "dev").await;
    run_query(&session, "CREATE TABLE items (id integer, body text)").await;
    // These 32 MB exceed the socket buffers, so each stall interrupts a transfer.
    let rows = Bytes::from(String::from_iter((0..4000).map(|id| format!("{id}\t{id:08000}\n"))));
    for _ in 0..2 {
        run_query(&session, "TRUNCATE items").await;
        let mut sink = pin!(session.copy_in("COPY items FROM STDIN").await.unwrap());
        sink.send(rows.slice(..rows.len() / 2)).await.unwrap();
        sink.send(rows.slice(rows.len() / 2..)).await.unwrap();
        stalled_route.send_replace(Some(Route::Direct));
        sink.finish().await.unwrap();

        let sql = "COPY (TABLE items ORDER BY id) TO STDOUT";
        let mut chunks = pin!(session.copy_out(sql).await.unwrap());
        let mut output = chunks.try_next().await.unwrap().unwrap().to_vec();
        stalled_route.send_replace(Some(Route::Relayed));
        while let Some(chunk) = chunks.try_next().await.unwrap() {
            output.extend_from_slice(&chunk);
        }
        assert!(output == rows, "received {} bytes, expected {}", output.len(), rows.len());
    }
    Ok(())
}

/// Forwards connections to `target`. While `is_faulty`, each stalls at its first large request, as with a wrong MTU.
/// Those of process `exempt_pid` do not.
async fn run_small_mtu_proxy(
    listener: TcpListener,
    target: String,
    is_faulty: watch::Receiver<bool>,
    exempt_pid: Option<u32>,
) {
    const MAX_PACKET_BYTES: usize = 3000;
    let mut connections = JoinSet::new();
    while let Ok((mut client, source)) = listener.accept().await {
        let (target, mut is_faulty) = (target.clone(), is_faulty.clone());
        connections.spawn(async move {
            let address = client.local_addr()?;
            let is_exempt = exempt_pid.is_some_and(|pid| {
                block_in_place(|| process_sockets::has_connection(pid, source, address))
            });
            let mut server = TcpStream::connect(&target).await?;
            client.set_nodelay(true).and(server.set_nodelay(true))?;
            let ((mut client_reader, mut client_writer), (mut server_reader, mut server_writer)) =
                (client.split(), server.split());
            let forward_requests = async {
                let mut buffer = [0; MAX_PACKET_BYTES];
                while let size_bytes @ 1.. = client_reader.read(&mut buffer).await? {
                    drop(
                        is_faulty
                            .wait_for(|&it| !it || is_exempt || size_bytes < MAX_PACKET_BYTES)
                            .await,
                    );
                    server_writer.write_all(&buffer[..size_bytes]).await?;
                }
                server_writer.shutdown().await
            };
            tokio::try_join!(forward_requests, io::copy(&mut server_reader, &mut client_writer))
        });
    }
}

/// The session through the second node makes that node watch the owner's lease.
pub async fn keep_an_owner_whose_commit_is_stalled(major_version: u8) -> TestResult {
    const FAULT_DURATION: Duration = Duration::from_secs(20);
    let fixture = Fixture::start(major_version).await?;
    let (is_faulty, _proxy) = start_small_mtu_proxy(&fixture, None).await;
    let session = fixture.connect(0, "main").await;
    run_query(&session, "CREATE TABLE cache AS SELECT 7; CREATE TABLE items (hash bytea)").await;
    let forwarded_session = fixture.connect(1, "main").await;

    is_faulty.send_replace(true);
    let sql = "INSERT INTO items SELECT sha512(int4send(generate_series(1, 200)))";
    tokio::join!(run_query(&session, sql), async {
        time::sleep(FAULT_DURATION).await;
        is_faulty.send_replace(false);
    });
    assert_eq!(run_query(&forwarded_session, "TABLE cache").await, "7");
    Ok(())
}

pub async fn replace_the_only_node_whose_commits_are_stalled(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let exempt_pid = fixture.cluster.get_node(fixture.get_node_id(1)).pid;
    let (is_faulty, _proxy) = start_small_mtu_proxy(&fixture, Some(exempt_pid)).await;
    let owner_session = fixture.connect(0, "main").await;
    run_query(&owner_session, "CREATE TABLE items (hash bytea)").await;
    is_faulty.send_replace(true);
    let insert_rows = async || {
        let session = connect_url(&fixture.format_url(1, "main"), &fixture.token).await?;
        try_query(&session, "INSERT INTO items SELECT sha512(int4send(generate_series(1, 200)))")
            .await
    };
    wait_until(async || insert_rows().await.is_ok(), TEST_TIMEOUT).await;
    Ok(())
}

/// Restarts the log node behind a proxy. Returns `is_faulty` and the proxy.
async fn start_small_mtu_proxy(
    fixture: &Fixture,
    exempt_pid: Option<u32>,
) -> (watch::Sender<bool>, JoinSet<()>) {
    let (cluster, is_faulty) = (&fixture.cluster, watch::Sender::new(false));
    let node_id = cluster.list_node_ids(NodeRole::Log)[0];
    cluster.kill_node(node_id).await;
    let (listener, target) = bind_node_address(fixture, node_id).await;
    let proxy = JoinSet::from_iter([run_small_mtu_proxy(
        listener,
        target,
        is_faulty.subscribe(),
        exempt_pid,
    )]);
    cluster.start_node(node_id).await.unwrap();
    cluster.wait_until_serving().await.unwrap();
    (is_faulty, proxy)
}

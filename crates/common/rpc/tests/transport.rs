use std::{num::NonZeroUsize, sync::Arc, time::Duration};

use futures_util::future::try_join_all;
use pagefork_platform::{Network, TcpNetwork, ThreadClass};
use pagefork_protocol::{PROTOCOL_VERSION, define_request};
use pagefork_rpc::{JoinSecret, Router, RpcClient, TlsNetwork};
use pagefork_types::{BootstrapId, ErrorCode, Result, codec};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Serialize, Deserialize)]
struct Echo(String);
define_request!(1, Echo => String);

#[derive(Serialize, Deserialize)]
struct NeverRespond;
define_request!(2, NeverRespond => ());

fn create_network(secret_character: &str) -> Arc<dyn Network> {
    let secret = JoinSecret::parse(&secret_character.repeat(32)).unwrap();
    Arc::new(TlsNetwork::new(Arc::new(TcpNetwork), &secret).unwrap())
}

async fn start_server() -> (String, tokio::task::JoinHandle<()>) {
    let listener = create_network("a").listen("127.0.0.1:0").await.unwrap();
    let mut router = Router::default();
    router.add_route((), |(), Echo(text)| async move {
        tokio::task::yield_now().await;
        Ok(text)
    });
    router.add_route((), |(), NeverRespond| std::future::pending());
    (listener.get_address().unwrap(), tokio::spawn(router.serve(listener)))
}

async fn assert_server_responds(address: &str) {
    let response =
        RpcClient::new(create_network("a")).call(address, &Echo("ok".into()), TIMEOUT).await;
    assert_eq!(response.unwrap(), "ok");
}

#[tokio::test(flavor = "multi_thread")]
async fn match_concurrent_responses_to_requests() {
    let (address, _server) = start_server().await;
    let client = RpcClient::new(create_network("a"));
    let texts: Vec<_> = (0..1000).map(|index| format!("{index},").repeat(index * 7)).collect();
    let requests = texts.iter().map(|text| client.send_request(&address, &Echo(text.clone())));
    assert_eq!(try_join_all(requests).await.unwrap(), texts);
}

#[tokio::test]
async fn refuse_peer_without_the_join_secret() {
    let (address, _server) = start_server().await;
    for network in [create_network("b"), Arc::new(TcpNetwork)] {
        let error =
            RpcClient::new(network).call(&address, &Echo("x".into()), TIMEOUT).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::Unavailable, "{error}");
    }
    assert_server_responds(&address).await;
}

#[tokio::test]
async fn distinguish_unsent_request_from_lost_response() {
    let (address, server) = start_server().await;
    let client = RpcClient::new(create_network("a"));
    let lost_response = client.send_request(&address, &NeverRespond);
    client.call(&address, &Echo("x".into()), TIMEOUT).await.unwrap();
    server.abort();
    assert_eq!(lost_response.await.unwrap_err().code, ErrorCode::OutcomeUnknown);
    let error = client.call(&address, &NeverRespond, TIMEOUT).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::Unavailable);
}

#[tokio::test]
async fn survive_malformed_frames() {
    let (address, _server) = start_server().await;
    let body = codec::encode(&(&address, BootstrapId::Unknown, false));
    let length = (body.len() as u16).to_le_bytes();
    let handshake = [&b"PAGEFORK"[..], &PROTOCOL_VERSION.to_le_bytes(), &length, &body].concat();
    let send_bytes = async |bytes: &[u8]| {
        let mut stream = create_network("a").connect(&address).await.unwrap();
        stream.write_all(&[&handshake, bytes].concat()).await.unwrap();
        stream.flush().await.unwrap();
        stream.read_exact(&mut vec![0; handshake.len()]).await.unwrap();
        stream
    };
    // An oversized frame and one shorter than the header close the connection.
    for bytes in [&u32::MAX.to_le_bytes()[..], &[1, 0, 0, 0, 9]] {
        assert!(send_bytes(bytes).await.read_u8().await.is_err());
    }
    // An undecodable payload and an unknown method get an error response.
    for (method, expected_code) in [(1, ErrorCode::Corrupt), (99, ErrorCode::Unavailable)] {
        let mut stream = send_bytes(&[11, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, method, 0, 0xff]).await;
        let mut frame = vec![0; stream.read_u32_le().await.unwrap() as usize];
        stream.read_exact(&mut frame).await.unwrap();
        let response: Result<String> = codec::decode(&frame[10..]).unwrap();
        assert_eq!(response.unwrap_err().code, expected_code);
    }
    assert_server_responds(&address).await;
}

#[tokio::test]
async fn close_only_an_idle_connection() {
    let listener = TcpNetwork.listen("127.0.0.1:0").await.unwrap();
    let (address, client) = (listener.get_address().unwrap(), RpcClient::new(Arc::new(TcpNetwork)));
    let mut router = Router::default();
    router.add_route((), async |(), Echo(text)| Ok(text));
    tokio::spawn(router.serve(listener));
    let send_echo = async || client.send_request(&address, &Echo("x".into())).await.unwrap();
    let advance_time = async |seconds| {
        tokio::time::pause();
        tokio::time::advance(Duration::from_secs(seconds)).await;
        tokio::time::resume();
        tokio::task::yield_now().await;
    };
    for _ in 0..3 {
        send_echo().await;
        advance_time(200).await;
        assert_eq!(client.count_connections(), 1);
    }
    for _ in 0..3 {
        advance_time(300).await;
    }
    assert_eq!(client.count_connections(), 0);
    assert_eq!(send_echo().await, "x");
}

#[tokio::test]
async fn serve_only_a_bulk_clients_connection_on_the_bulk_runtime() {
    let bulk_runtime = ThreadClass::Bulk.create_runtime(NonZeroUsize::MIN).unwrap();
    let listener = create_network("a").listen("127.0.0.1:0").await.unwrap();
    let (address, mut router) = (listener.get_address().unwrap(), Router::default());
    router.set_bulk_runtime(bulk_runtime.handle().clone());
    router.add_route((), async |(), Echo(_)| Ok(format!("{:?}", ThreadClass::get_current())));
    tokio::spawn(router.serve(listener));
    let client = RpcClient::new(create_network("a"));
    for (client, expected_class) in [(client.create_bulk_client(None), "Bulk"), (client, "Latency")]
    {
        for text in ["", &"x".repeat(1 << 20)] {
            let response = client.call(&address, &Echo(text.into()), TIMEOUT).await;
            assert_eq!(response.unwrap(), expected_class);
        }
    }
    bulk_runtime.shutdown_background();
}

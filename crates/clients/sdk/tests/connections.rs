//! The connection pool against a scripted server on loopback.

use std::time::Duration;

use pagefork_sdk::{ApiClient, ApiError};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    net::{TcpListener, TcpStream},
};

type Socket = BufReader<TcpStream>;

const OK_RESPONSE: &str = "HTTP/1.1 200 OK\r\ncontent-length: 2\r\n\r\nok";

async fn create_server_and_client() -> (TcpListener, ApiClient) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/prefix/", listener.local_addr().unwrap());
    (listener, ApiClient::new(&url, "token").unwrap())
}

async fn accept_socket(listener: &TcpListener) -> Socket {
    BufReader::new(listener.accept().await.unwrap().0)
}

async fn answer_request(socket: &mut Socket, response: &str) {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        assert_ne!(socket.read_line(&mut head).await.unwrap(), 0, "the client closed the socket");
    }
    assert!(head.starts_with("GET /prefix/metrics ") && head.contains("Bearer token"), "{head}");
    socket.write_all(response.as_bytes()).await.unwrap();
}

#[tokio::test]
async fn reuse_connection_until_server_closes_it() {
    let (listener, client) = create_server_and_client().await;
    let serve = async {
        let mut socket = accept_socket(&listener).await;
        answer_request(&mut socket, OK_RESPONSE).await;
        let chunked =
            "HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n1\r\no\r\n1\r\nk\r\n0\r\n\r\n";
        answer_request(&mut socket, chunked).await;
        let last_response = "HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: 2\r\n\r\nok";
        answer_request(&mut socket, last_response).await;
        answer_request(&mut accept_socket(&listener).await, OK_RESPONSE).await;
    };
    let send_requests = async {
        for _ in 0..4 {
            assert_eq!(client.get_metrics().await.unwrap(), "ok");
        }
    };
    tokio::join!(serve, send_requests);
}

#[tokio::test]
async fn report_whether_failed_request_may_be_applied() {
    let (listener, client) = create_server_and_client().await;
    for response in ["", "HTTP/1.1 200 OK\r\ncontent-length: 9\r\n\r\nshort"] {
        let serve = async { answer_request(&mut accept_socket(&listener).await, response).await };
        let error = tokio::join!(serve, client.get_metrics()).1.unwrap_err();
        assert!(matches!(error, ApiError::Transport(_)) && error.may_be_applied(), "{error:?}");
    }
    let timeout = Duration::from_millis(10);
    assert_eq!(client.with_timeout(timeout).get_metrics().await, Err(ApiError::Timeout(timeout)));

    drop(listener);
    let error = client.get_metrics().await.unwrap_err();
    assert!(matches!(error, ApiError::Connect { .. }) && !error.may_be_applied(), "{error:?}");
}

#[test]
fn reject_invalid_url_and_token() {
    for url in ["", "localhost:7700", "ws://a", "http://a:b@c", "http://a:99999", "http://a/?b"] {
        assert!(matches!(ApiClient::new(url, ""), Err(ApiError::InvalidRequest(_))), "url={url:?}");
    }
    assert!(ApiClient::new("http://[::1]:7700", "a\r\nb").is_err());
    assert_eq!(ApiClient::new("https://[::1]/", "a").unwrap().get_url(), "https://[::1]");
}

//! A minimal Hrana client over WebSocket.

use futures_util::{SinkExt, StreamExt};
use pagefork_sdk::ApiClient;
use pagefork_test_support::TEST_TIMEOUT;
use serde_json::{Value, json};
use tokio::{net::TcpStream, time};
use tokio_tungstenite::{
    MaybeTlsStream, WebSocketStream,
    tungstenite::{self, ClientRequestBuilder, Message},
};

use crate::hrana::fixture::*;

pub struct Socket {
    pub web_socket: WebSocketStream<MaybeTlsStream<TcpStream>>,
    pub subprotocol: Option<String>,
}

impl Socket {
    pub async fn connect(
        client: &ApiClient,
        path: &str,
        subprotocols: &[&str],
    ) -> tungstenite::Result<Self> {
        let url = format!("{}{path}", client.get_url().replace("http", "ws"));
        let request = (subprotocols.iter())
            .fold(ClientRequestBuilder::new(url.parse().unwrap()), |request, subprotocol| {
                request.with_sub_protocol(*subprotocol)
            });
        let (web_socket, response) = tokio_tungstenite::connect_async(request).await?;
        let subprotocol = response.headers().get("sec-websocket-protocol");
        Ok(Self { web_socket, subprotocol: subprotocol.map(|name| name.to_str().unwrap().into()) })
    }

    /// Connects to `main`, authenticates and opens stream 1.
    pub async fn open(client: &ApiClient, token: &str) -> Self {
        Self::open_at(client, MAIN_PATH, token).await
    }

    pub async fn open_at(client: &ApiClient, path: &str, token: &str) -> Self {
        let mut socket = Self::connect(client, path, &["hrana3"]).await.unwrap();
        assert_eq!(socket.authenticate_with(token).await, json!({"type": "hello_ok"}));
        let response = socket.call_stream(1, json!({"type": "open_stream"})).await;
        assert_eq!(response["response"], json!({"type": "open_stream"}));
        socket
    }

    pub async fn authenticate_with(&mut self, token: &str) -> Value {
        self.send_json(json!({"type": "hello", "jwt": token})).await;
        self.receive_json().await
    }

    pub async fn send_json(&mut self, message: Value) {
        self.web_socket.send(Message::text(message.to_string())).await.unwrap();
    }

    pub async fn send_request(&mut self, request_id: i32, stream_id: i32, mut request: Value) {
        request["stream_id"] = stream_id.into();
        self.send_json(json!({"type": "request", "request_id": request_id, "request": request}))
            .await;
    }

    pub async fn call_stream(&mut self, stream_id: i32, request: Value) -> Value {
        self.send_request(-7, stream_id, request).await;
        let response = self.receive_json().await;
        assert_eq!(response["request_id"], -7);
        response
    }

    pub async fn query_rows(&mut self, stream_id: i32, sql: &str) -> Value {
        extract_rows(&self.call_stream(stream_id, create_execute(sql)).await)
    }

    pub async fn receive_json(&mut self) -> Value {
        match self.receive_message().await {
            Message::Text(text) => serde_json::from_str(&text).unwrap(),
            message => panic!("expected a text message, got {message:?}"),
        }
    }

    /// Returns the code and the reason.
    pub async fn receive_close(&mut self) -> (u16, String) {
        match self.receive_message().await {
            Message::Close(Some(frame)) => (frame.code.into(), frame.reason.to_string()),
            message => panic!("expected a close frame, got {message:?}"),
        }
    }

    async fn receive_message(&mut self) -> Message {
        let skip_pings = async {
            loop {
                let message = self.web_socket.next().await.unwrap().unwrap();
                if !message.is_ping() {
                    return message;
                }
            }
        };
        time::timeout(TEST_TIMEOUT, skip_pings).await.unwrap()
    }
}

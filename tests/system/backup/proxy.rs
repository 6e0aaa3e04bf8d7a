//! Runs a command through an HTTP proxy, so that a test can act between two of its requests.

use std::cell::{Cell, RefCell};

use futures_util::{StreamExt, stream::FuturesUnordered};
use pagefork_protocol::{Request, backup::HTTP_PATH_PREFIX};
use pagefork_sdk::Method;
use pagefork_test_support::{TestCluster, capture_output};
use pagefork_types::codec;
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::{TcpListener, TcpStream},
};

use crate::fixture::Location;

pub struct ProxiedRequest {
    path: String,
    body: RefCell<Vec<u8>>,
}

impl ProxiedRequest {
    /// Returns `None` for a request of another type.
    pub fn decode_body<R: Request>(&self) -> Option<R> {
        (self.path == format!("{HTTP_PATH_PREFIX}{}", R::METHOD))
            .then(|| codec::decode(&self.body.borrow()).unwrap())
    }

    /// Leaves a request of another type unchanged.
    pub fn modify_body<R: Request>(&self, modify: impl FnOnce(&mut R)) {
        if let Some(mut request) = self.decode_body() {
            modify(&mut request);
            self.body.replace(codec::encode(&request));
        }
    }
}

/// Returns `None` at the end of the connection.
pub async fn read_head_and_body(stream: &mut BufReader<TcpStream>) -> Option<(String, Vec<u8>)> {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        stream.read_line(&mut head).await.ok().filter(|&length| length > 0)?;
    }
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")).unwrap_or("0");
    let mut body = vec![0; length.parse().unwrap()];
    stream.read_exact(&mut body).await.ok()?;
    Some((head, body))
}

async fn read_request(stream: &mut BufReader<TcpStream>) -> Option<ProxiedRequest> {
    let (head, body) = read_head_and_body(stream).await?;
    Some(ProxiedRequest { path: head.split(' ').nth(1).unwrap().to_owned(), body: body.into() })
}

impl Location {
    /// Runs a command that must succeed, and returns the number of its requests of type `R`.
    pub async fn count_requests<R: Request>(
        &self,
        cluster: &TestCluster,
        arguments: &str,
    ) -> usize {
        let request_count = Cell::new(0);
        let count_request = async |request: &ProxiedRequest| {
            request_count.update(|count| count + usize::from(request.decode_body::<R>().is_some()));
        };
        self.run_through_proxy(cluster, arguments, count_request).await.unwrap();
        request_count.get()
    }

    /// Forwards each request only after `intercept` has returned.
    pub async fn run_through_proxy(
        &self,
        cluster: &TestCluster,
        arguments: &str,
        intercept: impl AsyncFn(&ProxiedRequest),
    ) -> Result<String, String> {
        let serve_connection = async |stream| {
            let mut stream = BufReader::new(stream);
            while let Some(request) = read_request(&mut stream).await {
                intercept(&request).await;
                let ProxiedRequest { path, body } = request;
                let response = cluster
                    .client
                    .send_raw(Method::POST, &path, &[], body.into_inner())
                    .await
                    .unwrap();
                let (status, length) = (response.status, response.body.len());
                let head = format!("HTTP/1.1 {status}\r\ncontent-length: {length}\r\n\r\n");
                let _ = stream.write_all(&[head.as_bytes(), &response.body].concat()).await;
            }
        };
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut command = self.create_command(cluster, arguments);
        command.env("PAGEFORK_URL", format!("http://{}", listener.local_addr().unwrap()));
        let mut connections = FuturesUnordered::new();
        // Dropped first, so that a cancellation kills the command before it can react to its closed connections.
        let mut output = Box::pin(capture_output(&mut command));
        loop {
            tokio::select! {
                result = &mut output => return result,
                accepted = listener.accept() => connections.push(serve_connection(accepted.unwrap().0)),
                Some(()) = connections.next() => {}
            }
        }
    }
}

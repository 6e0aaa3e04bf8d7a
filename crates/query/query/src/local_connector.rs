//! Connections to this node from its own process. They need a token like any other.

use std::{convert::Infallible, net::Ipv4Addr};

use axum::{Router, body::Body, http::Request, response::Response};
use hyper::{body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use pagefork_hrana::HranaService;
use pagefork_postgres::PostgresService;
use tokio::{io::DuplexStream, runtime::Handle};

use crate::request_routing::route_request;

const BUFFER_BYTES: usize = 64 * 1024;

#[derive(Clone)]
pub struct LocalConnector {
    pub(crate) runtime: Handle,
    pub(crate) router: Router,
    pub(crate) hrana: HranaService,
    pub(crate) postgres: PostgresService,
}

impl LocalConnector {
    pub fn connect_http(&self) -> DuplexStream {
        let ((client_stream, stream), connector) = (tokio::io::duplex(BUFFER_BYTES), self.clone());
        self.runtime.spawn(async move {
            let service = service_fn(|request| connector.handle_request(request));
            http1::Builder::new().serve_connection(TokioIo::new(stream), service).await
        });
        client_stream
    }

    pub fn connect_postgres(&self) -> DuplexStream {
        let ((client_stream, stream), postgres) =
            (tokio::io::duplex(BUFFER_BYTES), self.postgres.clone());
        self.runtime.spawn(async move {
            postgres
                .serve_connection(Box::new(stream), Ipv4Addr::LOCALHOST.into(), true, drop)
                .await
        });
        client_stream
    }

    async fn handle_request(&self, request: Request<Incoming>) -> Result<Response, Infallible> {
        Ok(route_request(&self.hrana, &self.router, request.map(Body::new), None).await)
    }
}

use std::{
    path::{self, Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use http::{HeaderMap, HeaderValue, Method, Request, StatusCode, Uri, header, response::Parts};
use http_body_util::{Either, Full};
use pagefork_api::{
    ErrorBody, IDEMPOTENCY_KEY_HEADER, LSN_HEADER, OVERLOADED_CODE, PRECONDITION_HEADER,
    Precondition,
};
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    ApiError, Result,
    connection::{ConnectionPool, LocalTransport, RequestBody, ResponseBody},
};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(120);
const MAX_QUOTED_BODY_BYTES: usize = 200;

/// A client of one query node. Clones, and the results of the `with_` methods, share the
/// connections. Each is used only on the Tokio runtime that opened it.
#[derive(Clone)]
pub struct ApiClient(Arc<ClientState>);

#[derive(Clone)]
struct ClientState {
    pool: Arc<ConnectionPool>,
    authorization: Option<HeaderValue>,
    idempotency_key: Option<HeaderValue>,
    generates_idempotency_keys: bool,
    precondition: Option<HeaderValue>,
    timeout: Duration,
}

/// A complete response with any status.
#[derive(Clone, Debug)]
pub struct RawResponse {
    pub status: StatusCode,
    pub headers: HeaderMap,
    pub body: Bytes,
}

impl RawResponse {
    /// Converts a status other than 2xx to an error.
    pub fn check_status(self) -> Result<Self> {
        if self.status.is_success() {
            return Ok(self);
        }
        let status = self.status.as_u16();
        Err(match self.parse_json() {
            Ok(ErrorBody { code, message }) => ApiError::Response { status, code, message },
            Err(_) if matches!(status, 429 | 500..) => {
                ApiError::Proxy { status, body: quote_body(&self.body) }
            }
            Err(error) => error,
        })
    }

    pub fn parse_json<T: DeserializeOwned>(&self) -> Result<T> {
        parse_json_body(self.status, &self.body)
    }

    /// Returns `Retry-After` if the query node has refused the request because of overload.
    fn get_overload_delay(&self) -> Option<Duration> {
        let seconds: u32 = self.headers.get(header::RETRY_AFTER)?.to_str().ok()?.parse().ok()?;
        let ErrorBody { code, .. } = self.parse_json().ok()?;
        (code == OVERLOADED_CODE).then(|| Duration::from_secs(seconds.into()))
    }

    /// Returns the `Pagefork-Lsn` header.
    pub fn get_lsn(&self) -> Option<u64> {
        self.headers.get(LSN_HEADER)?.to_str().ok()?.parse().ok()
    }
}

/// An error quotes `status` and the start of `body`.
pub fn parse_json_body<T: DeserializeOwned>(status: StatusCode, body: &[u8]) -> Result<T> {
    // Validating the whole body as UTF-8 is cheaper than validating each of its strings.
    let result = match str::from_utf8(body) {
        Ok(text) => serde_json::from_str(text),
        Err(_) => serde_json::from_slice(body),
    };
    result.map_err(|cause| {
        let prefix = quote_body(body);
        ApiError::InvalidResponse(format!("HTTP {status} with body {prefix:?}: {cause}"))
    })
}

fn quote_body(body: &[u8]) -> String {
    String::from_utf8_lossy(&body[..body.len().min(MAX_QUOTED_BODY_BYTES)]).into_owned()
}

impl ApiClient {
    /// `url` is a query node's base URL. An empty `token` sends no `Authorization` header.
    pub fn new(url: &str, token: &str) -> Result<Self> {
        let pool = Arc::new(ConnectionPool::new(url, None)?);
        let authorization = create_authorization(token)?;
        let state = ClientState {
            pool,
            authorization,
            idempotency_key: None,
            generates_idempotency_keys: false,
            precondition: None,
            timeout: DEFAULT_TIMEOUT,
        };
        Ok(Self(Arc::new(state)))
    }

    /// Returns a client with its own connections, which trusts only the PEM certificates in `path`.
    pub fn with_ca_file(&self, path: &Path) -> Result<Self> {
        let pool = Arc::new(ConnectionPool::new(self.get_url(), Some(path))?);
        Ok(Self(Arc::new(ClientState { pool, ..(*self.0).clone() })))
    }

    /// Returns a client that opens no socket.
    pub fn with_local_transport(&self, transport: impl LocalTransport + 'static) -> Result<Self> {
        let mut pool = ConnectionPool::new(self.get_url(), None)?;
        pool.local_transport = Some(Box::new(transport));
        Ok(Self(Arc::new(ClientState { pool: Arc::new(pool), ..(*self.0).clone() })))
    }

    pub(crate) fn get_local_transport(&self) -> Option<&dyn LocalTransport> {
        self.0.pool.local_transport.as_deref()
    }

    pub fn with_token(&self, token: &str) -> Result<Self> {
        let authorization = create_authorization(token)?;
        Ok(Self(Arc::new(ClientState { authorization, ..(*self.0).clone() })))
    }

    /// `timeout` bounds a whole request, or each wait for a cursor's data.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self(Arc::new(ClientState { timeout, ..(*self.0).clone() }))
    }

    pub fn get_timeout(&self) -> Duration {
        self.0.timeout
    }

    /// Returns a client that sends `key` as the `Idempotency-Key` of each request.
    pub fn with_idempotency_key(&self, key: &str) -> Result<Self> {
        let idempotency_key = Some(create_header_value("idempotency key", key)?);
        Ok(Self(Arc::new(ClientState { idempotency_key, ..(*self.0).clone() })))
    }

    /// Returns a client that gives a random `Idempotency-Key` to each change that has none, so that a
    /// proxy's repetition of the request applies once.
    pub fn with_generated_idempotency_keys(&self) -> Self {
        Self(Arc::new(ClientState { generates_idempotency_keys: true, ..(*self.0).clone() }))
    }

    /// Returns a client whose requests fail with `precondition_failed` unless `precondition` holds.
    pub fn with_precondition(&self, precondition: &Precondition) -> Self {
        let fields = serde_urlencoded::to_string(precondition).expect("its fields are scalars");
        let precondition = Some(fields.try_into().expect("a query string is ASCII"));
        Self(Arc::new(ClientState { precondition, ..(*self.0).clone() }))
    }

    pub fn get_absolute_ca_file(&self) -> Option<PathBuf> {
        path::absolute(self.0.pool.ca_file.as_deref()?).ok()
    }

    pub(crate) fn get_tls_connector(&self) -> Option<&tokio_rustls::TlsConnector> {
        self.0.pool.tls_connector.as_ref()
    }

    pub fn get_token(&self) -> &[u8] {
        let header_value = self.0.authorization.as_ref().map(HeaderValue::as_bytes);
        header_value.and_then(|value| value.strip_prefix(b"Bearer ")).unwrap_or_default()
    }

    pub(crate) fn get_host_and_port(&self) -> (&str, u16) {
        (&self.0.pool.host, self.0.pool.port)
    }

    /// Returns the base URL, without a trailing slash.
    pub fn get_url(&self) -> &str {
        &self.0.pool.base_url
    }

    /// Sends `body` as it is to `path`, which starts with a slash and is already percent-encoded.
    /// `headers` replace the client's own. Any status is a success.
    pub async fn send_raw(
        &self,
        method: Method,
        path: &str,
        headers: &[(&str, &str)],
        body: impl Into<Bytes>,
    ) -> Result<RawResponse> {
        let mut request = self.create_request(method, &self.create_uri(path)?, body.into());
        for (name, value) in headers {
            let header_name: header::HeaderName = name.parse().map_err(|_| {
                ApiError::InvalidRequest(format!("{name:?} is not a valid header name"))
            })?;
            request.headers_mut().insert(header_name, create_header_value(name, value)?);
        }
        self.send_request(request).await
    }

    pub(crate) fn create_uri(&self, path: &str) -> Result<Uri> {
        Uri::try_from([&self.0.pool.path_prefix, path].concat())
            .map_err(|cause| ApiError::InvalidRequest(format!("invalid request path: {cause}")))
    }

    pub(crate) fn create_request(
        &self,
        method: Method,
        uri: &Uri,
        body: Bytes,
    ) -> Request<RequestBody> {
        let needs_generated_key = self.0.generates_idempotency_keys && !method.is_safe();
        let mut request = Request::new(Either::Left(Full::new(body)));
        (*request.method_mut(), *request.uri_mut()) = (method, uri.clone());
        let headers = request.headers_mut();
        headers.insert(header::HOST, self.0.pool.host_header.clone());
        if let Some(authorization) = &self.0.authorization {
            headers.insert(header::AUTHORIZATION, authorization.clone());
        }
        if let Some(key) = &self.0.idempotency_key {
            headers.insert(IDEMPOTENCY_KEY_HEADER, key.clone());
        } else if needs_generated_key {
            let key = format!("{:032x}", rand::random::<u128>());
            headers.insert(IDEMPOTENCY_KEY_HEADER, key.try_into().expect("the key is ASCII"));
        }
        if let Some(precondition) = &self.0.precondition {
            headers.insert(PRECONDITION_HEADER, precondition.clone());
        }
        request
    }

    pub(crate) fn create_json_request(
        &self,
        method: Method,
        uri: &Uri,
        body: &impl Serialize,
    ) -> Request<RequestBody> {
        let mut buffer = Vec::with_capacity(512);
        serde_json::to_writer(&mut buffer, body).expect("request types have only string keys");
        let mut request = self.create_request(method, uri, buffer.into());
        let content_type = HeaderValue::from_static("application/json");
        request.headers_mut().insert(header::CONTENT_TYPE, content_type);
        request
    }

    pub(crate) async fn send_request(&self, request: Request<RequestBody>) -> Result<RawResponse> {
        self.run_with_timeout(self.send_without_timeout(request)).await
    }

    /// Repeats a JSON `request` while its query node is overloaded, and returns the last refusal at the client's timeout.
    pub(crate) async fn send_until_admitted(
        &self,
        request: Request<RequestBody>,
    ) -> Result<RawResponse> {
        let start_time = tokio::time::Instant::now();
        // All attempts share one idempotency key, because a proxy's copy of a refused one can still be applied.
        let (head, body) = request.into_parts();
        let Either::Left(body) = body else {
            unreachable!("the body of a JSON request is buffered")
        };
        loop {
            let request = Request::from_parts(head.clone(), Either::Left(body.clone()));
            let response = self.send_request(request).await?;
            // The random factor separates the clients that were refused together.
            match response.get_overload_delay().map(|it| it.mul_f64(rand::random_range(1.0..2.0))) {
                Some(delay) if start_time.elapsed() + delay < self.0.timeout => {
                    tokio::time::sleep(delay).await
                }
                _ => return Ok(response),
            }
        }
    }

    pub(crate) async fn send_without_timeout(
        &self,
        request: Request<RequestBody>,
    ) -> Result<RawResponse> {
        let (head, body) = self.0.pool.send_request(request).await?;
        self.read_response(head, body).await
    }

    /// Returns a 2xx response as soon as its headers have arrived.
    pub(crate) async fn open_response(
        &self,
        request: Request<RequestBody>,
    ) -> Result<(HeaderMap, ResponseBody)> {
        self.run_with_timeout(async {
            let (head, body) = self.0.pool.send_request(request).await?;
            if head.status.is_success() {
                return Ok((head.headers, body));
            }
            let response = self.read_response(head, body).await?;
            Err(response.check_status().expect_err("the status is not 2xx"))
        })
        .await
    }

    pub(crate) async fn read_chunk(&self, body: &mut ResponseBody) -> Result<Option<Bytes>> {
        self.run_with_timeout(body.read_chunk(&self.0.pool)).await
    }

    async fn read_response(&self, head: Parts, mut body: ResponseBody) -> Result<RawResponse> {
        let body = body.read_to_end(&self.0.pool).await?;
        Ok(RawResponse { status: head.status, headers: head.headers, body })
    }

    pub(crate) async fn run_with_timeout<T>(
        &self,
        future: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let timeout = self.0.timeout;
        tokio::time::timeout(timeout, future).await.unwrap_or(Err(ApiError::Timeout(timeout)))
    }
}

fn create_authorization(token: &str) -> Result<Option<HeaderValue>> {
    let create_value = || create_header_value("token", &format!("Bearer {token}"));
    (!token.is_empty()).then(create_value).transpose()
}

fn create_header_value(description: &str, value: &str) -> Result<HeaderValue> {
    value.parse().map_err(|_| {
        ApiError::InvalidRequest(format!("the {description} contains a control character"))
    })
}

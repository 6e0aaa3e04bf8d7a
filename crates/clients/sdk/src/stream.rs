//! A Hrana stream over HTTP: one SQLite connection, continued by its baton.

use http::{Method, Uri};
use pagefork_api::format_database_url;
use serde::Serialize;

use crate::{
    ApiClient, ApiError, Batch, Cursor, Result, SqlError, Statement, StatementResult,
    StreamRequest, StreamResponse, hrana::EncodedPipelineResponse,
};

/// The server opens the stream at the first request, and another at the first request after a close.
pub struct SqlStream {
    client: ApiClient,
    /// Ends in a slash.
    database_path: String,
    pipeline_uri: Option<Uri>,
    /// Kept after a failed request, so that a later statement of an interrupted transaction fails
    /// instead of running on a new stream in autocommit mode.
    baton: Option<String>,
}

#[derive(Serialize)]
pub struct PipelineRequest<'a> {
    pub baton: Option<&'a str>,
    pub requests: &'a [StreamRequest],
}

#[derive(Debug)]
pub struct PipelineResponse {
    /// One for each request, in order.
    pub results: Vec<Result<StreamResponse, SqlError>>,
    /// The position of the pipeline's last commit, else of the snapshot that it read.
    pub lsn: Option<u64>,
}

impl EncodedPipelineResponse {
    /// `lsn` is the response's `Pagefork-Lsn`.
    pub fn decode_results(
        self,
        requests: &[StreamRequest],
        lsn: Option<u64>,
    ) -> Result<PipelineResponse> {
        if self.results.len() != requests.len() {
            let message = format!("{} results for {} requests", self.results.len(), requests.len());
            return Err(ApiError::InvalidResponse(message));
        }
        let results = self.results.into_iter().zip(requests);
        let results = results.map(|(result, request)| result.decode_for_request(request, lsn));
        Ok(PipelineResponse { results: results.collect::<Result<_>>()?, lsn })
    }
}

impl ApiClient {
    /// Performs no I/O.
    pub fn open_stream(&self, tenant: &str, branch: &str) -> SqlStream {
        let database_path = format_database_url("", tenant, branch);
        SqlStream { client: self.clone(), database_path, pipeline_uri: None, baton: None }
    }

    /// Opens a read-only view of the branch at `lsn`.
    pub fn open_stream_at(&self, tenant: &str, branch: &str, lsn: u64) -> SqlStream {
        let mut stream = self.open_stream(tenant, branch);
        stream.database_path += &format!("at/{lsn}/");
        stream
    }

    /// Runs one statement on a new stream, in one request.
    pub async fn execute_sql(
        &self,
        tenant: &str,
        branch: &str,
        statement: impl Into<Statement>,
    ) -> Result<StatementResult> {
        self.open_stream(tenant, branch).execute_and_close(statement).await
    }

    /// Runs statements that are separated by semicolons on a new stream, in one request. Returns the
    /// `Pagefork-Lsn`.
    pub async fn execute_script(
        &self,
        tenant: &str,
        branch: &str,
        sql: &str,
    ) -> Result<Option<u64>> {
        let requests = [StreamRequest::Sequence { sql: sql.to_owned() }, StreamRequest::Close];
        let mut response = self.open_stream(tenant, branch).send_pipeline(&requests).await?;
        response.results.swap_remove(0)?;
        Ok(response.lsn)
    }
}

impl SqlStream {
    /// Continues the stream through another query node, or with another token.
    pub fn set_client(&mut self, client: &ApiClient) {
        (self.client, self.pipeline_uri) = (client.clone(), None);
    }

    pub fn get_baton(&self) -> Option<&str> {
        self.baton.as_deref()
    }

    /// `None` abandons the stream, so that the next request opens another.
    pub fn set_baton(&mut self, baton: Option<String>) {
        self.baton = baton;
    }

    pub async fn send_pipeline(&mut self, requests: &[StreamRequest]) -> Result<PipelineResponse> {
        let uri = match &self.pipeline_uri {
            Some(uri) => uri,
            None => self.pipeline_uri.insert(self.create_uri("v3/pipeline")?),
        };
        let body = PipelineRequest { baton: self.baton.as_deref(), requests };
        let request = self.client.create_json_request(Method::POST, uri, &body);
        let response = self.client.send_request(request).await?.check_status()?;
        let mut encoded: EncodedPipelineResponse = response.parse_json()?;
        self.baton = encoded.baton.take();
        encoded.decode_results(requests, response.get_lsn())
    }

    /// Runs one statement and leaves the stream open.
    pub async fn execute(&mut self, statement: impl Into<Statement>) -> Result<StatementResult> {
        self.send_execute(&[StreamRequest::Execute { statement: statement.into() }]).await
    }

    /// Runs one statement and closes the stream, in one request.
    pub async fn execute_and_close(
        &mut self,
        statement: impl Into<Statement>,
    ) -> Result<StatementResult> {
        let execute = StreamRequest::Execute { statement: statement.into() };
        self.send_execute(&[execute, StreamRequest::Close]).await
    }

    /// Runs the statements in one request, up to the first that fails, and leaves the stream open.
    pub async fn execute_batch(
        &mut self,
        statements: impl IntoIterator<Item = impl Into<Statement>>,
    ) -> Result<Vec<StatementResult>> {
        let request = StreamRequest::Batch { batch: Batch::from_statements(statements) };
        match self.send_pipeline(&[request]).await?.results.swap_remove(0)? {
            StreamResponse::Batch(steps) => {
                Ok(steps.into_iter().flatten().collect::<Result<_, _>>()?)
            }
            _ => unreachable!("a response is decoded according to its request"),
        }
    }

    /// Closes the stream, which rolls back an open transaction.
    pub async fn close(&mut self) -> Result<()> {
        if self.baton.is_some() {
            self.send_pipeline(&[StreamRequest::Close]).await?.results.swap_remove(0)?;
        }
        Ok(())
    }

    /// Runs `batch` and streams its results. Read the cursor to its end before the next request.
    pub async fn open_cursor(&mut self, batch: &Batch) -> Result<Cursor> {
        #[derive(Serialize)]
        struct Body<'a> {
            baton: Option<&'a str>,
            batch: &'a Batch,
        }
        let body = Body { baton: self.baton.as_deref(), batch };
        let uri = self.create_uri("v3/cursor")?;
        let request = self.client.create_json_request(Method::POST, &uri, &body);
        let mut cursor =
            Cursor::new(self.client.clone(), self.client.open_response(request).await?.1);
        self.baton = cursor.read_baton().await?;
        Ok(cursor)
    }

    async fn send_execute(&mut self, requests: &[StreamRequest]) -> Result<StatementResult> {
        match self.send_pipeline(requests).await?.results.swap_remove(0)? {
            StreamResponse::Execute(result) => Ok(result),
            _ => unreachable!("a response is decoded according to its request"),
        }
    }

    fn create_uri(&self, endpoint: &str) -> Result<Uri> {
        self.client.create_uri(&[&self.database_path, endpoint].concat())
    }
}

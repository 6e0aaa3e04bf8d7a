//! Streams a SQLite database file into or out of a branch.

use std::pin::pin;

use bytes::Bytes;
use http::{Method, header};
use http_body_util::Either;
use pagefork_api::{ExportOptions, ImportOptions, ImportedDatabase, LSN_HEADER};
use tokio::sync::mpsc;

use crate::{
    ApiClient, ApiError, Result,
    connection::{ResponseBody, StreamingBody},
    rest::{add_query, format_branch_path},
};

/// An export in progress. Dropping it cancels the export.
pub struct DatabaseExport {
    pub lsn: u64,
    pub size_bytes: u64,
    client: ApiClient,
    body: ResponseBody,
}

impl DatabaseExport {
    /// Returns `None` only after `size_bytes` bytes.
    pub async fn read_chunk(&mut self) -> Result<Option<Bytes>> {
        self.client.read_chunk(&mut self.body).await
    }
}

impl ApiClient {
    /// Imports the `size_bytes` bytes of `chunks`. Nothing is imported if they end early. The timeout
    /// bounds each wait for the server.
    pub async fn import_database(
        &self,
        tenant: &str,
        branch: &str,
        options: &ImportOptions,
        size_bytes: u64,
        mut chunks: mpsc::Receiver<Bytes>,
    ) -> Result<ImportedDatabase> {
        let path = format_branch_path(tenant, branch, &add_query("/database", options));
        let (mut sender, body) = StreamingBody::new(1);
        let request = self.create_request(Method::PUT, &self.create_uri(&path)?, Bytes::new());
        let mut request = request.map(|_| Either::Right(body));
        request.headers_mut().insert(header::CONTENT_LENGTH, size_bytes.into());
        let send_chunks = async move {
            while let Some(chunk) = chunks.recv().await {
                // The connection has closed, and the response says why.
                if self
                    .run_with_timeout(async { Ok(sender.send_data(chunk).await.is_err()) })
                    .await?
                {
                    break;
                }
            }
            Ok::<_, ApiError>(())
        };
        let mut response = pin!(self.send_without_timeout(request));
        let response = tokio::select! {
            response = &mut response => response,
            result = send_chunks => match result {
                Ok(()) => self.run_with_timeout(response).await,
                Err(error) => Err(error),
            },
        };
        response?.check_status()?.parse_json()
    }

    pub async fn export_database(
        &self,
        tenant: &str,
        branch: &str,
        options: &ExportOptions,
    ) -> Result<DatabaseExport> {
        let path = format_branch_path(tenant, branch, &add_query("/database", options));
        let request = self.create_request(Method::GET, &self.create_uri(&path)?, Bytes::new());
        let (headers, body) = self.open_response(request).await?;
        let parse_header = |name: &str| {
            (headers.get(name).and_then(|value| value.to_str().ok()?.parse().ok()))
                .ok_or_else(|| ApiError::InvalidResponse(format!("the header {name} is missing")))
        };
        let (lsn, size_bytes) = (parse_header(LSN_HEADER)?, parse_header("content-length")?);
        Ok(DatabaseExport { lsn, size_bytes, client: self.clone(), body })
    }
}

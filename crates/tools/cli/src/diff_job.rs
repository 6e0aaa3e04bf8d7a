//! Runs `branch diff` inside a query node, for its REST API.

use anyhow::{Result, bail};
use pagefork_diff::MemoryLimit;
use pagefork_query::{DiffJob, DiffResult};
use pagefork_sdk::{ApiError, BranchDiff, ErrorBody, StatusCode};
use tokio::runtime::Handle;

use crate::{client_commands::branch_diff::compute_diff, local_client::create_local_client};

pub fn run_diff_job(job: DiffJob) -> DiffResult {
    Handle::current().block_on(compare_branches(job)).map_err(|error| {
        let (status, code, message) = match error.downcast_ref() {
            Some(ApiError::Response { status, code, message }) => {
                (*status, &**code, message.clone())
            }
            _ => (422, "diff_failed", format!("{error:#}")),
        };
        let status = StatusCode::from_u16(status).expect("a response had this status");
        (status, ErrorBody { code: code.to_owned(), message })
    })
}

async fn compare_branches(job: DiffJob) -> Result<BranchDiff> {
    let client = create_local_client(job.connector, "localhost", &job.token)?;
    let interruption = async {
        job.cancellation.cancelled().await;
        bail!("the client has disconnected")
    };
    let limit = MemoryLimit { max_bytes: job.max_memory_bytes };
    compute_diff(&client, (&job.tenant, &job.branch), job.options, limit, interruption).await
}

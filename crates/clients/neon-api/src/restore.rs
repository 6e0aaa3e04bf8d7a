//! Resets a branch, and optionally preserves its former data as another branch.

use axum::{
    Json,
    http::{Method, StatusCode},
};
use jiff::Timestamp;
use pagefork_sdk::{
    ApiError, Branch, CreateBranchRequest, Precondition, ResetBranchRequest, TokenAccess,
    TokenDescription, UndeleteBranchRequest, UpdateBranchRequest,
};
use serde::Deserialize;

use crate::{
    branches::{Body, create_response},
    error::{NeonError, NeonResult},
    project::Project,
};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RestoreRequest {
    source_branch_id: String,
    source_timestamp: Option<Timestamp>,
    preserve_under_name: Option<String>,
}

struct Reset<'a> {
    project: &'a Project,
    branch: Branch,
    source: Branch,
    timestamp: Option<Timestamp>,
}

pub async fn restore_branch(project: Project, body: Body<RestoreRequest>) -> NeonResult {
    let Json(RestoreRequest { source_branch_id, source_timestamp, preserve_under_name }) = body?;
    let reset = Reset {
        project: &project,
        branch: project.fetch_branch().await?,
        source: project.fetch_branch_by_id(&source_branch_id).await?,
        timestamp: source_timestamp,
    };
    let branch = match preserve_under_name {
        None => reset.send_request(false).await?,
        Some(name) => match reset.reset_and_undelete(&name).await? {
            Some(branch) => branch,
            None => reset.fork_and_reset(&name).await?,
        },
    };
    Ok(create_response(&project, &branch))
}

impl Reset<'_> {
    async fn send_request(&self, must_be_restorable: bool) -> Result<Branch, ApiError> {
        let Self { project, branch, source, timestamp } = self;
        let client = project.client.with_precondition(&Precondition {
            tenant_id: Some(branch.tenant_id),
            timeline_id: Some(branch.timeline_id),
            source_timeline_id: Some(source.timeline_id),
            restorable: must_be_restorable,
            ..Precondition::default()
        });
        let request = ResetBranchRequest {
            source: Some(source.name.clone()),
            lsn: None,
            timestamp: *timestamp,
        };
        client.reset_branch(&project.path.tenant, &branch.name, &request).await
    }

    /// Preserves every commit up to the reset. Returns `None`, and changes nothing, if the caller could not
    /// undelete the replaced timeline.
    async fn reset_and_undelete(&self, name: &str) -> NeonResult<Option<Branch>> {
        let (client, tenant) = (&self.project.client, &self.project.path.tenant);
        let response = client.send_raw(Method::GET, "/v1/token", &[], "").await?.check_status()?;
        let token: TokenDescription =
            serde_json::from_slice(&response.body).map_err(anyhow::Error::from)?;
        if token.access.is_some_and(|access| access != TokenAccess::Tenant) {
            return Ok(None);
        }
        match client.get_branch(tenant, name).await {
            Ok(_) => {
                let message = format!("branch {name:?} already exists");
                return Err(NeonError::new(StatusCode::CONFLICT, "already_exists", message));
            }
            Err(error) if error.get_status() == Some(404) => {}
            Err(error) => return Err(error.into()),
        }
        let branch = match self.send_request(true).await {
            Err(error) if error.get_code() == Some("precondition_failed") => return Ok(None),
            result => result?,
        };
        let timeline_id = self.branch.timeline_id;
        let request =
            UndeleteBranchRequest { timeline_id: Some(timeline_id), new_name: Some(name.into()) };
        // A client would repeat the reset after a status that permits a retry.
        let undelete = client.undelete_branch(tenant, &branch.name, &request);
        undelete.await.map_err(|cause| {
            let message = format!(
                "the branch was restored, but its former data is not yet a branch: {cause}; run `pagefork branch \
                 undelete` for timeline_id={timeline_id}"
            );
            NeonError::new(StatusCode::UNPROCESSABLE_ENTITY, "outcome_unknown", message)
        })?;
        Ok(Some(branch))
    }

    /// The fork lacks the commits that arrive between the two steps.
    async fn fork_and_reset(&self, name: &str) -> NeonResult<Branch> {
        let (project, tenant) = (self.project, &self.project.path.tenant);
        let request = CreateBranchRequest::new(name, &self.branch.name);
        let client = project.restrict_client(None, Some(&self.branch));
        let fork = client.create_branch(tenant, &request).await?;
        let client = project.restrict_client(Some(&fork), None);
        let reset_branch = async {
            // The copy of a permanent branch must not have the tenant's default TTL.
            if fork.expires_at.is_some() && self.branch.expires_at.is_none() {
                let request = UpdateBranchRequest { ttl_seconds: Some(None), ..Default::default() };
                client.update_branch(tenant, name, &request).await?;
            }
            self.send_request(false).await
        };
        let result = reset_branch.await;
        if result.as_ref().is_err_and(|error| !error.may_be_applied()) {
            client.delete_branch(tenant, name, true).await?;
        }
        Ok(result?)
    }
}

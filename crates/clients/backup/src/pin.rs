//! Holds one position of a tenant during its copy, and reads the tenant's description at that position.

use std::time::Duration;

use anyhow::{Result, ensure};
use pagefork_protocol::{
    backup::{
        DescribePin, ListPinnedTimelines, PinAction, PinDescription, PinId, PinnedTimeline,
        PinnedTimelines, TimelineDescription,
    },
    record::Record,
};
use pagefork_sdk::ApiClient;
use pagefork_types::{Lsn, TenantId, TimelineId};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::time;

use crate::cluster::{has_error_code, send_read, submit_record};

const RENEWAL_INTERVAL: Duration = Duration::from_secs(15);

#[derive(Debug, thiserror::Error)]
#[error("cannot pin the tenant")]
pub struct PinCreationError;

struct Pin<'a> {
    client: &'a ApiClient,
    tenant_id: TenantId,
    pin_id: PinId,
}

/// Fails unless the described position was retained until `operation` ended.
pub async fn run_with_pin<T, F: Future<Output = Result<T>>>(
    client: &ApiClient,
    tenant_id: TenantId,
    operation: impl FnOnce(PinDescription) -> F,
) -> Result<T> {
    let pin = Pin { client, tenant_id, pin_id: rand::random() };
    pin.submit_action(PinAction::Create).await.map_err(|error| error.context(PinCreationError))?;
    let renewals = async {
        loop {
            time::sleep(RENEWAL_INTERVAL).await;
            // If the pin lapses, the check after the operation fails.
            let _ = pin.submit_action(PinAction::Renew).await;
        }
    };
    let checked_operation = async {
        let description = pin.fetch_description().await?;
        let lsn = description.lsn;
        let result = operation(description).await;
        // Only this shows that nothing of the position was collected meanwhile.
        match (result, pin.list_timelines(lsn, TimelineId(u64::MAX)).await) {
            (_, Err(error)) if has_error_code(&error, "tenant_not_found") => Err(error),
            (Err(error), _) | (_, Err(error)) => Err(error),
            (result, Ok(_)) => result,
        }
    };
    let result = tokio::select! {
        result = checked_operation => result,
        result = renewals => result,
    };
    // A pin that remains lapses.
    let _ = pin.submit_action(PinAction::Release).await;
    result
}

impl Pin<'_> {
    async fn submit_action(&self, action: PinAction) -> Result<()> {
        let record = Record::ChangePin { pin_id: self.pin_id, action };
        submit_record(self.client, self.tenant_id, record).await.map(drop)
    }

    async fn list_timelines(
        &self,
        expected_lsn: Lsn,
        start_id: TimelineId,
    ) -> Result<PinnedTimelines> {
        let Self { client, tenant_id, pin_id } = *self;
        let listing =
            send_read(client, &ListPinnedTimelines { tenant_id, pin_id, start_id }).await?;
        ensure!(
            listing.lsn == expected_lsn,
            "the pin at lsn={expected_lsn} lapsed, and was created again at lsn={}",
            listing.lsn
        );
        Ok(listing)
    }

    async fn fetch_description(&self) -> Result<PinDescription> {
        let Self { client, tenant_id, pin_id } = *self;
        let mut description = send_read(client, &DescribePin { tenant_id, pin_id }).await?;
        let (mut timelines, mut next_id) = (Vec::new(), Some(TimelineId(0)));
        while let Some(start_id) = next_id {
            let listing = self.list_timelines(description.lsn, start_id).await?;
            timelines.extend(listing.timelines);
            next_id = listing.next_id;
        }
        description.tenant.branch_parents = Some(resolve_branch_ids(&mut timelines));
        description.tenant.timelines = select_needed_timelines(timelines);
        Ok(description)
    }
}

/// Sets each `successor_id`, and returns `TenantDescription::branch_parents`.
fn resolve_branch_ids(timelines: &mut [PinnedTimeline]) -> Vec<(TimelineId, TimelineId)> {
    let timeline_ids: FxHashMap<_, _> = (timelines.iter())
        .filter(|timeline| timeline.description.branch.is_some())
        .map(|timeline| (timeline.branch_id, timeline.description.link.id))
        .collect();
    for timeline in timelines.iter_mut().filter(|timeline| timeline.description.branch.is_none()) {
        timeline.description.extensions.successor_id =
            timeline_ids.get(&timeline.branch_id).copied();
    }
    (timelines.iter())
        .filter_map(|timeline| {
            Some((timeline.description.link.id, *timeline_ids.get(&timeline.parent_branch_id?)?))
        })
        .collect()
}

/// Returns the live timelines and their ancestors. Like `timelines`, they are sorted by ID.
fn select_needed_timelines(timelines: Vec<PinnedTimeline>) -> Vec<TimelineDescription> {
    let (mut needed_timelines, mut parent_ids) = (Vec::new(), FxHashSet::default());
    for PinnedTimeline { description, .. } in timelines.into_iter().rev() {
        if parent_ids.remove(&description.link.id) || description.branch.is_some() {
            parent_ids.extend(description.link.parent_id);
            needed_timelines.push(description);
        }
    }
    needed_timelines.reverse();
    needed_timelines
}

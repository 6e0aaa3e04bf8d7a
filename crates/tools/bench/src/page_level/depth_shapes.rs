//! Builds the branch trees that `depth` reads, each in its own tenant.

use std::sync::Arc;

use anyhow::{Result, bail};
use futures_util::future::join_all;
use pagefork_protocol::{
    record::{Commit, Record, RecordOutcome},
    tenant::Position,
};
use pagefork_types::{ErrorCode, Lsn, MAIN_BRANCH, PageBatchBuilder, PageNumber};
use rand::{RngExt, seq::IndexedRandom};

use super::{
    page_cluster::{PageCluster, PageTenant},
    pages::{PageVersion, get_edited_range},
};
use crate::{closed_loop::run_closed_loop, random::Random};

/// The pages at the start of a tenant that its branches edit.
pub const EDITED_PAGE_COUNT: u32 = 64;
/// Longer than a run, so that all history stays.
const RETENTION_SECONDS: u64 = 24 * 60 * 60;
const SIBLING_CONCURRENCY: usize = 128;
const PIPELINED_COMMIT_COUNT: u32 = 512;

pub struct Read {
    pub branch: String,
    pub position: Position,
    pub page_number: PageNumber,
    pub expected_version: PageVersion,
}

/// A kind of read. `choose_read` takes an index below [`EDITED_PAGE_COUNT`], and gives different
/// indexes different page versions where it can.
pub struct ReadCase {
    pub name: String,
    pub tenant: PageTenant,
    pub choose_read: Box<ChooseRead>,
}

type ChooseRead = dyn Fn(u32, &mut Random) -> Read + Send + Sync;

impl ReadCase {
    fn new(
        name: impl Into<String>,
        tenant: &PageTenant,
        choose_read: impl Fn(u32, &mut Random) -> Read + Send + Sync + 'static,
    ) -> Self {
        Self { name: name.into(), tenant: tenant.clone(), choose_read: Box::new(choose_read) }
    }
}

fn read_at_head(branch: String, page_number: PageNumber, edit: u32) -> Read {
    Read {
        branch,
        position: Position::Head,
        page_number,
        expected_version: PageVersion::from_edit(edit),
    }
}

fn get_level_name(level: u32) -> String {
    if level == 0 { MAIN_BRANCH.into() } else { format!("level-{level}") }
}

/// A chain in which every level edits the same pages, and no level edits the others.
pub async fn build_chain(
    cluster: &PageCluster,
    root_page_count: u32,
    depths: &[u32],
) -> Result<Vec<ReadCase>> {
    let page_count = EDITED_PAGE_COUNT + root_page_count;
    let tenant = cluster.load_tenant("chain".into(), page_count, RETENTION_SECONDS).await?;
    for level in 0..=depths.iter().copied().max().unwrap_or(0) {
        if level > 0 {
            tenant.fork_branch(&get_level_name(level), &get_level_name(level - 1)).await?;
        }
        tenant.edit_pages(&get_level_name(level), 0..EDITED_PAGE_COUNT, level + 1).await?;
    }
    let create_cases = |&depth: &u32| {
        let root_pages =
            ReadCase::new(format!("root_pages_depth_{depth}"), &tenant, move |_, random| {
                read_at_head(
                    get_level_name(depth),
                    random.random_range(EDITED_PAGE_COUNT..page_count),
                    0,
                )
            });
        let edited_pages =
            ReadCase::new(format!("edited_pages_depth_{depth}"), &tenant, move |index, _| {
                read_at_head(get_level_name(depth), index, depth + 1)
            });
        [root_pages, edited_pages]
    };
    Ok(depths.iter().flat_map(create_cases).collect())
}

/// Siblings that all edit page 0.
pub async fn build_siblings(cluster: &PageCluster, sibling_count: u32) -> Result<Vec<ReadCase>> {
    let tenant =
        cluster.load_tenant("siblings".into(), EDITED_PAGE_COUNT, RETENTION_SECONDS).await?;
    let create_sibling = |tenant: Arc<PageTenant>, index| async move {
        let name = format!("sibling-{index}");
        tenant.fork_branch(&name, MAIN_BRANCH).await?;
        tenant.edit_pages(&name, 0..1, index as u32 + 1).await
    };
    run_closed_loop(
        &Arc::new(tenant.clone()),
        SIBLING_CONCURRENCY,
        sibling_count.into(),
        create_sibling,
    )
    .await?;
    tenant.fork_branch("unedited", MAIN_BRANCH).await?;
    Ok(vec![
        ReadCase::new("sibling", &tenant, move |_, random| {
            let index = random.random_range(0..sibling_count);
            read_at_head(format!("sibling-{index}"), 0, index + 1)
        }),
        ReadCase::new("sibling_without_edit", &tenant, |_, _| {
            read_at_head("unedited".into(), 0, 0)
        }),
    ])
}

/// A parent whose commits each edit one page, with a fork before them and one after them.
pub async fn build_history(cluster: &PageCluster, commit_count: u32) -> Result<Vec<ReadCase>> {
    let tenant =
        cluster.load_tenant("history".into(), EDITED_PAGE_COUNT, RETENTION_SECONDS).await?;
    tenant.fork_branch("oldest", MAIN_BRANCH).await?;
    let commits = commit_history(&tenant, commit_count).await?;
    tenant.fork_branch("newest", MAIN_BRANCH).await?;
    let mut last_edits = [0; EDITED_PAGE_COUNT as usize];
    for &(_, edit) in &commits {
        last_edits[(edit % EDITED_PAGE_COUNT) as usize] = edit;
    }
    Ok(vec![
        ReadCase::new("history_oldest_fork", &tenant, |index, _| {
            read_at_head("oldest".into(), index, 0)
        }),
        ReadCase::new("history_newest_fork", &tenant, move |index, _| {
            read_at_head("newest".into(), index, last_edits[index as usize])
        }),
        ReadCase::new("history_random_position", &tenant, move |_, random| {
            let &(lsn, edit) = commits.choose(random).expect("commit_count is positive");
            Read {
                position: Position::Lsn(lsn),
                ..read_at_head(MAIN_BRANCH.into(), edit % EDITED_PAGE_COUNT, edit)
            }
        }),
    ])
}

/// Returns the LSN and the edit of each commit, in order.
///
/// One round trip for each of a million commits would take too long, so commits are pipelined on
/// predicted bases. The catalog rejects a wrong prediction. Each delta covers its page's whole edited
/// range, so it is valid on any earlier version.
async fn commit_history(tenant: &PageTenant, commit_count: u32) -> Result<Vec<(Lsn, u32)>> {
    let timeline_id =
        tenant.open_snapshot(MAIN_BRANCH, Position::Head).await?.get_info().timeline.id;
    let append_commit = async |base_lsn, edit| {
        let page_number = edit % EDITED_PAGE_COUNT;
        let page = tenant.generate_page(page_number, PageVersion::from_edit(edit));
        let mut base = page.to_vec();
        base[get_edited_range(page_number)].iter_mut().for_each(|byte| *byte = !*byte);
        let mut pages = PageBatchBuilder::default();
        pages.add_page(tenant.id, page_number, &page, Some(&base));
        let commit = Commit {
            timeline_id,
            base_lsn,
            attributes: tenant.get_attributes(),
            discards: Vec::new(),
            stage_id: None,
            pages: pages.take_batch(),
            may_use_storage_reserve: false,
        };
        (edit, tenant.append_record(Record::Commit(commit)).await)
    };
    let (mut commits, mut head_lsn, mut next_edit) = (Vec::new(), tenant.loaded_lsn, 1);
    while commits.len() < commit_count as usize {
        let count = (commit_count - commits.len() as u32).min(PIPELINED_COMMIT_COUNT);
        let appends = (0..count)
            .map(|index| append_commit(Lsn(head_lsn.0 + u64::from(index)), next_edit + index));
        for (edit, outcome) in join_all(appends).await {
            match outcome {
                Ok(RecordOutcome::Committed(lsn)) => {
                    head_lsn = head_lsn.max(lsn);
                    commits.push((lsn, edit));
                }
                Err(error)
                    if matches!(error.code, ErrorCode::HeadMoved | ErrorCode::QuotaExceeded) => {}
                outcome => bail!("a commit returned {outcome:?}"),
            }
        }
        next_edit += count;
    }
    commits.sort_unstable();
    Ok(commits)
}

/// A chain in which each fork edits one page and deletes its parent.
pub async fn build_deleting_chain(cluster: &PageCluster, length: u32) -> Result<Vec<ReadCase>> {
    let tenant =
        cluster.load_tenant("deleting-chain".into(), EDITED_PAGE_COUNT, RETENTION_SECONDS).await?;
    let mut last_edits = [0; EDITED_PAGE_COUNT as usize];
    for level in 1..=length {
        let (name, parent) = (get_level_name(level), get_level_name(level - 1));
        tenant.fork_branch(&name, &parent).await?;
        // Half of the pages are never edited, so reading them passes every level.
        let page_number = level % (EDITED_PAGE_COUNT / 2);
        let purge_parent =
            async { if level > 1 { tenant.purge_branch(&parent).await } else { Ok(()) } };
        tokio::try_join!(
            tenant.edit_pages(&name, page_number..page_number + 1, level),
            purge_parent
        )?;
        last_edits[page_number as usize] = level;
    }
    Ok(vec![ReadCase::new("deleting_chain", &tenant, move |index, _| {
        read_at_head(get_level_name(length), index, last_edits[index as usize])
    })])
}

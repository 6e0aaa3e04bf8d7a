//! One tenant's branching and overwriting in `churn`, with the model of every live branch.
//!
//! Every write replaces whole pages, so a needed version never depends on an older one.

use std::collections::{BTreeSet, VecDeque};

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use pagefork_protocol::tenant::Position;
use pagefork_types::{Lsn, MAIN_BRANCH, PageNumber};
use rand::RngExt;
use rustc_hash::FxHashSet;

use super::{page_cluster::PageTenant, pages::PageVersion};
use crate::random::{Random, ScrambledZipf};

pub const STEPS_PER_DAY: u32 = 100;
/// The pages written to `main` in a day, over its size. Without GC, a week grows it tenfold.
pub const DAILY_OVERWRITE_RATIO: f64 = 1.3;
const PAGES_PER_BRANCH_COMMIT: u32 = 8;
/// The share of forks that stay for days. The others stay for at most two hours.
const LONG_LIVED_PROBABILITY: f64 = 0.03;
const VERIFICATION_CONCURRENCY: usize = 32;

struct Branch {
    name: String,
    /// The `image` of each page.
    head: Vec<u32>,
    /// `None` for `main`.
    fork_point: Option<(Lsn, Vec<u32>)>,
    deletion_step: u32,
}

pub struct ChurnWorkload {
    pub tenant: PageTenant,
    /// `main` is first.
    branches: Vec<Branch>,
    page_numbers: ScrambledZipf,
    random: Random,
    last_image: u32,
    /// One page of each recent commit to `main`, with the time before the commit.
    recent_writes: VecDeque<(std::time::Instant, Lsn, PageNumber, u32)>,
    retention: std::time::Duration,
}

impl ChurnWorkload {
    pub fn new(tenant: PageTenant, retention: std::time::Duration, random: Random) -> Self {
        let head = vec![0; tenant.page_count as usize];
        let main =
            Branch { name: MAIN_BRANCH.into(), head, fork_point: None, deletion_step: u32::MAX };
        Self {
            page_numbers: ScrambledZipf::new(tenant.page_count.into()),
            tenant,
            branches: vec![main],
            random,
            last_image: 0,
            recent_writes: VecDeque::new(),
            retention,
        }
    }

    /// Overwrites pages of `main`, forks, writes to the fork and to an older one, deletes the forks
    /// that are due, with or without children, and reads at a head and in the retention window.
    pub async fn run_step(&mut self, step: u32) -> Result<()> {
        let page_count =
            f64::from(self.tenant.page_count) * DAILY_OVERWRITE_RATIO / f64::from(STEPS_PER_DAY);
        self.write_pages(0, page_count.ceil() as u32).await?;
        self.fork_branch(step).await?;
        self.write_pages(self.branches.len() - 1, PAGES_PER_BRANCH_COMMIT).await?;
        let index = self.random.random_range(1..self.branches.len());
        self.write_pages(index, PAGES_PER_BRANCH_COMMIT).await?;
        while let Some(index) = self.branches.iter().position(|branch| branch.deletion_step <= step)
        {
            self.tenant.purge_branch(&self.branches.remove(index).name).await?;
        }

        let branch = &self.branches[self.random.random_range(0..self.branches.len())];
        let page_number = self.page_numbers.sample_value(&mut self.random) as PageNumber;
        self.verify_page(
            &branch.name,
            Position::Head,
            page_number,
            branch.head[page_number as usize],
        )
        .await?;
        self.recent_writes.retain(|(time, ..)| time.elapsed() < self.retention);
        match self.recent_writes.front() {
            Some(&(_, lsn, page_number, image)) => {
                self.verify_page(MAIN_BRANCH, Position::Lsn(lsn), page_number, image).await
            }
            None => Ok(()),
        }
    }

    /// The first fork stays for the whole run. Half of the forks are of `main`.
    async fn fork_branch(&mut self, step: u32) -> Result<()> {
        let parent_count = if self.random.random() { 1 } else { self.branches.len() };
        let parent = &self.branches[self.random.random_range(0..parent_count)];
        let name = format!("step-{step}");
        let fork_lsn = self.tenant.fork_branch(&name, &parent.name).await?.fork_lsn;
        let lifetime = match self.random.random_bool(LONG_LIVED_PROBABILITY) {
            _ if step == 0 => u32::MAX,
            true => self.random.random_range(STEPS_PER_DAY..3 * STEPS_PER_DAY),
            false => self.random.random_range(0..STEPS_PER_DAY / 12),
        };
        let (head, fork_point) = (parent.head.clone(), Some((fork_lsn, parent.head.clone())));
        self.branches.push(Branch { name, head, fork_point, deletion_step: step + lifetime });
        Ok(())
    }

    async fn write_pages(&mut self, branch_index: usize, page_count: u32) -> Result<()> {
        let mut page_numbers = BTreeSet::new();
        while page_numbers.len() < page_count as usize {
            page_numbers.insert(self.page_numbers.sample_value(&mut self.random) as PageNumber);
        }
        self.last_image += 1;
        let (branch, image) = (&mut self.branches[branch_index], self.last_image);
        let start = std::time::Instant::now();
        let base = self.tenant.open_snapshot(&branch.name, Position::Head).await?;
        let version = PageVersion { image, edit: 0 };
        let lsn = self
            .tenant
            .commit_pages(base, page_numbers.iter().copied(), version)
            .await?
            .get_info()
            .lsn;
        page_numbers.iter().for_each(|&page_number| branch.head[page_number as usize] = image);
        if let (0, Some(&page_number)) = (branch_index, page_numbers.first()) {
            self.recent_writes.push_back((start, lsn, page_number, image));
        }
        Ok(())
    }

    async fn verify_page(
        &self,
        branch: &str,
        position: Position,
        page_number: PageNumber,
        image: u32,
    ) -> Result<()> {
        let snapshot = self.tenant.open_snapshot(branch, position).await?;
        self.tenant
            .verify_page(&snapshot, page_number, PageVersion { image, edit: 0 })
            .await
            .map(drop)
    }

    /// Lists what stays readable without a retention window: the live heads and their fork points.
    fn list_needed_positions(&self) -> Vec<(&str, Position, &[u32])> {
        let mut positions = Vec::new();
        for Branch { name, head, fork_point, .. } in &self.branches {
            positions.push((&**name, Position::Head, &**head));
            positions.extend(
                fork_point.iter().map(|(lsn, images)| (&**name, Position::Lsn(*lsn), &**images)),
            );
        }
        positions
    }

    pub fn count_needed_versions(&self) -> u64 {
        let positions = self.list_needed_positions().into_iter();
        let versions = positions.flat_map(|(_, _, images)| images.iter().enumerate());
        versions.collect::<FxHashSet<_>>().len() as u64
    }

    /// Reads every page at every needed position.
    pub async fn verify_needed_versions(&self) -> Result<()> {
        for (branch, position, images) in self.list_needed_positions() {
            let snapshot = self.tenant.open_snapshot(branch, position).await?;
            let reads = stream::iter(0..self.tenant.page_count).map(|page_number| {
                let version = PageVersion { image: images[page_number as usize], edit: 0 };
                self.tenant.verify_page(&snapshot, page_number, version)
            });
            reads
                .buffer_unordered(VERIFICATION_CONCURRENCY)
                .try_for_each(|_| std::future::ready(Ok(())))
                .await?;
        }
        Ok(())
    }
}

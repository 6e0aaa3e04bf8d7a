//! A temporary cluster with a page store client, whose reads are checked against generated pages.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use pagefork_launcher::NodeRole;
use pagefork_membership::Cluster;
use pagefork_platform::Environment;
use pagefork_protocol::{
    record::{Fork, Record, RecordOutcome},
    tenant::{BranchInfo, Position, Principal, TimelineAttributes},
};
use pagefork_sdk::{ApiClient, CreateTenantRequest};
use pagefork_store_client::{BranchAddress, Client, CommitBuilder, Snapshot};
use pagefork_types::{Lsn, MAIN_BRANCH, PageNumber, TenantId};
use rand::Rng;
use tokio::sync::watch;

use super::pages::{PAGE_SIZE, PageVersion, generate_page};
use crate::{random::create_random, temporary_cluster::TemporaryCluster};

/// Holds the bases of deltas. Measured reads bypass it.
const CLIENT_CACHE_BYTES: u64 = 256 << 20;
const PAGES_PER_LOAD_COMMIT: usize = 4096;

pub struct PageCluster {
    pub temporary: TemporaryCluster,
    /// One for each query node, with the admin token.
    pub api_clients: Vec<ApiClient>,
    pub log_replica_count: usize,
    pub storage_replica_count: usize,
    client: Client,
    seed: u64,
    verified_page_count: Arc<AtomicU64>,
}

#[derive(Clone)]
pub struct PageTenant {
    pub name: String,
    pub id: TenantId,
    pub page_count: u32,
    /// The position of `main` after the load.
    pub loaded_lsn: Lsn,
    salt: u64,
    client: Client,
    verified_page_count: Arc<AtomicU64>,
}

impl PageCluster {
    pub async fn connect(temporary: TemporaryCluster, seed: u64) -> Result<Self> {
        let (description, rpc) =
            (temporary.nodes.get_description(), temporary.nodes.get_rpc_client());
        let controller = description.list_nodes(NodeRole::Controller).next();
        let address = &controller.context("the cluster has no controller")?.address;
        let map = pagefork_node::get_cached_map(rpc, address).await?;
        let cluster = Cluster::new(rpc.clone(), Vec::new(), watch::channel(map.clone()).1);
        let client = Client::new(
            Environment::from_os(),
            cluster,
            CLIENT_CACHE_BYTES,
            &mut Default::default(),
        );
        let create_api_client = |url: &String| ApiClient::new(url, &description.admin_token);
        Ok(Self {
            api_clients: description
                .query_urls
                .iter()
                .map(create_api_client)
                .collect::<Result<_, _>>()?,
            log_replica_count: map.partitions[0].replicas.len(),
            storage_replica_count: map.storage_replica_count as usize,
            temporary,
            client,
            seed,
            verified_page_count: Arc::default(),
        })
    }

    pub fn get_verified_page_count(&self) -> u64 {
        self.verified_page_count.load(Ordering::Relaxed)
    }

    /// Creates a tenant whose `main` has the default version of `page_count` pages.
    pub async fn load_tenant(
        &self,
        name: String,
        page_count: u32,
        retention_seconds: u64,
    ) -> Result<PageTenant> {
        let retention_seconds = Some(retention_seconds);
        let quota = Some(crate::harness::create_peak_quota());
        let request =
            CreateTenantRequest { retention_seconds, quota, ..CreateTenantRequest::new(&name) };
        let id = TenantId(self.api_clients[0].create_tenant(&request).await?.tenant.id);
        let name_bytes: Vec<_> = name.bytes().map(u64::from).collect();
        let mut tenant = PageTenant {
            salt: create_random(self.seed, &name_bytes).next_u64(),
            name,
            id,
            page_count,
            loaded_lsn: Lsn::ZERO,
            client: self.client.clone(),
            verified_page_count: self.verified_page_count.clone(),
        };
        let mut snapshot = tenant.open_snapshot(MAIN_BRANCH, Position::Head).await?;
        let page_size = snapshot.get_info().layout.page_size;
        ensure!(page_size as usize == PAGE_SIZE, "page_size={page_size}, expected {PAGE_SIZE}");
        for start in (0..page_count).step_by(PAGES_PER_LOAD_COMMIT) {
            let page_numbers = (start..page_count).take(PAGES_PER_LOAD_COMMIT);
            snapshot = tenant.commit_pages(snapshot, page_numbers, PageVersion::default()).await?;
        }
        tenant.loaded_lsn = snapshot.get_info().lsn;
        Ok(tenant)
    }

    /// Returns this cluster's copy of another cluster's tenant.
    pub async fn find_restored_tenant(&self, source: PageTenant) -> Result<PageTenant> {
        let id = TenantId(self.api_clients[0].get_tenant(&source.name).await?.id);
        Ok(PageTenant { id, client: self.client.clone(), ..source })
    }

    /// Loads tenants called `{prefix}-0` and so on.
    pub async fn load_tenants(
        &self,
        prefix: &str,
        tenant_count: u32,
        page_count: u32,
        retention_seconds: u64,
    ) -> Result<Vec<PageTenant>> {
        let load_tenant =
            |index| self.load_tenant(format!("{prefix}-{index}"), page_count, retention_seconds);
        stream::iter(0..tenant_count).map(load_tenant).buffered(8).try_collect().await
    }
}

impl PageTenant {
    pub fn generate_page(&self, page_number: PageNumber, version: PageVersion) -> bytes::Bytes {
        generate_page(self.salt, page_number, version)
    }

    pub fn get_attributes(&self) -> TimelineAttributes {
        TimelineAttributes { page_count: self.page_count, engine_tag: 0 }
    }

    pub async fn append_record(&self, record: Record) -> pagefork_types::Result<RecordOutcome> {
        self.client.append_record(self.id, Principal::Admin, record, None).await
    }

    pub async fn fork_branch(&self, name: &str, parent: &str) -> Result<BranchInfo> {
        let fork = Fork {
            name: Some(name.to_owned()),
            parent: parent.to_owned(),
            position: Position::Head,
            ttl_seconds: None,
            if_not_exists: false,
        };
        match self.append_record(Record::Fork(fork)).await? {
            RecordOutcome::Branch { branch, .. } => Ok(*branch),
            outcome => bail!("the fork of {}/{parent} returned {outcome:?}", self.name),
        }
    }

    pub async fn purge_branch(&self, name: &str) -> Result<()> {
        self.append_record(Record::DeleteBranch { name: name.to_owned(), purge: true }).await?;
        Ok(())
    }

    pub async fn open_snapshot(&self, branch: &str, position: Position) -> Result<Snapshot> {
        let address = BranchAddress {
            tenant_id: self.id,
            principal: Principal::Admin,
            name: branch.to_owned(),
        };
        let snapshot = self.client.open_snapshot(&address, position).await;
        snapshot.with_context(|| format!("cannot open {}/{branch} at {position:?}", self.name))
    }

    /// Commits `version` of the ascending `page_numbers`.
    pub async fn commit_pages(
        &self,
        base: Snapshot,
        page_numbers: impl Iterator<Item = PageNumber> + Send,
        version: PageVersion,
    ) -> Result<Snapshot> {
        let mut commit = CommitBuilder::new(base, Principal::Admin, Vec::new());
        for page_number in page_numbers {
            commit.write_page(page_number, self.generate_page(page_number, version)).await?;
        }
        Ok(commit.commit(self.get_attributes(), None).await?)
    }

    /// Reads the pages at the head of `branch`, as an engine does, and commits deltas to them.
    pub async fn edit_pages(
        &self,
        branch: &str,
        pages: std::ops::Range<PageNumber>,
        edit: u32,
    ) -> Result<()> {
        let snapshot = self.open_snapshot(branch, Position::Head).await?;
        snapshot.read_pages(pages.clone()).await?;
        self.commit_pages(snapshot, pages, PageVersion::from_edit(edit)).await.map(drop)
    }

    /// Reads a page from a storage node, compares it with `version`, and returns the read's latency.
    pub async fn verify_page(
        &self,
        snapshot: &Snapshot,
        page_number: PageNumber,
        version: PageVersion,
    ) -> Result<std::time::Duration> {
        let describe_read = || {
            let (timeline_id, lsn) = (snapshot.get_info().timeline.id, snapshot.get_info().lsn);
            format!(
                "page_number={page_number} of {} at timeline_id={timeline_id}, lsn={lsn}",
                self.name
            )
        };
        let start = std::time::Instant::now();
        let page = snapshot.read_page_uncached(page_number).await.with_context(describe_read)?;
        let latency = start.elapsed();
        let is_expected = page == self.generate_page(page_number, version);
        ensure!(is_expected, "WRONG ANSWER: {} is not {version:?}", describe_read());
        self.verified_page_count.fetch_add(1, Ordering::Relaxed);
        Ok(latency)
    }
}

//! A tenant whose `main` is written through the page store client, with the pages that it must hold.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use bytes::Bytes;
use pagefork_membership::Cluster;
use pagefork_platform::Environment;
use pagefork_protocol::{
    record::{Fork, Record},
    tenant::{Position, Principal, TimelineAttributes},
};
use pagefork_simulated_platform::{Host, SeededRandom};
use pagefork_store_client::{BranchAddress, Client, CommitBuilder, Snapshot};
use pagefork_types::{MAIN_BRANCH, PageNumber, Result, TenantId};
use rand::{Rng, SeedableRng};

use crate::cluster::{TestCluster, TestNode, create_request};

const PAGE_COUNT: u32 = 1 << 16;

pub struct TestTenant {
    id: TenantId,
    pub client: Client,
    /// The size that each commit gives the branch.
    pub page_count: u32,
    /// The acknowledged version of each page.
    versions: BTreeMap<PageNumber, u32>,
}

/// Returns an incompressible page.
pub fn generate_page(page_number: PageNumber, version: u32) -> Bytes {
    let mut page = vec![0; 4096];
    SeededRandom::seed_from_u64(u64::from(version) << 32 | u64::from(page_number))
        .fill_bytes(&mut page);
    page.into()
}

pub fn create_client(host: &Host, cluster: Cluster) -> Client {
    create_client_with_cache(host, cluster, 1 << 20)
}

pub fn create_client_with_cache(host: &Host, cluster: Cluster, cache_bytes: u64) -> Client {
    let host = Arc::new(host.clone());
    let environment = Environment { clock: host.clone(), random: host, ..Environment::from_os() };
    Client::new(environment, cluster, cache_bytes, &mut Default::default())
}

impl TestTenant {
    pub async fn create(cluster: &TestCluster, index: u128) -> Self {
        let request = create_request(index, &format!("tenant-{index}"));
        let id = cluster.submit_request(&request).await.unwrap().id;
        let client = create_client(&cluster.query_host, cluster.cluster.clone());
        Self { id, client, page_count: PAGE_COUNT, versions: BTreeMap::new() }
    }

    /// Starts the query node `node`, and returns a handle of this tenant that uses it.
    pub async fn connect_through(&self, node: &TestNode) -> Self {
        let client = create_client(&node.host, node.start_process().await.unwrap());
        Self { client, versions: self.versions.clone(), ..*self }
    }

    pub fn get_main_address(&self) -> BranchAddress {
        BranchAddress {
            tenant_id: self.id,
            principal: Principal::Admin,
            name: MAIN_BRANCH.to_owned(),
        }
    }

    pub async fn open_head(&self) -> Result<Snapshot> {
        self.client.open_snapshot(&self.get_main_address(), Position::Head).await
    }

    pub async fn commit_pages(
        &mut self,
        base: Snapshot,
        pages: Range<PageNumber>,
        version: u32,
    ) -> Result<()> {
        let mut commit = CommitBuilder::new(base, Principal::Admin, Vec::new());
        commit.set_page_count(pages.len() as u64);
        for page_number in pages.clone() {
            commit.write_page(page_number, generate_page(page_number, version)).await?;
        }
        commit
            .commit(TimelineAttributes { page_count: self.page_count, engine_tag: 0 }, None)
            .await?;
        self.set_versions(pages, version);
        Ok(())
    }

    pub fn set_versions(&mut self, pages: Range<PageNumber>, version: u32) {
        self.versions.extend(pages.map(|page_number| (page_number, version)));
    }

    pub async fn write_pages(&mut self, pages: Range<PageNumber>, version: u32) -> Result<()> {
        self.commit_pages(self.open_head().await?, pages, version).await
    }

    /// Reads every 16th written page from a storage node.
    pub async fn verify_pages(&self) {
        let snapshot = self.open_head().await.unwrap();
        for (&page_number, &version) in self.versions.iter().step_by(16) {
            let page = snapshot.read_page_uncached(page_number).await.unwrap();
            assert!(page == generate_page(page_number, version), "page_number={page_number}");
        }
    }

    pub async fn fork_branch(&self, name: &str) -> Result<()> {
        self.fork_from_parent(name, MAIN_BRANCH).await
    }

    pub async fn fork_from_parent(&self, name: &str, parent: &str) -> Result<()> {
        let fork = Fork {
            name: Some(name.to_owned()),
            parent: parent.to_owned(),
            position: Position::Head,
            ttl_seconds: None,
            if_not_exists: false,
        };
        self.append_record(Record::Fork(fork)).await
    }

    pub async fn delete_branch(&self, name: &str) -> Result<()> {
        self.append_record(Record::DeleteBranch { name: name.to_owned(), purge: true }).await
    }

    async fn append_record(&self, record: Record) -> Result<()> {
        self.client.append_record(self.id, Principal::Admin, record, None).await.map(drop)
    }
}

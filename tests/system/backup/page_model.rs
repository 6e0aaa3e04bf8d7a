//! Random page writes, discards, truncations and branch operations, with collection running. Every
//! incremental backup must restore the model of its time. `PAGEFORK_BACKUP_SEED` selects another run.

use std::{collections::BTreeMap, env};

use bytes::Bytes;
use pagefork_membership::Cluster;
use pagefork_platform::Environment;
use pagefork_protocol::tenant::{Position, Principal, TimelineAttributes};
use pagefork_sdk::{CreateBranchRequest, CreateTenantRequest, ResetBranchRequest};
use pagefork_store_client::{BranchAddress, Client, CommitBuilder, Snapshot};
use pagefork_test_support::{NodeRole, TestCluster};
use pagefork_types::{Lsn, TenantId};
use rand::{RngExt, SeedableRng, rngs::SmallRng, seq::IteratorRandom};

use crate::fixture::*;

const BACKUP_COUNT: usize = 16;
const MAX_PAGE_COUNT: usize = 96;

/// The value of each page; 0 is a page of zeros.
type Pages = Vec<u32>;

#[derive(Clone, Default)]
struct BranchModel {
    at_fork: Pages,
    at_head: Pages,
}

/// Two values differ in a few bytes, so that commits hold deltas.
fn create_page(value: u32) -> Bytes {
    let mut page = vec![u8::from(value > 0); 4096];
    page[..4].copy_from_slice(&value.to_le_bytes());
    page.into()
}

async fn connect_client(cluster: &TestCluster) -> Client {
    let controller = cluster.get_node(cluster.list_node_ids(NodeRole::Controller)[0]);
    let rpc = cluster.get_rpc_client();
    let map = pagefork_node::get_cached_map(rpc, &controller.address).await.unwrap();
    let nodes = Cluster::new(rpc.clone(), Vec::new(), tokio::sync::watch::channel(map).1);
    Client::new(Environment::from_os(), nodes, 64 << 20, &mut Default::default())
}

async fn open_snapshot(
    client: &Client,
    tenant_id: u64,
    name: &str,
    position: Position,
) -> Snapshot {
    let (tenant_id, name) = (TenantId(tenant_id), name.to_owned());
    let address = BranchAddress { tenant_id, principal: Principal::Admin, name };
    client.open_snapshot(&address, position).await.unwrap()
}

async fn commit_random_change(base: Snapshot, pages: &mut Pages, random: &mut SmallRng) -> u64 {
    if pages.is_empty() || random.random_bool(0.2) {
        pages.resize(random.random_range(1..=MAX_PAGE_COUNT), 0);
    }
    let choose_range = |random: &mut SmallRng, page_count: usize| {
        let start = random.random_range(0..page_count);
        let max_length = if random.random_bool(0.2) { 64 } else { 4 };
        start..page_count.min(start + random.random_range(1..=max_length))
    };
    let discard = random.random_bool(0.3).then(|| choose_range(random, pages.len()));
    discard.iter().for_each(|range| pages[range.clone()].fill(0));
    let discards = discard.iter().map(|range| range.start as u32..range.end as u32).collect();
    let mut commit = CommitBuilder::new(base, Principal::Admin, discards);
    for index in choose_range(random, pages.len()) {
        pages[index] = random.random_range(1..u32::MAX);
        commit.write_page(index as u32, create_page(pages[index])).await.unwrap();
    }
    let attributes = TimelineAttributes { page_count: pages.len() as u32, engine_tag: 0 };
    commit.commit(attributes, None).await.unwrap().get_info().lsn.0
}

pub async fn match_model_after_random_changes() {
    let seed = env::var("PAGEFORK_BACKUP_SEED").map_or(1, |seed| seed.parse().unwrap());
    let mut random = SmallRng::seed_from_u64(seed);
    let (cluster, location) = (start_cluster("64KiB").await, Location::create_directory());
    let (admin, client) = (&cluster.client, connect_client(&cluster).await);
    let id = admin.create_tenant(&CreateTenantRequest::new("acme")).await.unwrap().tenant.id;
    let mut branches = BTreeMap::from([("main".to_owned(), BranchModel::default())]);
    // The commits of each branch's current timeline, and the deleted branches that can be restored.
    let (mut commits, mut deleted_branches) = (Vec::<(String, u64, Pages)>::new(), Vec::new());
    let mut backups = Vec::new();
    for backup_index in 0..BACKUP_COUNT {
        for step_index in 0..[40, 1, 3, 10][backup_index % 4] {
            let name = branches.keys().choose(&mut random).unwrap().clone();
            let new_name = format!("b{backup_index}-{step_index}");
            let create_fork =
                |pages: &Pages| BranchModel { at_fork: pages.clone(), at_head: pages.clone() };
            match random.random_range(0..20) {
                0..3 => {
                    fork_branch(admin, "acme", &new_name, &name).await;
                    branches.insert(new_name, create_fork(&branches[&name].at_head));
                }
                3..5 if let Some((parent, lsn, pages)) = commits.iter().choose(&mut random) => {
                    let request = CreateBranchRequest {
                        lsn: Some(*lsn),
                        ..CreateBranchRequest::new(&new_name, parent)
                    };
                    admin.create_branch("acme", &request).await.unwrap();
                    branches.insert(new_name, create_fork(pages));
                }
                5..9 if name != "main" => {
                    let purge = random.random_bool(0.7);
                    admin.delete_branch("acme", &name, purge).await.unwrap();
                    commits.retain(|commit| commit.0 != name);
                    deleted_branches.extend(branches.remove_entry(&name).filter(|_| !purge));
                }
                9 if name != "main" => {
                    let source = branches.keys().choose(&mut random).unwrap().clone();
                    let fork = create_fork(&branches[&source].at_head);
                    let request =
                        ResetBranchRequest { source: Some(source), lsn: None, timestamp: None };
                    admin.reset_branch("acme", &name, &request).await.unwrap();
                    commits.retain(|commit| commit.0 != name);
                    branches.insert(name, fork);
                }
                10 if let Some((name, model)) = deleted_branches.pop() => {
                    admin.undelete_branch("acme", &name, &Default::default()).await.unwrap();
                    branches.insert(name, model);
                }
                _ => {
                    let base = open_snapshot(&client, id, &name, Position::Head).await;
                    let pages = &mut branches.get_mut(&name).unwrap().at_head;
                    let lsn = commit_random_change(base, pages, &mut random).await;
                    commits.push((name, lsn, pages.clone()));
                }
            }
        }
        backups.push((get_id(&location.run_command(&cluster, "create").await), branches.clone()));
    }

    location
        .run_command(&cluster, &format!("delete {} {} --yes", backups[0].0, backups[1].0))
        .await;
    for (index, (backup_id, branches)) in backups.iter().enumerate().skip(2) {
        let tenant = format!("t{index}");
        location.run_command(&cluster, &format!("verify {backup_id}")).await;
        location
            .run_command(&cluster, &format!("restore {backup_id} --tenant acme --as {tenant}"))
            .await;
        let id = admin.get_tenant(&tenant).await.unwrap().id;
        let listed_branches = admin.list_all_branches(&tenant, false).await.unwrap();
        assert!(listed_branches.iter().map(|branch| &branch.name).eq(branches.keys()));
        for (branch, model) in listed_branches.iter().zip(branches.values()) {
            let fork_point = Position::Lsn(Lsn(branch.fork_lsn));
            for (position, values) in
                [(Position::Head, &model.at_head), (fork_point, &model.at_fork)]
            {
                let snapshot = open_snapshot(&client, id, &branch.name, position).await;
                let page_count = snapshot.get_info().attributes.page_count;
                let pages = snapshot.read_pages(0..page_count).await.unwrap();
                let expected_pages: Vec<_> = values.iter().copied().map(create_page).collect();
                assert!(
                    pages == expected_pages,
                    "seed={seed}: {tenant}/{} at {position:?}",
                    branch.name
                );
            }
        }
    }
}

//! The log's part of the branch job, without SQL or HTTP. `LOG_JOBS=RATE pagefork bench fork` runs it.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::Result;
use pagefork_client::{BranchAddress, Client, CommitBuilder};
use pagefork_protocol::{
    record::{Fork, Record},
    tenant::{Position, Principal},
};
use pagefork_types::ErrorCode;
use parking_lot::Mutex;
use tokio::time::{self, Instant};

use super::page_cluster::{PageCluster, PageTenant};
use crate::latency::LatencyHistogram;

#[derive(Default)]
struct Latencies(Mutex<BTreeMap<&'static str, LatencyHistogram>>);

impl Latencies {
    fn record(&self, step: &'static str, start: Instant) {
        self.0.lock().entry(step).or_default().record_latency(start.elapsed());
    }
}

async fn read(client: &Client, branch: &BranchAddress, latencies: &Latencies) -> Result<()> {
    let start = Instant::now();
    client.open_snapshot(branch, Position::Head).await?;
    latencies.record("read", start);
    Ok(())
}

async fn commit(
    client: &Client,
    branch: &BranchAddress,
    latencies: &Latencies,
    may_guess: bool,
    page_count: u32,
    edit_bytes: usize,
) -> Result<()> {
    let start = Instant::now();
    let mut guess = may_guess.then(|| client.guess_head(branch)).flatten();
    loop {
        let (snapshot, lock) = match guess.take() {
            Some(guess) => guess,
            None => client.lock_branch(branch, Duration::from_secs(5)).await?,
        };
        let first = rand::random_range(0..32 - page_count);
        let pages = snapshot.read_pages(first..first + page_count).await?;
        let attributes = snapshot.get_info().attributes;
        let mut builder = CommitBuilder::new(snapshot, Principal::Admin, Vec::new());
        for (number, page) in (first..).zip(pages) {
            let mut page = page.to_vec();
            rand::fill(&mut page[100..100 + edit_bytes]);
            builder.write_page(number, page.into()).await?;
        }
        match builder.commit(attributes, Some(lock)).await {
            Err(error) if error.code == ErrorCode::HeadMoved => continue,
            result => result?,
        };
        latencies.record("commit", start);
        return Ok(());
    }
}

async fn run_job(
    clients: Arc<Vec<Client>>,
    tenant: PageTenant,
    number: usize,
    latencies: Arc<Latencies>,
) -> Result<()> {
    let (client, other_client) =
        (&clients[number % clients.len()], &clients[(number + 1) % clients.len()]);
    let create_address =
        |name| BranchAddress { tenant_id: tenant.id, principal: Principal::Admin, name };
    let (parent, branch) = (
        create_address(format!("level-{}", rand::random_range(0..30))),
        create_address(format!("job-{number}")),
    );
    let use_parent = async {
        commit(other_client, &parent, &latencies, true, 3, 300).await?;
        read(other_client, &parent, &latencies).await
    };
    let use_fork = async {
        let start = Instant::now();
        let fork = Fork {
            name: Some(branch.name.clone()),
            parent: parent.name.clone(),
            position: Position::Head,
            ttl_seconds: Some(60),
            if_not_exists: false,
        };
        client.append_record(tenant.id, Principal::Admin, Record::Fork(fork), None).await?;
        latencies.record("fork", start);
        read(client, &branch, &latencies).await?;
        latencies.record("first_row", start);
        if rand::random_bool(0.3) {
            commit(client, &branch, &latencies, false, 16, 2500).await?;
        }
        for round in 0..5 {
            for _ in 0..4 {
                read(client, &branch, &latencies).await?;
            }
            commit(client, &branch, &latencies, round != 2, 3, 300).await?;
        }
        time::sleep(Duration::from_secs(2)).await;
        read(other_client, &branch, &latencies).await?;
        client
            .append_record(
                tenant.id,
                Principal::Admin,
                Record::DeleteBranch { name: branch.name.clone(), purge: false },
                None,
            )
            .await?;
        anyhow::Ok(())
    };
    tokio::try_join!(use_parent, use_fork).map(drop)
}

pub async fn run_log_jobs(cluster: PageCluster, tenants: Vec<PageTenant>, rate: f64) -> Result<()> {
    let get_setting =
        |name, default: usize| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    let mut clients = Vec::new();
    for _ in 0..get_setting("CLIENTS", 2) {
        clients.push(cluster.create_client().await?);
    }
    let clients = Arc::new(clients);
    futures_util::future::try_join_all(tenants.iter().map(async |tenant| {
        for level in 0..30 {
            tenant.fork_branch(&format!("level-{level}"), "main").await?;
        }
        anyhow::Ok(())
    }))
    .await?;
    let counter = crate::operation_counts::OperationCounter::new(
        &cluster.temporary.nodes,
        pagefork_launcher::NodeRole::Log,
    );
    eprintln!("Loaded");
    let (latencies, start) = (Arc::<Latencies>::default(), Instant::now());
    let (warm_up_seconds, seconds) = (5, get_setting("DUR", 10) as u64);
    let arrivals = tokio::spawn({
        let latencies = latencies.clone();
        async move {
            let mut arrival = start;
            for number in 0.. {
                arrival += Duration::from_secs_f64(-rand::random::<f64>().max(1e-9).ln() / rate);
                time::sleep_until(arrival).await;
                let index = if rand::random_bool(0.07) {
                    0
                } else {
                    (tenants.len() as f64).powf(rand::random()) as usize - 1
                };
                let job =
                    run_job(clients.clone(), tenants[index].clone(), number, latencies.clone());
                let latencies = latencies.clone();
                tokio::spawn(async move {
                    job.await.inspect_err(|_| latencies.record("failure", arrival))
                });
            }
        }
    });
    time::sleep(Duration::from_secs(warm_up_seconds)).await;
    let sample = async || {
        anyhow::Ok((
            Instant::now(),
            crate::usage::read_own_usage()?,
            counter.read_counts(&cluster.temporary.nodes).await?,
            cluster.temporary.sample_roles().await?,
        ))
    };
    let (start, own_start, counts_start, roles_start) = sample().await?;
    latencies.0.lock().clear();
    time::sleep(Duration::from_secs(seconds)).await;
    let summaries: Vec<_> =
        latencies.0.lock().iter().map(|(step, it)| (*step, it.get_summary())).collect();
    let (end, own_end, counts_end, roles_end) = sample().await?;
    arrivals.abort();
    let job_count = rate * (end - start).as_secs_f64();
    print!("client {:.3}", (own_end.cpu_seconds - own_start.cpu_seconds) * 1e3 / job_count);
    for role in ["storage", "log"] {
        print!(
            " {role} {:.3}",
            (roles_end[role].cpu_seconds - roles_start[role].cpu_seconds) * 1e3 / job_count
        );
    }
    let (first, last) = (&roles_start["log"], &roles_end["log"]);
    {
        let counts = counts_end.compute_per_job(counts_start, job_count);
        print!(
            " msg {:.1} sys {:.1} cs {:.1} alloc {:.0}",
            counts.messages,
            counts.system_calls.unwrap_or(0.0),
            counts.context_switches,
            counts.allocations
        );
    }
    print!(
        " kB {:.0} |",
        (last.disk_written_bytes - first.disk_written_bytes) as f64 / job_count / 1e3
    );
    for (step, summary) in summaries {
        print!(" {step} {:.1}/{:.1}", summary.p50_ms, summary.p99_ms);
    }
    println!();
    anyhow::bail!("done")
}

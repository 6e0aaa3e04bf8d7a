//! `pagefork bench production`: the peak profile on both engines, with a long tail of cold tenants, a large database
//! and a bulk load. The operator adds the faults, and the report shows the cluster's health over time.

mod bulk_load;
mod cluster_samples;
mod options;

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use anyhow::{Context, Result};
use futures_util::future::{join_all, try_join_all};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::time::{self, MissedTickBehavior};

pub use self::options::ProductionOptions;
use self::{
    bulk_load::{BulkLoad, check_all_rows, run_bulk_load},
    cluster_samples::{ClusterSample, NodeLoss, find_node_loss},
};
use super::{
    BranchJobsOptions, ClusterBackend, Report, Target, create_tenants, load_data_set,
    loader::Loader, run_jobs,
};
use crate::harness::Interrupt;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(5);
const SAMPLES_PER_PROGRESS_LINE: u64 = 6;
const START_FILE_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A load outlasts a restart or a lost node.
const LOAD_RETRY_DURATION: Duration = Duration::from_secs(300);
/// Together they read up to 200 pages a second of uniformly chosen tenants, nearly all of which are idle.
const QUIET_PROBER_COUNT: usize = 10;

#[derive(Debug, Serialize)]
pub struct ProductionReport {
    benchmark: &'static str,
    scale: f64,
    limits_met: bool,
    wrong_answers: u64,
    /// The failed steps of the load before the peak, which were repeated.
    load_retries: u64,
    groups: BTreeMap<&'static str, Report>,
    /// `None` if the load or its check failed.
    bulk_load: Option<BulkLoad>,
    bulk_check_seconds: Option<f64>,
    bulk_load_error: Option<String>,
    node_loss: Option<NodeLoss>,
    cluster_samples: Vec<ClusterSample>,
}

impl ProductionReport {
    pub fn check_answers(&self) -> Result<()> {
        self.groups.values().try_for_each(Report::check_answers)?;
        self.bulk_load_error.as_ref().map_or(Ok(()), |error| anyhow::bail!("bulk load: {error}"))
    }
}

struct Group {
    name: &'static str,
    options: BranchJobsOptions,
    backend: Arc<ClusterBackend>,
    target: Target,
}

impl Group {
    fn new((name, options): (&'static str, BranchJobsOptions)) -> Result<Self> {
        let token = options.token.as_ref().context("PAGEFORK_TOKEN must hold the admin token")?;
        let backend = ClusterBackend::new(&options.url, token, options.retention_seconds, None)?;
        let backend = backend
            .with_engine(options.data_set.engine, options.postgres.postgres_version)
            .with_url_routing(true);
        let backend = Arc::new(backend);
        Ok(Self { name, options, target: backend.clone().create_target(), backend })
    }

    fn create_loader(&self) -> Loader<'_> {
        Loader::new(&*self.target.backend).with_retry_duration(LOAD_RETRY_DURATION)
    }
}

pub async fn run_production(
    options: ProductionOptions,
    interrupt: Interrupt,
) -> Result<ProductionReport> {
    let groups = options.list_groups()?.into_iter().map(Group::new).collect::<Result<Vec<_>>>()?;
    let bulk_group = Group::new(("bulk", options.get_bulk_load()?))?;
    let backends = Vec::from_iter(groups.iter().chain([&bulk_group]).map(|group| &group.backend));
    let result = tokio::select! {
        result = interrupt.run_until_set(measure_groups(&options, &groups, &bulk_group)) => result,
        _ = join_all(backends.iter().map(|it| it.run_health_checks())) => unreachable!("they never end"),
    };
    for backend in backends.iter().filter(|_| !options.keep_data) {
        if let Err(error) = backend.delete_tenants().await {
            eprintln!("The benchmark's tenants may remain: {error:#}");
        }
    }
    result
}

async fn measure_groups(
    options: &ProductionOptions,
    groups: &[Group],
    bulk_group: &Group,
) -> Result<ProductionReport> {
    let loaders = Vec::from_iter(groups.iter().map(Group::create_loader));
    let bulk_loader = bulk_group.create_loader();
    let bulk_tenant =
        create_tenants(&bulk_group.options.data_set, 0, bulk_group.options.generator.seed)
            .remove(0);
    let samples = Mutex::new(Vec::new());

    let run_groups = async {
        let loads =
            groups.iter().zip(&loaders).map(|(it, loader)| load_data_set(&it.options, loader));
        let data_sets = try_join_all(loads).await?;
        eprintln!("The tenants are loaded");
        while options.start_file.as_ref().is_some_and(|path| !path.exists()) {
            time::sleep(START_FILE_POLL_INTERVAL).await;
        }
        let warm_up = groups[0].options.get_warm_up();
        let runs = groups.iter().zip(data_sets).map(|(group, data_set)| async {
            let prober_count = if group.name == "sqlite" { QUIET_PROBER_COUNT } else { 1 };
            let report = run_jobs(&group.options, group.target.clone(), data_set, prober_count);
            anyhow::Ok((group.name, report.await?))
        });
        let load_during_peak = async {
            time::sleep(warm_up).await;
            eprintln!("The peak begins");
            time::sleep(options.load_delay).await;
            run_bulk_load(&bulk_loader, &bulk_tenant).await
        };
        let (reports, bulk_load) = tokio::join!(try_join_all(runs), load_during_peak);
        let check_load = async {
            let (load, backend) = (bulk_load?, &*bulk_group.target.backend);
            eprintln!("Checking the rows of the bulk load");
            anyhow::Ok((load, check_all_rows(&bulk_loader, backend, &bulk_tenant).await?))
        };
        anyhow::Ok((BTreeMap::from_iter(reports?), check_load.await))
    };
    let (reports, bulk_result) = tokio::select! {
        result = run_groups => result?,
        never = record_samples(&bulk_group.backend, &loaders, &bulk_loader, &samples) => match never {},
    };

    let cluster_samples = samples.into_inner();
    let bulk_load_error = bulk_result.as_ref().err().map(|error| format!("{error:#}"));
    let (bulk_load, bulk_check_seconds) = bulk_result.ok().unzip();
    Ok(ProductionReport {
        benchmark: "production",
        scale: options.scale,
        limits_met: bulk_load.is_some() && reports.values().all(|report| report.limits_met),
        wrong_answers: reports.values().map(|report| report.wrong_answers).sum(),
        load_retries: loaders.iter().map(|it| it.retry_count.load(Ordering::Relaxed)).sum(),
        groups: reports,
        bulk_load,
        bulk_check_seconds,
        bulk_load_error,
        node_loss: find_node_loss(&cluster_samples),
        cluster_samples,
    })
}

async fn record_samples(
    backend: &ClusterBackend,
    loaders: &[Loader<'_>],
    bulk_loader: &Loader<'_>,
    samples: &Mutex<Vec<ClusterSample>>,
) -> std::convert::Infallible {
    let mut interval = time::interval(SAMPLE_INTERVAL);
    interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
    for index in 0_u64.. {
        interval.tick().await;
        let mut sample = match ClusterSample::request_sample(&backend.get_admin_client()).await {
            Ok(sample) => sample,
            Err(error) => {
                eprintln!("Cannot read the cluster's metrics: {error}");
                continue;
            }
        };
        sample.loaded_rows = bulk_loader.loaded_row_count.load(Ordering::Relaxed);
        if index % SAMPLES_PER_PROGRESS_LINE == 0 {
            let counts = loaders.iter().map(|it| [&it.loaded_tenant_count, &it.loaded_row_count]);
            eprintln!("Loaded tenants and rows: {:?}; {sample:?}", Vec::from_iter(counts));
        }
        samples.lock().push(sample);
    }
    unreachable!("the range has no end")
}

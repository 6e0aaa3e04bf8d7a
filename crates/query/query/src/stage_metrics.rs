//! Exports where this node's requests have spent their time.

use std::fmt;

use pagefork_scheduler::{Stage, StageTotal, list_stage_totals};
use prometheus_client::{collector::Collector, encoding::DescriptorEncoder, metrics::MetricType};

#[derive(Debug)]
pub(crate) struct StageMetrics;

fn create_labels(total: &StageTotal) -> Vec<(&'static str, String)> {
    let max_seconds =
        if total.max_seconds.is_finite() { total.max_seconds.to_string() } else { "+Inf".into() };
    vec![("kind", total.kind.get_name().into()), ("max_seconds", max_seconds)]
}

impl Collector for StageMetrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let totals = Vec::from_iter(list_stage_totals());
        let help = "Finished requests by kind and latency class.";
        let mut counts =
            encoder.encode_descriptor("pagefork_requests", help, None, MetricType::Counter)?;
        for total in &totals {
            let labels = create_labels(total);
            counts
                .encode_family(&labels)?
                .encode_counter::<&[(&str, &str)], _, u64>(&total.request_count, None)?;
        }
        let (name, help) = ("pagefork_request_stage_seconds", "Their time by stage.");
        let mut times = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
        for total in &totals {
            let stages = Stage::ALL.into_iter().zip(total.seconds);
            for (stage, seconds) in stages.filter(|&(_, seconds)| seconds > 0.0) {
                let mut labels = create_labels(total);
                labels.push(("stage", stage.get_name().into()));
                times
                    .encode_family(&labels)?
                    .encode_counter::<&[(&str, &str)], _, u64>(&seconds, None)?;
            }
        }
        Ok(())
    }
}

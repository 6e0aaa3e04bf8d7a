//! The metrics of single nodes. A query node collects them, because no other role has an HTTP listener.

use serde::{Deserialize, Serialize};

use crate::define_request;

/// Returns the metrics that every role has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetNodeMetrics;
define_request!(60, GetNodeMetrics => Vec<Sample>);

/// Returns the further metrics of a log or storage node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetRoleMetrics;
define_request!(61, GetRoleMetrics => Vec<Sample>);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Metric {
    pub name: String,
    pub help: String,
    pub is_counter: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sample {
    pub metric: Metric,
    pub value: u64,
}

impl Sample {
    pub fn from_gauge(name: &str, help: &str, value: u64) -> Self {
        Self { metric: Metric { name: name.into(), help: help.into(), is_counter: false }, value }
    }

    pub fn from_counter(name: &str, help: &str, value: u64) -> Self {
        Self { metric: Metric { name: name.into(), help: help.into(), is_counter: true }, value }
    }
}

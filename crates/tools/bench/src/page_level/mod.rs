//! The benchmarks of forks and of storage nodes. They write and read pages directly, as a query node
//! does, so that no SQL engine or page cache is part of what they measure.

pub mod backup;
pub mod churn;
mod churn_postgres;
mod churn_workload;
pub mod deleted_branches;
pub mod depth;
mod depth_shapes;
pub mod fork;
pub mod page_cluster;
pub mod page_reads;
pub mod pages;
pub mod restart;

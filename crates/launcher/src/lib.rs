//! Runs a local cluster, one process per node.

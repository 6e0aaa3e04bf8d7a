//! Raft groups on a shared write-ahead log.

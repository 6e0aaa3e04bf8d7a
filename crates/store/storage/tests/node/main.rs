//! Real storage nodes in a simulation, fed by a log that answers from tenant models.

mod capped_disk;
mod cluster;
mod collection;
mod compaction;
mod dead_space;
mod delta_growth;
mod durability;
mod isolation;
mod reads;
mod repair;
mod repair_batches;
mod reports;
mod write_limits;

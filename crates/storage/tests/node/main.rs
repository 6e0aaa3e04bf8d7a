//! Real storage nodes in a simulation, fed by a log that answers from tenant models.

mod cluster;
mod collection;
mod durability;
mod reads;
mod repair;

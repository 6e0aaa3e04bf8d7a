//! Starts clusters as an operator does: with `pagefork up`, or with `cluster init` and `node`.

mod controller_outage;
mod health_checks;
mod home_nodes;
mod manual;
mod query_nodes;
mod releases;
mod secret_rotation;
mod support;
mod up;

//! The result of `pagefork import --check`.

use anyhow::{Result, ensure};
use serde_json::json;

use super::output::Output;

pub fn print_obstacles(obstacles: &[String], output: &mut Output) -> Result<()> {
    let text = if obstacles.is_empty() { "No obstacles.".into() } else { obstacles.join("\n") };
    output.print_message(&json!({ "obstacles": obstacles }), &text)?;
    ensure!(obstacles.is_empty(), "the import would fail: obstacle_count={}", obstacles.len());
    Ok(())
}

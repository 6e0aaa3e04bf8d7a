//! Development commands, run as `cargo xtask COMMAND`.

mod layouts;
mod sources;
mod test_tiers;
mod tidy;

use clap::Parser;

#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Command {
    /// Runs a tier of tests, and lists those that it skipped
    Test {
        #[arg(value_enum, default_value_t)]
        tier: test_tiers::Tier,
    },
    /// Checks the order of the crates, import cycles, that the store knows no SQL engine, and the serialized types
    Tidy,
    /// Records the serialized types of a new release, which `tidy` then compares with
    PinLayouts,
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Test { tier } => test_tiers::run_tier(tier),
        Command::Tidy => tidy::check_workspace(),
        Command::PinLayouts => layouts::pin_layouts(),
    }
}

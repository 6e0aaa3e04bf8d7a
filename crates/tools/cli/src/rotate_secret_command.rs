//! `pagefork cluster rotate-secret`.

use std::{
    io::{self, Write},
    path::PathBuf,
    process::ExitCode,
    time::Duration,
};

use anyhow::{Result, anyhow};
use pagefork_launcher::rotate_join_secret;

use crate::{client_commands::duration::parse_seconds, node_options::parse_node_address};

#[derive(clap::Args)]
pub struct RotateSecretCommand {
    /// The file that holds the join secret.
    #[arg(long, value_name = "FILE", env = "PAGEFORK_SECRET_FILE")]
    secret_file: PathBuf,
    /// The addresses of controllers, separated by commas.
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_node_address, value_delimiter = ',', required = true)]
    join: Vec<String>,
    /// The longest wait, such as 90s or 15m. Run the command again to continue.
    #[arg(long, value_name = "DURATION", value_parser = parse_seconds, default_value = "1h")]
    timeout: u64,
}

impl RotateSecretCommand {
    pub async fn run(self) -> Result<ExitCode> {
        let mut last_message = String::new();
        let rotation = rotate_join_secret(&self.secret_file, &self.join, |message| {
            if message != last_message {
                let _ = writeln!(io::stderr(), "{message}");
                last_message = message;
            }
        });
        let result = tokio::time::timeout(Duration::from_secs(self.timeout), rotation).await;
        result.map_err(|_| {
            anyhow!(
                "the rotation has not finished in {} s; run the command again to continue",
                self.timeout
            )
        })??;
        writeln!(
            io::stdout(),
            "Every node now refuses the old join secret. If it has leaked, also run\n  \
             pagefork key rotate admin\n  pagefork key rotate signing --overlap DURATION"
        )?;
        Ok(ExitCode::SUCCESS)
    }
}

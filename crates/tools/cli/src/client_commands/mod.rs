//! The commands that act on a running cluster through its public API.

mod admin_token;
mod audit;
mod backup;
mod branch;
pub mod branch_diff;
mod branch_purge;
mod branch_run;
mod branch_setup;
mod branch_tree;
mod branch_upgrade;
mod branch_url;
pub mod confirmation;
mod detached_copy;
mod directory_import;
pub mod duration;
mod fork_runner;
mod instance;
mod key;
mod live_import;
mod obstacles;
pub mod output;
mod paging;
mod position;
mod postgres_sql;
mod signal_forwarder;
mod sql;
mod sql_output;
mod sql_progress;
mod temporary_branch;
mod tenant;
mod token;
mod transfer;
mod usage_export;

use std::{env, fs, io, path::PathBuf, process::ExitCode};

use anyhow::{Context, Result, anyhow, ensure};
use clap::{Args, Subcommand};
use pagefork_sdk::{ApiClient, ApiError};

use self::{
    admin_token::AdminTokenCommand,
    audit::AuditCommand,
    branch::BranchCommand,
    key::KeyCommand,
    output::Output,
    sql::SqlCommand,
    tenant::TenantCommand,
    token::TokenCommand,
    transfer::{ExportCommand, ImportCommand},
    usage_export::UsageCommand,
};

/// What a shell reports for a process that SIGPIPE ended.
const CLOSED_PIPE_EXIT_CODE: u8 = 141;

#[derive(Subcommand)]
pub enum ClientCommand {
    /// Create, inspect, delete and restore tenants.
    #[command(after_help = tenant::EXAMPLES)]
    Tenant {
        #[command(subcommand)]
        command: TenantCommand,
        #[command(flatten)]
        options: ClientOptions,
    },
    /// Fork, inspect, reset, delete and restore branches, or run a command on a fork.
    #[command(after_help = branch::EXAMPLES)]
    Branch {
        #[command(subcommand)]
        command: BranchCommand,
        #[command(flatten)]
        options: ClientOptions,
    },
    /// Create, revoke and rotate a tenant's tokens.
    #[command(after_help = token::EXAMPLES)]
    Token {
        #[command(subcommand)]
        command: TokenCommand,
        #[command(flatten)]
        options: ClientOptions,
    },
    /// Create, list and revoke named admin tokens with roles.
    #[command(after_help = admin_token::EXAMPLES)]
    AdminToken {
        #[command(subcommand)]
        command: AdminTokenCommand,
        #[command(flatten)]
        options: ClientOptions,
    },
    /// Rotate the admin token and the key that signs tokens.
    #[command(after_help = key::EXAMPLES)]
    Key {
        #[command(subcommand)]
        command: KeyCommand,
        #[command(flatten)]
        options: ClientOptions,
    },
    /// Back up tenants to S3-compatible storage or a directory, and restore them.
    #[command(after_help = backup::EXAMPLES)]
    Backup {
        #[command(subcommand)]
        command: backup::BackupCommand,
        #[command(flatten)]
        options: ClientOptions,
    },
    /// Export every tenant's usage, for billing.
    #[command(after_help = usage_export::EXAMPLES)]
    Usage {
        #[command(subcommand)]
        command: UsageCommand,
        #[command(flatten)]
        options: ClientOptions,
    },
    /// Show who changed what, newest first. Requires the admin token.
    #[command(after_help = audit::EXAMPLES)]
    Audit {
        #[command(flatten)]
        command: AuditCommand,
        #[command(flatten)]
        options: ClientOptions,
    },
    /// Run SQL statements on a branch, up to the first that fails.
    #[command(after_help = sql::EXAMPLES)]
    Sql {
        #[command(flatten)]
        command: SqlCommand,
        #[command(flatten)]
        options: ClientOptions,
    },
    /// Import a database file or an SQL dump into an empty branch, or a directory of them.
    #[command(after_help = transfer::IMPORT_EXAMPLES)]
    Import {
        #[command(flatten)]
        command: ImportCommand,
        #[command(flatten)]
        options: ClientOptions,
    },
    /// Write a branch to a file, at its head or at an earlier position.
    #[command(after_help = transfer::EXPORT_EXAMPLES)]
    Export {
        #[command(flatten)]
        command: ExportCommand,
        #[command(flatten)]
        options: ClientOptions,
    },
}

#[derive(Args)]
#[command(next_help_heading = "Client options")]
pub struct ClientOptions {
    /// The base URL of a query node.
    #[arg(
        long,
        global = true,
        env = "PAGEFORK_URL",
        hide_env_values = true,
        default_value = "http://127.0.0.1:7700"
    )]
    url: String,
    // No option takes the token itself, because other users can read a process's arguments.
    /// Read the token from this file [default: the variable PAGEFORK_TOKEN]
    #[arg(long, global = true, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// Trust these PEM certificates for an https URL [default: PAGEFORK_CA_FILE, SSL_CERT_FILE, or the system's]
    #[arg(long, global = true, value_name = "FILE")]
    ca_file: Option<PathBuf>,
    /// Print one JSON document instead of a table.
    #[arg(long, global = true)]
    json: bool,
    /// Do not ask before a destructive action.
    #[arg(long, short, global = true)]
    yes: bool,
}

impl ClientOptions {
    /// Runs `command` with a client and standard output, and adds advice to its error.
    pub async fn run_command(
        self,
        command: impl AsyncFnOnce(&ApiClient, &mut Output) -> Result<()>,
    ) -> Result<ExitCode> {
        let client = self.create_client()?;
        self.run_with_output(async |output| command(&client, output).await).await
    }

    fn create_client(&self) -> Result<ApiClient> {
        let token = match &self.token_file {
            Some(path) => {
                fs::read_to_string(path).with_context(|| format!("cannot read {path:?}"))?
            }
            None => env::var("PAGEFORK_TOKEN").unwrap_or_default(),
        };
        let token = token.trim_start_matches('\u{feff}').trim();
        ensure!(
            !token.is_empty(),
            "no token is set. Set PAGEFORK_TOKEN to a tenant's token or to the admin token, which \
             `pagefork up` writes to admin-token in its data directory"
        );
        let mut client = ApiClient::new(self.url.trim(), token)?;
        let default_ca_file = env::var_os("PAGEFORK_CA_FILE").filter(|path| !path.is_empty());
        if let Some(ca_file) = self.ca_file.clone().or(default_ca_file.map(PathBuf::from)) {
            client = client.with_ca_file(&ca_file)?;
        }
        Ok(client.with_generated_idempotency_keys())
    }

    async fn run_with_output(
        &self,
        command: impl AsyncFnOnce(&mut Output) -> Result<()>,
    ) -> Result<ExitCode> {
        let mut output = Output::new(self.json, self.yes);
        let result = command(&mut output).await;
        let flush_result = io::Write::flush(&mut output.writer);
        let Err(error) = result.and(flush_result.map_err(Into::into)) else {
            return Ok(ExitCode::SUCCESS);
        };
        if error.downcast_ref().is_some_and(is_closed_pipe) {
            return Ok(ExitCode::from(CLOSED_PIPE_EXIT_CODE));
        }
        Err(add_advice(error))
    }
}

impl ClientCommand {
    pub fn is_branch_run(&self) -> bool {
        matches!(
            self,
            Self::Branch { command: BranchCommand::Run(_) | BranchCommand::Setup(_), .. }
        )
    }

    pub async fn run(self) -> Result<ExitCode> {
        match self {
            Self::Tenant { command, options } => {
                options.run_command(async |client, output| command.run(client, output).await).await
            }
            Self::Branch { command: BranchCommand::Run(command), options } => {
                command.run(&options.create_client()?).await.map_err(add_advice)
            }
            Self::Branch { command: BranchCommand::Setup(command), options } => {
                command.run(&options.create_client()?).await.map_err(add_advice)
            }
            Self::Branch { command: BranchCommand::Diff(command), options } => {
                let mut reports_difference = false;
                let code = options
                    .run_command(async |client, output| {
                        reports_difference = command.run(client, output).await?;
                        Ok(())
                    })
                    .await?;
                Ok(if reports_difference { ExitCode::FAILURE } else { code })
            }
            Self::AdminToken { command, options } => {
                options.run_command(async |client, output| command.run(client, output).await).await
            }
            Self::Key { command: KeyCommand::Recover(command), options } => {
                options.run_with_output(async |output| command.run(output).await).await
            }
            Self::Key { command: KeyCommand::Api(command), options } => {
                options.run_command(async |client, output| command.run(client, output).await).await
            }
            Self::Backup { command, options } => command.run(options).await,
            Self::Usage { command, options } => {
                options.run_command(async |client, output| command.run(client, output).await).await
            }
            Self::Audit { command, options } => {
                options.run_command(async |client, output| command.run(client, output).await).await
            }
            Self::Branch { command: BranchCommand::Single(command), options } => {
                options.run_command(async |client, output| command.run(client, output).await).await
            }
            Self::Token { command, options } => {
                options.run_command(async |client, output| command.run(client, output).await).await
            }
            Self::Import { command, options } => {
                options.run_command(async |client, output| command.run(client, output).await).await
            }
            Self::Export { command, options } => {
                options.run_command(async |client, output| command.run(client, output).await).await
            }
            Self::Sql { command, options } => {
                options.run_command(async |client, output| command.run(client, output).await).await
            }
        }
    }
}

fn is_closed_pipe(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::BrokenPipe
}

fn add_advice(error: anyhow::Error) -> anyhow::Error {
    match error.downcast_ref().and_then(get_advice) {
        Some(advice) => anyhow!("{error:#}\nhint: {advice}"),
        None => error,
    }
}

fn get_advice(error: &ApiError) -> Option<&'static str> {
    Some(match (error, error.get_code().unwrap_or_default()) {
        (ApiError::Connect { cause, .. }, _) if cause.contains("CaUsedAsEndEntity") => {
            "create the server's certificate with `-addext basicConstraints=CA:FALSE`"
        }
        (ApiError::Connect { cause, .. }, _) if cause.contains("certificate") => {
            "use a host name that the server's certificate lists, and pass its CA in --ca-file or \
             SSL_CERT_FILE"
        }
        (ApiError::Connect { cause, .. }, _) if cause.contains("corrupt message") => {
            "the server does not use TLS; set PAGEFORK_URL to an http:// URL"
        }
        (ApiError::Connect { .. }, _) => {
            "start a cluster with `pagefork up`, or set PAGEFORK_URL to a running query node"
        }
        (ApiError::InvalidResponse(_), _) => {
            "check that PAGEFORK_URL is the base URL of a query node; if it is, the request may have \
             been applied"
        }
        (_, "route_not_found") => {
            "check that PAGEFORK_URL is the base URL of a query node, and that no name is empty"
        }
        _ if error.may_be_applied() => {
            "the request may have been applied; check before repeating it"
        }
        (_, "unauthenticated") => "set PAGEFORK_TOKEN to a current token of this cluster",
        (_, "permission_denied") => "set PAGEFORK_TOKEN to a token with wider access",
        (_, "tenant_not_found") => {
            "`pagefork tenant list [--deleted]`, with the admin token, shows the tenants"
        }
        (_, "branch_not_found") => "`pagefork branch list TENANT [--deleted]` shows the branches",
        (_, "protected") => "run `pagefork branch update TENANT BRANCH --protected false` first",
        (_, "position_not_retained") => {
            "`pagefork branch history TENANT BRANCH` shows the positions"
        }
        (_, "quota_exceeded") => {
            "wait, or have the administrator raise it with `pagefork tenant update`"
        }
        (_, "token_not_found") => {
            "`pagefork audit` shows token IDs; `pagefork token rotate` revokes all"
        }
        (_, "unavailable") => "try again; `pagefork cluster status` shows the nodes",
        _ => return None,
    })
}

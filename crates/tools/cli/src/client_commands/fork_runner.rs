//! Runs a command on a throwaway fork, and keeps the fork from expiring meanwhile.
//!
//! Invariants:
//! - The command receives the caller's token neither in `PAGEFORK_TOKEN` nor in `PGPASSWORD`.
//! - No request affects another branch with the fork's name, or the fork while it has no TTL.

use std::{
    env, ffi::OsString, io, os::unix::process::ExitStatusExt, process::ExitCode, time::Duration,
};

use anyhow::{Context, Result, ensure};
use pagefork_postgres_transfer::select_database;
use pagefork_sdk::{
    ApiClient, ApiError, Branch, CreateTokenRequest, Precondition, TokenAccess,
    UpdateBranchRequest, is_postgres_url,
};
use tokio::{
    process::Command,
    time::{self, Instant},
};

use super::{
    confirmation::{create_temporary_fork_precondition, restrict_to_temporary_fork},
    signal_forwarder::{SignalForwarder, get_received_signal},
};

/// Outlasts a change of leader, or a burst above the tenant's quota.
const RETRY_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_millis(500);
const MIN_RENEWAL_TIMEOUT: Duration = Duration::from_secs(2);
const RENEWALS_PER_TTL: u32 = 3;
const DATABASE_VARIABLE: &str = "PAGEFORK_DATABASE";
/// As a shell reports them.
const NOT_EXECUTABLE_EXIT_CODE: u8 = 126;
const NOT_FOUND_EXIT_CODE: u8 = 127;
const SIGNAL_EXIT_CODE_BASE: i32 = 128;

pub struct ForkRunner<'a> {
    /// Its requests apply only to `fork`.
    client: ApiClient,
    tenant: &'a str,
    fork: &'a Branch,
}

impl<'a> ForkRunner<'a> {
    pub fn new(client: &ApiClient, tenant: &'a str, fork: &'a Branch) -> Self {
        Self { client: restrict_to_temporary_fork(client, fork), tenant, fork }
    }

    /// Renews the fork's TTL until `operation` ends. `fork_time` is the time of the first attempt to create the fork.
    pub async fn renew_during<T>(
        &self,
        ttl_seconds: u64,
        fork_time: Instant,
        operation: impl Future<Output = T>,
    ) -> T {
        tokio::select! {
            result = operation => result,
            never = self.renew_fork(ttl_seconds, fork_time) => match never {},
        }
    }

    pub async fn keep_fork(&self, ttl_seconds: u64) {
        let Self { client, tenant, fork } = self;
        let request = UpdateBranchRequest { ttl_seconds: Some(Some(ttl_seconds)), protected: None };
        let update_ttl =
            async |it: &ApiClient| it.update_branch(tenant, &fork.name, &request).await;
        match send_with_retries(client, update_ttl).await {
            Ok(Branch { name, url, .. }) => eprintln!(
                "note: the command failed, so branch {name} is kept for {ttl_seconds} s at {url}"
            ),
            Err(error) => eprintln!("warning: cannot keep branch {}: {error}", fork.name),
        }
    }

    pub async fn delete_fork(&self) {
        let Self { client, tenant, fork } = self;
        let delete_fork = async |it: &ApiClient| it.delete_branch(tenant, &fork.name, false).await;
        if let Err(error) = send_with_retries(client, delete_fork).await {
            let remark = if is_transient(&error) { ", which expires by itself" } else { "" };
            eprintln!("warning: cannot delete branch {}{remark}: {error}", fork.name);
        }
    }

    /// `arguments` begins with the program.
    pub async fn run_command(
        &self,
        arguments: &[OsString],
        database: Option<&str>,
    ) -> Result<ExitCode> {
        let Self { client, tenant, fork } = self;
        ensure!(
            database.is_none() || is_postgres_url(&fork.url),
            "--database applies only to a PostgreSQL tenant"
        );
        let url = select_database(&fork.url, database);
        let branch = Some(fork.name.clone());
        let request = CreateTokenRequest { access: TokenAccess::Run, branch, ttl_seconds: None };
        let token = send_with_retries(client, async |it| it.create_token(tenant, &request).await)
            .await?
            .token;
        let mut command = Command::new(&arguments[0]);
        command.args(&arguments[1..]).envs([
            ("DATABASE_URL", url.as_str()),
            ("DATABASE_URL_WITH_TOKEN", &add_token_to_url(&url, &token)),
            ("PAGEFORK_TOKEN", &token),
            ("PAGEFORK_URL", client.get_url()),
            ("PAGEFORK_TENANT", tenant),
            ("PAGEFORK_BRANCH", &fork.name),
        ]);
        command.env_remove(DATABASE_VARIABLE).envs(database.map(|name| (DATABASE_VARIABLE, name)));
        command.envs(client.get_absolute_ca_file().map(|path| ("PAGEFORK_CA_FILE", path)));
        if is_postgres_url(&fork.url) {
            client.set_libpq_certificates(command.env("PGPASSWORD", &token).as_std_mut());
        } else if env::var("PGPASSWORD").is_ok_and(|it| it.trim().as_bytes() == client.get_token())
        {
            command.env_remove("PGPASSWORD");
        }

        let signal_forwarder = SignalForwarder::install_handlers(&mut command)?;
        if let Some(code) = get_interruption_code() {
            return Ok(code);
        }
        let child = match command.spawn() {
            Ok(child) => child,
            Err(error) => {
                eprintln!("error: cannot run {:?}: {error}", arguments[0]);
                let is_missing = error.kind() == io::ErrorKind::NotFound;
                return Ok(
                    if is_missing { NOT_FOUND_EXIT_CODE } else { NOT_EXECUTABLE_EXIT_CODE }.into()
                );
            }
        };
        let status = signal_forwarder.forward_until_exit(child).await?;
        let signal_code = status.signal().map(|signal| SIGNAL_EXIT_CODE_BASE + signal);
        Ok((status.code().or(signal_code).context("the command has no status")? as u8).into())
    }

    async fn renew_fork(&self, ttl_seconds: u64, fork_time: Instant) -> std::convert::Infallible {
        let Self { client, tenant, fork: fork @ Branch { name, .. } } = self;
        // A delayed renewal must not shorten the TTL that `keep_fork` has set.
        let max_ttl_seconds = Some(ttl_seconds);
        let client = client.with_precondition(&Precondition {
            max_ttl_seconds,
            ..create_temporary_fork_precondition(fork)
        });
        let interval = Duration::from_secs(ttl_seconds) / RENEWALS_PER_TTL;
        let request = UpdateBranchRequest { ttl_seconds: Some(Some(ttl_seconds)), protected: None };
        let client = &client.with_timeout(interval.max(MIN_RENEWAL_TIMEOUT));
        let renew = async |it: &ApiClient| it.update_branch(tenant, name, &request).await;
        renew_periodically(client, name, fork_time, interval, renew).await
    }
}

/// Returns `database`, or else that of an enclosing run on the same tenant.
pub fn inherit_database(tenant: &str, database: Option<String>) -> Option<String> {
    let is_same_tenant = env::var("PAGEFORK_TENANT").is_ok_and(|name| name == tenant);
    database.or(env::var(DATABASE_VARIABLE).ok().filter(|_| is_same_tenant))
}

/// Returns the exit code for a signal that this process has received since it began to run a command.
pub fn get_interruption_code() -> Option<ExitCode> {
    get_received_signal().map(|signal| ((SIGNAL_EXIT_CODE_BASE + signal) as u8).into())
}

/// Does not wait for the next `interval` after a transient failure, because the fork could expire first.
/// `fork_time` is the time of the first attempt to create the fork.
async fn renew_periodically<T>(
    client: &ApiClient,
    name: &str,
    fork_time: Instant,
    interval: Duration,
    send_renewal: impl AsyncFn(&ApiClient) -> Result<T, ApiError>,
) -> std::convert::Infallible {
    let mut renewal_time = fork_time + interval;
    loop {
        time::sleep_until(renewal_time).await;
        // The TTL may count from the first attempt, even if only the last one gets a response.
        renewal_time = Instant::now() + interval;
        if let Err(error) = send_with_retries(client, &send_renewal).await {
            eprintln!("warning: cannot renew the TTL of branch {name}: {error}");
            if is_transient(&error) || matches!(error.get_status(), Some(500..)) {
                renewal_time = Instant::now() + RETRY_DELAY;
            }
        }
    }
}

fn is_transient(error: &ApiError) -> bool {
    matches!(error.get_status(), Some(429 | 502..=504))
        || matches!(
            error,
            ApiError::Connect { .. }
                | ApiError::Transport(_)
                | ApiError::Timeout(_)
                | ApiError::Proxy { .. }
        )
}

/// Repeats a request that was refused for the moment or whose outcome is unknown. It applies once.
pub async fn send_with_retries<T>(
    client: &ApiClient,
    send_request: impl AsyncFn(&ApiClient) -> Result<T, ApiError>,
) -> Result<T, ApiError> {
    let client = client.with_idempotency_key(&format!("{:x}", rand::random::<u128>()))?;
    let client = client.with_timeout(client.get_timeout().min(RETRY_TIMEOUT));
    let deadline = Instant::now() + RETRY_TIMEOUT;
    loop {
        match send_request(&client).await {
            Err(error) if is_transient(&error) && Instant::now() < deadline => {
                time::sleep(RETRY_DELAY).await
            }
            result => return result,
        }
    }
}

/// A token has only characters that need no escaping, and a `url` escapes '@' in its user name.
fn add_token_to_url(url: &str, token: &str) -> String {
    if is_postgres_url(url) {
        url.replacen('@', &format!(":{token}@"), 1)
    } else {
        format!("{url}?authToken={token}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn renew_as_soon_as_the_node_accepts_connections() {
        let client = ApiClient::new("http://127.0.0.1", "").unwrap();
        let (ttl, is_renewed) = (Duration::from_secs(300), std::cell::Cell::new(false));
        let restart_time = Instant::now() + ttl - 4 * RETRY_DELAY;
        let send_renewal = async |_: &ApiClient| {
            if Instant::now() < restart_time {
                return Err(ApiError::Connect { url: String::new(), cause: "refused".into() });
            }
            is_renewed.set(true);
            Ok(())
        };
        let renewals = renew_periodically(
            &client,
            "fork",
            Instant::now(),
            ttl / RENEWALS_PER_TTL,
            send_renewal,
        );
        time::timeout(ttl - RETRY_DELAY, renewals).await.unwrap_err();
        assert!(is_renewed.get());
    }

    #[tokio::test(start_paused = true)]
    async fn renew_before_the_expiry_of_a_fork_whose_response_was_late() {
        let client = ApiClient::new("http://127.0.0.1", "").unwrap();
        let (ttl, is_renewed) = (Duration::from_secs(30), std::cell::Cell::new(false));
        let fork_time = Instant::now();
        time::sleep(Duration::from_secs(23)).await;
        let send_renewal = async |_: &ApiClient| {
            is_renewed.set(true);
            Ok(())
        };
        let renewals =
            renew_periodically(&client, "fork", fork_time, ttl / RENEWALS_PER_TTL, send_renewal);
        time::timeout_at(fork_time + ttl, renewals).await.unwrap_err();
        assert!(is_renewed.get());
    }

    #[test]
    fn add_token_for_each_engine() {
        assert_eq!(add_token_to_url("http://h/db/t/b/", "x.y"), "http://h/db/t/b/?authToken=x.y");
        assert_eq!(
            add_token_to_url("postgresql://t%2Fb@h:1/d", "x.y"),
            "postgresql://t%2Fb:x.y@h:1/d"
        );
    }
}

//! The address and credentials of the server from which an import reads.
//!
//! Invariant: the password is in no message, and in no argument of a child process.

use std::{collections::BTreeMap, env, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use pagefork_sdk::{ApiClient, encode_path_segment};
use percent_encoding::percent_decode_str;
use tokio::process::Command;
use tokio_postgres::{Client, Config, config::Host};
use tokio_postgres_rustls::MakeRustlsConnect;

use super::tls::create_tls_config;
use crate::{export::create_tool_command, session::convert_error};

pub const APPLICATION_NAME: &str = "pagefork import";
/// After this, a connection whose peer acknowledges nothing fails.
pub const NETWORK_TIMEOUT: Duration = Duration::from_secs(30);

pub struct SourceServer {
    pub(super) config: Config,
    pub(super) tls_connector: MakeRustlsConnect,
    /// It has no password.
    libpq_url: String,
    /// Whether it is a branch that is being upgraded.
    pub(super) is_branch: bool,
}

/// Returns `url` without its password, and that password.
pub fn split_password(url: &str) -> Result<(String, Option<String>)> {
    let (base, mut parameters) = parse_url(url)?;
    let password = parameters.remove("password");
    Ok((format_url(&base, &parameters), password))
}

/// Returns the part before the query, and the parameters, which include any password.
fn parse_url(url: &str) -> Result<(String, BTreeMap<String, String>)> {
    let decode_text = |text| percent_decode_str(text).decode_utf8().map(String::from);
    let rest = (url.strip_prefix("postgresql://").or(url.strip_prefix("postgres://")))
        .context("the source's URL must start with postgresql://")?;
    let mut parameters = BTreeMap::new();
    let (user_prefix, address) = match rest.split_once('@').filter(|it| !it.0.contains('/')) {
        Some((credentials, address)) => {
            let (user, password) = credentials.split_once(':').unzip();
            if let Some(password) = password {
                parameters.insert("password".into(), decode_text(password)?);
            }
            (format!("{}@", user.unwrap_or(credentials)), address)
        }
        None => (String::new(), rest),
    };
    let (address, query) = address.split_once('?').unwrap_or((address, ""));
    ensure!(!address.contains('@'), "percent-encode each @, / and ? in the source's password");
    for pair in query.split('&').filter(|pair| !pair.is_empty()) {
        let (name, value) =
            pair.split_once('=').context("a parameter of the source's URL has no value")?;
        parameters.insert(decode_text(name)?, decode_text(value)?);
    }
    Ok((format!("postgresql://{user_prefix}{address}"), parameters))
}

fn format_url(base: &str, parameters: &BTreeMap<String, String>) -> String {
    let pairs = parameters.iter().enumerate().map(|(index, (name, value))| {
        let separator = if index == 0 { '?' } else { '&' };
        format!("{separator}{}={}", encode_path_segment(name), encode_path_segment(value))
    });
    format!("{base}{}", String::from_iter(pairs))
}

impl SourceServer {
    /// A password in `url` takes precedence over `default_password`.
    pub fn parse_url(url: &str, default_password: Option<String>) -> Result<Self> {
        let (base, mut parameters) = parse_url(url)?;
        let password = parameters.remove("password").or(default_password);
        if parameters.get("sslrootcert").is_some_and(|path| path == "system") {
            parameters.remove("sslrootcert");
            parameters.insert("sslmode".into(), "verify-full".into());
        }
        let driver_mode = match parameters.get("sslmode").map_or("prefer", String::as_str) {
            "disable" => "disable",
            "prefer" => "prefer",
            "require" => "require",
            "verify-ca" | "verify-full" if parameters.contains_key("sslrootcert") => "require",
            "verify-ca" | "verify-full" => {
                let path = openssl_probe::probe().cert_file;
                let path = path.context("the system has no certificates; set sslrootcert")?;
                parameters.insert("sslrootcert".into(), path.display().to_string());
                "require"
            }
            mode => bail!("sslmode={mode:?} is not supported"),
        };
        let tls_connector = MakeRustlsConnect::new(create_tls_config(&parameters)?);
        let libpq_url = format_url(&base, &parameters);
        parameters.retain(|name, _| !["sslrootcert", "sslcert", "sslkey"].contains(&&**name));
        parameters.insert("sslmode".into(), driver_mode.into());
        let mut config: Config =
            format_url(&base, &parameters).parse().context("the source's URL is invalid")?;
        ensure!(
            config.get_hosts().len() == 1 && config.get_hostaddrs().is_empty(),
            "the source's URL must have one host, and no hostaddr"
        );
        if let Some(password) = password {
            config.password(password);
        }
        if !matches!(config.get_hosts(), [Host::Tcp(_)]) {
            config.ssl_mode(tokio_postgres::config::SslMode::Disable);
        }
        config.application_name(APPLICATION_NAME).connect_timeout(NETWORK_TIMEOUT);
        config.keepalives_idle(NETWORK_TIMEOUT).keepalives_interval(NETWORK_TIMEOUT / 3);
        Ok(Self { config, tls_connector, libpq_url, is_branch: false })
    }

    /// Connects to a branch's `url` with the token and the trusted certificates of `api_client`.
    pub(super) fn from_branch_url(api_client: &ApiClient, url: &str) -> Result<Self> {
        let (base, mut parameters) = parse_url(url)?;
        if api_client.get_url().starts_with("https://") {
            parameters.insert("sslmode".into(), "verify-full".into());
        }
        if let Some(path) = api_client.find_libpq_ca_file().filter(|_| !parameters.is_empty()) {
            parameters.insert("sslrootcert".into(), path.display().to_string());
        }
        let token = String::from_utf8_lossy(api_client.get_token()).into_owned();
        Ok(Self {
            is_branch: true,
            ..Self::parse_url(&format_url(&base, &parameters), Some(token))?
        })
    }

    pub(super) async fn connect(&self) -> Result<Client> {
        let result = self.config.connect(self.tls_connector.clone()).await;
        let (client, connection) =
            result.map_err(convert_error).context("cannot connect to the source")?;
        tokio::spawn(connection);
        Ok(client)
    }

    /// The command ignores libpq's environment variables, as [`Self::connect`] does.
    pub(super) fn create_dump_command(&self, major_version: u8) -> Command {
        let mut command = create_tool_command("pg_dump", Some(major_version));
        for (name, _) in env::vars_os().filter(|it| it.0.as_encoded_bytes().starts_with(b"PG")) {
            command.env_remove(name);
        }
        let password = self.config.get_password().map(String::from_utf8_lossy);
        command.envs(password.map(|password| ("PGPASSWORD", password.into_owned())));
        // Only such a session can read the large objects of every role.
        command.envs(self.is_branch.then_some(("PGOPTIONS", "-c pagefork.read_only=on")));
        command.arg("--no-password").arg(format!("--dbname={}", self.libpq_url));
        command
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn remove_the_password_from_each_part_of_a_url() {
        for (url, expected_url, expected_password) in [
            ("postgres://app:a%40b:c@host/db", "postgresql://app@host/db", Some("a@b:c")),
            (
                "postgresql://host/db?password=a+b&user=c",
                "postgresql://host/db?user=c",
                Some("a+b"),
            ),
            ("postgresql://host:1/db?user=a@b", "postgresql://host:1/db?user=a%40b", None),
        ] {
            let (url, password) = split_password(url).unwrap();
            assert_eq!((&*url, password.as_deref()), (expected_url, expected_password));
        }
        for url in ["postgresql://app:se/cret@host/db", "postgresql://app:se@cret@host/db"] {
            assert!(!split_password(url).unwrap_err().to_string().contains("cret"));
        }
    }
}

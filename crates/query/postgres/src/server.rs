//! Connections to a running PostgreSQL server.

use std::{os::fd::OwnedFd, sync::Arc};

use bytes::Bytes;
use futures_util::future::{BoxFuture, Shared};
use pagefork_protocol::tenant::{Principal, TokenScope};
use pagefork_sandbox::MemoryGauge;
use pagefork_types::{Error, Lsn, Result, ensure, error};
use pagefork_volume::Volume;
use parking_lot::Mutex;
use tokio::{
    io::BufReader,
    sync::{OwnedSemaphorePermit, Semaphore},
};

use crate::{
    backend::Backend,
    limits::{Limits, RESERVED_SESSION_COUNT},
    session_request::SessionRequest,
    wire::{self, CancelKey, Parameters, send_bytes},
};

/// In the `/tmp` of a sandbox.
pub const SOCKET_NAME: &str = ".s.PGSQL.5432";
/// A tenant can neither drop nor configure this database.
const ADMIN_DATABASE: &str = "template1";
/// These override a tenant's `ALTER DATABASE ... SET`.
const ADMIN_SETTINGS: [(&str, &str); 15] = [
    ("search_path", "pg_catalog"),
    ("role", "none"),
    ("local_preload_libraries", ""),
    ("standard_conforming_strings", "on"),
    ("quote_all_identifiers", "off"),
    ("array_nulls", "on"),
    ("default_transaction_read_only", "off"),
    ("statement_timeout", "0"),
    ("lock_timeout", "0"),
    ("idle_session_timeout", "0"),
    // PostgreSQL's defaults. Larger values can exceed the instance's memory limit.
    ("maintenance_work_mem", "64MB"),
    ("work_mem", "4MB"),
    ("hash_mem_multiplier", "2"),
    // No text is converted, so a result can be sent back as a query.
    ("client_encoding", "SQL_ASCII"),
    ("client_min_messages", "error"),
];
const MAX_LOGIN_MEMORY_PERCENT: u64 = 80;
/// The first sessions of an instance log in without a measurement of its memory.
const UNCHECKED_SESSION_COUNT: usize = 2;
/// In a `DataRow`, the column count and the value's length come first.
const FIRST_VALUE_OFFSET: usize = 6;
/// A row can contain the text of a constraint.
const MAX_ROW_BYTES: u32 = 16 << 20;
/// Bounds the settings and notices that a login reports.
const MAX_LOGIN_RESPONSE_BYTES: usize = 1 << 20;
/// A whole field of the `ErrorResponse` to a login.
const MISSING_CONNECT_DETAIL: &str = "\0DUser does not have CONNECT privilege.\0";
/// `cannot_connect_now` and `admin_shutdown`, as such fields.
const STOPPING_FIELDS: [&str; 2] = ["\0C57P03\0", "\0C57P01\0"];
/// A `GRANT` fails with it once another transaction has committed a change of the same database.
const CONCURRENT_UPDATE_MESSAGE: &str = "tuple concurrently updated";

pub fn encode_hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

/// The roles of `assets/create_roles.sql`.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Role {
    Owner,
    Reader,
    /// The superuser. No client gets it.
    Admin,
    /// Exists only before the first session. See `assets/create_checker_role.sql`.
    ConstraintChecker,
}

impl Role {
    pub const ALL: [Self; 4] = [Self::Owner, Self::Reader, Self::Admin, Self::ConstraintChecker];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Owner => "postgres",
            Self::Reader => "pagefork_reader",
            Self::Admin => "pagefork_admin",
            Self::ConstraintChecker => "pagefork_constraint_checker",
        }
    }
}

/// A fork has its parent's passwords, so only a token that can write to every branch reads their verifiers.
pub fn can_read_verifiers(principal: Principal) -> bool {
    principal.get_token().is_none_or(|(_, scope)| scope == TokenScope::Tenant)
}

fn has_tenant_scope(request: &SessionRequest) -> bool {
    request.role_login.is_none() && can_read_verifiers(request.branch.principal)
}

/// Returns the name of the session's role, and its settings. The last value of a setting wins, also
/// over the client's `options`.
fn create_login_parameters(token_role: Role, request: &SessionRequest) -> (&str, Parameters) {
    let (mut role_name, mut settings) = (token_role.get_name(), request.settings.clone());
    if let Some(login) = &request.role_login {
        role_name = &login.role_name;
        settings.push(("pagefork.login_verifier".into(), login.verifier.clone()));
    }
    // Any other client must enable it, because its queries can run a trigger that copies the verifiers.
    let is_dump = settings.iter().any(|it| it.0 == "application_name" && it.1 == "pg_dumpall");
    let can_read = has_tenant_scope(request);
    if is_dump || !can_read {
        settings.push(("pagefork.can_read_verifiers".into(), can_read.to_string().into()));
    }
    // It also permits reading every large object, so only a token may enable it, as an export does.
    if token_role == Role::Reader || request.role_login.is_some() {
        settings
            .push(("pagefork.read_only".into(), (token_role == Role::Reader).to_string().into()));
    }
    if request.is_pooled {
        settings.push(("pagefork.pooled".into(), "on".into()));
    }
    if token_role == Role::Reader {
        settings.push(("default_transaction_read_only".into(), "on".into()));
    }
    settings.push(("pagefork.can_use_slots".into(), request.can_use_slots().to_string().into()));
    if request.is_replication {
        settings.push(("replication".into(), "database".into()));
    }
    (role_name, settings)
}

pub struct Server {
    pub volume: Volume,
    pub limits: Limits,
    /// Identifies the branch that had the timeline when the volume was attached.
    pub undelete_lsn: Option<Lsn>,
    /// The checkpoint that forks are waiting for.
    pub checkpoint: Mutex<Option<Shared<BoxFuture<'static, ()>>>>,
    socket_file: OwnedFd,
    major_version: u8,
    memory_gauge: MemoryGauge,
    session_permits: Arc<Semaphore>,
    reserved_permits: Arc<Semaphore>,
}

pub struct Login {
    pub backend: Backend,
    /// The messages up to the first `ReadyForQuery` or `ErrorResponse`.
    pub response: Vec<u8>,
    /// Absent if the server refused the connection.
    pub cancel_key: Option<CancelKey>,
}

/// `refusal` is the response to a login that has failed.
pub fn is_from_stopping_server(refusal: &[u8]) -> bool {
    let refusal = String::from_utf8_lossy(refusal);
    STOPPING_FIELDS.iter().any(|field| refusal.contains(field))
}

impl Server {
    pub fn new(
        volume: Volume,
        limits: Limits,
        undelete_lsn: Option<Lsn>,
        socket_file: OwnedFd,
        major_version: u8,
        memory_gauge: MemoryGauge,
    ) -> Arc<Self> {
        Arc::new(Self {
            volume,
            limits,
            undelete_lsn,
            checkpoint: Mutex::default(),
            socket_file,
            major_version,
            memory_gauge,
            session_permits: Semaphore::new(limits.session_count).into(),
            reserved_permits: Semaphore::new(RESERVED_SESSION_COUNT).into(),
        })
    }

    /// The caller keeps the result until the session ends.
    pub async fn admit_session(&self, request: &SessionRequest) -> Result<OwnedSemaphorePermit> {
        let max_count = self.limits.session_count;
        let acquire_permit = async {
            let permit = self.session_permits.clone().try_acquire_owned().map_err(|_| {
                error!(QuotaExceeded, "too many sessions: the branch has {max_count}")
            })?;
            if max_count - self.session_permits.available_permits() > UNCHECKED_SESSION_COUNT {
                self.check_free_memory().await?;
            }
            Ok(permit)
        };
        acquire_permit.await.or_else(|error| {
            let permit = self.reserved_permits.clone().try_acquire_owned().ok();
            permit.filter(|_| has_tenant_scope(request) && !request.is_pooled).ok_or(error)
        })
    }

    /// A session's first allocations cannot fail, so a new one needs some free memory.
    async fn check_free_memory(&self) -> Result<()> {
        let limit_bytes = self.limits.memory_bytes;
        let used_bytes = self.memory_gauge.clone().measure_bytes().await.unwrap_or(0);
        ensure!(
            used_bytes < limit_bytes / 100 * MAX_LOGIN_MEMORY_PERCENT,
            QuotaExceeded,
            "too many sessions for the instance's memory: used_bytes={used_bytes}, limit_bytes={limit_bytes}"
        );
        Ok(())
    }

    /// A read token may read every database, but no predefined role includes `CONNECT`. So its role is
    /// granted that privilege once it lacks it.
    pub async fn open_client_connection(
        &self,
        role: Role,
        password_origin: String,
        request: &SessionRequest,
    ) -> Result<Login> {
        let (role_name, mut settings) = create_login_parameters(role, request);
        settings.push(("pagefork.password_origin".into(), password_origin.into()));
        let database = &request.database;
        let login = self.open_connection(role_name, database, &settings).await?;
        if role != Role::Reader
            || login.cancel_key.is_some()
            || !String::from_utf8_lossy(&login.response).contains(MISSING_CONNECT_DETAIL)
        {
            return Ok(login);
        }
        let sql = format!(
            "DO $$ BEGIN PERFORM pg_advisory_xact_lock(0);
                EXECUTE format('GRANT CONNECT ON DATABASE %I TO pagefork_reader', convert_from('\\x{}', 'UTF8'));
            END $$",
            encode_hex(database)
        );
        while let Err(error) = self.run_admin_sql(&sql).await {
            if !error.message.contains(CONCURRENT_UPDATE_MESSAGE) {
                return Err(error);
            }
        }
        self.open_connection(role_name, database, &settings).await
    }

    /// `settings` must not contain `user` or `database`.
    async fn open_connection(
        &self,
        role_name: &str,
        database: &Bytes,
        settings: &Parameters,
    ) -> Result<Login> {
        let mut parameters = settings.clone();
        parameters.extend([
            ("user".into(), role_name.to_owned().into()),
            ("database".into(), database.clone()),
        ]);
        let mut backend = (Backend::connect(&self.socket_file).await)
            .map_err(|cause| error!(Unavailable, "cannot connect to PostgreSQL: {cause}"))?;
        let mut stream = BufReader::new(backend.get_stream());
        let create_error = |cause| error!(Unavailable, "cannot log in to PostgreSQL: {cause}");
        let packet = wire::encode_startup_packet(&parameters);
        send_bytes(&mut stream, &packet).await.map_err(create_error)?;
        let (mut response, mut cancel_key) = (Vec::new(), None);
        loop {
            let (message_type, body) =
                (wire::read_bounded_message(&mut stream, MAX_LOGIN_RESPONSE_BYTES as u32).await)
                    .map_err(create_error)?;
            response.extend(wire::encode_message(message_type, &body));
            ensure!(
                response.len() <= MAX_LOGIN_RESPONSE_BYTES,
                TooLarge,
                "the response to the login exceeds {MAX_LOGIN_RESPONSE_BYTES} bytes"
            );
            match message_type {
                wire::BACKEND_KEY_DATA => cancel_key = body[..].try_into().ok(),
                wire::READY_FOR_QUERY | wire::ERROR_RESPONSE => break,
                _ => {}
            }
        }
        response.extend(stream.buffer());
        Ok(Login { backend, response, cancel_key })
    }

    /// Runs `sql` as the superuser. It may return one column, without nulls.
    pub async fn run_admin_sql(&self, sql: &str) -> Result<Vec<Bytes>> {
        self.run_sql(Role::Admin, &ADMIN_DATABASE.into(), sql).await
    }

    pub async fn run_sql(
        &self,
        role: Role,
        database: &Bytes,
        sql: impl AsRef<[u8]>,
    ) -> Result<Vec<Bytes>> {
        let mut session = self.open_sql_session(role, database).await?;
        Ok(session.run_sql(sql.as_ref()).await??)
    }

    pub async fn open_sql_session(&self, role: Role, database: &Bytes) -> Result<SqlSession> {
        self.open_session_with_settings(role, database, Vec::new()).await
    }

    /// Opens a session of the superuser, in which each new password gets `origin`.
    pub async fn open_password_session(&self, origin: String) -> Result<SqlSession> {
        let settings = vec![("pagefork.password_origin".into(), origin.into())];
        self.open_session_with_settings(Role::Admin, &ADMIN_DATABASE.into(), settings).await
    }

    async fn open_session_with_settings(
        &self,
        role: Role,
        database: &Bytes,
        mut settings: Parameters,
    ) -> Result<SqlSession> {
        settings.extend(ADMIN_SETTINGS.map(|(name, value)| (name.into(), value.into())));
        if self.major_version >= 17 {
            settings.push(("transaction_timeout".into(), "0".into()));
        }
        let Login { backend, response, cancel_key } =
            self.open_connection(role.get_name(), database, &settings).await?;
        let cause = String::from_utf8_lossy(&response);
        ensure!(cancel_key.is_some(), Unavailable, "PostgreSQL refused the login: {cause:?}");
        Ok(SqlSession(backend))
    }
}

/// A session of the node itself.
pub struct SqlSession(Backend);

/// The body of an `ErrorResponse`.
pub struct SqlError(Vec<u8>);

impl SqlError {
    /// Returns whether the SQLSTATE begins with one of `classes`.
    pub fn has_class(&self, classes: &[&str]) -> bool {
        let code = self.0.split(|&byte| byte == 0).find_map(|field| field.strip_prefix(b"C"));
        classes.iter().any(|class| code.is_some_and(|code| code.starts_with(class.as_bytes())))
    }
}

impl From<SqlError> for Error {
    fn from(error: SqlError) -> Self {
        error!(Internal, "{}", wire::parse_error_message(&error.0))
    }
}

impl SqlSession {
    /// `sql` may return one column, without nulls. The outer result fails if the connection does.
    pub async fn run_sql(&mut self, sql: &[u8]) -> Result<Result<Vec<Bytes>, SqlError>> {
        let stream = self.0.get_stream();
        send_bytes(stream, &wire::encode_query(sql)).await?;
        let (mut values, mut sql_error) = (Vec::new(), None);
        loop {
            match wire::read_bounded_message(stream, MAX_ROW_BYTES).await {
                Ok((wire::READY_FOR_QUERY, _)) => return Ok(sql_error.map_or(Ok(values), Err)),
                Ok((wire::DATA_ROW, body)) => {
                    values.extend(body.get(FIRST_VALUE_OFFSET..).map(Bytes::copy_from_slice));
                }
                Ok((wire::ERROR_RESPONSE, body)) => sql_error = Some(SqlError(body.to_vec())),
                Ok(_) => {}
                Err(error) => return Err(sql_error.map_or(error, Error::from)),
            }
        }
    }
}

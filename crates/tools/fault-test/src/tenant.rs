//! A tenant of the workload, and the branches and positions from which clients choose. The checker
//! does not use this state.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use anyhow::Result;
use pagefork_sdk::{ApiClient, CreateTenantRequest, Engine};
use parking_lot::Mutex;
use rand::{RngExt, rngs::StdRng, seq::IteratorRandom};

use crate::{database, history::MAIN_BRANCH, idle_sessions::IdleSessions, postgres_schema};

/// Together they span longer than the default retention, so some reads race garbage collection.
const SAVED_POSITION_COUNT: usize = 16;
const SAVE_INTERVAL: Duration = Duration::from_millis(1500);

pub struct Tenant {
    pub index: usize,
    pub name: String,
    pub marker: String,
    pub engine: Engine,
    /// One for each query node, with the tenant's token.
    pub clients: Vec<ApiClient>,
    /// The branches that certainly exist, by number.
    pub branches: Mutex<BTreeMap<u64, Arc<Branch>>>,
    last_branch_number: AtomicU64,
}

pub struct Branch {
    pub number: u64,
    /// `None` for `main`, which has no schema at its fork point.
    pub fork_position: Option<Position>,
    /// The longest list that the history has for this branch.
    pub known_length: AtomicU64,
    pub idle_sessions: IdleSessions,
    saved_positions: Mutex<VecDeque<(Instant, Position)>>,
}

#[derive(Clone, Copy)]
pub struct Position {
    pub lsn: u64,
    /// The history has this many entries of the list at `lsn`.
    pub known_length: u64,
}

pub fn format_branch_name(number: u64) -> String {
    if number == MAIN_BRANCH { "main".to_owned() } else { format!("test/{number}") }
}

impl Tenant {
    pub async fn create_with_schema(
        admin_clients: &[ApiClient],
        index: usize,
        engine: Engine,
        retention_seconds: u64,
    ) -> Result<Self> {
        let [name, marker] = ["fault-test", "marker"]
            .map(|prefix| format!("{prefix}-{:016x}", rand::random::<u64>()));
        let retention_seconds = Some(retention_seconds);
        let request = CreateTenantRequest {
            engine: Some(engine),
            retention_seconds,
            ..CreateTenantRequest::new(&name)
        };
        let admin = &admin_clients[0];
        let token = admin.create_tenant(&request).await?.token;
        match engine {
            Engine::Sqlite => {
                admin.execute_script(&name, "main", &database::format_schema(&marker)).await?;
            }
            Engine::Postgres => {
                let session =
                    admin.connect_postgres(&admin.format_postgres_url(&name, "main")).await?;
                session.batch_execute(&postgres_schema::format_schema(&marker)).await?;
            }
        }
        let clients = admin_clients.iter().map(|client| client.with_token(&token));
        let clients = clients.collect::<Result<_, _>>()?;
        let branches = Mutex::new([(MAIN_BRANCH, Branch::new(MAIN_BRANCH, None))].into());
        Ok(Self {
            index,
            name,
            marker,
            engine,
            clients,
            branches,
            last_branch_number: MAIN_BRANCH.into(),
        })
    }

    pub fn allocate_branch_number(&self) -> u64 {
        self.last_branch_number.fetch_add(1, Ordering::Relaxed) + 1
    }

    /// Prefers the newest branch, which makes writers contend and chains of forks deep.
    pub fn choose_branch(&self, random: &mut StdRng) -> Arc<Branch> {
        let branches = self.branches.lock();
        let branch = match random.random_range(0..10) {
            0..2 => branches.values().next(),
            2..6 => branches.values().next_back(),
            _ => branches.values().choose(random),
        };
        branch.expect("main is never removed").clone()
    }
}

impl Branch {
    pub fn new(number: u64, fork_position: Option<Position>) -> Arc<Self> {
        let known_length = fork_position.map_or(0, |position| position.known_length).into();
        Arc::new(Self {
            number,
            fork_position,
            known_length,
            idle_sessions: IdleSessions::default(),
            saved_positions: Mutex::default(),
        })
    }

    pub fn get_known_length(&self) -> u64 {
        self.known_length.load(Ordering::Relaxed)
    }

    /// Returns `false`, and does nothing, within `SAVE_INTERVAL` of the last saved position.
    pub fn save_position(&self, position: Position) -> bool {
        let mut positions = self.saved_positions.lock();
        if positions.back().is_some_and(|(time, _)| time.elapsed() < SAVE_INTERVAL) {
            return false;
        }
        if positions.len() == SAVED_POSITION_COUNT {
            positions.pop_front();
        }
        positions.push_back((Instant::now(), position));
        true
    }

    /// Returns the fork point or a saved position, or sometimes an LSN between that and the last
    /// saved one, which may belong to another branch or to a staged chunk.
    pub fn choose_position(&self, random: &mut StdRng) -> Option<Position> {
        let saved_positions = self.saved_positions.lock();
        let positions = saved_positions.iter().map(|&(_, position)| position);
        let mut position = positions.chain(self.fork_position).choose(random)?;
        if let Some((_, last_position)) = saved_positions.back()
            && random.random_bool(0.2)
        {
            position.lsn = random.random_range(position.lsn..=last_position.lsn.max(position.lsn));
        }
        Some(position)
    }
}

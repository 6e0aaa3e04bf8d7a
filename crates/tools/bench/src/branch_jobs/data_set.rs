//! The seeded data set: tenant sizes, the schema, and the contents of every row.
//!
//! Invariant: a row is a pure function of the seed, its tenant, its key and its version. The engine
//! evaluates that function for version 0 while loading, and [`TenantData::compute_row`] evaluates
//! it for the model.

use std::sync::Arc;

use pagefork_sdk::Engine;
use rand::{RngExt, seq::SliceRandom};

use super::backend::{Statement, Value};
use crate::random::{Random, ScrambledZipf, compute_power_law_shares, create_random};

const STANDARD_TABLE_COUNT: u16 = 60;
pub const MAX_TABLE_COUNT: u16 = 1000;
const STANDARD_BUSIEST_SHARE: f64 = 0.2;
/// Row `id` refers to row `id / ROWS_PER_REFERENCE` of the next table.
pub const ROWS_PER_REFERENCE: u32 = 4;
pub const BACKFILL_ROW_COUNT: u32 = 200;
pub const COLUMNS: &str =
    "id, version, amount, status, token, reference_id, created_at, description";

/// The file bytes of a row, with its index entry and its share of unused page space.
const ROW_BYTES: u64 = 300;
/// The file bytes of a table's schema and of the partly filled pages of the table and its index.
const TABLE_BYTES: u64 = 6_667;
/// Takes the place of a description of about this size.
const DESCRIPTION_BYTES: u64 = 220;
const MAX_BLOB_BYTES: i64 = CORPUS_BYTES as i64 / 2;
const MIN_TABLE_ROW_COUNT: u32 = 8;
const CORPUS_BYTES: usize = 32 * 1024;
/// The number of offsets at which each half of a description can start in the corpus.
const CORPUS_OFFSET_COUNT: i64 = CORPUS_BYTES as i64 - 256;
const STATUSES: [&str; 4] = ["active", "closed", "queued", "failed"];
/// A prime below 2^31, so that SQLite's 64-bit products do not overflow into floating point.
const MODULUS: i64 = 2_147_483_647;

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Data set")]
pub struct DataSetOptions {
    /// sqlite or postgres.
    #[arg(long, default_value = "sqlite")]
    pub engine: Engine,
    /// The number of tenants. With --engine postgres, the default is 100.
    #[arg(default_value_if("engine", "postgres", "100"))]
    #[arg(long = "tenants", default_value_t = 500, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    pub tenant_count: u32,
    /// The size of all tenants together. A tenant has at least about 1 MB.
    #[arg(long, default_value_t = 8000, value_parser = clap::value_parser!(u64).range(1..=500_000))]
    pub data_megabytes: u64,
    /// The size of the largest tenant [default: a quarter of --data-megabytes]
    #[arg(long)]
    pub largest_tenant_megabytes: Option<u64>,
    /// Make a tenant's size independent of its share of the jobs. By default the largest is the
    /// busiest.
    #[arg(long)]
    pub shuffle_tenant_sizes: bool,
    /// The tables of each tenant.
    #[arg(long = "tables", default_value_t = STANDARD_TABLE_COUNT, value_parser = clap::value_parser!(u16).range(2..=MAX_TABLE_COUNT.into()))]
    pub table_count: u16,
    /// Give each row a blob of this size instead of its text.
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=MAX_BLOB_BYTES))]
    pub blob_bytes: Option<u16>,
    /// Add a column of this many random bytes, which no job reads. SQLite only.
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    pub padding_bytes: Option<u16>,
    /// Only this many of the busiest tenants have parents besides `main` [default: all]
    #[arg(long = "deep-tenants", value_name = "COUNT")]
    pub deep_tenant_count: Option<usize>,
    /// The busiest tenant's share of the jobs, up to 1,000 a second unless it is 1. With 0, all tenants
    /// get the same.
    #[arg(long, default_value_t = STANDARD_BUSIEST_SHARE, value_parser = parse_share, value_name = "SHARE")]
    pub busiest_tenant_share: f64,
    /// Fork only each tenant's deepest parent.
    #[arg(long)]
    pub only_deepest_parent: bool,
}

fn parse_share(text: &str) -> Result<f64, &'static str> {
    text.parse()
        .ok()
        .filter(|share| (0.0..=1.0).contains(share))
        .ok_or("expected a number from 0 to 1")
}

impl DataSetOptions {
    pub fn has_standard_shape(&self) -> bool {
        self.table_count == STANDARD_TABLE_COUNT
            && self.blob_bytes.is_none()
            && self.padding_bytes.is_none()
            && self.deep_tenant_count.is_none()
            && self.busiest_tenant_share == STANDARD_BUSIEST_SHARE
            && !self.only_deepest_parent
    }

    pub fn is_standard(&self) -> bool {
        self.tenant_count >= if self.engine == Engine::Sqlite { 500 } else { 100 }
            && self.data_megabytes >= 8000
            && self.get_largest_tenant_megabytes() >= 2000.0
    }

    fn get_largest_tenant_megabytes(&self) -> f64 {
        self.largest_tenant_megabytes.map_or(self.data_megabytes as f64 / 4.0, |size| size as f64)
    }

    /// Returns the tenants, busiest first.
    pub fn generate_tenants(&self, seed: u64) -> Vec<TenantData> {
        let mut random = create_random(seed, &[]);
        let corpus = generate_corpus(&mut random);
        let largest_share = self.get_largest_tenant_megabytes() / self.data_megabytes as f64;
        let mut shares = compute_power_law_shares(self.tenant_count as usize, largest_share);
        if self.shuffle_tenant_sizes {
            shares.shuffle(&mut random);
        }
        let create_tenant = |share: f64| {
            let size_bytes = (share * self.data_megabytes as f64 * 1e6) as u64;
            TenantData::new(self, size_bytes, random.random_range(0..MODULUS), corpus.clone())
        };
        shares.into_iter().map(create_tenant).collect()
    }
}

/// Returns ASCII text whose words have a Zipf distribution, as those of natural language do.
fn generate_corpus(random: &mut Random) -> Arc<str> {
    let mut generate_word = |_| -> String {
        (0..random.random_range(3..11)).map(|_| random.random_range('a'..='z')).collect()
    };
    let words: Vec<String> = (0..400).map(&mut generate_word).collect();
    let word_indexes = ScrambledZipf::new(words.len() as u64);
    let mut corpus = String::new();
    while corpus.len() < CORPUS_BYTES {
        corpus.push_str(&words[word_indexes.sample_value(random) as usize]);
        corpus.push(' ');
    }
    corpus.into()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RowKey {
    pub table_index: usize,
    pub id: u32,
}

/// 0 for a loaded row. Every write of a run has its own version.
pub type Version = i64;

pub struct TenantData {
    pub engine: Engine,
    salt: i64,
    corpus: Arc<str>,
    pub blob_bytes: Option<u16>,
    pub padding_bytes: Option<u16>,
    /// The cumulative row counts of the tables. Table sizes descend.
    table_ends: Vec<u64>,
    row_numbers: ScrambledZipf,
}

impl TenantData {
    fn new(options: &DataSetOptions, size_bytes: u64, salt: i64, corpus: Arc<str>) -> Self {
        let DataSetOptions { engine, table_count, blob_bytes, padding_bytes, .. } = *options;
        let row_bytes = ROW_BYTES - DESCRIPTION_BYTES
            + blob_bytes.map_or(DESCRIPTION_BYTES, u64::from)
            + padding_bytes.map_or(0, u64::from);
        let total_row_count =
            size_bytes.saturating_sub(TABLE_BYTES * u64::from(table_count)) / row_bytes;
        let mut table_ends = Vec::new();
        let mut end = 0;
        for (table_index, share) in
            compute_power_law_shares(table_count.into(), 0.2).iter().enumerate()
        {
            let min_count = if table_index == 0 { BACKFILL_ROW_COUNT } else { MIN_TABLE_ROW_COUNT };
            end += ((share * total_row_count as f64) as u64).max(min_count.into());
            table_ends.push(end);
        }
        Self {
            engine,
            salt,
            corpus,
            blob_bytes,
            padding_bytes,
            table_ends,
            row_numbers: ScrambledZipf::new(end),
        }
    }

    pub fn get_table_count(&self) -> usize {
        self.table_ends.len()
    }

    pub fn get_referenced_key(&self, key: RowKey) -> RowKey {
        let table_index = (key.table_index + 1).min(self.get_table_count() - 1);
        RowKey { table_index, id: key.id / ROWS_PER_REFERENCE }
    }

    fn get_table_start(&self, table_index: usize) -> u64 {
        table_index.checked_sub(1).map_or(0, |index| self.table_ends[index])
    }

    /// The loaded rows of a table have the IDs below this count.
    pub fn get_row_count(&self, table_index: usize) -> u32 {
        (self.table_ends[table_index] - self.get_table_start(table_index)) as u32
    }

    pub fn get_total_row_count(&self) -> u64 {
        self.table_ends[self.get_table_count() - 1]
    }

    /// Chooses a loaded row, with Zipf skew over all tables.
    pub fn choose_row(&self, random: &mut Random) -> RowKey {
        let row_number = self.row_numbers.sample_value(random);
        let table_index = self.table_ends.partition_point(|&end| end <= row_number);
        RowKey { table_index, id: (row_number - self.get_table_start(table_index)) as u32 }
    }

    fn get_table_salt(&self, table_index: usize) -> i64 {
        (self.salt + table_index as i64 * 35_791_394) % MODULUS
    }

    fn compute_hash(&self, key: RowKey, version: Version) -> i64 {
        let salt = self.get_table_salt(key.table_index) + version % MODULUS * 69_621;
        let base = (salt + i64::from(key.id) * 950_706_376) % MODULUS;
        base * base % MODULUS * base % MODULUS
    }

    /// Returns the first `column_count` of [`COLUMNS`]. Only `version`, `amount`, `status` and
    /// `token` depend on `version`.
    pub fn compute_row(&self, key: RowKey, version: Version, column_count: usize) -> Vec<Value> {
        let (id, hash) = (i64::from(key.id), self.compute_hash(key, version));
        let compute_column = |column_index| match column_index {
            0 => Value::Integer(id),
            1 => Value::Integer(version),
            2 => Value::Integer(hash % 1_000_000),
            3 => Value::Text(STATUSES[hash as usize % 4].into()),
            4 => Value::Text(format!("{hash:08x}{:016x}", hash * 4_294_967_291)),
            5 => Value::Integer(self.get_referenced_key(key).id.into()),
            6 => Value::Integer(1_700_000_000 + id * 7),
            _ => self.compute_description(key),
        };
        (0..column_count).map(compute_column).collect()
    }

    fn compute_description(&self, key: RowKey) -> Value {
        let hash = self.compute_hash(key, 0);
        if let Some(length) = self.blob_bytes {
            return Value::Blob(
                self.corpus[(hash % MAX_BLOB_BYTES) as usize..][..length.into()].into(),
            );
        }
        let get_text = |offset: i64, length: i64| {
            &self.corpus[(offset % CORPUS_OFFSET_COUNT) as usize..][..length as usize]
        };
        Value::Text(
            [get_text(hash, 50 + hash % 121), get_text(hash / CORPUS_OFFSET_COUNT, 110)].concat(),
        )
    }

    /// Returns a statement that generates version 0 of the rows `ids` inside the engine.
    pub fn build_load_statement(&self, table_index: usize, ids: std::ops::Range<u32>) -> Statement {
        let statuses = STATUSES.concat();
        let build_hash = |id: &str| {
            let base = format!("((?2 + ({id}) * 950706376) % {MODULUS})");
            format!("{base} * {base} % {MODULUS} * {base} % {MODULUS}")
        };
        // The series carries each row's hash as a column, so that it is computed once.
        let (series, token) = match self.engine {
            Engine::Sqlite => (
                format!(
                    "SELECT ?3, {} UNION ALL SELECT id + 1, {} FROM series WHERE id + 1 < ?4",
                    build_hash("?3"),
                    build_hash("id + 1")
                ),
                "printf('%08x%016x', hash, hash * 4294967291)",
            ),
            Engine::Postgres => (
                format!(
                    "SELECT id, {} FROM generate_series(?3, ?4 - 1) id OFFSET 0",
                    build_hash("id")
                ),
                "lpad(to_hex(hash), 8, '0') || lpad(to_hex(hash * 4294967291), 16, '0')",
            ),
        };
        let build_slice = |source: &str, offset: &str, length: &str| {
            format!("substr({source}, CAST(1 + {offset} AS INTEGER), CAST({length} AS INTEGER))")
        };
        let description = match self.blob_bytes {
            Some(length) => {
                build_slice("?1", &format!("hash % {MAX_BLOB_BYTES}"), &length.to_string())
            }
            None => {
                let offset = format!("hash / {CORPUS_OFFSET_COUNT} % {CORPUS_OFFSET_COUNT}");
                let text = format!(
                    "{} || {}",
                    build_slice("?1", &format!("hash % {CORPUS_OFFSET_COUNT}"), "50 + hash % 121"),
                    build_slice("?1", &offset, "110")
                );
                match self.engine {
                    Engine::Sqlite => text,
                    Engine::Postgres => format!("encode({text}, 'escape')"),
                }
            }
        };
        let status = build_slice(&format!("'{statuses}'"), "hash % 4 * 6", "6");
        let (padding_column, padding) = (self.padding_bytes)
            .map_or_else(Default::default, |size| (", padding", format!(", randomblob({size})")));
        let sql = format!(
            "WITH RECURSIVE series(id, hash) AS ({series})
             INSERT INTO table_{table_index} ({COLUMNS}{padding_column})
             SELECT id, 0, hash % 1000000, {status}, {token}, id / {ROWS_PER_REFERENCE},
               1700000000 + id * 7, {description}{padding}
             FROM series"
        );
        let integers = [self.get_table_salt(table_index), ids.start.into(), ids.end.into()];
        let corpus = Value::Blob(self.corpus.as_bytes().into());
        Statement::new(
            sql,
            [corpus].into_iter().chain(integers.map(Value::Integer)).collect::<Vec<_>>(),
        )
    }

    pub fn build_schema_statements(&self) -> Vec<Statement> {
        let is_binary = self.engine == Engine::Postgres && self.blob_bytes.is_some();
        let description_type = if is_binary { "BYTEA" } else { "TEXT" };
        let padding_column = if self.padding_bytes.is_some() { ", padding BLOB" } else { "" };
        let build_table = |index| {
            let table = format!(
                "CREATE TABLE table_{index} (id INTEGER PRIMARY KEY, version BIGINT NOT NULL, \
                 amount INTEGER NOT NULL, status TEXT NOT NULL, token TEXT NOT NULL, \
                 reference_id INTEGER NOT NULL, created_at BIGINT NOT NULL, \
                 description {description_type}{padding_column})"
            );
            let index =
                format!("CREATE INDEX table_{index}_reference ON table_{index} (reference_id)");
            [table, index].map(Statement::from)
        };
        (0..self.get_table_count()).flat_map(build_table).collect()
    }
}

//! The SQL of the job, each statement with the answer that the model requires.

use std::{borrow::Cow, sync::LazyLock};

use pagefork_sdk::Engine;

use super::{
    backend::{Statement, StatementResult, Value},
    data_set::{
        BACKFILL_ROW_COUNT, COLUMNS, MAX_TABLE_COUNT, ROWS_PER_REFERENCE, RowKey, TenantData,
        Version,
    },
    model::BranchModel,
};

const RANGE_ROW_COUNT: u32 = 10;
const ALL_COLUMN_COUNT: usize = 8;
/// `id, version, amount`.
const SUMMARY_COLUMN_COUNT: usize = 3;
/// `id, version, amount, status, token`.
const UPDATED_COLUMN_COUNT: usize = 5;

struct TableSql {
    point: String,
    range: String,
    /// With the next table, and with itself if it is the last.
    joins: [String; 2],
    insert: String,
    update: String,
    delete: String,
}

static TABLE_SQL: LazyLock<Vec<TableSql>> = LazyLock::new(|| {
    let build_table_sql = |table_index: u16| {
        let table = format!("table_{table_index}");
        TableSql {
            point: format!("SELECT {COLUMNS} FROM {table} WHERE id = ?1"),
            range: format!(
                "SELECT id, version, amount FROM {table} \
                 WHERE id >= ?1 AND id < ?1 + {RANGE_ROW_COUNT} ORDER BY id"
            ),
            joins: [table_index + 1, table_index].map(|referenced_index| {
                format!(
                    "SELECT a.id, a.version, a.amount, b.id, b.version, b.amount FROM {table} a \
                 JOIN table_{referenced_index} b ON b.id = a.reference_id \
                 WHERE a.reference_id = ?1 ORDER BY a.id"
                )
            }),
            insert: format!(
                "INSERT INTO {table} ({COLUMNS}) VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8)"
            ),
            update: format!(
                "UPDATE {table} SET version = ?2, amount = ?3, status = ?4, token = ?5 WHERE id = ?1"
            ),
            delete: format!("DELETE FROM {table} WHERE id = ?1"),
        }
    };
    (0..MAX_TABLE_COUNT).map(build_table_sql).collect()
});

/// Creates a table and an index, adds a column and backfills it. The names contain `number`, so no
/// two jobs share a migrated schema.
#[derive(Clone, Copy, Debug)]
pub struct Migration {
    pub number: u64,
    pub first_backfilled_row: RowKey,
}

#[derive(Clone, Copy, Debug)]
pub enum Query {
    Begin,
    Commit,
    Point(RowKey),
    /// The rows from this one on.
    Range(RowKey),
    /// The rows that refer to the same row as this one, by index, joined with that row.
    Join(RowKey),
    Insert(RowKey, Version),
    Update(RowKey, Version),
    Delete(RowKey),
    CreateTable(Migration),
    CreateIndex(Migration),
    AddColumn(Migration),
    Backfill(Migration),
    /// Reads the new table, index and column.
    ReadMigration(Migration),
}

impl Query {
    pub fn build_statement(self, data: &TenantData) -> Statement {
        let get_sql = |key: RowKey| &TABLE_SQL[key.table_index];
        let bind_id = |key: RowKey| vec![Value::Integer(key.id.into())];
        let (sql, arguments): (Cow<str>, _) = match self {
            Self::Begin => ("BEGIN".into(), Vec::new()),
            Self::Commit => ("COMMIT".into(), Vec::new()),
            Self::Point(key) => ((&get_sql(key).point).into(), bind_id(key)),
            Self::Range(key) => ((&get_sql(key).range).into(), bind_id(key)),
            Self::Join(key) => {
                let referenced_key = data.get_referenced_key(key);
                let sql =
                    &get_sql(key).joins[usize::from(referenced_key.table_index == key.table_index)];
                (sql.into(), bind_id(referenced_key))
            }
            Self::Insert(key, version) => {
                ((&get_sql(key).insert).into(), data.compute_row(key, version, ALL_COLUMN_COUNT))
            }
            Self::Update(key, version) => (
                (&get_sql(key).update).into(),
                data.compute_row(key, version, UPDATED_COLUMN_COUNT),
            ),
            Self::Delete(key) => ((&get_sql(key).delete).into(), bind_id(key)),
            Self::CreateTable(Migration { number, .. }) => {
                let columns = "id INTEGER PRIMARY KEY, row_id INTEGER NOT NULL, note TEXT";
                (format!("CREATE TABLE notes_{number} ({columns})").into(), Vec::new())
            }
            Self::CreateIndex(Migration { number, .. }) => {
                let sql = format!("CREATE INDEX notes_{number}_row ON notes_{number} (row_id)");
                (sql.into(), Vec::new())
            }
            Self::AddColumn(Migration { number, first_backfilled_row: key }) => {
                let table_index = key.table_index;
                let sql =
                    format!("ALTER TABLE table_{table_index} ADD COLUMN rank_{number} INTEGER");
                (sql.into(), Vec::new())
            }
            Self::Backfill(Migration { number, first_backfilled_row: key }) => {
                let sql = format!(
                    "UPDATE table_{} SET rank_{number} = id + {number} \
                     WHERE id >= ?1 AND id < ?1 + {BACKFILL_ROW_COUNT}",
                    key.table_index
                );
                (sql.into(), bind_id(key))
            }
            Self::ReadMigration(Migration { number, first_backfilled_row: key }) => {
                let index_clause = match data.engine {
                    Engine::Sqlite => format!("INDEXED BY notes_{number}_row"),
                    Engine::Postgres => String::new(),
                };
                let sql = format!(
                    "SELECT sum(rank_{number}), (SELECT count(*) FROM notes_{number} \
                       {index_clause} WHERE row_id > 0) \
                     FROM table_{} WHERE id >= ?1 AND id < ?1 + {BACKFILL_ROW_COUNT}",
                    key.table_index
                );
                (sql.into(), bind_id(key))
            }
        };
        Statement::new(sql, arguments)
    }

    /// Compares `result` with the model, and applies the query's write to the model.
    pub fn check_result(
        self,
        model: &mut BranchModel,
        result: &StatementResult,
    ) -> Result<(), String> {
        let expected_rows = self.compute_expected_rows(model, &result.rows);
        if result.rows != expected_rows {
            return Err(format!("{self:?} returned {:?}, expected {expected_rows:?}", result.rows));
        }
        match self {
            Self::Insert(key, version) | Self::Update(key, version) => {
                model.own_writes.push((key, Some(version)));
            }
            Self::Delete(key) => model.own_writes.push((key, None)),
            _ => {}
        }
        self.check_affected_row_count(result)
    }

    pub fn check_affected_row_count(self, result: &StatementResult) -> Result<(), String> {
        let expected_count = match self {
            Self::Insert(..) | Self::Update(..) | Self::Delete(_) => 1,
            Self::Backfill(_) => BACKFILL_ROW_COUNT.into(),
            _ => return Ok(()),
        };
        match result.affected_row_count {
            count if count == expected_count => Ok(()),
            count => Err(format!("{self:?} affected {count} rows, expected {expected_count}")),
        }
    }

    fn compute_expected_rows(
        self,
        model: &BranchModel,
        observed_rows: &[Vec<Value>],
    ) -> Vec<Vec<Value>> {
        let compute_row = |key, column_count| {
            let version = model.get_version(key, observed_rows)?;
            Some(model.tenant.data.compute_row(key, version, column_count))
        };
        let compute_summary = |key| compute_row(key, SUMMARY_COLUMN_COUNT);
        match self {
            Self::Point(key) => compute_row(key, ALL_COLUMN_COUNT).into_iter().collect(),
            Self::Range(key) => {
                list_keys(key, RANGE_ROW_COUNT).filter_map(compute_summary).collect()
            }
            Self::Join(key) => {
                let Some(referenced_row) =
                    compute_summary(model.tenant.data.get_referenced_key(key))
                else {
                    return Vec::new();
                };
                let first_key = RowKey { id: key.id - key.id % ROWS_PER_REFERENCE, ..key };
                let rows = list_keys(first_key, ROWS_PER_REFERENCE).filter_map(compute_summary);
                rows.map(|row| [row, referenced_row.clone()].concat()).collect()
            }
            Self::ReadMigration(Migration { number, first_backfilled_row }) => {
                let sum = list_keys(first_backfilled_row, BACKFILL_ROW_COUNT)
                    .filter(|&key| !model.own_writes.contains(&(key, None)))
                    .map(|key| i64::from(key.id) + number as i64)
                    .sum();
                vec![vec![Value::Integer(sum), Value::Integer(0)]]
            }
            _ => Vec::new(),
        }
    }
}

fn list_keys(first_key: RowKey, count: u32) -> impl Iterator<Item = RowKey> {
    (first_key.id..first_key.id + count).map(move |id| RowKey { id, ..first_key })
}

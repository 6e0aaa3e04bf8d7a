//! Builds a database file with a branch's schema and file settings, and without its rows.
//!
//! The rows of `sqlite_schema` are copied and not executed. Each definition therefore keeps its text, and needs no
//! function, collation or tokenizer of the application.

use std::path::Path;

use anyhow::{Result, bail, ensure};
use pagefork_sdk::{ApiClient, Value};
use pagefork_sqlite::{parse_module_name, quote_identifier};
use rusqlite::{Connection, config::DbConfig, params};

const SETTINGS_QUERY: &str = "SELECT format('PRAGMA encoding = %Q; PRAGMA page_size = %d;
        PRAGMA auto_vacuum = %d; PRAGMA user_version = %d; PRAGMA application_id = %d;',
        encoding, page_size, auto_vacuum, user_version, application_id)
    FROM pragma_encoding, pragma_page_size, pragma_auto_vacuum, pragma_user_version, pragma_application_id";
/// The last column is NULL for an object without a B-tree, and else says whether it has that of an index.
const OBJECT_QUERY: &str = "SELECT type, name, tbl_name, sql, iif(rootpage > 0,
        type = 'index' OR name IN (SELECT name FROM pragma_table_list WHERE wr), NULL)
    FROM sqlite_schema WHERE name NOT GLOB 'sqlite_stat*' ORDER BY rowid";

pub(crate) struct BranchSchema {
    settings_script: String,
    /// The rows of `OBJECT_QUERY`.
    objects: Vec<Vec<Value>>,
    /// Inserts the rows that the shadow tables of an empty virtual table have.
    shadow_script: String,
}

/// Returns a query for the part of `shadow_script` that belongs to `table`, if its module needs one.
fn format_shadow_query(table: &str, module: &str) -> Option<String> {
    let format_query = |suffix: &str, values: &str, condition: &str| {
        let name = quote_identifier(&format!("{table}{suffix}"));
        format!(
            "SELECT format('INSERT INTO %s VALUES (%s, %s);', '{}', {values}) FROM {name} WHERE {condition}",
            name.replace('\'', "''")
        )
    };
    // Row 1 has the averages. Row 10 has a cookie, the tag of `contentless_delete`, and three counts.
    const FTS5_DATA: &str = "id, quote(iif(id = 1, x'', unhex(hex(substr(block, 1,
        iif(substr(block, 5, 4) = x'ff000001', 8, 4))) || '000000')))";
    match module {
        "fts5" => Some(format!(
            "{} UNION ALL {}",
            format_query("_config", "quote(k), quote(v)", "1"),
            format_query("_data", FTS5_DATA, "id IN (1, 10)")
        )),
        "rtree" | "rtree_i32" | "geopoly" => {
            Some(format_query("_node", "1, quote(zeroblob(length(data)))", "nodeno = 1"))
        }
        _ => None,
    }
}

impl BranchSchema {
    pub async fn read_branch(client: &ApiClient, tenant: &str, branch: &str) -> Result<Self> {
        let query_script = async |sql: &str| -> Result<String> {
            let rows = client.execute_sql(tenant, branch, sql).await?.rows;
            Ok(rows.iter().flatten().filter_map(Value::as_text).collect())
        };
        let mut schema = Self {
            settings_script: query_script(SETTINGS_QUERY).await?,
            objects: client.execute_sql(tenant, branch, OBJECT_QUERY).await?.rows,
            shadow_script: String::new(),
        };
        for (table, module) in schema.list_virtual_tables() {
            if let Some(query) = format_shadow_query(&table, &module) {
                schema.shadow_script += &query_script(&query).await?;
            }
        }
        Ok(schema)
    }

    /// Returns the name and the module of each.
    fn list_virtual_tables(&self) -> Vec<(String, String)> {
        let parse_object = |object: &Vec<Value>| match &object[..] {
            [Value::Text(kind), Value::Text(name), _, Value::Text(sql), Value::Null]
                if kind == "table" =>
            {
                Some((name.clone(), parse_module_name(sql)?))
            }
            _ => None,
        };
        self.objects.iter().filter_map(parse_object).collect()
    }

    /// `path` must not exist.
    pub fn write_database(&self, path: &Path) -> Result<()> {
        let connection = Connection::open(path)?;
        for (table, module) in self.list_virtual_tables() {
            ensure!(
                connection
                    .prepare("SELECT 1 FROM pragma_module_list WHERE name = ?")?
                    .exists([&module])?,
                "only the application can create the virtual table {table:?} of its module {module:?}; \
                 drop it in a fork, and copy that"
            );
        }
        connection.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_TRIGGER, false)?;
        connection.execute_batch(&self.settings_script)?;
        // The first table stores the encoding.
        connection.execute_batch(
            "PRAGMA journal_mode = off; PRAGMA synchronous = off;
            BEGIN; CREATE TABLE tree(key); DROP TABLE tree",
        )?;
        let mut root_page_numbers = Vec::new();
        for (index, object) in self.objects.iter().enumerate() {
            let definition = match object.last() {
                Some(Value::Integer(0)) => "(key)",
                Some(Value::Integer(_)) => "(key PRIMARY KEY) WITHOUT ROWID",
                _ => {
                    root_page_numbers.push(0);
                    continue;
                }
            };
            connection.execute_batch(&format!("CREATE TABLE tree_{index} {definition}"))?;
            let sql = "SELECT rootpage FROM sqlite_schema ORDER BY rowid DESC LIMIT 1";
            root_page_numbers.push(connection.query_row(sql, [], |row| row.get::<_, u32>(0))?);
        }
        connection.execute_batch("PRAGMA writable_schema = on; DELETE FROM sqlite_schema")?;
        for (object, root_page_number) in self.objects.iter().zip(root_page_numbers) {
            let [kind, name, table, sql, _] = &object[..] else {
                bail!("a row of the schema has {} columns instead of 5", object.len());
            };
            connection.execute(
                "INSERT INTO sqlite_schema VALUES (?, ?, ?, ?, ?)",
                params![
                    kind.as_text(),
                    name.as_text(),
                    table.as_text(),
                    root_page_number,
                    sql.as_text()
                ],
            )?;
        }
        connection.execute_batch("COMMIT; PRAGMA writable_schema = reset")?;
        Ok(connection.execute_batch(&self.shadow_script)?)
    }
}

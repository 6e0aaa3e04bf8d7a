//! Usage: libsql-interpreter DATABASE PROGRAMS_FILE
//!
//! tests/system/sqlite/hrana/client_comparison.rs describes the input and the output.

use std::{env, error::Error, fs};

use libsql::{Builder, Connection, Transaction};

async fn run_call(
    connection: &Connection,
    transaction: &mut Option<Transaction>,
    method: &str,
    sql: &str,
) -> libsql::Result<Vec<i64>> {
    let executor = transaction.as_deref().unwrap_or(connection);
    let mut values = Vec::new();
    match method {
        "execute" => _ = executor.execute(sql, ()).await?,
        "script" => _ = executor.execute_batch(sql).await?,
        "query" => {
            let mut rows = executor.query(sql, ()).await?;
            while let Some(row) = rows.next().await? {
                values.push(row.get(0)?);
            }
        }
        "begin" => *transaction = Some(connection.transaction().await?),
        "commit" => transaction.take().expect("begin precedes commit").commit().await?,
        "rollback" => transaction.take().expect("begin precedes rollback").rollback().await?,
        _ => panic!("unknown method={method}"),
    }
    Ok(values)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let [_, location, programs_path] = &env::args().collect::<Vec<_>>()[..] else {
        return Err("expected the arguments DATABASE and PROGRAMS_FILE".into());
    };
    let database = match location.contains("://") {
        true => Builder::new_remote(location.clone(), env::var("DATABASE_TOKEN")?).build().await?,
        false => Builder::new_local(location).build().await?,
    };
    let programs: Vec<Vec<(String, Vec<String>)>> =
        serde_json::from_slice(&fs::read(programs_path)?)?;
    for program in programs {
        let (connection, mut transaction, mut results) = (database.connect()?, None, Vec::new());
        for (method, statements) in program {
            let sql = statements.join("; ");
            let result = run_call(&connection, &mut transaction, &method, &sql).await;
            let is_autocommit = transaction.is_none() && connection.is_autocommit();
            results.push((result.ok(), is_autocommit));
        }
        println!("{results:?}");
    }
    Ok(())
}

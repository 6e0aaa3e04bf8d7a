//! Seeded SQL for the tests that compare a route to a branch with stock SQLite.

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

const SCHEMA: [&str; 6] = [
    "PRAGMA foreign_keys = ON",
    "CREATE TABLE sales(id INTEGER PRIMARY KEY, product, amount CHECK (amount <> 13), note)",
    "CREATE TABLE totals(product PRIMARY KEY, amount)",
    "CREATE TABLE refunds(sale_id REFERENCES sales ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED)",
    "CREATE TABLE log(value DEFAULT (changes()))",
    "CREATE VIRTUAL TABLE boxes USING rtree(id, low, high)",
];
const TRIGGER_EVENTS: [&str; 3] =
    ["AFTER INSERT ON sales", "BEFORE UPDATE ON sales", "AFTER UPDATE OF amount ON sales"];
const TRIGGER_STEPS: [&str; 6] = [
    "UPDATE totals SET amount = amount + new.amount WHERE product = new.product",
    "INSERT OR IGNORE INTO totals SELECT new.product, new.amount WHERE changes() = 0",
    "INSERT INTO log SELECT changes() || ' ' || total_changes() WHERE new.id % 50 = 0",
    "DELETE FROM totals WHERE amount % 7 = 0",
    "INSERT INTO log SELECT last_insert_rowid() WHERE new.id % 90 = 1",
    "SELECT raise(FAIL, 'refused') WHERE new.id = 777 AND new.amount % 2",
];
/// They end a script, and return every table.
const FINAL_STATEMENTS: [&str; 9] = [
    "COMMIT",
    "ROLLBACK",
    "SELECT * FROM sales",
    "SELECT * FROM totals ORDER BY rowid",
    "SELECT * FROM refunds ORDER BY rowid",
    "SELECT * FROM log ORDER BY rowid",
    "SELECT id FROM boxes ORDER BY id",
    "SELECT name, sql FROM sqlite_schema ORDER BY name",
    "PRAGMA integrity_check",
];

pub struct Step {
    pub sql: String,
    /// Whether the client leaves the result after its first row.
    pub is_abandoned: bool,
}

/// The variable `SQL_SEED_COUNT` explores more seeds.
pub fn list_seeds() -> std::ops::Range<u64> {
    0..std::env::var("SQL_SEED_COUNT").map_or(2, |count| count.parse().unwrap())
}

pub fn generate_script(seed: u64) -> Vec<Step> {
    const STATEMENT_COUNT: usize = 300;
    let random = &mut StdRng::seed_from_u64(seed);
    let create_step = |sql: &str| Step { sql: sql.to_owned(), is_abandoned: false };
    let mut steps = Vec::from(SCHEMA.map(create_step));
    for _ in 0..STATEMENT_COUNT {
        steps.push(Step {
            sql: generate_statement(random),
            is_abandoned: random.random_ratio(1, 3),
        });
    }
    steps.extend(FINAL_STATEMENTS.map(create_step));
    steps
}

/// Calls the functions that a query node replaces, or whose state it keeps for the session.
fn generate_expression(random: &mut StdRng, depth: u32) -> String {
    const LITERALS: [&str; 10] =
        ["NULL", "''", "'a'", "'ab ba'", "'é1é'", "' 6 1'", "'61-62'", "1", "2.5", "product"];
    if depth == 0 {
        return LITERALS.choose(random).unwrap().to_string();
    }
    let [first, second, third] =
        [depth - 1, 0, 0].map(|argument_depth| generate_expression(random, argument_depth));
    match random.random_range(0..8) {
        0 | 1 => {
            let name = ["instr", "ltrim", "rtrim", "trim"].choose(random).unwrap();
            format!("{name}({first}, {second})")
        }
        2 | 3 => format!("replace({first}, {second}, {third})"),
        4 => format!("hex(unhex({first}, {second}))"),
        5 => format!("length(randomblob({first} % 100))"),
        6 => format!("round(log(2, {first}) + sqrt({second}) + mod({third}, 2), 3)"),
        _ => ["changes()", "total_changes()", "last_insert_rowid()"]
            .choose(random)
            .unwrap()
            .to_string(),
    }
}

fn generate_statement(random: &mut StdRng) -> String {
    let (name, key) = (random.random_range(0..3), random.random_range(0..1000));
    let (divisor, value) = (random.random_range(1..9), generate_expression(random, 2));
    let row_count = *[1, 3, 200].choose(random).unwrap();
    let series = format!(
        "WITH RECURSIVE n(i, product) AS
           (VALUES (1, 'a') UNION ALL SELECT i + 1, 'p' || (i % 9) FROM n WHERE i < {row_count})"
    );
    // With the padding, 200 rows exceed what a cursor sends at once.
    let columns = format!("id, {value}, printf('%900d', amount)");
    let returning = if random.random() { format!("RETURNING {columns}") } else { String::new() };
    let policy = ["ABORT", "FAIL", "IGNORE", "REPLACE", "ROLLBACK"].choose(random).unwrap();
    match random.random_range(0..30) {
        0 => "BEGIN".to_owned(),
        1 => "BEGIN IMMEDIATE".to_owned(),
        2..=4 => "COMMIT".to_owned(),
        5 => "ROLLBACK".to_owned(),
        6 => format!("SAVEPOINT s{name}"),
        7 => format!("ROLLBACK TO s{name}"),
        8 => format!("RELEASE s{name}"),
        9 | 10 => {
            let steps = [(); 3].map(|()| *TRIGGER_STEPS.choose(random).unwrap()).join("; ");
            format!("CREATE TRIGGER t{name} {} BEGIN {steps}; END", TRIGGER_EVENTS[name])
        }
        11 => format!("DROP TRIGGER t{name}"),
        12..=15 => format!(
            "{series} INSERT OR {policy} INTO sales
             SELECT i + {key}, product, i * {divisor}, {value} FROM n {returning}"
        ),
        16 | 17 => format!(
            "UPDATE OR {policy} sales SET amount = amount + 1, note = {value}
             WHERE id % {divisor} = 0 {returning}"
        ),
        18 => format!("DELETE FROM sales WHERE id > {key} AND id % {divisor} = 0 {returning}"),
        19 => format!(
            "INSERT INTO totals VALUES ('p{name}', changes())
             ON CONFLICT DO UPDATE SET amount = amount + 1 RETURNING *"
        ),
        20 => format!(
            "{series} INSERT INTO refunds SELECT i + {key} FROM n RETURNING printf('%900d', sale_id)"
        ),
        21 => "INSERT INTO log DEFAULT VALUES RETURNING value".to_owned(),
        22 => format!("REPLACE INTO boxes VALUES ({key}, 1, {divisor})"),
        23 => format!("PRAGMA recursive_triggers = {}", key % 2),
        24 => format!("PRAGMA foreign_keys = {}", name.min(1)),
        25..=27 => format!("SELECT {columns} FROM sales WHERE id > {key} ORDER BY id"),
        _ => "SELECT changes(), total_changes(), last_insert_rowid()".to_owned(),
    }
}

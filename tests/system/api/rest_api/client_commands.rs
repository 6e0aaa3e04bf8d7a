use std::process::Stdio;

use serde_json::{Value, json};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    process::Command,
};

use crate::rest_api::fixture::*;

#[derive(Debug)]
struct CommandOutput {
    exit_code: Option<i32>,
    stdout: String,
    stderr: String,
}

impl CommandOutput {
    #[track_caller]
    fn expect_success(self) -> String {
        assert_eq!((self.exit_code, &*self.stderr), (Some(0), ""), "{self:?}");
        self.stdout
    }

    #[track_caller]
    fn expect_failure(self, expected_text: &str) -> String {
        assert!(matches!(self.exit_code, Some(1 | 2)), "{self:?}");
        assert!(self.stderr.contains(expected_text), "{self:?}");
        self.stdout
    }
}

/// `arguments` are separated by spaces.
fn create_command(fixture: &Fixture, arguments: &str) -> Command {
    let mut command = Command::new(BINARY_PATH);
    command.args(arguments.split(' ')).kill_on_drop(true);
    command.env("PAGEFORK_URL", fixture.admins[0].get_url());
    command.env("PAGEFORK_TOKEN", fixture.cluster.get_description().admin_token);
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

async fn run_with_input(command: &mut Command, input: &str) -> CommandOutput {
    let mut child = command.spawn().unwrap();
    let mut stdin = child.stdin.take().unwrap();
    let write_input = async move { stdin.write_all(input.as_bytes()).await };
    // The write fails if the command exits early, which its output shows.
    let output = tokio::join!(child.wait_with_output(), write_input).0.unwrap();
    let [stdout, stderr] =
        [output.stdout, output.stderr].map(|text| String::from_utf8(text).unwrap());
    CommandOutput { exit_code: output.status.code(), stdout, stderr }
}

async fn run_command(fixture: &Fixture, arguments: &str) -> CommandOutput {
    run_with_input(&mut create_command(fixture, arguments), "").await
}

async fn run_json_command(fixture: &Fixture, arguments: &str) -> Value {
    let output = run_command(fixture, &format!("{arguments} --json")).await;
    serde_json::from_str(&output.expect_success()).unwrap()
}

async fn run_script(fixture: &Fixture, script: &str) -> CommandOutput {
    run_with_input(&mut create_command(fixture, "sql acme main"), script).await
}

#[tokio::test]
async fn manage_tenants_and_tokens() {
    let fixture = &Fixture::start().await;
    let created =
        run_json_command(fixture, "tenant create beta --retention 2h --default-ttl 60").await;
    assert_eq!(
        (&created["retention_seconds"], &created["default_ttl_seconds"]),
        (&json!(7200), &json!(60))
    );
    let updated = run_json_command(fixture, "tenant update beta --no-default-ttl").await;
    assert_eq!(
        (&updated["retention_seconds"], &updated["default_ttl_seconds"]),
        (&json!(7200), &Value::Null)
    );
    assert_eq!(run_json_command(fixture, "tenant show beta").await, updated);
    assert_eq!(run_json_command(fixture, "tenant usage beta").await["branch_count"], 1);

    run_json_command(fixture, "tenant delete beta").await;
    let table = run_command(fixture, "tenant list --deleted").await.expect_success();
    let first_column = Vec::from_iter(table.lines().filter_map(|line| line.split(' ').next()));
    assert_eq!(first_column, ["NAME", "beta"]);
    assert_eq!(run_json_command(fixture, "tenant undelete beta").await["id"], created["id"]);
    assert_eq!(run_json_command(fixture, "tenant list").await.as_array().unwrap().len(), 2);

    let token =
        run_json_command(fixture, "token create beta --access read --branch main --ttl 1d").await;
    let mut command = create_command(fixture, "branch show beta main");
    command.env("PAGEFORK_TOKEN", token["token"].as_str().unwrap());
    assert!(run_with_input(&mut command, "").await.expect_success().contains("/db/beta/main/"));
    run_json_command(fixture, &format!("token revoke beta {}", token["id"].as_str().unwrap()))
        .await;
    run_with_input(&mut command, "").await.expect_failure("revoked");

    run_with_input(command.env_remove("PAGEFORK_TOKEN"), "").await.expect_failure("PAGEFORK_TOKEN");
    run_command(fixture, "tenant list --url localhost").await.expect_failure("http://HOST");
    run_command(fixture, "tenant create beta").await.expect_failure("already exists");
    run_command(fixture, "tenant update beta").await.expect_failure("--retention");
    fixture
        .cluster
        .kill_nodes(&fixture.cluster.list_node_ids(pagefork_test_support::NodeRole::Query))
        .await;
    run_command(fixture, "tenant list").await.expect_failure("pagefork up");
}

#[tokio::test]
async fn manage_branches() {
    let fixture = &Fixture::start().await;
    let lsn = fixture.insert_item("main", "first").await;
    fixture.insert_item("main", "second").await;
    let fork =
        run_json_command(fixture, &format!("branch create acme a/1 --lsn {lsn} --ttl 1h")).await;
    assert!(fork["fork_lsn"] == lsn && fork["expires_at"].is_string(), "{fork}");
    for arguments in ["b --parent a/1", "c --parent b", "d --parent a/1", "e", "e --if-not-exists"]
    {
        run_json_command(fixture, &format!("branch create acme {arguments}")).await;
    }
    let print_tree = async || run_command(fixture, "branch tree acme").await.expect_success();
    assert_eq!(print_tree().await, "main\n├── a/1\n│   ├── b\n│   │   └── c\n│   └── d\n└── e\n");

    let updated = run_json_command(fixture, "branch update acme a/1 --protected").await;
    assert!(updated["protected"] == true && updated["expires_at"].is_null(), "{updated}");
    run_command(fixture, "branch delete acme a/1").await.expect_failure("--protected false");
    run_json_command(fixture, "branch update acme a/1 --protected false").await;
    run_json_command(fixture, "branch delete acme a/1").await;
    run_json_command(fixture, "branch create acme a/1").await;
    // `b` keeps its parent. That of `b` and `d` is deleted, and has a successor with its name.
    run_json_command(fixture, "branch reset acme b --source c").await;
    let expected_tree =
        "main\n├── a/1\n└── e\nb (from a former a/1)\n└── c\nd (from a former a/1)\n";
    assert_eq!(print_tree().await, expected_tree);

    assert_eq!(
        run_json_command(fixture, "branch list acme --deleted").await.as_array().unwrap().len(),
        2
    );
    run_json_command(fixture, "branch undelete acme a/1 --new-name restored").await;
    assert_eq!(fixture.list_items("restored").await, ["first"]);
    assert_eq!(run_command(fixture, "branch list acme").await.expect_success().lines().count(), 8);
    run_command(fixture, "branch show acme missing").await.expect_failure("branch list");
}

#[tokio::test]
async fn purge_deleted_branches_in_batches() {
    let fixture = &Fixture::start().await;
    for name in (0..130).map(|index| format!("ci/{index}")).chain(["staging".into()]) {
        let request = pagefork_sdk::CreateBranchRequest::new(&name, "main");
        fixture.admins[0].create_branch("acme", &request).await.unwrap();
        fixture.admins[0].delete_branch("acme", &name, false).await.unwrap();
    }
    run_json_command(fixture, "branch create acme ci/live").await;
    run_command(fixture, "branch purge acme").await.expect_failure("--yes");
    let command = format!("branch purge acme --yes --prefix {}", "a".repeat(256));
    run_command(fixture, &command).await.expect_failure("at most 255 bytes");
    for (options, purged_count, remaining_count) in [
        ("--deleted-before 2020-01-01T00:00:00Z --yes", 0, 131),
        ("--prefix ci/ --yes", 130, 1),
        ("--yes", 1, 0),
    ] {
        let result = run_json_command(fixture, &format!("branch purge acme {options}")).await;
        assert_eq!(result["purged_count"], purged_count);
        let usage = run_json_command(fixture, "tenant usage acme").await;
        assert_eq!(usage["restorable_branch_count"], remaining_count);
    }
    run_json_command(fixture, "branch show acme ci/live").await;
}

#[tokio::test]
async fn print_every_result_of_script() {
    let fixture = &Fixture::start().await;
    let script = "\u{feff}-- comment; 'quote\r\n\
        CREATE TRIGGER copy AFTER INSERT ON items WHEN new.item = 'a;b' BEGIN\r\n\
          INSERT INTO items VALUES ('copy');\r\nEND;\r\n\
        INSERT INTO items VALUES ('a;b');\r\n\
        SELECT rowid AS id, item FROM items;\r\n\
        SELECT NULL AS n, 1.0 AS f, x'00ff' AS b, 9223372036854775807 AS i";
    let expected_tables = "id  item\n1   a;b\n2   copy\n\n\
        n     f    b        i\nNULL  1.0  X'00FF'  9223372036854775807\n";
    assert_eq!(run_script(fixture, script).await.expect_success(), expected_tables);

    let lsn = fixture.insert_item("main", "third").await;
    let mut command = create_command(fixture, "sql acme main --json");
    command
        .arg("-- comment\nDELETE FROM items; SELECT NULL AS n, 0.5 AS f, x'ff' AS b, 'ü\"' AS t");
    let output = run_with_input(&mut command, "").await.expect_success();
    let expected_results = json!([
        {"columns": [], "rows": [], "affected_row_count": 3},
        {"columns": ["n", "f", "b", "t"], "rows": [[null, 0.5, {"base64": "/w=="}, "ü\""]],
            "affected_row_count": 0},
    ]);
    assert_eq!(serde_json::from_str::<Value>(&output).unwrap(), expected_results);

    let mut command = create_command(fixture, &format!("sql acme main --lsn {lsn}"));
    let output = run_with_input(&mut command, "SELECT count(*) AS n FROM items").await;
    assert_eq!(output.expect_success(), "n\n3\n");
    assert_eq!(run_json_command(fixture, "sql acme main").await, json!([]));
    run_command(fixture, "sql acme main --jsno").await.expect_failure("--jsno");
}

#[tokio::test]
async fn stop_script_at_first_error() {
    let fixture = &Fixture::start().await;
    let script =
        "INSERT INTO items VALUES ('kept');\nSELECT 1 AS x;\n\nSELEC 2;\nDELETE FROM items;";
    assert_eq!(run_script(fixture, script).await.expect_failure("line 4"), "x\n1\n");
    let output =
        run_script(fixture, "BEGIN; DELETE FROM items; SELECT * FROM missing; COMMIT;").await;
    output.expect_failure("rolled back");
    run_script(fixture, "BEGIN; DELETE FROM items;").await.expect_failure("COMMIT");
    assert_eq!(fixture.list_items("main").await, ["kept"]);

    let mut command = create_command(fixture, "sql acme main --json");
    let output = run_with_input(&mut command, "SELECT 1; SELECT abs(-9223372036854775808)").await;
    let results: Value = serde_json::from_str(&output.expect_failure("overflow")).unwrap();
    assert_eq!(results[0]["rows"], json!([[1]]));
    let mut command = create_command(fixture, "sql acme missing");
    run_with_input(&mut command, "SELECT 1").await.expect_failure("does not exist");
}

/// The script exceeds the limit of one request, and the result that of one pipeline response.
#[tokio::test]
async fn stream_large_script_and_result() {
    let fixture = &Fixture::start().await;
    let (row_count, item) = (40_000, "x;".repeat(500));
    let inserts = format!("INSERT INTO items VALUES ('{item}');\n").repeat(row_count);
    let script = format!("BEGIN;\n{inserts}COMMIT;\nSELECT item FROM items;");
    let output = run_script(fixture, &script).await.expect_success();
    assert_eq!(output.lines().filter(|line| *line == item).count(), row_count);

    let mut child = create_command(fixture, "sql acme main").spawn().unwrap();
    let (mut stdin, stdout) = (child.stdin.take().unwrap(), child.stdout.take().unwrap());
    let mut lines = BufReader::new(stdout).lines();
    stdin.write_all(b"SELECT 1 AS answered_before_end_of_input;\n").await.unwrap();
    assert_eq!(lines.next_line().await.unwrap().unwrap(), "answered_before_end_of_input");
    drop(lines);
    stdin.write_all(b"SELECT item FROM items;\n").await.unwrap();
    let output = child.wait_with_output().await.unwrap();
    assert_eq!((output.status.code(), &output.stderr[..]), (Some(141), &b""[..]));
}

#[tokio::test]
async fn move_a_tenant() {
    let fixture = Fixture::start().await;
    for partition_id in [3, 1] {
        let arguments = format!("tenant move {TENANT} --partition {partition_id}");
        for arguments in [arguments, format!("tenant show {TENANT}")] {
            assert_eq!(run_json_command(&fixture, &arguments).await["partition_id"], partition_id);
        }
    }
    let output = run_command(&fixture, &format!("tenant move {TENANT} --partition 9")).await;
    output.expect_failure("no log partition with partition_id=9");
}

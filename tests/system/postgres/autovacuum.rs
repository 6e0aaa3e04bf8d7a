//! Autovacuum evaluates a tenant's functions under the same rules as a session.

use pagefork_test_support::{TEST_TIMEOUT, retry_until_success};

use crate::{
    branches::list_previous_lsns,
    fixture::*,
    storage::{STOP_AT_ONCE, wait_until_stopped},
    volume_files::VolumeFiles,
};

pub async fn apply_hooks_to_index_expressions(major_version: u8) -> TestResult {
    const SCHEMA: &str = "CREATE ROLE clerk; CREATE TABLE items AS SELECT generate_series(1, 200) AS id;
        CREATE FUNCTION get_key(integer) RETURNS integer IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
        CREATE INDEX ON items (get_key(id));
        CREATE FUNCTION rename_role() RETURNS text LANGUAGE plpgsql AS $$ BEGIN
            UPDATE pg_group SET groname = 'renamed' WHERE groname = 'clerk'; RETURN 'renamed';
            EXCEPTION WHEN insufficient_privilege THEN RETURN SQLERRM; END $$;
        CREATE FUNCTION record_result() RETURNS void LANGUAGE plpgsql
            AS 'BEGIN CREATE TABLE public.results AS SELECT public.rename_role(); END';
        CREATE OR REPLACE FUNCTION get_key(integer) RETURNS integer IMMUTABLE LANGUAGE plpgsql
            AS 'BEGIN PERFORM public.record_result() WHERE $1 = 1; RETURN $1; END'";
    let fixture = Fixture::start_with_arguments(major_version, &STOP_AT_ONCE).await?;
    let session = fixture.connect(0, "main").await;
    VolumeFiles::find_newest(&fixture)
        .write_file("postgresql.auto.conf", "autovacuum_naptime = 1\n");
    drop(session);
    wait_until_stopped(&fixture).await;

    let session = fixture.connect(0, "main").await;
    run_query(&session, SCHEMA).await;
    let read_result = async || try_query(&session, "TABLE results").await;
    let result = retry_until_success(read_result, TEST_TIMEOUT).await;
    assert_eq!(result, "permission denied for table pg_authid");
    assert_eq!(list_previous_lsns(&fixture).await.len(), 2);
    Ok(())
}

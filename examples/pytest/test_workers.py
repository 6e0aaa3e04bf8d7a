"""The tests of one worker share a fork, and see no other worker's changes. Run `pytest -n 2`."""

import os
from contextlib import closing

import pytest
import turso_serverless


@pytest.mark.parametrize("index", range(4))
def test_record_worker(worker_database_url: str, worker_id: str, index: int) -> None:
    token = os.environ["PAGEFORK_TOKEN"]
    with closing(turso_serverless.connect(worker_database_url, auth_token=token)) as database:
        database.execute("CREATE TABLE IF NOT EXISTS visits (worker_id, test_index)")
        database.execute("INSERT INTO visits VALUES (?, ?)", (worker_id, index))
        database.commit()
        rows = database.execute("SELECT DISTINCT worker_id FROM visits").fetchall()
    assert [name for (name,) in rows] == [worker_id]

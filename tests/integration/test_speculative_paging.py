"""Without the manual's helpers, two drivers repeat rows of a SELECT that they execute speculatively: F18 and F19."""

import json
import subprocess
from typing import Any

import pytest
from cassandra import ConsistencyLevel
from cassandra.cluster import EXEC_PROFILE_DEFAULT, ExecutionProfile, ResponseFuture
from cassandra.policies import ConstantSpeculativeExecutionPolicy, RoundRobinPolicy
from cassandra.protocol import ResultMessage
from cassandra.query import SimpleStatement

from support.cluster import LocalCluster
from support.driver_clients import CLIENT_DIRECTORY
from support.item_table import start_item_cluster
from support.promises import check_promise, mark_open_bug
from support.release_clusters import insert_items
from support.waiting import wait_until

KEYS = list(range(200))
PAGE_SIZE = 5
QUERY = "SELECT id FROM app.items"
# Without a delay, each page has two attempts. Prints the ids that `eachRow` delivers.
NODE_PROGRAM = """
const { Client, policies, types } = require('cassandra-driver');
const [host, port, query, fetchSize] = process.argv.slice(1);
const client = new Client({
  contactPoints: [host],
  protocolOptions: { port: Number(port) },
  socketOptions: { connectTimeout: 60000, readTimeout: 60000 },
  localDataCenter: 'east',
  policies: { speculativeExecution: new policies.speculativeExecution.ConstantSpeculativeExecutionPolicy(0, 1) },
});
const consistency = types.consistencies.quorum;
const options = { autoPage: true, fetchSize: Number(fetchSize), isIdempotent: true, consistency };
const ids = [];
client.eachRow(query, [], options, (index, row) => ids.push(row.id), (error) => {
  console.log(error ? String(error) : JSON.stringify(ids));
  process.exit(error ? 1 : 0);
});
"""


@pytest.fixture
def item_cluster(new_cluster: LocalCluster) -> LocalCluster:
    """Has two nodes in east, and the rows KEYS."""
    start_item_cluster(new_cluster, node_count=6)
    insert_items(new_cluster, 0, KEYS)
    return new_cluster


@mark_open_bug("F18")
def test_python_iterator_returns_each_row_once(item_cluster: LocalCluster, monkeypatch: pytest.MonkeyPatch) -> None:
    """The test delays one answer for the first page until the driver waits for the second page."""
    profile = ExecutionProfile(
        load_balancing_policy=RoundRobinPolicy(),
        consistency_level=ConsistencyLevel.QUORUM,
        request_timeout=60,
        speculative_execution_policy=ConstantSpeculativeExecutionPolicy(delay=0.2, max_attempts=1),
    )
    session = item_cluster.connect(execution_profiles={EXEC_PROFILE_DEFAULT: profile})
    # The speculative attempt needs a connection to another node.
    wait_until(lambda: len(session.get_pools()) == len(item_cluster.nodes), "the driver has connected to all nodes")
    statement = SimpleStatement(QUERY, fetch_size=PAGE_SIZE, is_idempotent=True)
    deliver_answer = ResponseFuture._set_result
    answers: list[tuple[Any, ...]] = []

    def reorder_answers(future: ResponseFuture, *answer: Any) -> None:
        if future.query is not statement or not isinstance(answer[-1], ResultMessage):
            deliver_answer(future, *answer)
            return
        answers.append(answer)
        if len(answers) > 1:
            deliver_answer(future, *(answers[0] if len(answers) == 3 else answer))

    monkeypatch.setattr(ResponseFuture, "_set_result", reorder_answers)
    check_promise(sorted(row.id for row in session.execute(statement)), KEYS, "the ids")


@mark_open_bug("F19")
def test_node_each_row_returns_each_row_once(item_cluster: LocalCluster) -> None:
    arguments = [item_cluster.nodes[0].cql_host, str(item_cluster.cql_port), QUERY, str(PAGE_SIZE)]
    command = ["node", "-e", NODE_PROGRAM, *arguments]
    result = subprocess.run(
        command, cwd=f"{CLIENT_DIRECTORY}/node", capture_output=True, text=True, timeout=120, check=False
    )
    assert result.returncode == 0, result.stdout + result.stderr
    check_promise(sorted(json.loads(result.stdout)), KEYS, "the ids")

"""A node that has missed a GRANT does not deny a conditional write from its cached role (P11)."""

from support.cluster import REPLICATION, LocalCluster
from support.native_client import ErrorCode
from support.promises import check_promise
from support.stamped_client import ACKNOWLEDGED, CqlError, StampedClient, get_outcome
from support.waiting import wait_until


def wait_until_acknowledged(client: StampedClient, statement: str) -> None:
    wait_until(lambda: get_outcome(client.send_statement(statement)) == ACKNOWLEDGED, f"{statement} succeeds")


def is_unauthorized(client: StampedClient, statement: str) -> bool:
    outcome = get_outcome(client.send_statement(statement))
    return isinstance(outcome, CqlError) and outcome.code == ErrorCode.UNAUTHORIZED


def test_isolated_node_does_not_deny_granted_select(new_cluster: LocalCluster) -> None:
    new_cluster.start(auth=True)
    with StampedClient(new_cluster.nodes[0], new_cluster.admin_credentials) as admin:
        for statement in (
            f"CREATE KEYSPACE IF NOT EXISTS app WITH replication = {REPLICATION}",
            "CREATE TABLE IF NOT EXISTS app.items (id int PRIMARY KEY, value int)",
            "CREATE ROLE IF NOT EXISTS writer WITH PASSWORD = 'secret' AND LOGIN = true",
            "GRANT MODIFY ON KEYSPACE app TO writer",
        ):
            wait_until_acknowledged(admin, statement)
        with StampedClient(new_cluster.nodes[2], ("writer", "secret")) as writer:
            wait_until_acknowledged(writer, "INSERT INTO app.items (id, value) VALUES (1, 1)")
            new_cluster.partition_nodes(2)
            wait_until_acknowledged(admin, "GRANT SELECT ON KEYSPACE app TO writer")
            is_write_denied = is_unauthorized(writer, "UPDATE app.items SET value = 2 WHERE id = 1 IF value = 1")
            assert not is_unauthorized(writer, "SELECT * FROM app.items WHERE id = 1")
    check_promise(is_write_denied, False, "whether the conditional write gets Unauthorized after the GRANT")

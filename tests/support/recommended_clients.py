"""One client per driver with the settings of docs/drivers.md, whose code blocks are parts of these programs.

Each takes HOST and PORT, and answers each input line "COMMAND KEY STATEMENT" with one line, which is "error ..." for a
failure. STATEMENT has one marker, for the integer KEY. The commands are:

read: an idempotent SELECT at QUORUM. Prints the first column of all rows.
stream: the same through `stream` of the Node.js driver.
write: an idempotent write. Prints "ok".
execute: a statement that is not idempotent. Prints "ok".
pipeline: in Java, Node.js and Python, starts the statements that ";" separates without waiting. They are not
    idempotent. Prints "ok", or "timeout" for a WriteTimeout, for each.
pipeline-batches: the same with each statement in a batch of its own.
batch: in Node.js, an idempotent batch of the statements that ";" separates. Prints "ok".
suspend-write: in Node.js, starts a write of a new text, and suspends it after its probe. Prints the probed address.
resume-write: resumes that write. Prints "ok".
prepare-again: replaces the Java client's prepared statement. Prints "ok".
prepare-and-discard: in Java, prepares the text and drops the result. Prints "ok".
change-schema: in Java, a schema statement without a marker. Prints "ok".
execute-text: the same without the manual's helper.
collect-garbage: in Java, runs the garbage collector. Prints "ok".
"""

import os
import select
import subprocess
import sys
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager

from support.cluster import ROOT_DIRECTORY, LocalCluster
from support.driver_clients import CLIENT_DIRECTORY, JAVA_TIMEOUTS

JAVA_CLASS_PATH = f"{CLIENT_DIRECTORY}/java/recommended:{CLIENT_DIRECTORY}/java/target/dependency/*"
RECOMMENDED_COMMANDS = {
    "go": [f"{CLIENT_DIRECTORY}/go/recommended/recommended"],
    "java": ["java", *JAVA_TIMEOUTS.split(), "-cp", JAVA_CLASS_PATH, "RecommendedClient"],
    "node": ["node", f"{CLIENT_DIRECTORY}/node/recommended_client.js"],
    "python": [sys.executable, "-m", "drivers.python.recommended_client"],
    "rust": [f"{CLIENT_DIRECTORY}/rust/target/debug/recommended"],
}


class RecommendedClient:
    def __init__(self, process: subprocess.Popen[str]) -> None:
        assert process.stdin and process.stdout
        self._input, self._output = process.stdin, process.stdout

    def send_command(self, command: str, key: int, statement: str) -> None:
        print(command, key, statement, file=self._input, flush=True)

    def read_answer(self) -> str:
        line = self._output.readline()
        assert line, "the client has exited"
        return line.strip()

    def has_answer(self, timeout_seconds: float) -> bool:
        """Waits for the answer to the only pending command."""
        return bool(select.select([self._output], [], [], timeout_seconds)[0])

    def execute_command(self, command: str, key: int, statement: str) -> str:
        self.send_command(command, key, statement)
        return self.read_answer()


@contextmanager
def start_clients(
    cluster: LocalCluster, languages: Iterable[str] = RECOMMENDED_COMMANDS, contact_index: int = 0
) -> Iterator[dict[str, RecommendedClient]]:
    """Yields the clients by language. Their region is east, and the Go client needs the keyspace `app`."""
    address = [cluster.nodes[contact_index].cql_host, str(cluster.cql_port)]
    environment = {**os.environ, "PYTHONPATH": str(ROOT_DIRECTORY / "tests")}
    with ExitStack() as stack:
        clients = {}
        for language in languages:
            command = [*RECOMMENDED_COMMANDS[language], *address]
            process = subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=environment
            )
            stack.enter_context(process)
            stack.callback(process.kill)
            clients[language] = RecommendedClient(process)
        yield clients


def execute_in_all(clients: dict[str, RecommendedClient], command: str, key: int, statement: str) -> dict[str, str]:
    """Executes the command in all clients at once. Returns the answers by language."""
    for client in clients.values():
        client.send_command(command, key, statement)
    return {language: client.read_answer() for language, client in clients.items()}

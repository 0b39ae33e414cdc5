"""Measures for how long the costliest statements keep a node with one event loop from answering a heartbeat."""

import struct
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from bench.machine import assign_cores, create_parser, open_tidemark, print_figures, save_report
from support.cluster import Node
from support.native_client import (
    CONSISTENCY_ONE,
    NativeClient,
    Opcode,
    encode_long_string,
    encode_query,
    encode_string,
)

Request = tuple[Opcode, bytes]

SCHEMA = "CREATE TABLE costly.items (k int, c int, n varint, d decimal, s set<int>, PRIMARY KEY (k, c))"
MAX_BATCH_ENTRY_COUNT = 65_535


def encode_batch(entries: list[bytes]) -> Request:
    """An unlogged batch of entries without values."""
    body = b"".join(entry + b"\0\0" for entry in entries)
    return Opcode.BATCH, struct.pack(">BH", 1, len(entries)) + body + CONSISTENCY_ONE + b"\0"


def make_requests(client: NativeClient) -> dict[str, Request]:
    def make_query(text: str) -> Request:
        return Opcode.QUERY, encode_query(text)

    def join_numbers(count: int) -> str:
        return ",".join(map(str, range(count)))

    client.run_query(f"INSERT INTO costly.items (k, c, n, d) VALUES (0, 0, {'7' * 70_000}, 1e99999)")
    prepared_id = client.prepare_statement(f"DELETE FROM costly.items WHERE k = 1 AND c IN ({'1,' * 20_000}1)")
    update = "UPDATE costly.items SET n = 1 WHERE k = 2 AND c = {}"
    return {
        "200 products of 70,000 digits": make_query(f"SELECT {'n * n % 7,' * 200} c FROM costly.items WHERE k = 0"),
        "1,000 remainders of 1e99999": make_query(f"SELECT {'d % 7,' * 1000} c FROM costly.items WHERE k = 0"),
        "Batch of 2 million prepared terms": encode_batch([b"\1" + encode_string(prepared_id)] * 100),
        "Batch of 65,535 texts": encode_batch(
            [b"\0" + encode_long_string(update.format(index)) for index in range(MAX_BATCH_ENTRY_COUNT)]
        ),
        "Count of 65,535 rows": make_query("SELECT count(*) FROM costly.items"),
        "Write to 4,096 partitions": make_query(
            f"DELETE FROM costly.items WHERE k IN ({join_numbers(4096)}) AND c = -1"
        ),
        "Set literal of 250,000 elements": make_query(
            f"INSERT INTO costly.items (k, c, s) VALUES (3, 0, {{{join_numbers(250_000)}}})"
        ),
        "JSON of that set": make_query("SELECT JSON s FROM costly.items WHERE k = 3"),
    }


def send_request(node: Node, request: Request) -> None:
    with NativeClient(node) as client:
        client.start_session()
        response = client.send_request(*request)
        if response.opcode != Opcode.RESULT:
            raise RuntimeError(response.get_error())


def measure_stall_ms(node: Node, executor: ProcessPoolExecutor, request: Request) -> float:
    """The longest round trip of a heartbeat while another process runs `request`."""
    longest_seconds = 0.0
    with NativeClient(node) as client:
        result = executor.submit(send_request, node, request)
        while not result.done():
            time.sleep(0.0002)
            start_time = time.monotonic()
            client.send_request(Opcode.OPTIONS)
            longest_seconds = max(longest_seconds, time.monotonic() - start_time)
        result.result()
    return round(1000 * longest_seconds, 1)


def measure_stalls(directory: Path, binary: Path, repeat_count: int) -> dict[str, list[float]]:
    with (
        ProcessPoolExecutor(1) as executor,
        open_tidemark(
            directory, assign_cores(3, 2), "--direct", loop_count=1, memory_mib=2048, binary=binary
        ) as cluster,
        NativeClient(cluster.nodes[0]) as client,
    ):
        client.start_session()
        for text in ("CREATE KEYSPACE costly", SCHEMA):
            send_request(cluster.nodes[0], (Opcode.QUERY, encode_query(text)))
        return {
            name: [measure_stall_ms(cluster.nodes[0], executor, request) for _ in range(repeat_count)]
            for name, request in make_requests(client).items()
        }


def main() -> None:
    parser = create_parser(__doc__, "costly_statements")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    stalls = measure_stalls(arguments.directory, arguments.binary, arguments.repeats)
    save_report(arguments, {"stall_ms": stalls})
    print_figures(*({"Statement": name, "Longest stall, ms": figures} for name, figures in stalls.items()))


if __name__ == "__main__":
    main()

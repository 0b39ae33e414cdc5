"""The Python client of trial.py, which describes its arguments and output."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from cassandra.cluster import EXEC_PROFILE_DEFAULT, Cluster, ExecutionProfile, Session
from cassandra.policies import ConstantSpeculativeExecutionPolicy, RetryPolicy
from cassandra.query import PreparedStatement

from support.client_relay import RELAY_DRIVER_OPTIONS


class NextHostRetryPolicy(RetryPolicy):
    def on_write_timeout(self, *_: object, retry_num: int, **_details: object) -> tuple[int, None]:
        return (self.RETRY_NEXT_HOST if retry_num < 2 else self.RETHROW), None


def execute_write(session: Session, statement: PreparedStatement, *values: int) -> bool:
    try:
        session.execute(statement, values)
    except Exception as error:  # The driver's errors have no common base class.
        sys.stdout.write(f"error {error!r}\n")
        return False
    return True


def main() -> None:
    host, port, table, mode, pair_count, worker_count = sys.argv[1:]
    profile = ExecutionProfile()
    if mode != "defaults":
        profile.retry_policy = NextHostRetryPolicy()
        profile.speculative_execution_policy = ConstantSpeculativeExecutionPolicy(0.1, 2)
    with Cluster(
        [host], int(port), execution_profiles={EXEC_PROFILE_DEFAULT: profile}, **RELAY_DRIVER_OPTIONS
    ) as driver:
        session = driver.connect()
        insert = session.prepare(f"INSERT INTO {table} (key, value) VALUES (?, ?)")
        delete = session.prepare(f"DELETE FROM {table} WHERE key = ?")
        update = session.prepare(f"UPDATE {table} SET value = 2 WHERE key = ?")
        insert.is_idempotent = delete.is_idempotent = update.is_idempotent = mode != "defaults"
        keys = iter(range(1, int(pair_count) + 1))

        def run_worker() -> None:
            for key in keys:
                execute_write(session, insert, key, 1)
                start_time = time.time()
                while not execute_write(session, update if key % 2 else delete, key):
                    time.sleep(0.1)
                    start_time = time.time()
                sys.stdout.write(f"pair {key} {int(start_time * 1e6)}\n")

        print("started", flush=True)
        with ThreadPoolExecutor(int(worker_count)) as executor:
            for worker in [executor.submit(run_worker) for _ in range(int(worker_count))]:
                worker.result()


if __name__ == "__main__":
    main()

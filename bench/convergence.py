"""Watches a running cluster, local or not, until every replica has caught up. Start it at the heal or the restart.

The admin token and the CA file come from TIDEMARK_ADMIN_TOKEN and TIDEMARK_CA_FILE.
"""

import argparse
import json
import time
from typing import Any

from support.cluster import run_tidemark

# Under load, a replica that has caught up still lacks the entries that are on their way.
MAX_LAG_MILLIS = 1000
# A replica learns that it lags only from its peers, so the first samples after a heal prove nothing.
STABLE_SECONDS = 5


def is_node_behind(node: dict[str, Any]) -> bool:
    return node["state"] != "serving" or node["lag_millis"] > MAX_LAG_MILLIS


def measure_catch_up(admin_url: str, timeout_seconds: float = 1800) -> dict[int, float]:
    """Returns, for each node id, the seconds until the first sample after which the node was never behind."""
    start_time = time.monotonic()
    catch_up_seconds: dict[int, float] = {}
    behind_ids: set[int] = set()
    while True:
        nodes = json.loads(run_tidemark("status", "--json", "--admin", admin_url).stdout)["nodes"]
        elapsed_seconds = time.monotonic() - start_time
        previous_ids, behind_ids = behind_ids, {node["node_id"] for node in nodes if is_node_behind(node)}
        catch_up_seconds |= dict.fromkeys(previous_ids | behind_ids, round(elapsed_seconds, 1))
        if elapsed_seconds > max(catch_up_seconds.values(), default=0) + STABLE_SECONDS:
            return catch_up_seconds
        if elapsed_seconds > timeout_seconds:
            raise TimeoutError(f"nodes {sorted(behind_ids)} are still behind after {timeout_seconds} s")
        time.sleep(0.2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--admin", required=True, help="the admin URL of any node")
    print(json.dumps({"catch_up_seconds_by_node_id": measure_catch_up(parser.parse_args().admin)}))


if __name__ == "__main__":
    main()

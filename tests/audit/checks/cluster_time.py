"""Bounds the cluster time by the WRITETIME of writes, and checks that those follow the order of the writes."""

import bisect
import itertools
import math
from collections.abc import Iterator

from audit.checks.schema import group_by_subject
from audit.history import Operation, Violation

# TTLs have a resolution of a second, versions lead the cluster time, and a restore may extend a TTL by seconds.
EARLY_EXPIRY_SECONDS = 2
LATE_EXPIRY_SECONDS = 5


class ClusterTime:
    def __init__(self, history: list[Operation]) -> None:
        operation_by_id = {operation.id: operation for operation in history}
        self._times_by_write: dict[Operation, set[int]] = {}
        truncations = group_by_subject(history, "truncate", "drop_table")
        for read in (operation.read for operation in history if operation.read):
            for value, write_time in read.write_times:
                write = operation_by_id.get(value)
                # The parts of an unlogged batch that meet a truncation are written again, with a new version.
                if write and not (write.kind == "unlogged_batch" and any(map(write.overlaps, truncations[read.table]))):
                    self._times_by_write.setdefault(write, set()).add(write_time)
        versions = [
            (write, min(times) / 1e6) for write, times in self._times_by_write.items() if not write.explicit_timestamp
        ]
        acknowledged = sorted(((write.end, version, write.id) for write, version in versions if write.is_success))
        self._end_times = [end for end, _, _ in acknowledged]
        self._highest_earlier = list(
            itertools.accumulate(((v, operation_by_id[i].id) for _, v, i in acknowledged), max)
        )
        started = sorted((write.apparent_start, version) for write, version in versions)
        self._start_times = [start for start, _ in started]
        self._lowest_later = list(itertools.accumulate((version for _, version in reversed(started)), min))[::-1]
        self._operation_by_id = operation_by_id

    def get_lower_bound(self, client_time: float) -> float:
        count = bisect.bisect_left(self._end_times, client_time)
        return self._highest_earlier[count - 1][0] if count else -math.inf

    def get_upper_bound(self, client_time: float) -> float:
        index = bisect.bisect_right(self._start_times, client_time)
        return self._lowest_later[index] if index < len(self._lowest_later) else self._extrapolate_time(client_time)

    def may_be_expired(self, write: Operation, ttl_seconds: int, read: Operation) -> bool:
        """After an outage of the time servers, the cluster time may have advanced more or less than the clients'."""
        cluster_age = self.get_upper_bound(read.end) - self.get_lower_bound(write.stamped_start)
        return max(cluster_age, read.end - write.stamped_start) > ttl_seconds - EARLY_EXPIRY_SECONDS

    def must_be_expired(self, write: Operation, ttl_seconds: int, read: Operation) -> bool:
        cluster_age = self.get_lower_bound(read.start) - self.get_upper_bound(write.effect_deadline)
        return min(cluster_age, read.start - write.effect_deadline) > ttl_seconds + LATE_EXPIRY_SECONDS

    def check_write_times(self) -> Iterator[Violation]:
        for write, times in self._times_by_write.items():
            if len(times) > 1:
                yield Violation("P6 one version", f"the write has the write times {times}", [write])
            elif write.explicit_timestamp:
                if times != {write.explicit_timestamp}:
                    yield Violation("explicit timestamp", f"the write has the write time {times}", [write])
            elif min(times) / 1e6 <= self.get_lower_bound(write.apparent_start):
                version, earlier_id = self._highest_earlier[
                    bisect.bisect_left(self._end_times, write.apparent_start) - 1
                ]
                message = f"write time {min(times)} follows the acknowledged {version * 1e6:.0f}"
                yield Violation("P6 version order", message, [self._operation_by_id[earlier_id], write])

    def _extrapolate_time(self, client_time: float) -> float:
        """For the time after the last write, when no fault is active."""
        return self._lowest_later[-1] + client_time - self._start_times[-1] if self._start_times else math.inf

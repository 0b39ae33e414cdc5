"""Measures the network's round trip between machines with UDP datagrams in an open loop.

Run it on each machine during a benchmark, with the other machines as arguments. It answers their datagrams while it
sends its own, and prints the percentiles for each peer.
"""

import argparse
import select
import socket
import struct
import time

DATAGRAM = struct.Struct("<?d")  # Whether it is a reply, and the send time of the request.
REPLY_TIMEOUT_SECONDS = 1.0


def measure_round_trips(endpoint: socket.socket, arguments: argparse.Namespace) -> dict[str, list[float]]:
    round_trips_ms: dict[str, list[float]] = {socket.gethostbyname(host): [] for host in arguments.hosts}
    send_time = time.monotonic()
    end_time = send_time + arguments.duration
    while (now := time.monotonic()) < end_time + REPLY_TIMEOUT_SECONDS:
        if send_time <= now < end_time:
            for address in round_trips_ms:
                endpoint.sendto(DATAGRAM.pack(False, time.monotonic()), (address, arguments.port))
            send_time += 1 / arguments.rate
        timeout_seconds = max(send_time - now, 0) if now < end_time else REPLY_TIMEOUT_SECONDS
        if not select.select([endpoint], [], [], timeout_seconds)[0]:
            continue
        datagram, sender = endpoint.recvfrom(DATAGRAM.size)
        if sender[0] not in round_trips_ms or len(datagram) != DATAGRAM.size:
            continue
        is_reply, request_time = DATAGRAM.unpack(datagram)
        if is_reply:
            round_trips_ms[sender[0]].append(1000 * (time.monotonic() - request_time))
        else:
            endpoint.sendto(DATAGRAM.pack(True, request_time), sender)
    return round_trips_ms


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("hosts", nargs="+", help="the other machines")
    parser.add_argument("--port", type=int, default=9045, help="UDP, the same on all machines")
    parser.add_argument("--rate", type=int, default=200, help="datagrams/s to each machine")
    parser.add_argument("--duration", type=float, default=10, help="seconds")
    arguments = parser.parse_args()

    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as endpoint:
        endpoint.bind(("", arguments.port))
        round_trips_ms = measure_round_trips(endpoint, arguments)
    for address, samples in round_trips_ms.items():
        if not samples:
            raise SystemExit(f"{address} sent no reply on UDP port {arguments.port}")
        samples.sort()
        p50, p99 = (samples[int(quantile * len(samples))] for quantile in (0.5, 0.99))
        print(f"{address}: {len(samples)} replies, min {samples[0]:.2f}  p50 {p50:.2f}  p99 {p99:.2f} ms")


if __name__ == "__main__":
    main()

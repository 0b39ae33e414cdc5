# DNS names

## Problem

The cluster record held IP addresses for good. A cluster whose nodes all restart at new ones, as in Kubernetes, could not return: changing the record needs a quorum, and
a quorum needs the addresses.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| Each node announces its address through seeds and gossip | Needs an order among announcements that survives old disks, and still needs stable names for the seeds |
| Every node resolves all names every few seconds | 300 nodes would send 45,000 queries per second at an interval of 2 s |
| **The record holds names; each connection attempt refreshes its name** | No new message or state. A healthy node makes one look-up per member every 30 s, for the drivers' topology |

Each look-up has its own thread. With one resolver thread, such as Asio's, the 100 names of an unreachable region's zone would delay all others by their timeouts.

A stale name can lead to another member. The peer handshake already names the recipient, so that only fails the attempt. `is_loopback` tested the prefix `127.`, which a
name can have too; with names, that would have admitted `127.0.0.1.example.com` as the `Host` of an endpoint without a token.

## Limits

A connection that is accepted while its dialer's name is stale sends its redundant datagrams to the old address, so it hides no packet loss in that direction.
The test uses a hosts file; neither a DNS server nor Kubernetes was run.

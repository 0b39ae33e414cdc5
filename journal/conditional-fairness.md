# Regions take turns in a contended conditional write

## Problem

Clients in three regions incremented one value with `IF value = ?`. West and europe got no success in 10 s. East decides a contended partition, so its clients
learn each value first. A retry from west reaches it 120 ms later, and one from europe 160 ms. A round decides its writes in the order of their starts.

## Rule

A write of another region that is refuted before and after its round's mutations gets the later rows, unless another write follows it on its node.
A region that has only been refuted for 0.8 s, while another succeeded, gets a turn (`serial/region_turns.cc`):

1. The next round waits for two round trips to the farthest region, so that the retry is in it.
2. That region's first write is decided first, if all earlier writes of the round have the same condition and it refutes that condition.

The earlier writes are then not applied, and so undo nothing. They are concurrent with the winner, because none has been answered. Without the second
condition, an earlier overwrite would undo it, which is a planted bug. There is at most one turn per 0.8 s and partition.

| Rejected, without being built | Why |
| --- | --- |
| Delay every answer to east by 160 ms | It halves the throughput, also when no other region competes. |
| Move the leader in turn | Each move preempts a round, and needs agreement on the leader. |

## Results

Applied writes in 20 s of virtual time in `SerialContentionTest`, for east, west and europe:

| Clients | Turns |
| --- | --- |
| One per region | 44, 8, 14 |
| 48, on six nodes | 46, 9, 10 |

My first version gave 63, 0 and 2 with 48 clients: a node lists all its pending writes of a partition as
predecessors, and I had excluded rounds in which an earlier write had one.

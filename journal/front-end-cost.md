# The cost of a write above replication

## Confirmation polls

A write that took longer than the version lead waited for the next clock poll, up to 200 ms, and checked for it every 50 ms. Each such write now permits one
further poll of the nearest peer, 15 ms after the previous one, so the answer precedes the commit of the following writes.

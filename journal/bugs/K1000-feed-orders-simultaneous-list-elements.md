# K1000: The change feed can misorder list elements of one microsecond

- **State:** [reverted with its feature](../reverted-features.md), without a fix
- **Found by:** reading
- **Test:** none

## Symptom

Two writes add elements to one list with the same microsecond and logical counter, which is the number of the request on its event loop. In the log table their keys can have another order than the elements have in the
table. In about one such case in 1,024 the keys are equal, so a consumer that keeps the list as a map holds only one of the two elements. The table is right, and the feed has both changes.

## Cause

ScyllaDB's layout identifies an element by a timeuuid, which has 122 free bits. A stored key has 192: the clock, the logical counter, the writer and an index. `make_list_element_id`
keeps only a 10-bit hash of the writer.

## Not tried

No mapping of all keys can keep their order. The index rarely needs its 20 bits, but it follows the writer, whose width must not depend on it.
A limit on the elements of one write, or an id that the coordinator assigns, could close the gap.

# Where the time of each operation goes

`make bench-operations` from east on the reference WAN, with three nodes. Each figure is the median of five samples in ms, in one run on three cores of a machine
with a load average of 100 (before) and 200 (after), which adds 3 to 20 ms. The runs did not alternate. West is 60 ms away and europe 80. The steps are
counted from the code, and their sum is the limit of the present protocol. All but a few ms of each is waiting for the network.

| Operation | Before | After | Target | Steps now | Sum |
| --- | --- | --- | --- | --- | --- |
| `LOCAL_QUORUM` read | 1 | 2 | 2 | None | 0 |
| The same [beside a dead home replica](regional-probes.md), p99 | 180 | 90 | 88 | Probe of europe | 80 |
| `INSERT` | 64 | 78 | 63 | Append to west | 60 |
| `QUORUM` read; `IN` with 100 keys | 63; 64 | 67; 73 | One probe | Probe of west | 60 |
| `QUORUM` scan, per page | 127 | 133 | One probe | Probe of one shard, then of as many as its rows suggest | 120 |
| `UPDATE IF` | 155 | 163 | 135 | Barrier at europe, accept at west | 140 |
| [`SERIAL` read](strong-read-rounds.md#the-serial-read) | 432 | 156 | 135 | Question to europe, accept at west | 140 |
| [List edit by index](strong-read-rounds.md#the-list-edit) | 301 | 204 | 160 | Version lead, barrier at europe, append | 170 |
| Logged batch | 194 | 205 | | Reservation, intents, parts | 180 |
| [`CREATE TABLE`](schema-round-trips.md), `KEYSPACE`, `ROLE` | 195 | 127 to 149 | 300 | Decision | 120 |
| `CREATE TYPE`, `GRANT` | 345 | 280 | 300 | Strong read, decision, notification | 260 |
| `ALTER TABLE ADD` | 379 | 249 | 300 | Decision, floor | 232 |
| `ALTER TABLE WITH` | 702 | 308 | 300 | Strong read, decision, floor | 292 |
| `ALTER TYPE ADD` | 1,122 | 551 | 300 | Strong read, decision, listing, copy, short decision, floor | 504 |
| `DROP TABLE` | 991 | 377 | 500 | Decision, floor, search, short decision | 352 |
| `DROP KEYSPACE` | 1,196 | 418 | 500 | The same, and a listing before the search | 392 |
| `TRUNCATE` | 989 | 609 | 500 | As `DROP TABLE`, then the fence and a decision | 564 |
| `DROP ROLE` | 692 | 641 | | Decision, and 500 ms for the role's lease | 620 |
| Login | 2 | 4 | 60 | None once the role is cached | 0 |

The code of `INSERT`, `UPDATE IF` and the logged batch did not change; their rise is the machine's load.

## What stands in the way

| Miss | Cause |
| --- | --- |
| `UPDATE IF`, `SERIAL` read, list edit | Each must hear from all three origins, since any may hold a lower write. Only a leader, or a seal for each statement, would avoid europe's 80 ms. |
| Writes in the first second after a kill: 101 to 135 ms against 88 | The dead coordinator held them for up to 60 ms, and the driver's retry takes 80. With three nodes per region they are 2% of that second. |
| Scans | Probing all 256 shards at once would cost each page of a large table 256 probes to read one shard. Probing only for the first page would hide later writes from the others. |
| `ALTER TYPE`, `TRUNCATE` | Two broadcasts, each of which must be durable before the next decision. |

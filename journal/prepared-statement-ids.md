# Prepared statement ids

## Problem

Protocol v4 has no result metadata id. A driver keeps the bind and result types from PREPARE, and after UNPREPARED it
prepares again and resends the bytes that it has already encoded. Two things go wrong if the id is a hash of the text:

- After `ALTER TABLE ADD`, the first client to prepare `SELECT *` again revives the id for all others, which then decode
  new rows with the old column list (CASSANDRA-10786).
- After a table is re-created with `float` for `int`, the old four bytes are valid and mean something else.

The Python, Java and Rust drivers fail if the id differs when they prepare again. gocql 1.x accepts a new id, but ignores
the metadata in a reply once it has asked to skip it.

## Options

| Id | `SELECT *` after ADD | Re-created with other types | Re-created with the same types |
| --- | --- | --- | --- |
| Text only, evict on change | Wrong values | Wrong values | Works |
| Text and table id | Wrong values | Error | Error in three drivers |
| Text and all column types | Error in three drivers | Error | Works |
| **Text, bind types, and result types where they cannot travel in the reply** | Works | Error | Works |

Only the last was built; the other rows follow from the drivers' source. It needs two cases. For most drivers, the id of
`SELECT *` omits the result columns and every reply carries metadata. For gocql, and for a driver that sends no name, the
id includes the columns, and a stale id gets UNPREPARED.

User types needed a third rule. Hashing their fields would break every prepared INSERT on `ALTER TYPE ADD`, although the
old encoding stays valid. Hashing only their names would miss a type that was dropped and re-created. A type cannot be
dropped while a table uses it, so the id takes the name and the table's id.

`tests/integration/test_prepared_statements.py` pins one id, computed independently with Python's `hashlib`.

## One cache or two

Compiled statements belong to one event loop, so EXECUTE takes no lock. A driver prepares on one connection per node and
executes on all of them, so a cache per loop alone would cost an UNPREPARED round trip per statement and loop. The node
therefore also keeps the texts, under a mutex that only PREPARE and a loop's first miss take. The loop compiles the text,
recomputes the id and refuses it if it differs.

## Authorization

An entry records the id of its keyspace, and the engine refuses to follow a table into a keyspace with another id. Checking
the name would let a tenant's statement reach a keyspace that was dropped and re-created for someone else. A statement that
the role may not execute is answered with UNPREPARED, not Unauthorized: the driver then sends the text, and the error names
only what the client already knew.

Until release 0.3 roles shared the entries. A known id of another tenant then cost a compilation and a strong read of the role
before its UNPREPARED, at least 60 ms, while an unknown id was answered at once. Checking the cached role before compiling would have
left a difference of microseconds, and the second-chance flag. The key now includes the role id, so both ids are the same miss.
That also removed the separate key for statements without a table. Two roles on one keyspace now each hold a copy, and pay for it.

## Surprises

- The Node.js driver neither adopts nor checks the new id: it prepares again and resends the old one without a limit. The
  first half of an id now depends only on the text, so a connection can recognize that cycle and end it with Invalid.
- cqlsh fails `LIST ROLES` unless the driver's metadata has a keyspace `system_auth`, although it needs none of its tables.
- cqlsh 6.2.2 warns on every start unless `release_version` is exactly 5.0.0.

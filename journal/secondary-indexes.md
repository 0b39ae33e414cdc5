# Secondary indexes

## The problem

Applications could find a row only by its key. A second table that two writers maintained had 200 look-up rows for 100
shipments, and five of ten public schemas failed on `CREATE INDEX`.

## Definitions

| Question | Options | Choice |
| --- | --- | --- |
| Where does a definition live? | A register for each index name; the keyspace's descriptor; the table's descriptor | The table's. Planning, revision floors, `DROP TABLE`, backup, export and recovery then need no new code. The price: names are unique in a keyspace only by a listing, so two concurrent statements can give one name to two tables' indexes. `DROP INDEX` drops both. |
| Two kinds of index, as in Cassandra? | The legacy kind refuses ranges and a second condition; SAI refuses some types | One kind that accepts the union. It accepts every statement that Cassandra accepts. |
| SAI's text options | Accept and ignore; refuse | `case_sensitive: false` changes the result, so every value but the default is refused by name. |

At first every index statement waited for all earlier changes in its keyspace on its connection. The simulation showed the cost within
150 seeds: with regions 245 ms apart, a `CREATE INDEX` waited 2.9 s behind another table's, and was refused as too old.

package workload

import (
	"fmt"

	"tidemark/loadgen/cql"
	"tidemark/loadgen/driver"
)

const (
	eventSize            = 400
	initialEventCount    = 50 // Per stream; their batch stays below Cassandra's limit of 50 KiB.
	batchEventCount      = 10
	rangeEventCount      = 20
	verificationPageSize = 500
)

type eventStatements struct {
	insert, readRange cql.Statement
}

// eventTable is one table in every tenant's keyspace, whose partitions are streams of rows that are written once. An
// event's sequence number is its write id.
type eventTable struct {
	table
	tenants []eventStatements
}

func newEventTable(dataset *Dataset, streamCount int) *eventTable {
	t := &eventTable{tenants: make([]eventStatements, dataset.options.TenantCount)}
	t.initialize(dataset, streamCount, "events", "stream bigint, sequence bigint, payload text, PRIMARY KEY (stream, sequence)")
	for index := range t.tenants {
		tenant, name := &t.tenants[index], t.getQualifiedName(index)
		dataset.defineStatement(&tenant.insert, "INSERT INTO %s (stream, sequence, payload) VALUES (?, ?, ?)", name)
		dataset.defineStatement(&tenant.readRange,
			"SELECT sequence, payload FROM %s WHERE stream = ? AND sequence >= ? AND sequence < ?", name)
	}
	return t
}

// eventAppend adds events to a stream: one as a single statement, several as a batch.
type eventAppend struct {
	writeAttempt
	events *eventTable
}

func (t *eventTable) newAppend(stream int, eventCount uint32) driver.Operation {
	return &eventAppend{writeAttempt{table: &t.table, write: writeRef{key: stream}, idCount: eventCount, isInsert: true}, t}
}

func (a *eventAppend) GetStatement() *cql.Statement {
	return &a.events.tenants[a.table.getTenant(a.write.key)].insert
}

func (a *eventAppend) bindEvent(encoder *cql.Encoder, sequence uint32) {
	encoder.AppendBigint(a.GetPartitionKey())
	encoder.AppendBigint(int64(sequence))
	a.table.dataset.values.bindValue(encoder, a.write.key, 0, sequence, eventSize)
}

func (a *eventAppend) EncodeRequest(encoder *cql.Encoder) {
	const valueCount = 3
	consistency := a.table.dataset.options.WriteConsistency
	if a.idCount == 1 {
		encoder.BeginExecute(a.GetStatement(), consistency, valueCount)
		a.bindEvent(encoder, a.write.id)
		encoder.EndStatement(a.timestampMicros)
		return
	}
	encoder.BeginBatch(int(a.idCount))
	for offset := uint32(0); offset < a.idCount; offset++ {
		encoder.BeginBatchStatement(a.GetStatement(), valueCount)
		a.bindEvent(encoder, a.write.id+offset)
	}
	encoder.EndBatch(consistency, a.timestampMicros)
}

// eventRead reads the events from firstSequence up to but excluding endSequence. Their writes have all finished.
type eventRead struct {
	readAttempt
	events                     *eventTable
	firstSequence, endSequence uint32
}

func (t *eventTable) newRead(stream int, firstSequence, endSequence uint32, consistency cql.Consistency) driver.Operation {
	return &eventRead{readAttempt{table: &t.table, key: stream, consistency: consistency}, t, firstSequence, endSequence}
}

func (r *eventRead) GetStatement() *cql.Statement {
	return &r.events.tenants[r.table.getTenant(r.key)].readRange
}

func (r *eventRead) EncodeRequest(encoder *cql.Encoder) {
	encoder.BeginExecute(r.GetStatement(), r.consistency, 3)
	encoder.AppendBigint(r.GetPartitionKey())
	encoder.AppendBigint(int64(r.firstSequence))
	encoder.AppendBigint(int64(r.endSequence))
	encoder.EndStatement(r.table.dataset.readClockMicros())
}

// checkGap returns an error if an acknowledged event lies in a range for which the read returned nothing.
func (r *eventRead) checkGap(firstSequence, endSequence uint32) error {
	for sequence := firstSequence; sequence < endSequence; sequence++ {
		if !r.table.history.hasFailed(writeRef{r.key, sequence}) {
			return r.describeMissingRows("the acknowledged event %d is missing", sequence)
		}
	}
	return nil
}

func (r *eventRead) checkEvents(rows cql.Rows) error {
	nextSequence := r.firstSequence
	for row := 0; row < rows.RowCount; row++ {
		sequence, _ := rows.ReadBigint()
		if sequence < int64(nextSequence) || sequence >= int64(r.endSequence) {
			return fmt.Errorf("returned event %d, expected one from %d to %d", sequence, nextSequence, r.endSequence-1)
		}
		payload := rows.ReadValue()
		id, ok := r.table.dataset.values.parseValue(payload, r.key, 0, eventSize)
		if !ok || int64(id) != sequence {
			return fmt.Errorf("event %d is %.40q, which no write stored there", sequence, payload)
		}
		if err := r.table.history.checkVisibleWrite(writeRef{r.key, id}, 0); err != nil {
			return err
		}
		if err := r.checkGap(nextSequence, id); err != nil {
			return err
		}
		nextSequence = id + 1
	}
	return r.checkGap(nextSequence, r.endSequence)
}

func (r *eventRead) CheckResult(rows cql.Rows) error {
	return r.table.describeViolation(r.key, r.checkEvents(rows))
}

package workload

import (
	"fmt"
	"sync/atomic"

	"tidemark/loadgen/cql"
	"tidemark/loadgen/driver"
)

type counterStatements struct {
	increment, read cql.Statement
}

// counterBounds counts the increments of one counter that were not refused, and those that were acknowledged.
type counterBounds struct {
	startedCount, acknowledgedCount atomic.Int64
}

// counterTable is one table in every tenant's keyspace, with one counter in each partition.
type counterTable struct {
	table
	tenants []counterStatements
	bounds  []counterBounds
}

func newCounterTable(dataset *Dataset, counterCount int) *counterTable {
	t := &counterTable{tenants: make([]counterStatements, dataset.options.TenantCount)}
	t.initialize(dataset, counterCount, "counters", "id bigint PRIMARY KEY, total counter")
	t.bounds = make([]counterBounds, t.getKeyCount())
	for index := range t.tenants {
		tenant, name := &t.tenants[index], t.getQualifiedName(index)
		dataset.defineStatement(&tenant.increment, "UPDATE %s SET total = total + 1 WHERE id = ?", name)
		dataset.defineStatement(&tenant.read, "SELECT total FROM %s WHERE id = ?", name)
	}
	return t
}

// counterOperation increments or reads one counter. It has no request id, and so is not repeatable.
type counterOperation struct {
	counters    *counterTable
	key         int
	isWrite     bool
	consistency cql.Consistency

	minValue int64
}

func (t *counterTable) newIncrement(key int) driver.Operation {
	return &counterOperation{counters: t, key: key, isWrite: true, consistency: t.dataset.options.WriteConsistency}
}

func (t *counterTable) newRead(key int, consistency cql.Consistency) driver.Operation {
	return &counterOperation{counters: t, key: key, consistency: consistency}
}

func (o *counterOperation) IsWrite() bool             { return o.isWrite }
func (o *counterOperation) GetPartitionKey() int64    { return o.counters.getID(o.key) }
func (o *counterOperation) getBounds() *counterBounds { return &o.counters.bounds[o.key] }

func (o *counterOperation) GetStatement() *cql.Statement {
	statements := &o.counters.tenants[o.counters.getTenant(o.key)]
	if o.isWrite {
		return &statements.increment
	}
	return &statements.read
}

func (o *counterOperation) BeginAttempt(int) {
	if o.isWrite {
		o.getBounds().startedCount.Add(1)
	} else if o.consistency.IsStrong() {
		o.minValue = o.getBounds().acknowledgedCount.Load()
	}
}

func (o *counterOperation) EncodeRequest(encoder *cql.Encoder) {
	encoder.BeginExecute(o.GetStatement(), o.consistency, 1)
	encoder.AppendBigint(o.GetPartitionKey())
	encoder.EndStatement(o.counters.dataset.readClockMicros())
}

func (o *counterOperation) CheckResult(rows cql.Rows) error {
	if o.isWrite {
		o.getBounds().acknowledgedCount.Add(1)
		return nil
	}
	var value int64
	if rows.RowCount > 0 {
		value, _ = rows.ReadBigint()
	}
	if maxValue := o.getBounds().startedCount.Load(); value < o.minValue || value > maxValue {
		return o.counters.describeViolation(o.key,
			fmt.Errorf("the counter is %d, expected %d to %d", value, o.minValue, maxValue))
	}
	return nil
}

func (o *counterOperation) HandleFailure(isRefused bool) {
	if o.isWrite && isRefused {
		o.getBounds().startedCount.Add(-1)
	}
}

// Package workload defines the tables, the operations on them and the checks of their answers.
package workload

import (
	"fmt"
	"time"

	"tidemark/loadgen/cql"
)

// Options size a Dataset. Counts are totals over all tenants.
type Options struct {
	KeyspacePrefix                       string
	TableOptions                         string
	HistorySeconds                       int
	TenantCount, ShardCount              int
	RecordCount, StreamCount, LargeCount int
	ReadConsistency, WriteConsistency    cql.Consistency
	// ReadsOwnWrites requires a read at any level to see the writes that the same node acknowledged.
	ReadsOwnWrites bool
	Seed           int64
	FirstID        int64
}

// Dataset is the tables that the selected workloads use, and what has been written to them.
type Dataset struct {
	// Schemas holds each tenant's DDL statements, in order.
	Schemas [][]string
	// Statements must be prepared before any operation runs.
	Statements []*cql.Statement

	options        Options
	values         valueGenerator
	startTime      time.Time
	records, large *recordTable
	events         *eventTable
	counters       *counterTable
}

// NewDataset returns a dataset without tables. CreateWorkload adds them.
func NewDataset(options Options) *Dataset {
	dataset := &Dataset{options: options, values: newValueGenerator(options.Seed), startTime: time.Now()}
	clause := " WITH replication = {'class': 'NetworkTopologyStrategy', 'replication_factor': 1}"
	if options.HistorySeconds != 0 {
		clause += fmt.Sprintf(" AND history_retention_seconds = %d", options.HistorySeconds)
	}
	for tenant := 0; tenant < options.TenantCount; tenant++ {
		dataset.Schemas = append(dataset.Schemas, []string{"CREATE KEYSPACE " + dataset.getKeyspaceName(tenant) + clause})
	}
	return dataset
}

func (d *Dataset) getKeyspaceName(tenant int) string {
	return fmt.Sprintf("%s_%d", d.options.KeyspacePrefix, tenant)
}

func (d *Dataset) defineStatement(statement *cql.Statement, format string, arguments ...any) {
	statement.Text = fmt.Sprintf(format, arguments...)
	d.Statements = append(d.Statements, statement)
}

func (d *Dataset) getRecords() *recordTable {
	if d.records == nil {
		d.records = newRecordTable(d, recordLayout{"records", maxGroupCount, 2, 33}, d.options.RecordCount)
	}
	return d.records
}

func (d *Dataset) getLargeRecords() *recordTable {
	if d.large == nil {
		d.large = newRecordTable(d, recordLayout{"documents", 1, 1, 1_000_000}, d.options.LargeCount)
	}
	return d.large
}

func (d *Dataset) getCounters() *counterTable {
	if d.counters == nil {
		d.counters = newCounterTable(d, d.options.RecordCount)
	}
	return d.counters
}

func (d *Dataset) getEvents() *eventTable {
	if d.events == nil {
		d.events = newEventTable(d, d.options.StreamCount)
	}
	return d.events
}

package main

import (
	"fmt"
	"math/rand"
	"sync"
	"time"

	"tidemark/loadgen/cql"
	"tidemark/loadgen/driver"
	"tidemark/loadgen/stats"
)

// acknowledgedRows collects the read of each acknowledged write.
type acknowledgedRows struct {
	mutex sync.Mutex
	reads []*rowOperation
}

// rowOperation inserts one row, or reads it back, with an unprepared statement.
type rowOperation struct {
	tableName    string
	id           int64
	acknowledged *acknowledgedRows // Nil for a read.
}

func (r *rowOperation) IsWrite() bool                { return r.acknowledged != nil }
func (r *rowOperation) GetPartitionKey() int64       { return r.id }
func (r *rowOperation) GetStatement() *cql.Statement { return nil }
func (r *rowOperation) BeginAttempt(int)             {}
func (r *rowOperation) HandleFailure(bool)           {}

func (r *rowOperation) EncodeRequest(encoder *cql.Encoder) {
	text := "SELECT notes FROM %[1]s WHERE id = %[2]d"
	if r.IsWrite() {
		text = "INSERT INTO %[1]s (id, notes) VALUES (%[2]d, '%[1]s')"
	}
	encoder.BeginQuery(fmt.Sprintf(text, r.tableName, r.id), cql.Quorum)
	encoder.EndStatement(time.Now().UnixMicro())
}

func (r *rowOperation) CheckResult(rows cql.Rows) error {
	if r.IsWrite() {
		r.acknowledged.mutex.Lock()
		defer r.acknowledged.mutex.Unlock()
		r.acknowledged.reads = append(r.acknowledged.reads, &rowOperation{tableName: r.tableName, id: r.id})
	} else if string(rows.ReadValue()) != r.tableName {
		return fmt.Errorf("%s lacks the acknowledged row %d", r.tableName, r.id)
	}
	return nil
}

func (a *acknowledgedRows) takeRead(*rand.Rand) driver.Operation {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.reads) == 0 {
		return nil
	}
	read := a.reads[0]
	a.reads = a.reads[1:]
	return read
}

// writeTables inserts into uniformly chosen tables in an open loop, which is the worst case for the descriptor cache.
func writeTables(o *options) (any, error) {
	client, err := driver.ConnectClient(o.nodes, driver.Options{Dial: o.dial, Coordinators: o.nodes, WorkersPerRegion: 2,
		IsTokenAware: true, RequestTimeout: 10 * time.Second, Seed: time.Now().Unix()})
	if err != nil {
		return nil, err
	}
	acknowledged := &acknowledgedRows{}
	stopped := make(chan struct{})
	time.AfterFunc(o.warmup+o.duration, func() { close(stopped) })
	result := client.ExecuteRun(driver.Run{Rate: float64(o.rate), MeasurementStart: time.Now().Add(o.warmup),
		Source: func(random *rand.Rand) driver.Operation {
			// Negative, so that no row of the create stage is replaced.
			return &rowOperation{o.getTableName(random.Intn(o.tenantCount), random.Intn(o.tableCount)), ^random.Int63(), acknowledged}
		}}, stopped)
	var timeline stats.Timeline
	for _, regionTimeline := range result.Timelines {
		timeline.AddTimeline(regionTimeline)
	}
	check := client.ExecuteRun(driver.Run{Source: acknowledged.takeRead, Concurrency: 2048, RetriesFailures: true,
		MeasurementStart: time.Now()}, make(chan struct{}))
	if check.ViolationCount > 0 {
		return nil, fmt.Errorf("%d wrong answers, such as: %s", check.ViolationCount, check.Violations[0])
	}
	return timeline.ComputeSummary(), nil
}

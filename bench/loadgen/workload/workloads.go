package workload

import (
	"fmt"
	"math/rand"
	"strings"
	"sync"

	"tidemark/loadgen/cql"
	"tidemark/loadgen/driver"
)

// Names lists the workloads that CreateWorkload accepts.
const Names = "update, read, mixed, unprepared, scan, append, batch, range, latest, main, large-write, large-read, " +
	"increment, counter"

const (
	multiRowWeight = 8
	largeWeight    = 64
)

// Workload is a source of operations.
type Workload struct {
	Name   string
	Source driver.Source
	// Weight is roughly how many small requests one operation is worth. It divides a closed loop's concurrency.
	Weight int
}

// keyedWorkload is a workload before its distribution is chosen.
type keyedWorkload struct {
	keys            keySpace
	weight          int
	createOperation func(key int, random *rand.Rand) driver.Operation
}

func mixRecordOperations(t *recordTable, writeFraction float64, weight int) keyedWorkload {
	return keyedWorkload{t.keySpace, weight, func(key int, random *rand.Rand) driver.Operation {
		if random.Float64() < writeFraction {
			return t.newUpdate(key, random.Intn(t.groupCount))
		}
		return t.newRead(key, t.dataset.options.ReadConsistency)
	}}
}

func mixCounterOperations(t *counterTable, writeFraction float64) keyedWorkload {
	return keyedWorkload{t.keySpace, 1, func(key int, random *rand.Rand) driver.Operation {
		if random.Float64() < writeFraction {
			return t.newIncrement(key)
		}
		return t.newRead(key, t.dataset.options.ReadConsistency)
	}}
}

func appendEvents(t *eventTable, eventCount uint32, weight int) keyedWorkload {
	return keyedWorkload{t.keySpace, weight, func(stream int, _ *rand.Rand) driver.Operation {
		return t.newAppend(stream, eventCount)
	}}
}

func readLatestEvents(t *eventTable) keyedWorkload {
	return keyedWorkload{t.keySpace, multiRowWeight, func(stream int, _ *rand.Rand) driver.Operation {
		end := t.history.findFirstUnfinishedID(stream)
		return t.newRead(stream, end-rangeEventCount, end, t.dataset.options.ReadConsistency)
	}}
}

// createMainWorkload mixes updates and point reads, 40% each, with appends and reads of the latest events.
func (d *Dataset) createMainWorkload(specification, distribution string) (Workload, error) {
	var sources []driver.Source
	for _, name := range []string{"mixed", "append", "latest"} {
		part, err := d.CreateWorkload(name + ":" + distribution)
		if err != nil {
			return Workload{}, err
		}
		sources = append(sources, part.Source)
	}
	for len(sources) < 10 {
		sources = append(sources, sources[0])
	}
	source := func(random *rand.Rand) driver.Operation { return sources[random.Intn(len(sources))](random) }
	return Workload{specification, source, 1}, nil
}

func (d *Dataset) findWorkload(name string) (keyedWorkload, error) {
	switch name {
	case "update":
		return mixRecordOperations(d.getRecords(), 1, 1), nil
	case "read":
		return mixRecordOperations(d.getRecords(), 0, 1), nil
	case "mixed":
		return mixRecordOperations(d.getRecords(), 0.5, 1), nil
	case "large-write":
		return mixRecordOperations(d.getLargeRecords(), 1, largeWeight), nil
	case "large-read":
		return mixRecordOperations(d.getLargeRecords(), 0, largeWeight), nil
	case "increment":
		return mixCounterOperations(d.getCounters(), 1), nil
	case "counter":
		return mixCounterOperations(d.getCounters(), 0.99), nil
	case "append":
		return appendEvents(d.getEvents(), 1, 1), nil
	case "latest":
		return readLatestEvents(d.getEvents()), nil
	case "batch":
		return appendEvents(d.getEvents(), batchEventCount, multiRowWeight), nil
	case "unprepared":
		return keyedWorkload{d.getRecords().keySpace, 1, func(key int, random *rand.Rand) driver.Operation {
			return unpreparedWrite{d.records.newUpdate(key, random.Intn(d.records.groupCount))}
		}}, nil
	case "scan":
		return keyedWorkload{d.getRecords().keySpace, multiRowWeight, func(key int, _ *rand.Rand) driver.Operation {
			return d.records.newScan(key)
		}}, nil
	case "range":
		return keyedWorkload{d.getEvents().keySpace, multiRowWeight, func(stream int, random *rand.Rand) driver.Operation {
			first := 1 + uint32(random.Intn(int(d.events.history.getKey(stream).lastID)-rangeEventCount+1))
			return d.events.newRead(stream, first, first+rangeEventCount, d.options.ReadConsistency)
		}}, nil
	}
	return keyedWorkload{}, fmt.Errorf("unknown workload %q; expected one of %s", name, Names)
}

// CreateWorkload parses NAME or NAME:DISTRIBUTION and adds the tables that the workload needs.
func (d *Dataset) CreateWorkload(specification string) (Workload, error) {
	name, distribution, hasDistribution := strings.Cut(specification, ":")
	if !hasDistribution {
		distribution = "zipf"
	}
	if name == "main" {
		return d.createMainWorkload(specification, distribution)
	}
	workload, err := d.findWorkload(name)
	if err != nil {
		return Workload{}, err
	}
	sampleKey, err := workload.keys.newKeySampler(distribution)
	source := func(random *rand.Rand) driver.Operation { return workload.createOperation(sampleKey(random), random) }
	return Workload{specification, source, workload.weight}, err
}

// visitKeys returns a finite workload. createOperation is called with pages 0, 1, ... of each key until it returns nil.
func visitKeys(t *table, weight int, createOperation func(key, page int) driver.Operation) Workload {
	var mutex sync.Mutex
	var key, page int
	return Workload{t.tableName, func(*rand.Rand) driver.Operation {
		mutex.Lock()
		defer mutex.Unlock()
		for ; key < t.getKeyCount(); key, page = key+1, 0 {
			if operation := createOperation(key, page); operation != nil {
				page++
				return operation
			}
		}
		return nil
	}, weight}
}

// visitTables returns one finite workload for each table in use.
func (d *Dataset) visitTables(visitRecord func(*recordTable, int) driver.Operation,
	visitEvents func(stream, page int) driver.Operation) []Workload {
	var workloads []Workload
	addRecordTable := func(t *recordTable, weight int) {
		if t == nil {
			return
		}
		workloads = append(workloads, visitKeys(&t.table, weight, func(key, page int) driver.Operation {
			if page > 0 {
				return nil
			}
			return visitRecord(t, key)
		}))
	}
	addRecordTable(d.records, 1)
	addRecordTable(d.large, largeWeight)
	if d.events != nil {
		workloads = append(workloads, visitKeys(&d.events.table, multiRowWeight, visitEvents))
	}
	return workloads
}

// CreateLoaders returns the workloads that write the initial data.
func (d *Dataset) CreateLoaders() []Workload {
	return d.visitTables((*recordTable).newInsert, func(stream, page int) driver.Operation {
		if page > 0 {
			return nil
		}
		return d.events.newAppend(stream, initialEventCount)
	})
}

// CreateVerifiers returns the workloads that read all data back at QUORUM. No write may run concurrently.
func (d *Dataset) CreateVerifiers() []Workload {
	readRecord := func(t *recordTable, key int) driver.Operation { return t.newRead(key, cql.Quorum) }
	verifiers := d.visitTables(readRecord, func(stream, page int) driver.Operation {
		first, end := uint32(1+page*verificationPageSize), d.events.history.getKey(stream).lastID+1
		if first >= end {
			return nil
		}
		if end > first+verificationPageSize {
			end = first + verificationPageSize
		}
		return d.events.newRead(stream, first, end, cql.Quorum)
	})
	if d.counters == nil {
		return verifiers
	}
	return append(verifiers, visitKeys(&d.counters.table, 1, func(key, page int) driver.Operation {
		if page > 0 {
			return nil
		}
		return d.counters.newRead(key, cql.Quorum)
	}))
}

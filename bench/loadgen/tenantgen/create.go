package main

import (
	"fmt"
	"strings"
	"sync"
	"time"

	"tidemark/loadgen/driver"
	"tidemark/loadgen/stats"
)

const (
	tableColumns = "id bigint PRIMARY KEY, carrier text, origin text, destination text, status text, weight double, " +
		"created timestamp, updated timestamp, notes text"
	sharedColumnCount = 9
)

type createReport struct {
	Seconds        float64       `json:"seconds"`
	CreateTable    stats.Summary `json:"create_table"` // Retries included.
	FirstInsert    stats.Summary `json:"first_insert"`
	Tenant         stats.Summary `json:"tenant"` // From the start until a tenant had all its tables.
	FailureCount   int           `json:"failure_count"`
	FailureExample string        `json:"failure_example"`
}

// sharedHistogram is safe for concurrent use.
type sharedHistogram struct {
	mutex     sync.Mutex
	histogram stats.Histogram
}

func (h *sharedHistogram) timeStatement(client *regionClient, text string) error {
	start := time.Now()
	_, err := client.runStatement(text)
	h.recordLatency(time.Since(start))
	return err
}

func (h *sharedHistogram) recordLatency(latency time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.histogram.RecordLatency(latency)
}

// createTenant sends each CREATE through all racers at once. Each proposes its own extra column, then inserts its row.
func createTenant(o *options, tenant int, racers []*regionClient, creates, inserts *sharedHistogram) error {
	err := driver.RunInParallel(len(racers), func(racer int) error {
		_, err := racers[racer].runStatement("CREATE KEYSPACE IF NOT EXISTS " + o.getKeyspaceName(tenant) +
			" WITH replication = {'class': 'NetworkTopologyStrategy', 'replication_factor': 1}")
		return err
	})
	for table := 0; table < o.tableCount && err == nil; table++ {
		name := o.getTableName(tenant, table)
		err = driver.RunInParallel(len(racers), func(racer int) error {
			create := fmt.Sprintf("CREATE TABLE IF NOT EXISTS %s (%s, extra_%d int)", name, tableColumns, racer)
			if err := creates.timeStatement(racers[racer], create); err != nil {
				return err
			}
			return inserts.timeStatement(racers[racer], fmt.Sprintf("INSERT INTO %s (id, notes) VALUES (%d, '%s')",
				name, getRowID(o, tenant, table, racer), name))
		})
	}
	return err
}

// getRowID differs between tables, so that their rows spread over the shards.
func getRowID(o *options, tenant, table, racer int) int {
	return (tenant*o.tableCount+table)*o.racerCount + racer
}

func createTenants(o *options) (any, error) {
	clients, err := connectClients(o, o.concurrency*o.racerCount, func(index int) int { return index })
	if err != nil {
		return nil, err
	}
	waitForLine("begin")
	var creates, inserts, tenants sharedHistogram
	start := time.Now()
	err = driver.RunInParallel(o.concurrency, func(worker int) (err error) {
		for tenant := worker; tenant < o.tenantCount && err == nil; tenant += o.concurrency {
			err = createTenant(o, tenant, clients[worker*o.racerCount:][:o.racerCount], &creates, &inserts)
			tenants.recordLatency(time.Since(start))
		}
		return err
	})
	report := createReport{Seconds: time.Since(start).Seconds(), CreateTable: creates.histogram.ComputeSummary(),
		FirstInsert: inserts.histogram.ComputeSummary(), Tenant: tenants.histogram.ComputeSummary()}
	for _, client := range clients {
		if client.failureCount > 0 {
			report.FailureCount, report.FailureExample = report.FailureCount+client.failureCount, client.lastFailure
		}
	}
	return report, err
}

// checkTenant requires that each table has one proposed definition, and the row of every racer. It reads at
// LOCAL_ONE, so the replicas must have converged.
func checkTenant(o *options, tenant int, client *regionClient) error {
	rows, err := client.runStatement("SELECT table_name, column_name FROM system_schema.columns WHERE keyspace_name = '" +
		o.getKeyspaceName(tenant) + "'")
	if err != nil {
		return err
	}
	columnCounts, extraCounts := map[string]int{}, map[string]int{}
	for row := 0; row < rows.RowCount; row++ {
		name := o.getKeyspaceName(tenant) + "." + string(rows.ReadValue())
		if columnCounts[name]++; strings.HasPrefix(string(rows.ReadValue()), "extra_") {
			extraCounts[name]++
		}
	}
	for table := 0; table < o.tableCount; table++ {
		name := o.getTableName(tenant, table)
		if columnCounts[name] != sharedColumnCount+1 || extraCounts[name] != 1 {
			return fmt.Errorf("%s has %d columns, %d of them extra", name, columnCounts[name], extraCounts[name])
		}
		for racer := 0; racer < o.racerCount; racer++ {
			rows, err := client.runStatement(fmt.Sprintf("SELECT notes FROM %s WHERE id = %d", name, getRowID(o, tenant, table, racer)))
			if err != nil {
				return err
			}
			if string(rows.ReadValue()) != name {
				return fmt.Errorf("%s lacks the acknowledged row of racer %d", name, racer)
			}
		}
	}
	return nil
}

func checkTenants(o *options) (any, error) {
	return map[string]int{"table_count": o.tenantCount * o.tableCount}, driver.RunInParallel(o.concurrency, func(worker int) error {
		client, err := connectRegion(o, worker)
		for tenant := worker; tenant < o.tenantCount && err == nil; tenant += o.concurrency {
			err = checkTenant(o, tenant, client)
		}
		return err
	})
}

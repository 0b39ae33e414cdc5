package main

import (
	"fmt"
	"sync/atomic"
	"time"

	"tidemark/loadgen/driver"
)

// churnTables creates, fills, truncates and drops tables in the keyspace o.prefix through the first node's region, in a
// closed loop, until a line is entered.
func churnTables(o *options) (any, error) {
	clients, err := connectClients(o, o.concurrency, func(int) int { return 0 })
	if err != nil {
		return nil, err
	}
	var isStopped atomic.Bool
	var statementCount atomic.Int64
	go func() {
		waitForLine("end")
		isStopped.Store(true)
	}()
	start := time.Now()
	err = driver.RunInParallel(o.concurrency, func(worker int) error {
		templates := []string{"CREATE TABLE IF NOT EXISTS %s (" + tableColumns + ")", "INSERT INTO %s (id) VALUES (1)",
			"TRUNCATE %s", "DROP TABLE IF EXISTS %s"}
		for index := 0; !isStopped.Load(); index++ {
			text := fmt.Sprintf(templates[index%len(templates)], fmt.Sprintf("%s.table_%d", o.prefix, worker))
			if _, err := clients[worker].runStatement(text); err != nil {
				return err
			}
			statementCount.Add(1)
		}
		return nil
	})
	return map[string]float64{"requests_per_second": float64(statementCount.Load()) / time.Since(start).Seconds()}, err
}

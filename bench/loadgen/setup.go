package main

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"time"

	"tidemark/loadgen/cql"
	"tidemark/loadgen/driver"
	"tidemark/loadgen/workload"
)

const (
	schemaAgreementTimeout = 2 * time.Minute
	prepareBatchSize       = 128
	maxSetupAttemptCount   = 5
	// Each node connects to the replicas of all catalog shards, which one machine cannot do for hundreds at once.
	prepareConcurrency = 16
)

func containsString(list []string, value string) bool {
	for _, element := range list {
		if element == value {
			return true
		}
	}
	return false
}

// discoverNodes returns all members of the cluster, and those that the options select.
func discoverNodes(o *options) (nodes, coordinators []*cql.Node, err error) {
	connection, err := cql.Dial(o.host, o.client.Dial)
	if err != nil {
		return nil, nil, err
	}
	defer connection.Socket.Close()
	if nodes, err = cql.DiscoverNodes(connection); err != nil {
		return nil, nil, err
	}
	for _, node := range nodes {
		if (o.regions == nil || containsString(o.regions, node.Region)) && !containsString(o.excludedHosts, node.Host) {
			coordinators = append(coordinators, node)
		}
	}
	if len(coordinators) == 0 {
		return nil, nil, fmt.Errorf("-regions and -exclude select none of the %d nodes", len(nodes))
	}
	return nodes, coordinators, nil
}

// runOnNode calls task for each index below taskCount, over at most concurrency new connections to host.
func runOnNode(o *options, host string, taskCount, concurrency int, task func(*cql.Connection, int) error) error {
	if concurrency > taskCount {
		concurrency = taskCount
	}
	var nextIndex atomic.Int64
	return driver.RunInParallel(concurrency, func(int) error {
		connection, err := cql.Dial(host, o.client.Dial)
		if err != nil {
			return err
		}
		defer connection.Socket.Close()
		for index := int(nextIndex.Add(1)) - 1; index < taskCount && err == nil; index = int(nextIndex.Add(1)) - 1 {
			err = task(connection, index)
		}
		return err
	})
}

// retryTransientErrors repeats an attempt that timed out or was refused, and reports that it did.
func retryTransientErrors(attempt func(isRetry bool) error) error {
	err := attempt(false)
	for count := 1; count < maxSetupAttemptCount && cql.IsTransient(err); count++ {
		fmt.Printf("Retrying after %v\n", err)
		err = attempt(true)
	}
	return err
}

func readSchemaVersion(connection *cql.Connection) (string, error) {
	rows, err := connection.Query("SELECT schema_version FROM system.local")
	return string(rows.ReadValue()), err
}

// createSchemas runs all DDL on one node and waits until the other coordinators report the same schema version.
func createSchemas(o *options, dataset *workload.Dataset) error {
	err := runOnNode(o, o.host, len(dataset.Schemas), o.ddlConcurrency, func(connection *cql.Connection, tenant int) error {
		for _, statement := range dataset.Schemas[tenant] {
			err := retryTransientErrors(func(isRetry bool) error {
				if _, err := connection.Query(statement); !isRetry || !cql.IsAlreadyExists(err) {
					return err
				}
				return nil
			})
			if err != nil {
				return fmt.Errorf("%s: %w", statement, err)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	var expectedVersion string
	err = runOnNode(o, o.host, 1, 1, func(connection *cql.Connection, _ int) (err error) {
		expectedVersion, err = readSchemaVersion(connection)
		return err
	})
	if err != nil {
		return err
	}
	return driver.RunInParallel(len(o.client.Coordinators), func(index int) error {
		host := o.client.Coordinators[index].Host
		return runOnNode(o, host, 1, 1, func(connection *cql.Connection, _ int) error {
			for start := time.Now(); time.Since(start) < schemaAgreementTimeout; time.Sleep(100 * time.Millisecond) {
				if version, err := readSchemaVersion(connection); err != nil || version == expectedVersion {
					return err
				}
			}
			return fmt.Errorf("%s does not agree on the schema after %v", host, schemaAgreementTimeout)
		})
	})
}

func prepareBatch(connection *cql.Connection, statements []*cql.Statement) error {
	var ids [][]byte
	err := retryTransientErrors(func(bool) (err error) {
		ids, err = connection.PrepareAll(statements)
		return err
	})
	if err != nil {
		return err
	}
	for index, statement := range statements {
		if statement.ID == nil {
			statement.ID = ids[index]
		} else if !bytes.Equal(ids[index], statement.ID) {
			return fmt.Errorf("%q has another id than on the first node", statement.Text)
		}
	}
	return nil
}

// prepareStatements prepares every statement on every coordinator. The first node supplies the ids.
func prepareStatements(o *options, statements []*cql.Statement) error {
	batchCount := (len(statements) + prepareBatchSize - 1) / prepareBatchSize
	prepareOnNode := func(node *cql.Node) error {
		return runOnNode(o, node.Host, batchCount, 1, func(connection *cql.Connection, index int) error {
			batch := statements[index*prepareBatchSize:]
			if len(batch) > prepareBatchSize {
				batch = batch[:prepareBatchSize]
			}
			if err := prepareBatch(connection, batch); err != nil {
				return fmt.Errorf("preparing statements on %s: %w", node.Host, err)
			}
			return nil
		})
	}
	if err := prepareOnNode(o.client.Coordinators[0]); err != nil {
		return err
	}
	otherNodes := o.client.Coordinators[1:]
	return driver.RunInParallel(prepareConcurrency, func(first int) (err error) {
		for index := first; index < len(otherNodes) && err == nil; index += prepareConcurrency {
			err = prepareOnNode(otherNodes[index])
		}
		return err
	})
}

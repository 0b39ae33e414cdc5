package main

import (
	"fmt"
	"math/rand"
	"os"
	"time"

	"tidemark/loadgen/cql"
	"tidemark/loadgen/driver"
)

const (
	retryTimeout  = time.Minute
	retryInterval = 50 * time.Millisecond
)

// regionClient sends one statement at a time to a random node of one region, and moves to another after a failure.
type regionClient struct {
	dial         cql.DialOptions
	hosts        []string
	connection   *cql.Connection
	failureCount int
	lastFailure  string
}

// connectRegion returns a client in the region of the node with nodeIndex, modulo the number of nodes.
func connectRegion(o *options, nodeIndex int) (*regionClient, error) {
	client := &regionClient{dial: o.dial}
	for _, node := range o.nodes {
		if node.Region == o.nodes[nodeIndex%len(o.nodes)].Region {
			client.hosts = append(client.hosts, node.Host)
		}
	}
	_, err := client.runStatement("SELECT key FROM system.local")
	return client, err
}

// connectClients calls connectRegion for getNodeIndex(0) to getNodeIndex(count-1).
func connectClients(o *options, count int, getNodeIndex func(int) int) ([]*regionClient, error) {
	clients := make([]*regionClient, count)
	// A few at a time, since each login computes a slow hash.
	const dialConcurrency = 16
	return clients, driver.RunInParallel(dialConcurrency, func(first int) (err error) {
		for index := first; index < count && err == nil; index += dialConcurrency {
			clients[index], err = connectRegion(o, getNodeIndex(index))
		}
		return err
	})
}

func waitForLine(action string) {
	fmt.Fprintln(os.Stderr, "Connected; press Enter to", action)
	fmt.Scanln()
}

// runStatement repeats an idempotent statement until it succeeds, or an error blames the statement.
func (c *regionClient) runStatement(text string) (rows cql.Rows, err error) {
	for start := time.Now(); time.Since(start) < retryTimeout; time.Sleep(retryInterval) {
		if c.connection == nil {
			if c.connection, err = cql.Dial(c.hosts[rand.Intn(len(c.hosts))], c.dial); err != nil {
				continue
			}
		}
		if rows, err = c.connection.Query(text); err == nil {
			return rows, nil
		}
		c.failureCount, c.lastFailure = c.failureCount+1, err.Error()
		if _, ok := err.(*cql.ServerError); !ok {
			c.connection.Socket.Close()
			c.connection = nil
		} else if !cql.IsTransient(err) {
			break
		}
	}
	return rows, fmt.Errorf("%s: %w", text, err)
}

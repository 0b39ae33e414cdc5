// Command load sends writes and LOCAL_QUORUM reads in an open loop through gocql, with the settings of docs/drivers.md,
// as the application of one region. It works with Tidemark and Cassandra, and checks every read.
//
// It prints "measuring" after the warm-up, and at the end one line of JSON with the latencies of each second.
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/gocql/gocql"
)

var (
	hosts            = flag.String("hosts", "127.0.0.1", "contact points, separated by commas")
	port             = flag.Int("port", 9042, "the CQL port")
	user             = flag.String("user", "", "the role, whose password is read from CQL_PASSWORD")
	caFile           = flag.String("tls-ca", "", "use TLS and trust the certificates in this PEM file")
	region           = flag.String("region", "east", "the local datacenter")
	createsSchema    = flag.Bool("create-schema", false, "only create the table; run this once first")
	rate             = flag.Float64("rate", 1200, "requests per second, half of them writes")
	warmup           = flag.Duration("warmup", 5*time.Second, "unmeasured time")
	duration         = flag.Duration("duration", 20*time.Second, "measured time")
	startMillis      = flag.Int64("start-millis", 0, "the Unix time at which the warm-up ends, instead of -warmup")
	speculationDelay = flag.Duration("speculation", 100*time.Millisecond, "the delay of speculative executions; 0 disables them")
	isTokenAware     = flag.Bool("token-aware", true, "send each request to its replica")
	listsSamples     = flag.Bool("samples", false, "also list each request")
	faultyHost       = flag.String("faulty-host", "", "also summarize the requests whose first coordinator is another node")
)

func checkError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func configureDriver() *gocql.ClusterConfig {
	cluster := gocql.NewCluster(strings.Split(*hosts, ",")...)
	cluster.Port = *port
	if *user != "" {
		cluster.Authenticator = gocql.PasswordAuthenticator{Username: *user, Password: os.Getenv("CQL_PASSWORD")}
	}
	if *caFile != "" {
		cluster.SslOpts = &gocql.SslOptions{CaPath: *caFile, EnableHostVerification: true}
	}
	cluster.Logger = log.New(io.Discard, "", 0)
	cluster.PoolConfig.HostSelectionPolicy = gocql.DCAwareRoundRobinPolicy(*region)
	if *isTokenAware {
		cluster.PoolConfig.HostSelectionPolicy = gocql.TokenAwareHostPolicy(cluster.PoolConfig.HostSelectionPolicy)
	}
	cluster.RetryPolicy = &gocql.SimpleRetryPolicy{NumRetries: 3}
	cluster.DefaultIdempotence = true
	cluster.ReconnectInterval = time.Second
	cluster.WriteCoalesceWaitTime = 0
	return cluster
}

func createSchema() {
	session, err := configureDriver().CreateSession()
	checkError(err)
	checkError(session.Query("CREATE KEYSPACE IF NOT EXISTS driver_load " +
		"WITH replication = {'class': 'NetworkTopologyStrategy', 'replication_factor': 1}").Exec())
	checkError(session.Query("CREATE TABLE IF NOT EXISTS driver_load.records " +
		"(key text PRIMARY KEY, request_index int, value blob)").Exec())
}

// sleepUntil sleeps in the kernel, because Go's timers are up to 1 ms late, which would count as latency.
func sleepUntil(dueTime time.Time) {
	for delay := time.Until(dueTime); delay > 0; delay = time.Until(dueTime) {
		timeout := syscall.NsecToTimespec(int64(delay))
		syscall.Nanosleep(&timeout, nil)
	}
}

func main() {
	flag.Parse()
	if *createsSchema {
		createSchema()
		return
	}
	cluster := configureDriver()
	cluster.Keyspace = "driver_load"
	session, err := cluster.CreateSession()
	checkError(err)
	startTime := time.Now().Add(*warmup)
	if *startMillis != 0 {
		startTime = time.UnixMilli(*startMillis)
	}
	time.AfterFunc(time.Until(startTime), func() { fmt.Println("measuring") })

	random := rand.New(rand.NewSource(time.Now().UnixNano()))
	load := newWorkload(session, cluster.PoolConfig.HostSelectionPolicy, random)
	var running sync.WaitGroup
	for dueTime := time.Now(); dueTime.Before(startTime.Add(*duration)); {
		sleepUntil(dueTime)
		request := load.addRequest(dueTime)
		running.Add(1)
		go func() {
			defer running.Done()
			load.executeRequest(request)
		}()
		dueTime = dueTime.Add(time.Duration(random.ExpFloat64() / *rate * float64(time.Second)))
	}
	running.Wait()
	checkError(json.NewEncoder(os.Stdout).Encode(buildReport(load.requests, startTime)))
}

package main

import (
	"flag"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"tidemark/loadgen/cql"
	"tidemark/loadgen/driver"
	"tidemark/loadgen/workload"
)

type options struct {
	host                   string
	regions, excludedHosts []string
	client                 driver.Options
	dataset                workload.Options
	workloads              []string
	rates                  []int
	concurrency            int
	warmup, duration       time.Duration
	stageTimeout           time.Duration
	ddlConcurrency         int
	serverPids             []int
	jsonPath               string
	histogramPath          string
	startUnixSecond        int64
	allowsFailures         bool
	readsAllDataBack       bool
}

func defineList(target *[]string, name, usage string) {
	flag.Func(name, usage, func(text string) error {
		*target = strings.Split(text, ",")
		return nil
	})
}

func defineNumberList(target *[]int, name, usage string) {
	flag.Func(name, usage, func(text string) error {
		*target = nil
		for _, element := range strings.Split(text, ",") {
			number, err := strconv.ParseUint(element, 10, 31)
			if err != nil {
				return err
			}
			*target = append(*target, int(number))
		}
		return nil
	})
}

func definePositiveNumber(target *int, name string, defaultValue int, usage string) {
	*target = defaultValue
	flag.Func(name, fmt.Sprintf("%s (default %d)", usage, defaultValue), func(text string) (err error) {
		if *target, err = strconv.Atoi(text); err == nil && *target <= 0 {
			return fmt.Errorf("expected a positive number")
		}
		return err
	})
}

func defineConsistency(target *cql.Consistency, name, defaultLevel string) {
	*target = cql.Consistencies[defaultLevel]
	flag.Func(name, "ONE, LOCAL_ONE, LOCAL_QUORUM, QUORUM or ALL (default "+defaultLevel+")", func(text string) error {
		level, ok := cql.Consistencies[strings.ToUpper(text)]
		if !ok {
			return fmt.Errorf("unknown consistency level")
		}
		*target = level
		return nil
	})
}

func defineConnectionFlags(o *options) {
	flag.StringVar(&o.host, "host", "127.0.0.1", "any node; the others are discovered")
	o.client.Dial.DefineFlags()
	defineList(&o.regions, "regions", "the `list` of regions that have clients (default all)")
	defineList(&o.excludedHosts, "exclude", "the `list` of hosts that receive no request")
	flag.BoolVar(&o.client.IsTokenAware, "token-aware", true, "send to the region's replica instead of a random node")
	flag.BoolVar(&o.client.IsPolling, "busy-poll", false, "occupy one core per region and connection instead of sleeping")
	definePositiveNumber(&o.client.WorkersPerRegion, "connections", 2, "the `number` of connections to each node")
	definePositiveNumber(&o.client.MaxAttemptCount, "attempts", 1,
		"the `number` of nodes to which an open loop may send one request")
	flag.DurationVar(&o.client.SpeculationDelay, "speculation", 0,
		"start the next of -attempts after this delay, and not only after a failure")
	flag.DurationVar(&o.client.RequestTimeout, "request-timeout", 20*time.Second, "the client's timeout")
}

func defineDatasetFlags(dataset *workload.Options) {
	flag.StringVar(&dataset.KeyspacePrefix, "keyspace", fmt.Sprintf("load_%x", time.Now().UnixMilli()),
		"the prefix of the new keyspaces' names")
	flag.IntVar(&dataset.HistorySeconds, "history-seconds", 0, "the keyspaces' history_retention_seconds, if not 0")
	flag.StringVar(&dataset.TableOptions, "table-options", "", "a WITH clause for CREATE TABLE")
	definePositiveNumber(&dataset.TenantCount, "tenants", 4, "the `number` of keyspaces")
	definePositiveNumber(&dataset.ShardCount, "shards", workload.MaxShardCount, "the `number` of shards that hold the data")
	definePositiveNumber(&dataset.RecordCount, "records", 100_000, "the `number` of 400-byte records over all tenants")
	definePositiveNumber(&dataset.StreamCount, "streams", 2_000, "the `number` of event streams over all tenants")
	definePositiveNumber(&dataset.LargeCount, "large-records", 200, "the `number` of 1 MB records over all tenants")
	defineConsistency(&dataset.ReadConsistency, "read-consistency", "LOCAL_ONE")
	defineConsistency(&dataset.WriteConsistency, "write-consistency", "QUORUM")
	flag.BoolVar(&dataset.ReadsOwnWrites, "reads-own-writes", true,
		"require weak reads to see what the same node acknowledged, which Cassandra does not promise")
	flag.Int64Var(&dataset.FirstID, "first-id", 0, "the lowest partition key; clients with different ones have different hot shards")
	flag.Int64Var(&dataset.Seed, "seed", time.Now().UnixMilli(), "the seed of values, keys and arrival times")
}

func parseOptions() *options {
	o := &options{workloads: []string{"mixed"}, rates: []int{0}}
	defineConnectionFlags(o)
	defineDatasetFlags(&o.dataset)
	defineList(&o.workloads, "workload", "a `list` of NAME[:zipf|uniform|hottest], run in order (default mixed:zipf)\n"+
		"names: "+workload.Names)
	defineNumberList(&o.rates, "rate", "a `list` of open-loop rates in requests/s; 0 is a closed loop (default 0)")
	definePositiveNumber(&o.concurrency, "concurrency", 1024,
		"the `number` of requests in flight in a closed loop; an 8th for multi-row and a 64th for 1 MB requests")
	definePositiveNumber(&o.ddlConcurrency, "ddl-concurrency", 32, "the `number` of tenants that are created at once")
	flag.DurationVar(&o.warmup, "warmup", 2*time.Second, "the unmeasured start of each phase")
	flag.DurationVar(&o.duration, "duration", 10*time.Second, "the measured part of each phase; SIGINT ends it early")
	flag.DurationVar(&o.stageTimeout, "stage-timeout", 30*time.Minute, "the limit on loading or verifying one table")
	defineNumberList(&o.serverPids, "server-pids", "a `list` of local processes whose CPU time is reported")
	flag.StringVar(&o.jsonPath, "json", "", "write the full report to this `file`")
	flag.StringVar(&o.histogramPath, "histograms", "", "append each second's latencies to this gzip `file`, for merging")
	flag.Int64Var(&o.startUnixSecond, "start-time", 0, "the earliest start of the first phase, in Unix `seconds`")
	flag.BoolVar(&o.allowsFailures, "allow-failures", false, "exit with 0 despite failed requests, if no answer is wrong")
	flag.BoolVar(&o.readsAllDataBack, "read-back", true, "read all data back at the end")
	flag.Parse()
	if flag.NArg() > 0 {
		fmt.Fprintf(os.Stderr, "unexpected argument %q\n", flag.Arg(0))
		os.Exit(2)
	}
	o.client.Seed = o.dataset.Seed
	return o
}

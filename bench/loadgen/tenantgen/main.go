// Command tenantgen creates, fills and checks the tables of many tenants over CQL, and prints a JSON report.
// bench/tenants.py runs it.
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"time"

	"tidemark/loadgen/cql"
)

type options struct {
	host                                string
	dial                                cql.DialOptions
	prefix                              string
	tenantCount, tableCount, racerCount int
	concurrency, rate                   int
	warmup, duration                    time.Duration
	nodes                               []*cql.Node
}

func (o *options) getKeyspaceName(tenant int) string { return fmt.Sprintf("%s_%d", o.prefix, tenant) }

func (o *options) getTableName(tenant, table int) string {
	return fmt.Sprintf("%s.table_%d", o.getKeyspaceName(tenant), table)
}

func runStage() (any, error) {
	o := &options{}
	stage := flag.String("stage", "", "create, check, write or churn")
	flag.StringVar(&o.host, "host", "127.0.0.1", "any node; the others are discovered")
	o.dial.DefineFlags()
	flag.StringVar(&o.prefix, "prefix", "tenant", "of the keyspace names; churn: the keyspace")
	flag.IntVar(&o.tenantCount, "tenants", 500, "keyspaces")
	flag.IntVar(&o.tableCount, "tables", 25, "tables per keyspace")
	flag.IntVar(&o.racerCount, "racers", 3, "clients, in different regions, that create each name at once")
	flag.IntVar(&o.concurrency, "concurrency", 500, "tenants that are created or checked at once")
	flag.IntVar(&o.rate, "rate", 5000, "write: requests per second, spread evenly over all tables")
	flag.DurationVar(&o.warmup, "warmup", 2*time.Second, "write: unmeasured time")
	flag.DurationVar(&o.duration, "duration", 10*time.Second, "write: measured time")
	usesOneNode := flag.Bool("single", false, "create, check: send every statement to the first node")
	flag.Parse()
	stageFunction, ok := map[string]func(*options) (any, error){"create": createTenants, "check": checkTenants, "write": writeTables,
		"churn": churnTables}[*stage]
	if !ok {
		return nil, fmt.Errorf("-stage must be create, check, write or churn")
	}
	if o.tenantCount <= 0 || o.tableCount <= 0 || o.racerCount <= 0 || o.concurrency <= 0 || o.rate <= 0 {
		return nil, fmt.Errorf("-tenants, -tables, -racers, -concurrency and -rate must be positive")
	}
	connection, err := cql.Dial(o.host, o.dial)
	if err != nil {
		return nil, err
	}
	defer connection.Socket.Close()
	if o.nodes, err = cql.DiscoverNodes(connection); err != nil {
		return nil, err
	}
	if *usesOneNode {
		o.nodes = o.nodes[:1]
	}
	return stageFunction(o)
}

func main() {
	report, err := runStage()
	if err == nil {
		err = json.NewEncoder(os.Stdout).Encode(report)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "tenantgen:", err)
		os.Exit(1)
	}
}

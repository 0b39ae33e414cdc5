// Command recommended executes commands with the settings of docs/drivers.md.
// tests/support/recommended_clients.py describes them.
package main

import (
	"bufio"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"github.com/gocql/gocql"
)

func executeCommand(command string, query *gocql.Query) (string, error) {
	switch command {
	case "read":
		rows := makeIdempotent(query.Consistency(gocql.Quorum)).Iter()
		var ids []string
		for id := 0; rows.Scan(&id); {
			ids = append(ids, fmt.Sprint(id))
		}
		return strings.Join(ids, " "), rows.Close()
	case "write":
		return "ok", makeIdempotent(query).Exec()
	default:
		return "ok", query.WithTimestamp(makeTimestamp()).Exec()
	}
}

func main() {
	cluster := gocql.NewCluster(os.Args[1] + ":" + os.Args[2])
	if _, err := fmt.Sscan(os.Args[2], &cluster.Port); err != nil {
		log.Fatal(err)
	}
	cluster.Timeout, cluster.ConnectTimeout = time.Minute, time.Minute
	configureCluster(cluster)
	session, err := cluster.CreateSession()
	if err != nil {
		log.Fatal(err)
	}
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		fields := strings.SplitN(input.Text(), " ", 3)
		output, err := executeCommand(fields[0], session.Query(fields[2], fields[1]))
		if err != nil {
			output = fmt.Sprint("error ", err)
		}
		fmt.Println(output)
	}
}

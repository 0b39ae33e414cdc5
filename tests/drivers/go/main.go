// Command client uses Tidemark as one tenant through gocql at its default settings.
//
// Usage: client HOST PORT ROLE PASSWORD KEYSPACE [STATEMENT]
//
// Without STATEMENT it creates, writes and reads a table. With it, it executes the statement for each line of its
// input and prints the rows as one line of JSON.
package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"strconv"

	"github.com/gocql/gocql"
)

const rowCount = 120

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func runWorkload(session *gocql.Session) {
	check(session.Query("CREATE TABLE events (id text, sequence int, note text, tags set<text>, PRIMARY KEY (id, sequence))").Exec())
	const insert = "INSERT INTO events (id, sequence, note, tags) VALUES (?, ?, ?, ?)"
	batch := session.NewBatch(gocql.LoggedBatch)
	for sequence := 1; sequence < rowCount; sequence++ {
		batch.Query(insert, "parcel", sequence, fmt.Sprint("note ", sequence), []string{"go"})
	}
	check(session.ExecuteBatch(batch))
	check(session.Query("ALTER TABLE events ADD weight double").Exec())
	check(session.Query(insert, "parcel", 0, "note 0", []string{"go"}).Exec())
	check(session.Query("UPDATE events SET weight = ? WHERE id = ? AND sequence = ?", 2.5, "parcel", 0).Exec())

	rows, err := session.Query("SELECT * FROM events WHERE id = ?", "parcel").PageSize(50).Iter().SliceMap()
	check(err)
	for _, row := range rows {
		fmt.Println(row["sequence"], row["note"], row["tags"].([]string)[0])
	}
	fmt.Println("weight", rows[0]["weight"])

	metadata, err := session.KeyspaceMetadata(os.Args[5])
	check(err)
	fmt.Println("columns", len(metadata.Tables["events"].Columns))
}

func repeatStatement(session *gocql.Session, statement string) {
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		var result any
		result, err := session.Query(statement).Iter().SliceMap()
		if err != nil {
			result = err.Error()
		}
		check(json.NewEncoder(os.Stdout).Encode(result))
	}
}

func main() {
	port, err := strconv.Atoi(os.Args[2])
	check(err)
	cluster := gocql.NewCluster(os.Args[1])
	cluster.Port = port
	cluster.Authenticator = gocql.PasswordAuthenticator{Username: os.Args[3], Password: os.Args[4]}
	cluster.Keyspace = os.Args[5]
	session, err := cluster.CreateSession()
	check(err)
	defer session.Close()
	if len(os.Args) > 6 {
		repeatStatement(session, os.Args[6])
	} else {
		runWorkload(session)
	}
}

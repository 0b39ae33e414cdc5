package recorder

import (
	"fmt"
	"math/rand"
	"strings"
	"time"

	"github.com/gocql/gocql"

	"tidemark/history/history"
)

// The workload on tables. A table's cells are "definition", "column.<id>." for each added column, and "row.<key>".
const (
	tableInterval    = 3 * time.Second
	activeTableCount = 3
	tableRowCount    = 8
)

// chooseTable returns an active table. One in three is permanent: never dropped or truncated.
func (r *Recorder) chooseTable() (name string, isPermanent bool) {
	number := r.getTime()/int64(tableInterval) + rand.Int63n(activeTableCount)
	return fmt.Sprint("table_", number), number%3 == 0
}

func (r *Recorder) newTableOperation(kind, table string) *history.Operation {
	operation := r.newOperation(kind, table)
	operation.IsTable = true
	return operation
}

func makeStatement(operation *history.Operation, text string, arguments ...any) request {
	return request{operation, func(session *gocql.Session) error { return session.Query(text, arguments...).Exec() }}
}

func formatColumnCell(alterID int64) string { return fmt.Sprint("column.", alterID, ".") }

func (r *Recorder) changeTable(target *node) {
	table, isPermanent := r.chooseTable()
	operation := r.newTableOperation("", table)
	var text string
	var alterIDs []int64
	switch draw := rand.Intn(10); {
	case draw < 5:
		operation.Kind, operation.Sets = history.CreateKind, []string{"definition"}
		definitions := strings.Join(history.ListColumns(operation.ID), " bigint, ")
		text = fmt.Sprintf("CREATE TABLE history.%s (%s bigint, PRIMARY KEY (key))", table, definitions)
	case draw < 8 || isPermanent:
		operation.Kind, operation.Sets = "alter_table", []string{formatColumnCell(operation.ID)}
		text, alterIDs = fmt.Sprintf("ALTER TABLE history.%s ADD added%d int", table, operation.ID), []int64{operation.ID}
	case draw == 8:
		operation.Kind, operation.Deletes, text = "truncate_table", []string{"row."}, "TRUNCATE history."+table
	default:
		operation.Kind, operation.Deletes, text = history.DropKind, []string{""}, "DROP TABLE history."+table
	}
	r.recordRequest(target, makeStatement(operation, text))
	r.mutex.Lock()
	r.tables[table] = append(r.tables[table], alterIDs...)
	r.mutex.Unlock()
}

// ignoreSchemaError turns a missing table or column into a result in which all cells are null.
// A scan whose table was truncated or dropped between two pages has no result.
func ignoreSchemaError(operation *history.Operation, err error) error {
	if !isSchemaError(err) || strings.Contains(err.Error(), "paging state") {
		return err
	}
	operation.Message, operation.Cells, operation.Columns = err.Error(), map[string]history.Cell{}, nil
	return nil
}

func (r *Recorder) makeScan(table string, isStrong bool) request {
	operation := r.newTableOperation("scan", table)
	operation.IsStrong, operation.Scope = isStrong, []string{"definition", "row."}
	return request{operation, func(session *gocql.Session) error {
		iterator := session.Query("SELECT * FROM history." + table).Consistency(chooseConsistency(isStrong)).Iter()
		for _, column := range iterator.Columns() {
			operation.Columns = append(operation.Columns, column.Name)
		}
		operation.Cells = map[string]history.Cell{"definition": {WriteID: history.FindCreateID(operation.Columns)}}
		rows, err := iterator.SliceMap()
		for _, row := range rows {
			writeID, _ := row["value"].(int64)
			operation.Cells[fmt.Sprint("row.", row["key"])] = history.Cell{WriteID: writeID}
		}
		return ignoreSchemaError(operation, err)
	}}
}

func (r *Recorder) makeColumnRead(table string, alterID int64, isStrong bool) request {
	operation := r.newTableOperation("read_column", table)
	operation.IsStrong, operation.Scope = isStrong, []string{formatColumnCell(alterID)}
	return request{operation, func(session *gocql.Session) error {
		operation.Cells = map[string]history.Cell{formatColumnCell(alterID): {WriteID: alterID}}
		query := session.Query(fmt.Sprintf("SELECT added%d FROM history.%s WHERE key = 0", alterID, table))
		return ignoreSchemaError(operation, query.Consistency(chooseConsistency(isStrong)).Exec())
	}}
}

func (r *Recorder) makeListing(table string) request {
	operation := r.newTableOperation("list_columns", table)
	return request{operation, func(session *gocql.Session) error {
		const text = "SELECT column_name FROM system_schema.columns WHERE keyspace_name = 'history' AND table_name = ?"
		rows := session.Query(text, table).Iter()
		for column := ""; rows.Scan(&column); {
			operation.Columns = append(operation.Columns, column)
		}
		return rows.Close()
	}}
}

func (r *Recorder) useTable(target *node) {
	table, _ := r.chooseTable()
	r.mutex.Lock()
	alterIDs := r.tables[table]
	r.mutex.Unlock()
	switch draw := rand.Intn(10); {
	case draw < 2:
		r.recordRequest(target, r.makeScan(table, draw == 0))
	case draw < 4 && len(alterIDs) > 0:
		r.recordRequest(target, r.makeColumnRead(table, alterIDs[rand.Intn(len(alterIDs))], draw == 2))
	case draw == 4:
		r.recordRequest(target, r.makeListing(table))
	default:
		operation, key := r.newTableOperation("insert_into_new_table", table), rand.Intn(tableRowCount)
		operation.Sets = []string{fmt.Sprint("row.", key)}
		r.recordRequest(target, makeStatement(operation, "INSERT INTO history."+table+" (key, value) VALUES (?, ?)", key, operation.ID))
	}
}

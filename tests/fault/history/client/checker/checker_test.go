package checker

import (
	"reflect"
	"testing"

	"tidemark/history/history"
)

type operation = history.Operation

// makeHistory returns a correct history on nodes A and B. Operation i has ID i, and runs from 10i to 10i+5.
func makeHistory() []*operation {
	cell := func(writeID int64) history.Cell { return history.Cell{WriteID: writeID, WriteTime: 1000 * writeID} }
	type cells = map[string]history.Cell
	all, definition := []string{""}, []string{"definition"}
	operations := []*operation{
		0:  {Kind: history.NoteKind},
		1:  {Node: "A", Sets: []string{"0.a", "0.b"}},
		2:  {Node: "B", Scope: all, Cells: cells{}}, // Another node may lag.
		3:  {Node: "A", Scope: all, Cells: cells{"0.a": cell(1), "0.b": cell(1)}},
		4:  {Node: "A", Sets: []string{"0.a", "1.a"}},
		5:  {Node: "B", Scope: all, Cells: cells{"0.a": cell(4), "0.b": cell(1), "1.a": cell(4)}, IsStrong: true},
		6:  {Node: "B", Scope: all, Cells: cells{"0.a": cell(4), "0.b": cell(1), "1.a": cell(4)}},
		7:  {Node: "A", Sets: []string{"0.a"}, Outcome: history.Refused},
		8:  {Node: "A", Deletes: []string{"1."}, Outcome: history.Unknown},
		9:  {Node: "B", Scope: []string{"1."}, Cells: cells{}},
		10: {Node: "B", Scope: []string{"1."}, Cells: cells{}},
		11: {Node: "A", Deletes: []string{"0.b"}},
		12: {Node: "A", Sets: []string{"2.a"}, Outcome: history.Unknown},
		13: {Node: "A", Scope: all, Cells: cells{"0.a": cell(4)}, IsFinal: true},
		14: {Node: "B", Scope: all, Cells: cells{"0.a": cell(4)}, IsFinal: true},

		15: {Node: "A", IsTable: true, Kind: history.CreateKind, Sets: definition},
		16: {Node: "B", IsTable: true, Kind: history.CreateKind, Sets: definition, Outcome: history.Refused},
		17: {Node: "B", IsTable: true, Columns: append(history.ListColumns(15), "added1")},
		18: {Node: "B", IsTable: true, Sets: []string{"row.1"}},
		19: {Node: "A", IsTable: true, Kind: history.DropKind, Deletes: all},
		20: {Node: "A", IsTable: true, Kind: history.CreateKind, Sets: definition},
		21: {Node: "B", IsTable: true, Scope: all, Cells: cells{"definition": {WriteID: 20}}, IsStrong: true},
	}
	for index, operation := range operations {
		operation.ID, operation.Start, operation.End = int64(index), int64(10*index), int64(10*index+5)
		operation.Object = map[bool]string{false: "partition", true: "table"}[operation.IsTable]
		if operation.Outcome == "" {
			operation.Outcome = history.Succeeded
		}
	}
	return operations
}

func setCell(read *operation, name string, writeID int64) {
	read.Cells[name] = history.Cell{WriteID: writeID, WriteTime: 1000 * writeID}
}

func TestCheckHistory(t *testing.T) {
	for _, test := range []struct {
		name          string
		mutateHistory func(h []*operation)
		// expected is the first violation and the ID of its first operation.
		expectedRule Rule
		expectedID   int64
	}{
		{"correct history", func(h []*operation) {}, "", 0},
		{"read that overlaps a write misses it", func(h []*operation) { h[3].Start, h[3].Cells = 12, nil }, "", 0},
		{"write that timed out appears late", func(h []*operation) { setCell(h[13], "2.a", 12); setCell(h[14], "2.a", 12) }, "", 0},
		{"server error", func(h []*operation) { h[7].Outcome = history.Unexpected }, UnexpectedError, 7},
		{"value in another cell", func(h []*operation) { setCell(h[3], "0.c", 1) }, UnwrittenValue, 3},
		{"value from the future", func(h []*operation) { setCell(h[3], "0.a", 4) }, UnwrittenValue, 3},
		{"refused write visible", func(h []*operation) { setCell(h[13], "0.a", 7) }, RefusedVisible, 13},
		{"QUORUM read lags", func(h []*operation) { h[2].IsStrong = true }, LostWrite, 2},
		{"LOCAL_QUORUM read lags", func(h []*operation) { h[2].IsRegional = true }, StaleRegionalRead, 2},
		{"LOCAL_QUORUM read in another region", func(h []*operation) { h[2].IsRegional, h[2].Region = true, "west" }, "", 0},
		{"QUORUM read overwritten", func(h []*operation) { h[5].Cells = h[3].Cells }, LostWrite, 5},
		{"partial update loses a field", func(h []*operation) { delete(h[5].Cells, "0.b") }, LostWrite, 5},
		{"half of a batch", func(h []*operation) { setCell(h[5], "0.a", 1) }, PartialBatch, 5},
		{"own write missing", func(h []*operation) { h[3].Cells = nil }, StaleRead, 3},
		{"node goes back", func(h []*operation) { h[6].Cells = h[3].Cells }, StaleRead, 6},
		{"observed delete undone", func(h []*operation) { setCell(h[10], "1.a", 4) }, StaleRead, 10},
		{"acknowledged delete undone", func(h []*operation) { setCell(h[14], "0.b", 1) }, LostWrite, 14},
		{"refused delete executed", func(h []*operation) { h[8].Outcome = history.Refused }, StaleRead, 9},
		{"older delete hides a write", func(h []*operation) { h[8].Start, h[8].End, h[8].Outcome = 1, 2, history.Succeeded }, StaleRead, 9},
		{"nodes differ", func(h []*operation) { setCell(h[14], "2.a", 12) }, Divergence, 14},
		{"write resent", func(h []*operation) { h[6].Cells["1.a"] = history.Cell{WriteID: 4, WriteTime: 4001} }, SecondVersion, 6},
		{"clock goes back", func(h []*operation) {
			h[13].Cells["2.a"] = history.Cell{WriteID: 12, WriteTime: 1}
			h[14].Cells = h[13].Cells
		}, VersionOrder, 12},
		{"version of a driver with a correct clock goes back", func(h []*operation) {
			h[12].Attempts = []*history.Attempt{{StampTime: h[12].Start}}
			h[13].Cells["2.a"] = history.Cell{WriteID: 12, WriteTime: 1}
			h[14].Cells = h[13].Cells
		}, VersionOrder, 12},
		{"write after a read loses", func(h []*operation) {
			h[1].Outcome, h[5].Cells = history.Unknown, h[3].Cells
		}, LostWrite, 5},
		{"write of a stepped clock times out and loses in one cell", func(h []*operation) {
			h[4].HasFaultyClock, h[4].Outcome = true, history.Unknown
			setCell(h[5], "0.a", 1)
			h[5].Cells["1.a"] = history.Cell{WriteID: 4, WriteTime: 1}
			for _, read := range []*operation{h[6], h[13], h[14]} {
				read.Outcome, read.Cells, read.IsFinal = history.Unknown, nil, false
			}
		}, PartialBatch, 5},
		{"resend within delta wins", func(h []*operation) {
			h[1].Attempts = []*history.Attempt{{StampTime: 10}, {StampTime: 12}}
			setCell(h[13], "0.b", 1)
			setCell(h[14], "0.b", 1)
		}, "", 0},
		{"delayed attempt undoes a delete", func(h []*operation) {
			h[1].Attempts = []*history.Attempt{{StampTime: 20 - maxDelta}, {StampTime: 20 - maxDelta}}
			setCell(h[14], "0.b", 1)
		}, LostWrite, 14},
		{"incomplete table", func(h []*operation) { h[17].Columns = h[17].Columns[1:] }, PartialDefinition, 17},
		{"mixed definitions", func(h []*operation) { h[17].Columns[1] = history.ListColumns(16)[1] }, PartialDefinition, 17},
		{"refused create visible", func(h []*operation) { h[17].Columns = history.ListColumns(16) }, RefusedVisible, 17},
		{"two creates succeed", func(h []*operation) { h[16].Outcome = history.Succeeded }, DuplicateTable, 16},
		{"dropped row returns", func(h []*operation) { h[21].Cells["row.1"] = history.Cell{WriteID: 18} }, LostWrite, 21},
		{"table disappears", func(h []*operation) { h[21].Cells = nil }, LostWrite, 21},
	} {
		t.Run(test.name, func(t *testing.T) {
			operations := makeHistory()
			test.mutateHistory(operations)
			actual := []any{Rule(""), int64(0)}
			if violations := CheckHistory(operations); len(violations) > 0 {
				actual = []any{violations[0].Rule, violations[0].Operations[0].ID}
			}
			if expected := []any{test.expectedRule, test.expectedID}; !reflect.DeepEqual(actual, expected) {
				t.Errorf("first violation is %v, expected %v", actual, expected)
			}
		})
	}
}

func TestClockLagExcusesOnlyOpenAttemptWithLaterTimestamp(t *testing.T) {
	const startTime = 3 * maxDelta
	open := &history.Attempt{Outcome: history.Unknown}
	refused := &history.Attempt{Outcome: history.Refused}
	finished := &history.Attempt{Outcome: history.Succeeded, End: startTime - 1}
	restamped := &history.Attempt{Outcome: history.Unknown, StampTime: 1}
	finishedRetry := &history.Attempt{Outcome: history.Succeeded, StampTime: maxDelta, End: maxDelta + 1}
	refusedRetry := &history.Attempt{Outcome: history.Refused, StampTime: maxDelta}
	for _, test := range []struct {
		name                      string
		attempts                  []*history.Attempt
		lag                       int64
		wasRead, expectsLaterWins bool
	}{
		{"correct clock", []*history.Attempt{open, refused}, 0, false, true},
		{"lag below the delay", []*history.Attempt{open, refused}, startTime - 1, false, true},
		{"lag above the delay", []*history.Attempt{open, refused}, startTime + 1, false, false},
		{"lag above the limit", []*history.Attempt{open, refused}, maxClockLag + 1, false, true},
		{"finished attempts", []*history.Attempt{finished, refused}, startTime + 1, false, true},
		{"open repetition of a finished attempt", []*history.Attempt{finished, open}, startTime + 1, false, true},
		{"open attempt with another timestamp", []*history.Attempt{finished, restamped}, startTime + 1, false, false},
		{"finished retry with a later timestamp", []*history.Attempt{open, finishedRetry}, startTime - 1, false, true},
		{"refused retry with a later timestamp", []*history.Attempt{open, refusedRetry}, startTime - 1, false, true},
		{"open attempts that a read has returned", []*history.Attempt{open, open}, startTime + 1, true, true},
	} {
		delayed := &operation{Outcome: history.Unknown, Attempts: test.attempts}
		later := &operation{Start: startTime, HasFaultyClock: true, ClockLag: test.lag}
		c := &checker{readTimes: map[*operation]int64{}}
		if test.wasRead {
			c.readTimes[delayed] = startTime - 1
		}
		if actual := c.isOlder(delayed, later); actual != test.expectsLaterWins {
			t.Errorf("%s: isOlder returned %v", test.name, actual)
		}
	}
}

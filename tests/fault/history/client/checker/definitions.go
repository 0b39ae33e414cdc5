package checker

import (
	"reflect"
	"sort"
	"strings"

	"tidemark/history/history"
)

// findDefinition returns the CREATE TABLE whose columns are exactly those of columns, apart from added ones, or nil.
func (c *checker) findDefinition(columns []string) *history.Operation {
	var initialColumns []string
	for _, column := range columns {
		if !strings.HasPrefix(column, "added") {
			initialColumns = append(initialColumns, column)
		}
	}
	sort.Strings(initialColumns)
	createID := history.FindCreateID(initialColumns)
	if !reflect.DeepEqual(initialColumns, history.ListColumns(createID)) {
		return nil
	}
	return c.writes[createID]
}

// mayDropBetween reports whether one of drops can have taken effect after first and before second.
func mayDropBetween(first, second *history.Operation, drops []*history.Operation) bool {
	for _, drop := range drops {
		if first.Start < drop.GetAcknowledgementTime() && drop.Start < second.GetAcknowledgementTime() &&
			first.Start < second.GetAcknowledgementTime() {
			return true
		}
	}
	return false
}

// checkDefinitions checks the column lists that reads of one table returned, and that a drop separates any two creates.
func (c *checker) checkDefinitions(operations []*history.Operation) {
	effectiveCreates := map[*history.Operation]bool{}
	var drops []*history.Operation
	for _, operation := range operations {
		switch {
		case operation.Kind == history.DropKind:
			drops = append(drops, operation)
		case operation.Kind == history.CreateKind && operation.Outcome == history.Succeeded:
			effectiveCreates[operation] = true
		case len(operation.Columns) > 0:
			if create := c.findDefinition(operation.Columns); create == nil || create.Object != operation.Object {
				c.reportViolation(PartialDefinition, "", operation)
			} else if create.Outcome == history.Refused {
				c.reportViolation(RefusedVisible, "", operation, create)
			} else {
				effectiveCreates[create] = true
			}
		}
	}
	for first := range effectiveCreates {
		for second := range effectiveCreates {
			if first.ID < second.ID && !mayDropBetween(first, second, drops) && !mayDropBetween(second, first, drops) {
				c.reportViolation(DuplicateTable, "", second, first)
			}
		}
	}
}

package history

import (
	"fmt"
	"strconv"
	"strings"
)

const definitionPrefix = "defined_by_"

// ListColumns returns the sorted columns of the table that the operation createID defines.
func ListColumns(createID int64) []string {
	var columns []string
	for _, suffix := range "abcd" {
		columns = append(columns, fmt.Sprintf("%s%d_%c", definitionPrefix, createID, suffix))
	}
	return append(columns, "key", "value")
}

// FindCreateID returns the operation that defined the first of columns that names one, or zero.
func FindCreateID(columns []string) int64 {
	for _, column := range columns {
		digits, _, _ := strings.Cut(strings.TrimPrefix(column, definitionPrefix), "_")
		if createID, err := strconv.ParseInt(digits, 10, 64); err == nil {
			return createID
		}
	}
	return 0
}

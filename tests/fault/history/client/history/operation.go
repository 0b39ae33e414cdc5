// Package history defines the record of requests and results that the recorder writes and the checker reads.
package history

import (
	"encoding/json"
	"io"
	"math"
	"strings"
)

// Outcome is what a client learned about its request.
type Outcome string

const (
	Succeeded Outcome = "succeeded"
	// Refused means that the request had no effect.
	Refused Outcome = "refused"
	// Unknown means that the request may take effect at any later time, or never.
	Unknown Outcome = "unknown"
	// Unexpected is an error that no fault justifies, such as a missing table that was never dropped.
	Unexpected Outcome = "unexpected"
)

// The kinds that the checker distinguishes. Other kinds only label operations in the summary.
const (
	CreateKind = "create_table"
	DropKind   = "drop_table"
	// NoteKind marks a fault. It has only Start and Message.
	NoteKind = "note"
)

// Cell is one non-null value in the result of a read.
type Cell struct {
	// WriteID is the stored value, which is the ID of the operation that wrote it.
	WriteID int64 `json:"id"`
	// WriteTime is the result of WRITETIME, or zero if it was not selected.
	WriteTime int64 `json:"time,omitempty"`
}

// Attempt is one request of a driver that may resend.
type Attempt struct {
	Node   string `json:"node"`
	Region string `json:"region,omitempty"`
	// StampTime is when the driver took the timestamp, on the recorder's clock.
	StampTime int64   `json:"stamp_time"`
	Start     int64   `json:"start"`
	End       int64   `json:"end"`
	Outcome   Outcome `json:"outcome"`
	Message   string  `json:"message,omitempty"`
}

// Operation is one call of the application. It touches named cells of one object.
type Operation struct {
	ID   int64  `json:"id"`
	Kind string `json:"kind"`
	Node string `json:"node,omitempty"`
	// Region is the datacenter that Node reports.
	Region string `json:"region,omitempty"`
	// Object names a partition, or with IsTable a table whose definition, columns and rows are its cells.
	Object  string `json:"object,omitempty"`
	IsTable bool   `json:"is_table,omitempty"`
	// Start and End are nanoseconds of the recorder's monotonic clock.
	Start   int64   `json:"start"`
	End     int64   `json:"end,omitempty"`
	Outcome Outcome `json:"outcome,omitempty"`
	Message string  `json:"message,omitempty"`
	// Without Attempts, the call was sent exactly once. Otherwise Node is that of the attempt that succeeded first.
	Attempts []*Attempt `json:"attempts,omitempty"`
	// HasFaultyClock marks a write whose client's clock steps.
	HasFaultyClock bool `json:"has_faulty_clock,omitempty"`
	// ClockLag is how far that clock was behind, in nanoseconds.
	ClockLag int64 `json:"clock_lag,omitempty"`

	// Sets lists the cells in which a write stores its ID, and Deletes the prefixes of the cells that it deletes.
	Sets    []string `json:"sets,omitempty"`
	Deletes []string `json:"deletes,omitempty"`

	// Scope lists the prefixes of the cells that a read selects. A selected cell that is not in Cells was null.
	Scope   []string        `json:"scope,omitempty"`
	Cells   map[string]Cell `json:"cells,omitempty"`
	Columns []string        `json:"columns,omitempty"`
	// IsStrong is true at QUORUM, and IsRegional at LOCAL_QUORUM. Other reads are at LOCAL_ONE.
	IsStrong   bool `json:"is_strong,omitempty"`
	IsRegional bool `json:"is_regional,omitempty"`
	// IsFinal marks a LOCAL_ONE read after which the cluster must have converged.
	IsFinal bool `json:"is_final,omitempty"`
}

// HasPrefix reports whether cell starts with one of prefixes.
func HasPrefix(cell string, prefixes []string) bool {
	for _, prefix := range prefixes {
		if strings.HasPrefix(cell, prefix) {
			return true
		}
	}
	return false
}

func (o *Operation) IsWrite() bool { return len(o.Sets)+len(o.Deletes) > 0 }

func (o *Operation) IsResent() bool { return len(o.Attempts) > 1 }

// GetAcknowledgementTime returns End, or the highest time if the operation did not succeed.
func (o *Operation) GetAcknowledgementTime() int64 {
	if o.Outcome != Succeeded {
		return math.MaxInt64
	}
	return o.End
}

// ReadOperations decodes one JSON object per line.
func ReadOperations(input io.Reader) ([]*Operation, error) {
	var operations []*Operation
	for decoder := json.NewDecoder(input); decoder.More(); {
		operation := &Operation{}
		if err := decoder.Decode(operation); err != nil {
			return nil, err
		}
		operations = append(operations, operation)
	}
	return operations, nil
}

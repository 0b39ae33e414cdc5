// Package checker tests a history against the promises of docs/guarantees.md. It knows nothing of the server's code.
//
// It reports only what no order of versions can explain, so a slow or unavailable cluster causes no violation.
package checker

import (
	"fmt"
	"math"
	"reflect"
	"sort"
	"strings"
	"time"

	"tidemark/history/history"
)

// Rule names a kind of violation, and starts with the promises that it breaks.
type Rule string

const (
	UnexpectedError   Rule = "unexpected error"
	UnwrittenValue    Rule = "P1: a value that no write stored"
	RefusedVisible    Rule = "P1: a refused write is visible"
	LostWrite         Rule = "P1, P2, P6, P7: a strong or final read misses a write or a delete"
	Divergence        Rule = "P2: nodes did not converge"
	PartialBatch      Rule = "P2: a write is partly visible"
	PartialDefinition Rule = "P3: a table is visible without exactly one complete definition"
	DuplicateTable    Rule = "P3: two creates of one name took effect"
	StaleRead         Rule = "P5: a node went back behind a write that it acknowledged or returned"
	StaleRegionalRead Rule = "P10: a LOCAL_QUORUM read misses a write that its region acknowledged"
	VersionOrder      Rule = "P6, P9: a later write has a lower version"
	SecondVersion     Rule = "P6: one write has two versions"
)

// maxDelta is δ of P9 with the greatest clock uncertainty at which replicas accept a version.
const maxDelta = int64(1200 * time.Millisecond)

// maxClockLag is the greatest δ between two clients.
const maxClockLag = int64(8 * time.Second)

// Violation names the operations that contradict each other.
type Violation struct {
	Rule       Rule                 `json:"rule"`
	Cell       string               `json:"cell,omitempty"`
	Operations []*history.Operation `json:"operations"`
}

type checker struct {
	writes map[int64]*history.Operation
	// writeTimes holds the WRITETIME of each write that a read returned.
	writeTimes map[*history.Operation]int64
	// readTimes holds the end of the first read that returned each write.
	readTimes map[*history.Operation]int64
	// wallClockFaultTime is the start of the first fault that changed a node's wall clock.
	wallClockFaultTime int64
	violations         []Violation
}

func (c *checker) reportViolation(rule Rule, cell string, operations ...*history.Operation) {
	c.violations = append(c.violations, Violation{rule, cell, operations})
}

// getSettledTime returns the time after which a write that starts wins over write.
func (c *checker) getSettledTime(write *history.Operation) int64 {
	return c.getSettledTimeFrom(write, math.MinInt64)
}

// getSettledTimeFrom is getSettledTime for a later write whose timestamp passes the open attempts only at passTime.
func (c *checker) getSettledTimeFrom(write *history.Operation, passTime int64) int64 {
	times := []int64{math.MaxInt64}
	if len(write.Attempts) > 0 {
		if lastTime := write.Attempts[len(write.Attempts)-1].StampTime + maxDelta; lastTime > passTime {
			passTime = lastTime
		}
		times = append(times, passTime)
	}
	if !write.IsResent() {
		times = append(times, write.GetAcknowledgementTime())
		if readTime, wasRead := c.readTimes[write]; wasRead && !write.IsTable {
			times = append(times, readTime)
		}
	}
	for _, candidate := range times {
		if candidate < times[0] {
			times[0] = candidate
		}
	}
	return times[0]
}

// mayBeBackdated reports whether write had a timestamp that a wrong clock of its client or of the time servers can make
// look old. P6 then orders it only against conflicting writes.
func (c *checker) mayBeBackdated(write *history.Operation) bool {
	return write.HasFaultyClock || len(write.Attempts) > 0 && write.Attempts[0].End >= c.wallClockFaultTime
}

// getOpenStampTimes returns the timestamps of write that may first take effect after startTime.
func (c *checker) getOpenStampTimes(write *history.Operation, startTime int64) map[int64]bool {
	isOpenByStampTime := map[int64]bool{}
	for _, attempt := range write.Attempts {
		if attempt.Outcome != history.Refused {
			isOpenByStampTime[attempt.StampTime] = true
		}
	}
	if readTime, wasRead := c.readTimes[write]; wasRead && readTime < startTime && len(isOpenByStampTime) == 1 {
		return nil
	}
	for _, attempt := range write.Attempts {
		if attempt.Outcome == history.Succeeded && attempt.End < startTime {
			delete(isOpenByStampTime, attempt.StampTime)
		}
	}
	return isOpenByStampTime
}

// isOlder reports whether second certainly wins over first.
func (c *checker) isOlder(first, second *history.Operation) bool {
	firstTime := c.writeTimes[first]
	passTime := int64(math.MinInt64)
	// K295: against an attempt that is still on its way, δ is the difference of the two clients' clocks.
	if second.ClockLag > maxDelta && second.ClockLag <= maxClockLag {
		for stampTime := range c.getOpenStampTimes(first, second.Start) {
			if stampTime+second.ClockLag > passTime {
				passTime = stampTime + second.ClockLag
			}
		}
	}
	return c.getSettledTimeFrom(first, passTime) < second.Start || firstTime != 0 && firstTime < c.writeTimes[second]
}

func setsCell(write *history.Operation, cell string) bool {
	for _, name := range write.Sets {
		if name == cell {
			return true
		}
	}
	return false
}

// checkSources checks that each value of read has a write that can have stored it, and returns whether all have.
func (c *checker) checkSources(read *history.Operation) bool {
	for name, cell := range read.Cells {
		write := c.writes[cell.WriteID]
		if write == nil || write.Object != read.Object || !setsCell(write, name) || write.Start > read.End {
			c.reportViolation(UnwrittenValue, name, read)
			return false
		}
		if write.Outcome == history.Refused {
			c.reportViolation(RefusedVisible, name, read, write)
			return false
		}
		if readTime, wasRead := c.readTimes[write]; !wasRead || read.End < readTime {
			c.readTimes[write] = read.End
		}
		if write.IsResent() {
			continue
		}
		if knownTime := c.writeTimes[write]; knownTime == 0 {
			c.writeTimes[write] = cell.WriteTime
		} else if knownTime != cell.WriteTime {
			c.reportViolation(SecondVersion, name, read, write)
		}
	}
	return true
}

// checkVersionOrder compares the WRITETIME of each write with those of all writes that were settled before it started.
func (c *checker) checkVersionOrder(operations []*history.Operation) {
	var timedWrites []*history.Operation
	for _, operation := range operations {
		if c.writeTimes[operation] != 0 {
			timedWrites = append(timedWrites, operation)
		}
	}
	var newest *history.Operation
	for _, event := range sortEvents(timedWrites, c.getSettledTime) {
		write := event.operation
		if !event.isEnd && !c.mayBeBackdated(write) && c.writeTimes[write] < c.writeTimes[newest] {
			c.reportViolation(VersionOrder, "", write, newest)
		}
		if event.isEnd && c.writeTimes[write] > c.writeTimes[newest] {
			newest = write
		}
	}
}

func (c *checker) checkConvergence(operations []*history.Operation) {
	firstReads := map[string]*history.Operation{}
	for _, read := range operations {
		if !read.IsFinal {
			continue
		}
		scope := strings.Join(read.Scope, ",")
		if first := firstReads[scope]; first == nil {
			firstReads[scope] = read
		} else if len(first.Cells)+len(read.Cells) > 0 && !reflect.DeepEqual(first.Cells, read.Cells) {
			c.reportViolation(Divergence, "", read, first)
		}
	}
}

// CheckHistory returns all violations, ordered by the start of their first operation.
func CheckHistory(operations []*history.Operation) []Violation {
	c := &checker{writes: map[int64]*history.Operation{},
		writeTimes: map[*history.Operation]int64{}, readTimes: map[*history.Operation]int64{},
		wallClockFaultTime: math.MaxInt64}
	for _, operation := range operations {
		if operation.Kind == history.NoteKind && strings.Contains(operation.Message, "clock") && operation.Start < c.wallClockFaultTime {
			c.wallClockFaultTime = operation.Start
		}
		if operation.IsWrite() {
			c.writes[operation.ID] = operation
		}
	}
	objects := map[string][]*history.Operation{}
	for _, operation := range operations {
		if operation.Outcome == history.Unexpected {
			c.reportViolation(UnexpectedError, "", operation)
		}
		if operation.IsWrite() && operation.Outcome != history.Refused ||
			operation.Outcome == history.Succeeded && c.checkSources(operation) {
			objects[operation.Object] = append(objects[operation.Object], operation)
		}
	}
	c.checkVersionOrder(operations)
	for _, objectOperations := range objects {
		c.checkVisibility(objectOperations)
		c.checkConvergence(objectOperations)
		c.checkDefinitions(objectOperations)
	}
	sort.SliceStable(c.violations, func(i, j int) bool {
		return c.violations[i].Operations[0].Start < c.violations[j].Operations[0].Start
	})
	return c.violations
}

// CountOperations returns the number of operations of each kind, consistency level and outcome.
func CountOperations(operations []*history.Operation) map[string]int {
	counts := map[string]int{}
	for _, operation := range operations {
		kind := operation.Kind
		if operation.IsFinal {
			kind = "final_" + kind
		} else if operation.IsStrong {
			kind = "quorum_" + kind
		} else if operation.IsRegional {
			kind = "local_quorum_" + kind
		}
		if kind != history.NoteKind {
			counts[fmt.Sprint(kind, " ", operation.Outcome)]++
		}
	}
	return counts
}

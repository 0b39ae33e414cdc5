package recorder

import (
	"context"
	"fmt"
	"log"
	"math/rand"
	"net"
	"sync/atomic"
	"time"

	"github.com/gocql/gocql"

	"tidemark/history/history"
	"tidemark/history/relay"
)

// Two applications write through a relay that delays their requests. The driver of one times out, resends and speculates.
// The clock of the other steps.
const (
	speculationDelay = 150 * time.Millisecond
	callTimeout      = 2 * time.Second
	maxAttemptCount  = 3
	maxHoldTime      = 4 * time.Second
	// All writes of a clock with a larger error are refused, so it is soon corrected.
	maxAcceptedClockError = 7 * time.Second
)

type relayDialer struct{}

func (relayDialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	return (&net.Dialer{}).DialContext(ctx, network, relay.GetRelayHost(address))
}

func newRelayedNode(host string, port int) *node {
	relayed := newNode(host, port)
	relayed.config.Dialer, relayed.config.NumConns = relayDialer{}, 1
	return relayed
}

func (r *Recorder) startDrivers(target *node) {
	if r.relays[target.host] == nil {
		started, err := relay.StartRelay(target.host, r.port, func([]byte) {})
		if err != nil {
			log.Fatal(err)
		}
		r.relays[target.host] = started
	}
	network := r.relays[target.host]
	r.startWorkers(target, 1, 500*time.Millisecond, func(target *node) {
		time.Sleep(2 * time.Second)
		holdTime := time.Duration(rand.Int63n(int64(maxHoldTime)))
		r.WriteNote(fmt.Sprint("holding the drivers' requests to ", target.host, " for ", holdTime))
		network.SetHeld(true)
		time.Sleep(holdTime)
		network.SetHeld(false)
	})
	r.startWorkers(target, 4, 40*time.Millisecond, r.writeWithResends)
	var clockError atomic.Int64
	r.startWorkers(target, 2, 40*time.Millisecond, func(target *node) {
		if rand.Intn(100) == 0 {
			maxStep := []time.Duration{-200 * time.Millisecond, -5 * time.Second, -time.Hour, 200 * time.Millisecond, 5 * time.Second, time.Hour}[rand.Intn(6)]
			clockError.Add(int64(rand.Float64() * float64(maxStep)))
		} else if distance := time.Duration(clockError.Load()).Abs(); distance > maxAcceptedClockError && rand.Intn(20) == 0 {
			clockError.Store(0)
		}
		var requestError time.Duration
		if rand.Intn(100) == 0 {
			requestError = []time.Duration{-1000 * time.Hour, 1000 * time.Hour}[rand.Intn(2)]
		}
		builder := r.buildWrite(r.choosePartition())
		builder.operation.HasFaultyClock = true
		r.recordRequest(target.faultyClockClient, request{builder.operation, func(session *gocql.Session) error {
			errorNanos := clockError.Load()
			if errorNanos < 0 {
				builder.operation.ClockLag = -errorNanos
			}
			return builder.executeWrite(session, time.Now().Add(time.Duration(errorNanos)+requestError).UnixMicro())
		}})
	})
}

// sendAttempt sends the write of builder once, with the timestamp of attempt.StampTime.
func (r *Recorder) sendAttempt(target *node, builder *writeBuilder, attempt *history.Attempt) {
	timestamp := r.startTime.Add(time.Duration(attempt.StampTime)).UnixMicro()
	sent := history.Operation{Outcome: history.Refused}
	r.sendRequest(target.resendingClient, request{&sent, func(session *gocql.Session) error {
		return builder.executeWrite(session, timestamp)
	}})
	attempt.Node, attempt.Region, attempt.Start, attempt.End = target.host, sent.Region, sent.Start, sent.End
	attempt.Outcome, attempt.Message = sent.Outcome, sent.Message
}

// writeWithResends makes one call. Its driver keeps the timestamp like Python's, or stamps each attempt like Java's.
func (r *Recorder) writeWithResends(target *node) {
	builder, keepsTimestamp := r.buildWrite(r.choosePartition()), rand.Intn(2) == 0
	call := builder.operation
	call.Start, call.Outcome = r.getTime(), history.Unknown
	finished, openCount := make(chan *history.Attempt, maxAttemptCount), 0
	timeout := time.After(callTimeout)
	for isOpen := true; isOpen; {
		if len(call.Attempts) < maxAttemptCount {
			attempt := &history.Attempt{StampTime: r.getTime()}
			if keepsTimestamp {
				attempt.StampTime = call.Start
			}
			call.Attempts, openCount = append(call.Attempts, attempt), openCount+1
			go func(target *node) {
				r.sendAttempt(target, builder, attempt)
				finished <- attempt
			}(target)
			nodes := r.listNodes()
			target = nodes[rand.Intn(len(nodes))]
		}
		select {
		case attempt := <-finished:
			if openCount--; attempt.Outcome == history.Succeeded || attempt.Outcome == history.Unexpected {
				call.Node, call.Region, call.Outcome, isOpen = attempt.Node, attempt.Region, attempt.Outcome, false
			}
		case <-time.After(speculationDelay):
		case <-timeout:
			isOpen = false
		}
	}
	call.End = r.getTime()
	r.workers.Add(1)
	go func() {
		defer r.workers.Done()
		for ; openCount > 0; openCount-- {
			<-finished
		}
		r.appendOperation(call)
	}()
}

package workload

import (
	"math/rand"
	"testing"
)

func newHistory() *history { return &history{keys: make([]keyHistory, 1)} }

func completeWrite(h *history, group, nodeIndex int) writeRef {
	write, oldestConcurrentID := h.beginWrite(0, 1)
	h.acknowledgeWrite(write, oldestConcurrentID, group, group+1, nodeIndex)
	return write
}

func expectVisibility(t *testing.T, h *history, write writeRef, readerNode int, isAllowed bool) {
	t.Helper()
	snapshot := h.getKey(0)
	if err := h.checkVisibleWrite(write, snapshot.getOldestVisibleID(0, readerNode)); (err == nil) != isAllowed {
		t.Errorf("write %d through node %d: isAllowed=%v, got %v", write.id, readerNode, isAllowed, err)
	}
}

func TestOverwrittenValueIsRejectedByStrongReadsAndOnTheWritersNode(t *testing.T) {
	h := newHistory()
	first, second := completeWrite(h, 0, 1), completeWrite(h, 0, 2)
	completeWrite(h, 1, 2)
	expectVisibility(t, h, first, anyNode, false)
	expectVisibility(t, h, first, 2, false)
	expectVisibility(t, h, first, 3, true)
	expectVisibility(t, h, second, anyNode, true)
}

func TestEitherOfTwoConcurrentWritesMayWin(t *testing.T) {
	h := newHistory()
	first, oldestConcurrentID := h.beginWrite(0, 1)
	second := completeWrite(h, 0, 0)
	h.acknowledgeWrite(first, oldestConcurrentID, 0, 1, 0)
	expectVisibility(t, h, first, anyNode, true)
	expectVisibility(t, h, second, anyNode, true)
}

func TestTimedOutWriteMayAppearButRefusedAndUnsentWritesMayNot(t *testing.T) {
	h := newHistory()
	timedOut, _ := h.beginWrite(0, 1)
	h.failWrite(timedOut, 1, false)
	completeWrite(h, 0, 0)
	refused, _ := h.beginWrite(0, 1)
	h.failWrite(refused, 1, true)
	expectVisibility(t, h, timedOut, anyNode, true)
	expectVisibility(t, h, refused, anyNode, false)
	expectVisibility(t, h, writeRef{0, refused.id + 1}, anyNode, false)
}

func TestValueOfAnotherKeyOrColumnIsRejected(t *testing.T) {
	values := newValueGenerator(1)
	value := values.appendValue(nil, 7, 3, 0xabc, 33)
	if id, ok := values.parseValue(value, 7, 3, 33); !ok || id != 0xabc {
		t.Errorf("parseValue(%q) = %x, %v", value, id, ok)
	}
	for _, other := range [][2]int{{8, 3}, {7, 4}} {
		if _, ok := values.parseValue(value, other[0], other[1], 33); ok {
			t.Errorf("accepted %q for key %d, column %d", value, other[0], other[1])
		}
	}
}

func TestZipfSamplerMatchesTheDistributionsHead(t *testing.T) {
	sample, random := newZipfSampler(1000), rand.New(rand.NewSource(1))
	counts := make([]int, 1000)
	for draw := 0; draw < 100_000; draw++ {
		counts[sample(random)]++
	}
	// The sum of rank^-0.99 over 1,000 ranks is 7.729, so the first has a share of 12.9%.
	if counts[0] < 12_500 || counts[0] > 13_400 || counts[1] < 6_200 || counts[1] > 6_800 {
		t.Errorf("the first two ranks were drawn %d and %d times", counts[0], counts[1])
	}
}

// Package stats records latencies and the resource use of processes.
package stats

import (
	"encoding/json"
	"math"
	"math/bits"
	"strconv"
	"time"
)

const (
	// Each power of two has 256 buckets, so a reported latency is at most 0.4% too high.
	bucketBits  = 8
	bucketCount = 1 << bucketBits
	rangeCount  = 32
)

// Histogram counts latencies in microseconds. A failure ranks above every latency.
type Histogram struct {
	ranges       [rangeCount]*[bucketCount]uint32
	SuccessCount int64
	FailureCount int64
	// FailureExample is the message of one failure.
	FailureExample string
}

func (h *Histogram) getRange(index int) *[bucketCount]uint32 {
	if h.ranges[index] == nil {
		h.ranges[index] = new([bucketCount]uint32)
	}
	return h.ranges[index]
}

// RecordLatency counts one success.
func (h *Histogram) RecordLatency(latency time.Duration) {
	micros := uint64(latency.Microseconds())
	// Ranges 0 and 1 have a resolution of one microsecond, and each later one doubles it.
	rangeIndex := bits.Len64(micros >> bucketBits)
	if rangeIndex > 0 {
		micros >>= rangeIndex - 1
	}
	h.getRange(rangeIndex)[micros%bucketCount]++
	h.SuccessCount++
}

// AddHistogram adds the counts of other.
func (h *Histogram) AddHistogram(other *Histogram) {
	for rangeIndex, counts := range other.ranges {
		if counts == nil {
			continue
		}
		sums := h.getRange(rangeIndex)
		for bucket, count := range counts {
			sums[bucket] += count
		}
	}
	h.SuccessCount += other.SuccessCount
	h.FailureCount += other.FailureCount
	if h.FailureExample == "" {
		h.FailureExample = other.FailureExample
	}
}

// RecordFailure counts one failure.
func (h *Histogram) RecordFailure(err error) {
	if h.FailureCount++; h.FailureExample == "" {
		h.FailureExample = err.Error()
	}
}

func getUpperBoundMicros(rangeIndex, bucket int) int64 {
	if rangeIndex == 0 {
		return int64(bucket + 1)
	}
	return int64(bucketCount+bucket+1) << (rangeIndex - 1)
}

// MarshalJSON implements json.Marshaler. Each bucket that is not empty is a pair of its upper bound and its count.
func (h *Histogram) MarshalJSON() ([]byte, error) {
	buckets := [][2]int64{}
	for rangeIndex, counts := range h.ranges {
		for bucket := 0; counts != nil && bucket < bucketCount; bucket++ {
			if counts[bucket] > 0 {
				buckets = append(buckets, [2]int64{getUpperBoundMicros(rangeIndex, bucket), int64(counts[bucket])})
			}
		}
	}
	return json.Marshal(map[string]any{
		"failure_count": h.FailureCount, "failure_example": h.FailureExample, "counts_by_micros": buckets})
}

// Milliseconds is a latency. Infinity stands for a failed request and is null in JSON.
type Milliseconds float64

// MarshalJSON implements json.Marshaler.
func (m Milliseconds) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(m), 1) {
		return []byte("null"), nil
	}
	return strconv.AppendFloat(nil, float64(m), 'f', 3, 64), nil
}

// ComputeQuantile returns the upper bound of the bucket that holds the quantile, or zero for an empty histogram.
func (h *Histogram) ComputeQuantile(quantile float64) Milliseconds {
	rank := int64(math.Ceil(quantile * float64(h.SuccessCount+h.FailureCount)))
	if rank == 0 {
		return 0
	}
	for rangeIndex, counts := range h.ranges {
		for bucket := 0; counts != nil && bucket < bucketCount; bucket++ {
			if rank -= int64(counts[bucket]); rank <= 0 {
				return Milliseconds(getUpperBoundMicros(rangeIndex, bucket)) / 1000
			}
		}
	}
	return Milliseconds(math.Inf(1))
}

// Summary is the JSON form of a histogram. Count excludes failures.
type Summary struct {
	Count        int64        `json:"count"`
	FailureCount int64        `json:"failure_count"`
	P50          Milliseconds `json:"p50_ms"`
	P90          Milliseconds `json:"p90_ms"`
	P99          Milliseconds `json:"p99_ms"`
	P999         Milliseconds `json:"p999_ms"`
	Max          Milliseconds `json:"max_ms"`
}

// ComputeSummary returns the counts and the usual quantiles.
func (h *Histogram) ComputeSummary() Summary {
	return Summary{h.SuccessCount, h.FailureCount, h.ComputeQuantile(0.5), h.ComputeQuantile(0.9),
		h.ComputeQuantile(0.99), h.ComputeQuantile(0.999), h.ComputeQuantile(1)}
}

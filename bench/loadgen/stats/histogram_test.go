package stats

import (
	"math"
	"testing"
	"time"
)

func TestQuantileIsAnUpperBoundWithinTheResolution(t *testing.T) {
	for micros := 1; micros < 100_000_000; micros += micros/7 + 1 {
		var histogram Histogram
		histogram.RecordLatency(time.Duration(micros) * time.Microsecond)
		reported := float64(histogram.ComputeQuantile(0.5)) * 1000
		if reported < float64(micros) || reported > float64(micros)*1.004+1.001 {
			t.Errorf("%d microseconds were reported as %f", micros, reported)
		}
	}
}

func TestFailureRanksAboveEveryLatency(t *testing.T) {
	histogram := Histogram{FailureCount: 2}
	for count := 0; count < 98; count++ {
		histogram.RecordLatency(time.Hour)
	}
	summary := histogram.ComputeSummary()
	if math.IsInf(float64(summary.P90), 1) || !math.IsInf(float64(summary.P99), 1) {
		t.Errorf("p90=%v p99=%v with 2%% failures", summary.P90, summary.P99)
	}
}

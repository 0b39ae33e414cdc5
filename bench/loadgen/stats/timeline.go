package stats

// Latencies holds the histograms of one interval.
type Latencies struct {
	Writes, Reads Histogram
}

// AddLatencies adds the counts of other.
func (l *Latencies) AddLatencies(other *Latencies) {
	l.Writes.AddHistogram(&other.Writes)
	l.Reads.AddHistogram(&other.Reads)
}

// LatencySummary is the JSON form of Latencies.
type LatencySummary struct {
	Writes Summary `json:"writes"`
	Reads  Summary `json:"reads"`
}

// ComputeSummary summarizes both histograms.
func (l *Latencies) ComputeSummary() LatencySummary {
	return LatencySummary{l.Writes.ComputeSummary(), l.Reads.ComputeSummary()}
}

// Timeline holds the latencies of requests by the second in which they were due.
type Timeline []*Latencies

// GetSecond extends the timeline if necessary.
func (t *Timeline) GetSecond(second int) *Latencies {
	for len(*t) <= second {
		*t = append(*t, new(Latencies))
	}
	return (*t)[second]
}

// AddTimeline adds the counts of other, second by second.
func (t *Timeline) AddTimeline(other Timeline) {
	for second, latencies := range other {
		t.GetSecond(second).AddLatencies(latencies)
	}
}

// TimelineSummary is the JSON form of a Timeline.
type TimelineSummary struct {
	LatencySummary
	WorstSecondWriteP99 Milliseconds     `json:"worst_second_write_p99_ms"`
	Seconds             []LatencySummary `json:"seconds"`
}

// ComputeSummary summarizes the whole timeline and each second.
func (t Timeline) ComputeSummary() TimelineSummary {
	var summary TimelineSummary
	var total Latencies
	for _, latencies := range t {
		total.AddLatencies(latencies)
		second := latencies.ComputeSummary()
		summary.Seconds = append(summary.Seconds, second)
		if second.Writes.P99 > summary.WorstSecondWriteP99 {
			summary.WorstSecondWriteP99 = second.Writes.P99
		}
	}
	summary.LatencySummary = total.ComputeSummary()
	return summary
}

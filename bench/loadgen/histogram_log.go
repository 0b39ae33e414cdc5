package main

import (
	"compress/gzip"
	"encoding/json"
	"os"
	"time"

	"tidemark/loadgen/driver"
	"tidemark/loadgen/stats"
)

// secondRecord is one line of the file that -histograms names. bench/cluster_report.py merges those of several clients.
type secondRecord struct {
	Workload   string           `json:"workload"`
	Region     string           `json:"region"`
	UnixSecond int64            `json:"unix_second"`
	Writes     *stats.Histogram `json:"writes"`
	Reads      *stats.Histogram `json:"reads"`
}

// appendHistograms adds the seconds of one phase, which began at the whole second start, to the file at path.
func appendHistograms(path, workloadName string, start time.Time, result *driver.Result) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer file.Close()
	compressor := gzip.NewWriter(file)
	encoder := json.NewEncoder(compressor)
	for region, timeline := range result.Timelines {
		for index, second := range timeline {
			record := secondRecord{workloadName, region, start.Unix() + int64(index), &second.Writes, &second.Reads}
			if err := encoder.Encode(record); err != nil {
				return err
			}
		}
	}
	return compressor.Close()
}

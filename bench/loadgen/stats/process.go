package stats

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"strings"
)

// Linux reports CPU time in these units on every architecture that Debian supports.
const clockTicksPerSecond = 100

// Usage is what a set of processes has consumed, in all of their threads.
type Usage struct {
	CPUSeconds       float64 `json:"cpu_seconds"`
	DiskWrittenBytes int64   `json:"disk_written_bytes"`
	// PeakResidentBytes is the maximum over the processes, since each started.
	PeakResidentBytes int64 `json:"peak_resident_bytes"`
}

// readField returns the number that follows name in a file of "name: number" lines, or zero.
func readField(pid int, fileName, name string) int64 {
	contents, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, fileName))
	_, rest, _ := strings.Cut(string(contents), "\n"+name+":")
	var value int64
	fmt.Sscan(rest, &value)
	return value
}

// ReadUsage reads /proc. It fails if a process does not exist.
func ReadUsage(pids []int) (Usage, error) {
	// Indexes of the fields that follow the command name; see proc(5).
	const userTimeIndex, systemTimeIndex = 11, 12
	var usage Usage
	for _, pid := range pids {
		stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
		if err != nil {
			return Usage{}, err
		}
		fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
		for _, field := range fields[userTimeIndex : systemTimeIndex+1] {
			ticks, err := strconv.ParseFloat(string(field), 64)
			if err != nil {
				return Usage{}, err
			}
			usage.CPUSeconds += ticks / clockTicksPerSecond
		}
		usage.DiskWrittenBytes += readField(pid, "io", "write_bytes")
		if residentBytes := readField(pid, "status", "VmHWM") << 10; residentBytes > usage.PeakResidentBytes {
			usage.PeakResidentBytes = residentBytes
		}
	}
	return usage, nil
}

// SubtractUsage returns what was consumed since earlier was read.
func (u Usage) SubtractUsage(earlier Usage) Usage {
	return Usage{u.CPUSeconds - earlier.CPUSeconds, u.DiskWrittenBytes - earlier.DiskWrittenBytes, u.PeakResidentBytes}
}

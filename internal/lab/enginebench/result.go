package enginebench

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// Result is a run's figures. Times in µs, allocations and bytes are for each task that was measured.
type Result struct {
	// Word is the application's for a task.
	Word     string `json:"-"`
	Measured int    `json:"measured"`
	// InFlight is the mean. Stored is at the end, and Expired counts those of the measured time.
	InFlight int            `json:"in_flight"`
	Stored   int            `json:"stored"`
	Expired  int            `json:"expired"`
	Outcomes map[string]int `json:"outcomes"`
	// OldRecords counts the resends and reads of those. HistoryLength is the mean of the histories that were read.
	OldRecords    int     `json:"old_records"`
	HistoryLength float64 `json:"history_length"`

	// LoopUS is the processor time of the loop's thread, with the garbage that it had to help collect.
	// It includes ReadsUS and CheckpointsUS.
	LoopUS        float64 `json:"loop_us"`
	ReadsUS       float64 `json:"reads_us"`
	CheckpointsUS float64 `json:"checkpoints_us"`
	// OffUS is that of the rest: writing and compacting the store, collecting garbage and reading for clients.
	OffUS float64 `json:"off_us"`
	// StalledUS is how long the loop had work and did not run. It waited for the disk, or for a processor.
	StalledUS           float64 `json:"stalled_us"`
	LongestEntryMS      float64 `json:"longest_entry_ms"`
	LongestReadsMS      float64 `json:"longest_reads_ms"`
	LongestCheckpointMS float64 `json:"longest_checkpoint_ms"`

	Allocations    float64 `json:"allocations"`
	AllocatedBytes float64 `json:"allocated_bytes"`
	// WrittenBytes leaves out the log, which would take LogBytes.
	WrittenBytes float64 `json:"written_bytes"`
	LogBytes     float64 `json:"log_bytes"`
	// PeakMiB is resident memory. A replica also holds its log and its connections.
	PeakMiB float64 `json:"peak_mib"`
	DiskMiB float64 `json:"disk_mib"`
	// RestartS is from the start of a process until it can apply an entry.
	RestartS float64 `json:"restart_s"`

	// Checked counts the tasks that were held against the serial run. Hash is of their calls, and then of
	// their records. Two engines that decide alike give the same one, from the same options and folder.
	Checked int    `json:"checked"`
	Hash    string `json:"hash"`
}

func (r *Result) take(before, after mark, t tally) {
	each := func(total uint64) float64 { return float64(total) / float64(t.ended) }
	us := func(d time.Duration) float64 { return d.Seconds() * 1e6 / float64(t.ended) }
	ms := func(d time.Duration) float64 { return d.Seconds() * 1e3 }

	r.Measured, r.InFlight, r.Stored = t.ended, t.inFlight/t.entries, int(after.Filed-after.Expired)
	r.Expired, r.Outcomes = int(after.Expired-before.Expired), map[string]int{}
	for outcome, tasks := range t.outcomes {
		r.Outcomes[strings.TrimSpace(outcome.Result+" "+outcome.Reason)] = tasks
	}
	r.OldRecords, r.HistoryLength = t.old, float64(t.historyEntries)/float64(max(t.histories, 1))

	s := after.Spent
	loop := s.Entries.CPU + s.Reads.CPU + s.Checkpoints.CPU
	r.LoopUS, r.ReadsUS, r.CheckpointsUS = us(loop), us(s.Reads.CPU), us(s.Checkpoints.CPU)
	r.OffUS = us(after.OtherThreads - before.OtherThreads + s.Views.CPU)
	r.StalledUS = us(max(0, s.Entries.Wall+s.Reads.Wall+s.Checkpoints.Wall-loop))
	r.LongestEntryMS, r.LongestReadsMS, r.LongestCheckpointMS = ms(s.Entries.Longest), ms(s.Reads.Longest), ms(s.Checkpoints.Longest)

	r.Allocations, r.AllocatedBytes = each(after.Allocations-before.Allocations), each(after.AllocatedBytes-before.AllocatedBytes)
	r.WrittenBytes, r.LogBytes = each(after.WrittenBytes-before.WrittenBytes), each(uint64(t.logBytes))
	r.PeakMiB = float64(after.PeakBytes) / (1 << 20)
}

func (r *Result) String() string {
	var text strings.Builder
	line := func(label, format string, args ...any) {
		fmt.Fprintf(&text, "%-14s"+format+"\n", append([]any{label}, args...)...)
	}
	var outcomes []string
	for _, outcome := range slices.Sorted(maps.Keys(r.Outcomes)) {
		outcomes = append(outcomes, fmt.Sprintf("%.1f%% %s", 100*float64(r.Outcomes[outcome])/float64(r.Measured), outcome))
	}
	line("measured", "%d %ss, with %d in flight and %d stored, while %d expired", r.Measured, r.Word, r.InFlight, r.Stored, r.Expired)
	line("outcomes", "%s", strings.Join(outcomes, ", "))
	line("reads", "%d old records; histories of %.1f entries", r.OldRecords, r.HistoryLength)
	line("on the loop", "%.2f µs each, of which %.2f for reads and %.2f for checkpoints", r.LoopUS, r.ReadsUS, r.CheckpointsUS)
	line("off the loop", "%.2f µs each", r.OffUS)
	line("stalled", "%.2f µs each; longest entry %.0f ms, reads %.0f ms, checkpoint %.0f ms", r.StalledUS, r.LongestEntryMS, r.LongestReadsMS, r.LongestCheckpointMS)
	line("allocations", "%.1f each, of %.0f bytes in all", r.Allocations, r.AllocatedBytes)
	line("written", "%.0f bytes each, beside %.0f of log", r.WrittenBytes, r.LogBytes)
	line("size", "%.0f MiB of memory at the peak, %.0f MiB of disk", r.PeakMiB, r.DiskMiB)
	line("restart", "%.2f s", r.RestartS)
	line("checked", "%d %ss, hash %s", r.Checked, r.Word, r.Hash)
	return text.String()
}

// Package history has the tuples in which workers record their tries. docs/reference/workers.md describes them.
package history

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// head matches the fields of a record that come before its job's.
var head = []any{
	"shardline-history", tuple.String, tuple.Int, tuple.String, tuple.Float, tuple.Float, tuple.Float, tuple.Int, tuple.Int, tuple.String, tuple.String,
}

// WallField is the field of a record that has its length.
const WallField = 5

// Try is one run of a job.
type Try struct {
	Job []any
	// Ending is finished, failed, parked, released or lost.
	Ending string
	// Number is one more than the job's earlier failures.
	Number int
	Host   string
	// Tag is the worker's, and Allocation is its Slurm job or pod, such as "slurm/4711". Either may be empty.
	Tag, Allocation string
	Started         time.Time
	Wall            time.Duration
	// Batch is how many jobs ran together. They all have the times, memory and output of the whole.
	Batch int
	// Error is why the job did not finish.
	Error string
	Usage
}

// Usage is known only of a job that ran in a process of its own.
type Usage struct {
	// CPU is the processor time, and PeakBytes the most resident memory. Both are 0 if they are unknown.
	CPU       time.Duration
	PeakBytes int64
	// Output is the error output, or its start and its end.
	Output string
}

// Abridge cuts the middle out of a log that has over so many bytes, in place. Its start often names the input and the first error.
func Abridge(log []byte, most int) []byte {
	const mark = "\n[...]\n"
	if len(log) <= most {
		return log
	}
	head := most / 4
	return slices.Replace(log, head, len(log)-(most-head-len(mark)), []byte(mark)...)
}

// Pattern returns the pattern for the records of these jobs.
func Pattern(jobs []any) ([]any, error) {
	if most := limits.Fields - len(head); len(jobs) == 0 || len(jobs) > most {
		return nil, errcode.New(errcode.Invalid, "only jobs of 1 to %d fields can have a history", most)
	}
	return slices.Concat(head, jobs), nil
}

// keptOfLongField is how much of each string or bytes is recorded of a job that leaves no room for the rest.
const keptOfLongField = limits.TupleBytes / limits.Fields

// Encode returns the record of a try whose job has passed [Pattern].
func (t *Try) Encode() []byte {
	record := append([]any{
		head[0], t.Ending, t.Number, t.worker(), float64(t.Started.UnixMicro()) / 1e6, t.Wall.Seconds(), t.CPU.Seconds(), t.PeakBytes, t.Batch,
		t.Error, strings.ToValidUTF8(t.Output, ""),
	}, t.Job...)
	encoded, err := tuple.Append(nil, record...)
	if err == nil {
		return encoded
	}
	for i, value := range record {
		switch value := value.(type) {
		case string:
			record[i] = strings.ToValidUTF8(value[:min(len(value), keptOfLongField)], "")
		case []byte:
			record[i] = value[:min(len(value), keptOfLongField)]
		}
	}
	encoded, _ = tuple.Append(nil, record...) // now it fits
	return encoded
}

// A record's shape is fixed, so its host's field also has the tag and the allocation, each after its mark.
const tagMark, allocationMark = " tag=", " in="

func (t *Try) worker() string {
	text := t.Host
	if t.Tag != "" {
		text += tagMark + t.Tag
	}
	if t.Allocation != "" {
		text += allocationMark + t.Allocation
	}
	return strings.ToValidUTF8(text, "")
}

// Decode takes a match of [Pattern].
func Decode(record []any) Try {
	seconds := func(field int) time.Duration { return time.Duration(math.Round(record[field].(float64) * 1e9)) }
	worker, allocation, _ := strings.Cut(record[3].(string), allocationMark)
	host, tag, _ := strings.Cut(worker, tagMark)
	return Try{
		Job: record[len(head):], Ending: record[1].(string), Number: int(record[2].(int64)), Host: host, Tag: tag, Allocation: allocation,
		Started: time.Unix(0, 0).Add(seconds(4)).Round(time.Microsecond), Wall: seconds(WallField), Batch: int(record[8].(int64)), Error: record[9].(string),
		Usage: Usage{CPU: seconds(6), PeakBytes: record[7].(int64), Output: record[10].(string)},
	}
}

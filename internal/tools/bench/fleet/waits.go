package fleet

import (
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/shardline/shardline/internal/tools/bench"
)

// wait is something that a machine waits for, as it sees that itself.
type wait int

const (
	// forConnection begins at the boot, and forFirstJob, for each slot, once the machine has connected.
	forConnection wait = iota
	forFirstJob
	// forNextJob is the time between two runs in one slot, and forFinish from a run's end until its results are confirmed.
	forNextJob
	forFinish
	kindsOfWait
)

var waitNames = [kindsOfWait]string{"connection", "first_job", "next_job", "finish"}

// waits has a histogram of microseconds for each kind.
type waits [kindsOfWait]*hdrhistogram.Histogram

func (w *waits) add(kind wait, length time.Duration) {
	if w[kind] == nil {
		w[kind] = hdrhistogram.New(1, time.Hour.Microseconds(), 2)
	}
	_ = w[kind].RecordValue(min(max(length, 0), time.Hour).Microseconds()) // in range
}

func (w *waits) report() (lines []bench.Report) {
	for kind, h := range w {
		if h != nil {
			ms := func(percent float64) float64 { return float64(h.ValueAtPercentile(percent)) / 1000 }
			lines = append(lines, bench.Report{"wait": waitNames[kind], "count": h.TotalCount(), "p50_ms": ms(50), "p90_ms": ms(90), "p99_ms": ms(99), "max_ms": ms(100)})
		}
	}
	return lines
}

package bench

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Report is a run's figures by name. A name ends with its unit.
type Report map[string]any

// Print writes one figure a line.
func (r Report) Print(w io.Writer) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for _, name := range slices.Sorted(maps.Keys(r)) {
		_, _ = fmt.Fprintf(table, "%s\t%v\n", name, r[name]) // Flush reports errors
	}
	return table.Flush()
}

func (r Report) setRate(name string, count int64, elapsed time.Duration) (perSecond float64) {
	perSecond = float64(count) / elapsed.Seconds()
	r[name+"_per_s"] = int64(math.Round(perSecond))
	return perSecond
}

func (r Report) setFloat(name string, x float64) { r[name] = math.Round(x*1000) / 1000 }

// setRatio leaves out a ratio that has no base.
func (r Report) setRatio(name string, x, base float64) {
	if base > 0 {
		r.setFloat(name, x/base)
	}
}

func (r Report) setMillis(name string, d time.Duration) { r.setFloat(name+"_ms", d.Seconds()*1000) }

// setLatency adds a request's percentiles, and lets its slowest count as a stall.
func (r Report) setLatency(name string, l *latency) {
	all := l.merged()
	for suffix, percent := range map[string]float64{"_p50": 50, "_p99": 99, "_p999": 99.9} {
		r.setMillis(name+suffix, time.Duration(all.ValueAtPercentile(percent))*time.Microsecond)
	}
	longest := l.longest()
	if stall, _ := r["max_stall_ms"].(float64); longest.Seconds()*1000 >= stall {
		r.setMillis("max_stall", longest)
	}
}

// timeline sums what the workers have counted in each second.
type timeline struct {
	mu     sync.Mutex
	counts []int64
}

func (t *timeline) add(counts []int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for second, count := range counts {
		if second == len(t.counts) {
			t.counts = append(t.counts, 0)
		}
		t.counts[second] += count
	}
}

// latency is a histogram in microseconds, exact to 1%. It is striped so that workers
// seldom meet at a lock, yet 60,000 of them need not have one each.
type latency [64]struct {
	sync.Mutex
	histogram *hdrhistogram.Histogram
	_         [48]byte // the rest of the cache line
}

func newHistogram() *hdrhistogram.Histogram { return hdrhistogram.New(1, time.Hour.Microseconds(), 2) }

func (l *latency) record(worker int, d time.Duration) {
	stripe := &l[worker%len(l)]
	stripe.Lock()
	defer stripe.Unlock()
	if stripe.histogram == nil {
		stripe.histogram = newHistogram()
	}
	_ = stripe.histogram.RecordValue(min(d, time.Hour).Microseconds()) // in range
}

// merged, percentile, longest and add are for when the workers have ended.
func (l *latency) merged() *hdrhistogram.Histogram {
	all := newHistogram()
	for i := range l {
		if l[i].histogram != nil {
			all.Merge(l[i].histogram)
		}
	}
	return all
}

func (l *latency) percentile(percent float64) time.Duration {
	return time.Duration(l.merged().ValueAtPercentile(percent)) * time.Microsecond
}

func (l *latency) longest() time.Duration { return time.Duration(l.merged().Max()) * time.Microsecond }

func (l *latency) add(other *hdrhistogram.Snapshot) {
	sum := hdrhistogram.Import(other)
	if l[0].histogram != nil {
		sum.Merge(l[0].histogram)
	}
	l[0].histogram = sum
}

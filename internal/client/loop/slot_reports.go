package loop

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/pace"
)

// A loop tells its node how its slots are used, for the dashboard and the metrics. It looks at them now and
// then, so that a job pays for no clock or lock. See journal/fleet-dashboard.md.

const (
	// A report covers samplesInReport looks at the slots, but the first comes sooner.
	sampleEvery, samplesInReport, samplesInFirstReport = time.Second, 10, 2
	// A loop stays silent for up to longestSilence while its figures change by less than this share of its slots.
	longestSilence, notableShare = time.Minute, 0.05
	// It also reports once its runs' mean age has changed by notableAge, since its death would lose that time.
	notableAge = 5 * time.Second
	// lastReportWait is how long a loop's end waits for its node.
	lastReportWait = 200 * time.Millisecond
)

// slotMeter follows the slots of a loop.
type slotMeter struct {
	samples atomic.Int64
	// since has for each slot one more than the samples before its job started, or 0 if it is idle.
	since []atomic.Int64
	// wasted is the time of the runs that have ended without a result since the last report.
	wasted atomic.Int64
}

func (m *slotMeter) begin(slot int)           { m.since[slot].Store(m.samples.Load() + 1) }
func (m *slotMeter) end(slot int)             { m.since[slot].Store(0) }
func (m *slotMeter) waste(took time.Duration) { m.wasted.Add(int64(took)) }

// sample returns how many slots are busy, and about how long their jobs have run in all.
func (m *slotMeter) sample() (busy int, running time.Duration) {
	now := m.samples.Add(1)
	for i := range m.since {
		if since := m.since[i].Load(); since > 0 {
			busy, running = busy+1, running+time.Duration(max(now-since, 0))*sampleEvery+sampleEvery/2
		}
	}
	return busy, running
}

// idleSlots returns the loop's share of its worker's.
func (l *loop) idleSlots(busy int) float64 {
	if l.portion == nil {
		return float64(l.Slots - busy)
	}
	for _, other := range l.portion.loops {
		if other != l {
			busy += int(other.running.Load())
		}
	}
	return float64(max(l.Slots-busy, 0)) / float64(len(l.portion.loops))
}

func (l *loop) startSlotReports() (stop func()) {
	reporting, cancel := context.WithCancel(l.ending)
	var reporter sync.WaitGroup
	reporter.Go(func() { l.reportSlots(reporting) })
	return func() { cancel(); reporter.Wait() }
}

// reportSlots makes its first report at once, so that other workers know where a retry can go.
func (l *loop) reportSlots(reporting context.Context) {
	report, busy, idle, samples := wire.SlotReport{Loop: rand.Uint32()}, 0, 0.0, 0
	send := func(patience context.Context, report wire.SlotReport, limit time.Duration) {
		ctx, cancel := context.WithTimeout(patience, limit)
		defer cancel()
		_, _ = l.space.callAtOnce(ctx, &wire.Request{Op: wire.OpPing, Pattern: l.jobs.Encoded, Body: wire.Append(nil, &report)}) // the next report makes up for a lost one
	}
	var toldBusy float64
	var toldRunning time.Duration
	toldAt, isFirst := clock(), true
	send(reporting, wire.SlotReport{Loop: report.Loop, IsFirst: true, Slots: l.idleSlots(0)}, samplesInReport*sampleEvery)
	for pace.Sleep(reporting, sampleEvery) {
		nowBusy, running := l.meter.sample()
		busy, idle, samples = busy+nowBusy, idle+l.idleSlots(nowBusy), samples+1
		// The node of a new connection has yet to hear of the loop.
		age := l.space.Session.ConnectionAge()
		hasMoved := age > 0 && age < clock()-toldAt
		if hasMoved || samples == samplesInReport || isFirst && samples == samplesInFirstReport {
			report.Busy, report.RunningMillis = float64(busy)/float64(samples), delayMillis(running)
			report.Slots = report.Busy + idle/float64(samples)
			change := math.Abs(report.Busy-toldBusy) + float64(l.meter.wasted.Load())/float64(samplesInReport*sampleEvery)
			hasChanged := change >= notableShare*float64(l.Slots) || (running-toldRunning).Abs() >= notableAge*time.Duration(l.Slots)
			if isFirst || hasMoved || hasChanged || clock()-toldAt >= longestSilence {
				report.WastedMillis = delayMillis(time.Duration(l.meter.wasted.Swap(0)))
				toldBusy, toldRunning, toldAt = report.Busy, running, clock()
				send(reporting, report, samplesInReport*sampleEvery)
			}
			isFirst, busy, idle, samples = false, 0, 0, 0
		}
	}
	wasted := time.Duration(l.meter.wasted.Load())
	send(l.ending, wire.SlotReport{Loop: report.Loop, IsLast: true, WastedMillis: delayMillis(wasted)}, lastReportWait)
}

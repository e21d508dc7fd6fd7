package meter

import (
	"math"

	"github.com/shardline/shardline/internal/protocol/bill"
)

// Nobody knows what one job needs on a healthy machine, but a loop can compare many of its own with those of the rest of
// its fleet. Lengths are about log-normal, so it compares their logarithms. It is slow once two windows of its jobs in a row
// are, since a single one may only be the first to meet longer jobs.

const (
	// A window ends at the first reading at which it has windowJobs.
	windowJobs = 16
	// It is slow if its jobs take slowFactor times the usual time, and that is slowErrors standard errors away.
	slowFactor, slowErrors = 2, 3
)

// window is some finished jobs.
type window struct {
	jobs, logs, squares float64
	// took is the part of their time that counts as useful.
	took micros
}

func (w *window) meanLog() float64 { return w.logs / w.jobs }

func (w *window) isSlowerThan(usual uint64) bool {
	if w.jobs == 0 || usual == 0 {
		return false
	}
	gap, variance := w.meanLog()-math.Log(float64(usual)), max(w.squares/w.jobs-w.meanLog()*w.meanLog(), 0)
	return gap >= max(math.Log(slowFactor), slowErrors*math.Sqrt(variance/w.jobs))
}

// takeExcess returns the time that the jobs took beyond the usual, once.
func (w *window) takeExcess(usual uint64) micros {
	excess := float64(w.took) * (1 - float64(usual)/math.Exp(w.meanLog()))
	w.took = 0
	return micros(excess)
}

// speedometer has the window that began at since, and the one before.
type speedometer struct {
	last, present window
	since         micros
}

func (s *speedometer) add(took micros) {
	w, log := &s.present, math.Log(float64(max(took, 1)))
	w.jobs, w.logs, w.squares, w.took = w.jobs+1, w.logs+log, w.squares+log*log, w.took+took
}

// read ends the window if it is full. It then returns the speed, and any useful time that has turned out to be slowness.
func (s *speedometer) read(now micros, usual uint64) (speed *bill.Speed, slow micros) {
	if s.present.jobs < windowJobs {
		return nil, 0
	}
	if s.last.isSlowerThan(usual) && s.present.isSlowerThan(usual) {
		slow = s.last.takeExcess(usual) + s.present.takeExcess(usual)
	}
	speed = &bill.Speed{JobMicros: uint64(math.Round(math.Exp(s.present.meanLog()))), SpanMillis: uint64(max(now-s.since, 0) / 1000)}
	*s = speedometer{last: s.present, since: now}
	return speed, slow
}

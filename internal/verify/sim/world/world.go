// Package world simulates machines, their disks and the network between them, on
// one goroutine and in virtual time. Everything that happens follows from a seed.
package world

import (
	"container/heap"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"time"
)

// World is a clock, a queue of events and some machines.
type World struct {
	// Rand is the only source of chance.
	Rand *rand.Rand
	Net  Network
	// Machines are in order of creation.
	Machines []*Machine

	now     time.Duration
	events  eventQueue
	serial  uint64
	trace   uint64
	log     io.Writer
	failure error
	stops   []func()
}

type event struct {
	at     time.Duration
	serial uint64
	run    func()
}

type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].serial < q[j].serial
}
func (q *eventQueue) Push(e any) { *q = append(*q, e.(event)) }
func (q *eventQueue) Pop() any {
	last := len(*q) - 1
	e := (*q)[last]
	(*q)[last], *q = event{}, (*q)[:last]
	return e
}

// New returns an empty world with a sound network. What happens is told to log,
// unless that is nil.
func New(seed uint64, log io.Writer) *World {
	w := &World{Rand: rand.New(rand.NewPCG(seed, 0)), log: log}
	w.Net = Network{Weather: Fair, world: w, at: map[string]*Machine{}, links: map[[2]*Machine]*link{}}
	return w
}

// Now is the time since the world began.
func (w *World) Now() time.Duration { return w.now }

// After schedules run. Events due at one time run in the order of these calls.
func (w *World) After(d time.Duration, run func()) {
	w.serial++
	heap.Push(&w.events, event{w.now + d, w.serial, run})
}

// RunUntil runs events until done, which is asked after each, or until limit has
// passed or something has failed. It returns done's last answer.
func (w *World) RunUntil(limit time.Duration, done func() bool) bool {
	end := w.now + limit
	for w.failure == nil {
		if done() {
			return true
		}
		if len(w.events) == 0 || w.events[0].at > end {
			w.now = end
			break
		}
		e := heap.Pop(&w.events).(event)
		w.now = e.at
		e.run()
	}
	return false
}

// Run lets time pass.
func (w *World) Run(d time.Duration) { w.RunUntil(d, func() bool { return false }) }

// Failf stops the world. Only the first failure is kept.
func (w *World) Failf(format string, args ...any) {
	if w.failure == nil {
		w.failure = fmt.Errorf("at %v: %s", w.now, fmt.Sprintf(format, args...))
		w.Logf("FAILED %v", w.failure)
	}
}

// Err is the first failure.
func (w *World) Err() error { return w.failure }

// Close stops every task and process.
func (w *World) Close() {
	for _, stop := range w.stops {
		stop()
	}
	for _, m := range w.Machines {
		m.end()
	}
}

// Note mixes a value and the time into the trace.
func (w *World) Note(value uint64) {
	const prime = 1099511628211
	w.trace = ((w.trace^uint64(w.now))*prime ^ value) * prime
}

// Trace is a hash of all that has happened. Two runs of one seed have the same.
func (w *World) Trace() uint64 { return w.trace }

// Logf adds a line to the story of the run.
func (w *World) Logf(format string, args ...any) {
	if w.log != nil {
		_, _ = fmt.Fprintf(w.log, "time=%v %s\n", w.now, fmt.Sprintf(format, args...))
	}
}

// Logger returns a logger for a process, which tells virtual time.
func (w *World) Logger(name string) *slog.Logger {
	if w.log == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(w.log, &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey {
			return slog.Duration(a.Key, w.now)
		}
		return a
	}})).With("on", name)
}

// Chance is true with probability p.
func (w *World) Chance(p float64) bool { return p > 0 && w.Rand.Float64() < p }

// Between returns a duration from least to most.
func (w *World) Between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.Rand.Int64N(int64(most-least)+1))
}

// Pick returns one of choices.
func Pick[T any](w *World, choices ...T) T { return choices[w.Rand.IntN(len(choices))] }

// Logging reports whether anyone reads the story.
func (w *World) Logging() bool { return w.log != nil }

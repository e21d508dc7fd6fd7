package fleet

import (
	"cmp"
	"context"
	"encoding/gob"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/shardline/shardline"
)

const (
	newsEvery = 250 * time.Millisecond
	// stopsAtOnce is how many of a process's machines hand their jobs back together, once the measurement is over.
	stopsAtOnce = 8
	// stopWait is longer than a stopped loop tries to reach the cluster.
	stopWait = 20 * time.Second
)

// Access is how to reach the campaign's space.
type Access struct {
	Addrs              []string
	Credentials, Space string
}

func (a *Access) connect(ctx context.Context, opts ...shardline.ConnectOption) (*shardline.Client, error) {
	return shardline.Connect(ctx, a.Addrs, append(opts, shardline.WithoutEnvironment(), shardline.WithCredentials(a.Credentials), shardline.WithSpace(a.Space))...)
}

// assignment is all that a process of machines is told. The end of its input then stops it.
type assignment struct {
	Work
	Access Access
	// Program is shardline, and Python an interpreter that can import it.
	Program, Python string
	Grace           time.Duration
	Start           time.Time
	Lives           []life
	// Share is its part of the fleet's slots.
	Share float64
	// Links has this process's part of each site.
	Links []Site
}

// news is what a process has seen since its last message.
type news struct {
	Runs         []run
	Lives        []paidLife
	LongestWait  time.Duration
	WorkerErrors []string
	// FailedRestores says why runs could not fetch their states.
	FailedRestores []string
	// Failure is a wrong answer, or a fault of the simulation.
	Failure string
	// Busy is how many slots are running jobs, and On how many machines are paid for.
	Busy, On int64
	// IsSettled is set once the measurement is over, and no outcome is worth waiting for.
	IsSettled bool
	IsLast    bool
}

// host is one process of machines.
type host struct {
	assignment
	links []*link
	// vacancies is nil if every lost machine is replaced.
	vacancies *vacancies
	states    states
	// isInterrupted reports whether the benchmark was stopped early.
	isInterrupted func() bool
	busy, on      atomic.Int64
	// awaited counts the runs that end within the tail, and have no fate yet.
	awaited atomic.Int64

	mu   sync.Mutex
	news news
}

// Host runs the machines that [Run] assigns on in, and reports on out.
func Host(ctx context.Context, in io.Reader, out io.Writer) error {
	var isToldToStop atomic.Bool // The end of the input may come before the signal.
	h := &host{isInterrupted: func() bool { return ctx.Err() != nil || isToldToStop.Load() }}
	if err := gob.NewDecoder(in).Decode(&h.assignment); err != nil {
		return err
	}
	h.Start = time.Now().Add(time.Until(h.Start)) // on the monotonic clock
	h.states = newStates(h.StateBytes)
	if h.isWhole() && !h.IsHeld {
		client, err := h.Access.connect(ctx)
		if err != nil {
			return err
		}
		defer func() { _ = client.Close() }() // it has only counted
		h.vacancies = new(vacancies)
		go h.vacancies.fill(ctx, client, h.Share)
	}
	machines := h.build(ctx)
	var living sync.WaitGroup
	for _, m := range machines {
		living.Go(m.live)
	}
	over := make(chan struct{})
	go func() {
		_, _ = io.Copy(io.Discard, in) // an error is an end too
		isToldToStop.Store(true)
		h.stop(ctx, machines)
		living.Wait()
		close(over)
	}()
	encoder, ticks := gob.NewEncoder(out), time.Tick(newsEvery)
	for {
		select {
		case <-over:
			h.note(func(n *news) { n.IsLast = true })
			return encoder.Encode(h.takeNews())
		case <-ticks:
			if err := encoder.Encode(h.takeNews()); err != nil {
				return err
			}
		}
	}
}

// build makes the links and machines, and schedules the cuts.
func (h *host) build(ctx context.Context) (machines []*machine) {
	for i, site := range h.Links {
		h.links = append(h.links, newLink(site))
		var lines []*line
		for _, l := range h.Lives {
			if l.Site == i {
				m := newMachine(ctx, h, l)
				machines, lines = append(machines, m), append(lines, m.line)
			}
		}
		each := func(do func(*line)) {
			for _, l := range lines {
				do(l)
			}
		}
		if site.CutFor > 0 {
			h.at(site.CutAt, func() {
				each((*line).cut)
				h.at(site.CutAt+site.CutFor, func() { each((*line).mend) })
			})
		}
	}
	return machines
}

// stop ends the machines a few at a time, so that the audit does not depend on how the cluster bears a storm.
func (h *host) stop(ctx context.Context, machines []*machine) {
	ctx, cancel := context.WithTimeout(ctx, h.MaxWait)
	defer cancel()
	turns := semaphore.NewWeighted(stopsAtOnce)
	for _, m := range machines {
		if turns.Acquire(ctx, 1) == nil {
			context.AfterFunc(m.powered, func() { turns.Release(1) })
		}
		m.stop()
		time.AfterFunc(stopWait, m.turnOff)
	}
}

func (h *host) now() time.Duration { return time.Since(h.Start) }

func (h *host) at(t time.Duration, do func()) { time.AfterFunc(t-h.now(), do) }

func (h *host) note(change func(*news)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	change(&h.news)
}

func (h *host) fail(err error) { h.note(func(n *news) { n.Failure = cmp.Or(n.Failure, err.Error()) }) }

// awaits reports whether the benchmark waits for a run's fate. A whole campaign that gives up waits for none.
func (h *host) awaits(r run) bool {
	return !h.isWhole() && r.Start+r.Health.stretch(r.Length) < h.Duration+tail
}

func (h *host) record(r run, f fate) {
	r.Fate, r.Reported = f, h.now()
	h.note(func(n *news) { n.Runs = append(n.Runs, r) })
	if h.awaits(r) {
		h.awaited.Add(-1)
	}
}

func (h *host) takeNews() (taken news) {
	h.note(func(n *news) { taken, *n = *n, news{} })
	taken.Busy, taken.On = h.busy.Load(), h.on.Load()
	taken.IsSettled = h.now() > h.Duration+newsEvery && h.awaited.Load() == 0
	return taken
}

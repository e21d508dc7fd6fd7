// Package load runs workloads through the Go library and checks every answer. It
// knows nothing about nodes or faults, so it can run against any cluster.
//
// Memory does not grow with the length of a run: each tuple has a number of its
// own, and is forgotten once it is accounted for.
package load

import (
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// Config says where and how hard to run.
type Config struct {
	Addrs []string
	// Credentials is the path of a connection file, if the cluster needs one.
	Credentials string
	// Dial, if set, connects the client'th client.
	Dial func(ctx context.Context, client int, addr string) (net.Conn, error)
	// Clients is how many connections the workloads share.
	Clients int
	// Workloads are names from Workloads; empty is all of them.
	Workloads []string
	// JobsPerSecond paces the campaigns, and OpsPerSecond, roughly, all the rest.
	JobsPerSecond, OpsPerSecond float64
	// OpenTakers is how many blocked open takes compete.
	OpenTakers int
	// DeepTuples is how many tuples of 1 KiB stay stored, to be found by a later field.
	DeepTuples int
	// Workers are commands that start worker processes, by language; see Work.
	Workers map[string][]string
	// Program, if set, is the command that runs the command line.
	Program []string
	// Wide keeps changing the widths of the plain space's bags. Their one order is then not checked.
	Wide bool
	// Record receives a line for each request.
	Record io.Writer
}

// A workload starts its goroutines and returns its final audit.
type workload func(*Run) (audit func())

var workloads = map[string]workload{
	"histories":  startHistories,
	"ahead":      startAhead,
	"bags":       startBags,
	"campaign":   startCampaigns,
	"relay":      startRelay,
	"counters":   startCounters,
	"wake":       startWake,
	"deep":       startDeep,
	"parameters": startParameters,
	"kept":       startKept,
	"contests":   startContests,
	"drains":     startDrains,
	"drops":      startDrops,
	"exports":    startExports,
	"scans":      startScans,
	"columns":    startColumns,
	"settings":   startSettings,
	"holdings":   startHoldings,
	"oldest":     startOldest,
	"ladders":    startLadders,
	"bounds":     startBounds,
	"best":       startBest,
	"delays":     startDelays,
	"groups":     startGroups,
	"moves":      startMoves,
	"stages":     startStages,
	"steady":     startSteady,
	"sums":       startSums,
	"watches":    startWatches,
	"abandons":   startAbandons,
	"quotas":     startQuotas,
	"values":     startValues,
	"saves":      startSaves,
	"pauses":     startPauses,
	"rates":      startRates,
	"copies":     startSecondCopies,
	"renewals":   startRenewals,
}

// Workloads lists the names that Config.Workloads may hold.
func Workloads() []string { return slices.Sorted(maps.Keys(workloads)) }

// Run is a set of running workloads.
type Run struct {
	Config
	*verdict.Verdict
	stalls   *verdict.Stalls
	shards   int
	access   session.Config
	recorder recorder
	replays  replays
	// ctx ends when the run is abandoned, and loading when it should wind down.
	ctx, loading context.Context
	stopLoading  func()
	running      sync.WaitGroup
	audits       []func()

	// plain and keyed are the same connections, in a space of each kind.
	plain, keyed []*client
	// session is for what the library does not offer: acknowledgements, small pages and exports.
	session *session.Session
	// pinned has a client for each of Addrs that has answered.
	pinned []atomic.Pointer[client]
	// seen is nil unless the run is Wide.
	seen *seenBags
}

// Start makes two fresh spaces and starts the workloads in them.
func Start(ctx context.Context, c Config, v *verdict.Verdict, stalls *verdict.Stalls) (*Run, error) {
	r := &Run{Config: c, Verdict: v, stalls: stalls, ctx: ctx, recorder: recorder{to: c.Record}}
	r.loading, r.stopLoading = context.WithCancel(ctx)
	if len(r.Workloads) == 0 {
		r.Workloads = Workloads()
	}
	if err := r.open(); err != nil {
		return nil, err
	}
	r.pinClients()
	if r.Wide {
		r.startChangingWidths()
	}
	for _, name := range r.Workloads {
		start, ok := workloads[name]
		if !ok {
			return nil, fmt.Errorf("no workload %q; there are %v", name, Workloads())
		}
		r.await(func() { r.audits = append(r.audits, start(r)) })
	}
	r.repeat(r.OpsPerSecond/50, r.replays.replayOne)
	return r, nil
}

func (r *Run) open() (err error) {
	if r.access, err = r.access.Resolve(r.Credentials); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.ctx, time.Minute)
	defer cancel()
	plain := fmt.Sprintf("check-%08x", rand.Uint32())
	keyed := plain + "-keyed"
	for i := range r.Clients {
		c, err := r.connect(ctx, i, "")
		if err != nil {
			return err
		}
		r.plain, r.keyed = append(r.plain, c.in(plain)), append(r.keyed, c.in(keyed))
	}
	if err := r.openSession(ctx); err != nil {
		return err
	}
	status, err := r.plain[0].Status(ctx)
	if err != nil {
		return err
	}
	r.shards = len(status.Shards)
	if _, err := r.plain[0].CreateSpace(ctx, plain, nil); err != nil {
		return err
	}
	_, err = r.plain[0].CreateSpace(ctx, keyed, map[string]int{keyedItem: 1, keyedHistory: 1, jobTag: 1, resultTag: 1})
	return err
}

// Finish winds the workloads down, audits what is left, and drops the spaces if all
// was well. The cluster should be whole again.
func (r *Run) Finish() { r.await(r.finish) }

// await gives f a goroutine of its own, which a request may end; see client.try.
func (r *Run) await(f func()) {
	var done sync.WaitGroup
	done.Go(f)
	done.Wait()
}

func (r *Run) finish() {
	r.stopLoading()
	r.running.Wait()
	r.replays.replayAll()
	var audits sync.WaitGroup
	for _, audit := range r.audits {
		audits.Go(audit)
	}
	audits.Wait()
	r.auditLeftovers()
	if len(r.Broken()) == 0 {
		for _, c := range []*client{r.plain[0], r.keyed[0]} {
			c.insist("drop space", c.space, func(ctx context.Context) (any, error) { return nil, c.DropSpace(ctx, c.space) })
		}
	}
}

// auditLeftovers needs a moment with no reservation and no outbox entry, which an
// idle cluster must reach.
func (r *Run) auditLeftovers() {
	ctx, cancel := context.WithTimeout(r.ctx, verdict.Bound)
	defer cancel()
	last := "no answer"
	for ; ctx.Err() == nil; pause(ctx, 100*time.Millisecond) {
		bags, err := r.plain[0].Bags(ctx)
		if err != nil {
			continue
		}
		if bags.Reservations == 0 && bags.Outbox == 0 && len(bags.Missing) == 0 {
			return
		}
		last = fmt.Sprintf("%d reservations, %d outbox entries, silent shards %v", bags.Reservations, bags.Outbox, bags.Missing)
	}
	if r.ctx.Err() == nil {
		r.Violate(verdict.NoLeftovers, "%v after the load ended: %s", verdict.Bound, last)
	}
}

// repeat calls step, at about the given rate, until the run winds down.
func (r *Run) repeat(perSecond float64, step func()) {
	r.running.Go(func() { paced(r.loading, perSecond, step) })
}

// paced catches up on at most a second of lost time.
func paced(ctx context.Context, perSecond float64, step func()) {
	for due := time.Now(); ; step() {
		due = due.Add(time.Duration(2 * rand.Float64() / perSecond * float64(time.Second)))
		if time.Since(due) > time.Second {
			due = time.Now().Add(-time.Second)
		}
		pause(ctx, time.Until(due))
		if ctx.Err() != nil {
			return
		}
	}
}

func pause(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}

func pick[T any](from []T) T { return from[rand.IntN(len(from))] }

func oneIn(n int) bool { return rand.IntN(n) == 0 }

// payload is incompressible and follows from id, so that any reader can check it.
func payload(id int64, size int) []byte {
	random, bytes := rand.NewPCG(uint64(id), 1), make([]byte, size)
	for i := range bytes {
		bytes[i] = byte(random.Uint64())
	}
	return bytes
}

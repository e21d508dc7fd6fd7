package sim

import (
	"io"
	"time"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// wideWorkload is one that a run may choose. Its audit may be nil.
type wideWorkload struct {
	start, audit func(*simulation, *world.Task, *client)
}

func repeating(operation func(*simulation, *world.Task, *client), actors int) wideWorkload {
	return wideWorkload{start: func(s *simulation, _ *world.Task, _ *client) {
		for range actors {
			s.actor(s.newClient(), func(t *world.Task, c *client) { operation(s, t, c) })
		}
	}}
}

var wideWorkloads = []wideWorkload{
	{(*simulation).startHop, (*simulation).auditHop},
	{(*simulation).startCircle, (*simulation).auditCircle},
	repeating((*simulation).raceToCreate, 1),
	repeating((*simulation).meetWidening, 1),
	repeating((*simulation).outlastDraining, 1),
}

// RunWide is Run for only one or two workloads, on bags whose spans keep changing. Each bag then changes far more often.
func RunWide(seed uint64, log io.Writer) (Report, error) {
	return perform(seed, log, func(s *simulation, t *world.Task) { s.playWide(t, wideWorkloads) })
}

func (s *simulation) playWide(t *world.Task, workloads []wideWorkload) {
	s.startWidths()
	s.found(t)
	s.space, s.pace = 1, world.Pick(s.World, 2*time.Millisecond, 20*time.Millisecond)
	operator := s.newClient()
	var chosen []wideWorkload
	for _, i := range s.Rand.Perm(len(workloads))[:min(1+s.Rand.IntN(2), len(workloads))] {
		chosen = append(chosen, workloads[i])
	}
	s.startWideWork(t, operator, chosen)
	s.raceFaults(t, func() {})
	s.stopped = true
	s.require(t.Await(progressTime, func() bool { return s.busy == 0 }), "requests are stuck at the end", s.openCalls)
	s.auditWideWork(t, operator)
	s.auditLeftovers(t, operator)
}

// raceFaults plays three rounds, and calls atRest after each.
func (s *simulation) raceFaults(t *world.Task, atRest func()) {
	// No fault may be needed to wake a request. Then comes one of the faults that these protocols fear most, and then any.
	favourite := []mishap{world.Pick(s.World, racingFaults...)}
	for _, round := range []func(){func() { t.Sleep(0, time.Second) }, func() { s.strike(t, 5*time.Second, favourite) }, func() { s.wreak(t) }} {
		s.paused = false
		round()
		s.paused = true
		s.mend(t)
		s.require(t.Await(progressTime, s.atRest), "requests are stuck in a whole cluster", s.openCalls)
		atRest()
	}
}

var racingFaults = []mishap{
	{"failovers", (*simulation).failOver},
	{"slow links", (*simulation).slowLinks},
	{"slow links", (*simulation).slowLinks},
	{"bad weather", (*simulation).badWeather},
	{"leader left behind", (*simulation).leaveBehind},
}

// failOver restarts one node after another, each so soon that requests go on in between.
func (s *simulation) failOver(t *world.Task, _ *server) {
	for range 5 {
		v := world.Pick(s.World, s.servers...)
		v.outages++
		v.Kill()
		t.Sleep(0, 50*time.Millisecond)
		v.outages--
		v.start()
		t.Sleep(0, 300*time.Millisecond)
	}
}

// startWideWork does nothing unless the run has spans that change.
func (s *simulation) startWideWork(t *world.Task, c *client, workloads []wideWorkload) {
	if !s.isWide() {
		return
	}
	s.wideWork.started, s.wideWork.elsewhere = workloads, c.createSpace(t, admin.Space{Name: "beside"}).ID
	for len(s.clients) < sharedClients { // An undo needs a client that anyClient never returns.
		s.newClient()
	}
	for _, workload := range workloads {
		workload.start(s, t, c)
	}
}

func (s *simulation) auditWideWork(t *world.Task, c *client) {
	for _, workload := range s.wideWork.started {
		if workload.audit != nil {
			workload.audit(s, t, c)
		}
	}
}

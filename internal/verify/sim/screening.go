package sim

import (
	"io"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

const (
	screeningTries = 2
	// mostScreened keeps a run of tiny jobs short.
	mostScreened = 1500
	// parkingTime allows for each killer to cost several workers their leases, one after another.
	parkingTime = 2 * time.Minute
)

// screening is a campaign whose workers all work ahead. Its jobs never fail, but a few kill their workers.
type screening struct {
	s *simulation
	// usualLength is the most that an ordinary job takes.
	usualLength time.Duration
	killers     []int64
	// A loop has one of slots, and a load one of bursts. A loop's first mishap comes within firstMishap.
	slots, bursts []int
	firstMishap   time.Duration
	// runsAlone counts, for each job, the times that a worker has set out to run it alone.
	runsAlone map[int64]uint32
	// written counts the jobs whose out was sent.
	written int
}

// RunLoops is Run for a cluster that serves only workers that work ahead.
func RunLoops(seed uint64, log io.Writer) (Report, error) {
	return perform(seed, log, (*simulation).playLoops)
}

func (s *simulation) playLoops(t *world.Task) {
	operator := s.foundForJobs(t)
	sc := &screening{
		s: s, runsAlone: map[int64]uint32{}, killers: []int64{s.Rand.Int64N(50), s.Rand.Int64N(300)},
		usualLength: world.Pick(s.World, 10*time.Microsecond, 5*time.Millisecond, 60*time.Millisecond, 600*time.Millisecond),
		slots:       []int{1, 1, 3, 16, 48}, bursts: []int{1, 10, 120}, firstMishap: 5 * time.Second,
	}
	sc.play(t, operator)
}

func (sc *screening) play(t *world.Task, operator *client) {
	s := sc.s
	s.actor(s.newClient(), sc.load)
	s.actor(s.newClient(), s.changeSetting)
	for range 2 + s.Rand.IntN(3) {
		s.Spawn(func(t *world.Task) {
			for !s.jobs.over {
				sc.runLoop(t)
			}
		})
	}
	for range 1 + s.Rand.IntN(2) {
		s.paused = false
		s.wreak(t)
		s.paused = true
		s.mend(t)
	}

	s.stopped = true
	s.require(t.Await(progressTime, func() bool { return s.busy == 0 }), "requests are stuck at the end", s.openCalls)
	sc.auditParked(t, operator)
	sc.killers = nil // they are requeued, and must then count once like the others
	s.finishCampaign(t, operator)
	s.auditCampaign(t, operator)
}

// load adds a batch when the bag is low, so that the loops meet both plenty and want.
func (sc *screening) load(t *world.Task, c *client) {
	const low = 40
	s := sc.s
	if sc.written-int(s.jobs.accepted) > low || sc.written >= mostScreened {
		return
	}
	var batch []byte
	for end := sc.written + world.Pick(s.World, sc.bursts...); sc.written < end; sc.written++ {
		batch = append(batch, encode("job", sc.written)...)
	}
	// A batch over several shards may be stored in part when a disk is full, so each job has a request of its own there.
	for len(batch) > 0 {
		part, rest := batch, []byte(nil)
		if s.shape.keyed {
			part, rest = tuple.Cut(batch)
		}
		if reply := c.insist(t, wire.Request{Op: wire.OpOut, Space: s.space, Tuples: part}); reply.Code != "" {
			s.unexpected("the out of jobs", reply)
		}
		batch = rest
	}
	s.jobs.loaded = sc.written
}

// jobLength returns the most that the next job may take. A few take long enough for the jobs behind them to go back.
func (sc *screening) jobLength() time.Duration {
	if sc.s.Chance(0.01) {
		return 2 * time.Second
	}
	return sc.usualLength
}

// checkTries holds that only a job that was lost while it ran alone has counted a try.
func (sc *screening) checkTries(job int64, note wire.Note) {
	if note.Failures > sc.runsAlone[job] {
		sc.s.Failf("job %d was charged for the company that it kept: %d tries, but %d runs alone", job, note.Failures, sc.runsAlone[job])
	}
}

// checkSurplus holds that a claim ahead leaves at least as many free jobs as it takes, bar one.
func (sc *screening) checkSurplus(granted int, before knowledge) {
	if unfinished := sc.written - int(before.total); 2*granted-1 > unfinished {
		sc.s.Failf("a loop was granted %d jobs ahead, of at most %d", granted, unfinished)
	}
}

// auditParked waits for the campaign's end, and checks that it has parked the killers and no job that never ran alone.
func (sc *screening) auditParked(t *world.Task, c *client) {
	s, jobs := sc.s, encode("job", tuple.Int)
	if reply := c.start(wire.Request{Op: wire.OpWait, Space: s.space, Pattern: jobs}, parkingTime).wait(t); reply.Code != "" {
		count := c.do(t, wire.Request{Op: wire.OpCount, Space: s.space, Pattern: jobs})
		s.Failf("the loops did not end their campaign: %d jobs waiting, %d claimed; %s", count.Count, count.Claimed, s.openCalls())
	}
	var parked []int64
	for _, job := range c.scanArea(t, wire.Parked, "job", tuple.Int) {
		parked = append(parked, job[1].(int64))
		sc.checkTries(job[1].(int64), wire.Note{Failures: screeningTries})
	}
	for _, killer := range sc.killers {
		switch {
		case slices.Contains(parked, killer):
			s.counts["killers parked"]++
		case killer < int64(sc.written):
			s.Failf("job %d kills its workers, but only %v are parked", killer, parked)
		}
	}
}

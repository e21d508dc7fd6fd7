// Package sim runs whole clusters of the production core in a simulated world,
// under load and faults, and accounts for every tuple and job. A seed decides the
// cluster's shape, the work, the faults and every delay, so a failure can be replayed.
//
// A run is a few rounds of faults. After each, the world is healed, the cluster must
// mend itself, and every request that can end must end. At last all work is finished
// and what the cluster holds is compared with what its clients were told.
package sim

import (
	"encoding/json"
	"fmt"
	"io"
	"runtime/debug"
	"time"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

const (
	// mendTime is how long a healed cluster has to become whole, and progressTime how
	// long it then has to end every request that can end.
	mendTime, progressTime = 30 * time.Second, 5 * time.Second
	// campaignTime is how long the remaining jobs may take. Claims that were held at a
	// lost gateway must run out first.
	campaignTime = time.Minute
	forever      = time.Hour
)

// Report is what happened in a run.
type Report struct {
	// Trace is the same for every run of one seed.
	Trace uint64
	Time  time.Duration
	// Counts says how often each fault, outcome and rare path occurred.
	Counts map[string]int
}

// simulation is one run.
type simulation struct {
	*world.World
	seed    uint64
	shape   shape
	servers []*server
	// twins run copies of servers' folders.
	twins   []*server
	clients []*client
	counts  map[string]int
	// appliesOffLoop has all nodes apply their followers' entries off the loop. With small thresholds, every other one does.
	appliesOffLoop bool
	// supports gives the cluster version of the program that a server runs next. Nil is the latest.
	supports func(*server) uint32
	// removedIDs are servers' former selves that the operator removed. A backup may hold one.
	removedIDs []string
	// removedCopies are the members that copies became by starting afresh, and that the operator then removed.
	removedCopies []cluster.NodeID
	// usurped are the nodes whose address was given to an empty one.
	usurped []cluster.NodeID

	// space is where the work is done. pace is the longest pause between two requests.
	space uint64
	pace  time.Duration
	// Actors start nothing new while paused, and end once stopped. busy counts the
	// operations that they are in the middle of.
	paused, stopped bool
	busy            int

	nemesis   nemesis
	copies    copies
	bag       bag
	abandoned abandoned
	flood     flood
	jobs      campaign
	hot       hotTuples
	schedules schedules
	widths    widths
	spans     spans
	wideWork  wideWork
	values    values
	saving    saving
	gates     gates
}

// Run plays one seed, and tells its story to log unless that is nil.
func Run(seed uint64, log io.Writer) (Report, error) { return perform(seed, log, (*simulation).play) }

func perform(seed uint64, log io.Writer, script func(*simulation, *world.Task)) (report Report, err error) {
	s := &simulation{World: world.New(seed, log), seed: seed, counts: map[string]int{}, spans: newSpans()}
	defer func() {
		if cause := recover(); cause != nil {
			s.Failf("panic: %v\n%s", cause, debug.Stack())
		} else {
			s.Close()
		}
		report, err = Report{s.Trace(), s.Now(), s.counts}, s.Err()
	}()
	if threshold.RestlessSpans {
		s.startWidths()
	}
	done := false
	s.Spawn(func(t *world.Task) {
		script(s, t)
		done = true
	})
	if !s.RunUntil(forever, func() bool { s.checkCopies(); s.followProbations(); return done }) {
		s.Failf("the run did not end: %s", s.openCalls())
	}
	return report, err
}

func (s *simulation) play(t *world.Task) {
	s.found(t)
	s.space, s.pace = 1, world.Pick(s.World, 20*time.Millisecond, 60*time.Millisecond, 200*time.Millisecond)
	operator := s.newClient()
	if s.shape.keyed {
		keys := map[string]int{"job": 1, "result": 1, "a": 1, "steady": 1, "member": 1}
		s.space = operator.createSpace(t, admin.Space{Name: "keyed", Keys: keys}).ID
	}
	s.chooseMixedNumbers(t, operator)
	s.spreadSingles(t, operator)
	s.startWideWork(t, operator, wideWorkloads)
	s.startBag()
	s.startSchedules(t, operator)
	s.startCampaign()
	s.startHotTuples(t, operator)
	s.startAbandoning()
	s.startFanIn()
	s.startFunnels()
	canSave := s.supports == nil // A cluster that is being upgraded refuses saves.
	if canSave {
		s.startSaving(t, operator, 1)
	}
	s.actor(s.newClient(), s.churnSpaces)
	s.actor(s.newClient(), s.raceSpaces)

	for range 1 + s.Rand.IntN(3) {
		s.paused = false
		s.wreak(t)
		s.paused = true
		s.mend(t)
		s.require(t.Await(progressTime, s.atRest), "requests are stuck in a whole cluster", s.openCalls)
		s.bag.cancelSleepers()
	}

	s.stopped = true
	s.finishBag(t, operator)
	s.finishCampaign(t, operator)
	s.require(t.Await(progressTime, func() bool { return s.busy == 0 }), "requests are stuck at the end", s.openCalls)
	s.auditBag(t, operator)
	s.auditAbandoned(t, operator)
	s.auditFlood(t, operator)
	s.auditCampaign(t, operator)
	s.auditHotTuples(t, operator)
	s.auditWideWork(t, operator)
	if canSave {
		s.saving.audit(t, operator)
	}
	s.auditLeftovers(t, operator)
	for _, server := range s.servers {
		server.countStats()
	}
}

func (s *simulation) auditLeftovers(t *world.Task, operator *client) {
	var bags admin.Bags
	s.require(t.Await(progressTime, func() bool {
		bags = admin.Bags{}
		_ = json.Unmarshal(operator.admin(t, admin.ListBags, nil), &bags) // a bad reply leaves Bags nil
		return bags.Bags != nil && len(bags.Missing) == 0 && bags.Reservations == 0 && bags.Outbox == 0
	}), "reservations or outbox entries are left", func() string { return fmt.Sprintf("%+v", bags) })
}

func (s *simulation) require(ok bool, problem string, details func() string) {
	if !ok {
		s.Failf("%s: %s", problem, details())
	}
}

// actor repeats an operation on a client, with pauses, until the run stops.
func (s *simulation) actor(c *client, operation func(*world.Task, *client)) {
	s.Spawn(func(t *world.Task) {
		for {
			t.Sleep(0, s.pace)
			if s.stopped {
				return
			}
			if s.paused {
				t.Sleep(0, 200*time.Millisecond)
				continue
			}
			s.busy++
			operation(t, c)
			s.busy--
		}
	})
}

// atRest reports whether every open request is rightly blocked.
func (s *simulation) atRest() bool {
	for _, c := range s.clients {
		for _, call := range c.calls {
			if call.open() && (call.rightlyBlocked == nil || call.request.Cancel || !call.rightlyBlocked()) {
				return false
			}
		}
	}
	return true
}

func (s *simulation) openCalls() (list string) {
	for _, c := range s.clients {
		for _, call := range c.calls {
			if call.open() {
				list += fmt.Sprintf("\n\t%s at %s since %v: %s", c, c.where(), call.began, describe(&call.request))
			}
		}
	}
	return list
}

// unexpected fails the run for a reply that the promises do not allow.
func (s *simulation) unexpected(what string, reply *wire.Reply) {
	s.Failf("%s was answered with %q (%s), tuples %v", what, reply.Code, reply.Message, decodeAll(reply.Tuples))
}

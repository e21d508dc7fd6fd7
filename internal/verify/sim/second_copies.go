package sim

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/straggler"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// secondCopies is a campaign in which runs are slow or hang, and nobody takes them back. Its jobs come in groups of two, and
// save their progress. Copies fail, hang and are cut off like any run. Every job must end all the same, and count once.
type secondCopies struct {
	s    *simulation
	jobs []*copiedJob
	hung int
	// hasLengths is set once a worker with the switch has finished a job. Until then, nothing tells a hung run from a long one.
	hasLengths bool
}

type copiedJob struct {
	// runs are those whose workers have yet to learn of their ends. begun counts all.
	runs  []*copiedRun
	begun int
	// excuses counts the failures that may have been a holder's.
	excuses uint32
	// confirmed is the highest progress whose save has been confirmed.
	confirmed uint64
}

type copiedRun struct {
	heldJob
	worker *copyingWorker
	note   wire.Note
	// progress is sent as a save's run time, and serial counts the saves.
	progress, serial uint64
}

type copyingWorker struct {
	*client
	allowsCopies bool
	lost         map[wire.ClaimID]bool
	// hung counts its hung runs, which never fill its slots.
	hung int
}

const (
	// Only a job's first few runs go wrong, since each further copy has to wait twice as long.
	troubledRuns = 4
	// hangTime is how long the last hung runs may last. Faults make jobs seem long, and so delay their copies.
	hangTime = 20 * time.Minute
)

// RunSecondCopies is Run for that campaign.
func RunSecondCopies(seed uint64, log io.Writer) (Report, error) {
	return perform(seed, log, (*simulation).playSecondCopies)
}

func (s *simulation) playSecondCopies(t *world.Task) {
	operator, sc := s.foundForJobs(t), &secondCopies{s: s}
	s.actor(s.newClient(), sc.addGroup)
	s.actor(s.newClient(), sc.takeOneBack)
	for i := range 3 + s.Rand.IntN(3) {
		sc.startWorker(i != 2)
	}
	endedGroups := 0
	s.Spawn(func(t *world.Task) {
		for c := s.newClient(); ; endedGroups++ {
			sc.awaitGroup(t, c)
		}
	})
	for range 1 + s.Rand.IntN(2) {
		s.paused = false
		t.Sleep(time.Second, 5*time.Second)
		s.wreak(t)
		s.paused = true
		s.mend(t)
	}
	s.stopped = true
	s.require(t.Await(hangTime, func() bool { return sc.hung == 0 }), "hung runs hold up the end", func() string { return fmt.Sprint(sc.hung) })
	s.finishCampaign(t, operator)
	s.auditCampaign(t, operator)
	s.require(t.Await(campaignTime, func() bool { return 2*endedGroups == s.jobs.loaded }), "groups have not each ended once", func() string {
		return fmt.Sprintf("%d for %d jobs", endedGroups, s.jobs.loaded)
	})
}

func (sc *secondCopies) addGroup(t *world.Task, c *client) {
	s, first := sc.s, len(sc.jobs)
	sc.jobs = append(sc.jobs, new(copiedJob), new(copiedJob))
	members := append(encode("job", first), encode("job", first+1)...)
	c.mustInsist(t, wire.Request{Op: wire.OpOut, Space: s.space, Tuples: wire.Schedule{}.AppendGroup(nil, encode("last", first), members)})
	s.jobs.loaded += 2
	t.Sleep(0, 2*time.Second)
}

func (sc *secondCopies) awaitGroup(t *world.Task, c *client) {
	s := sc.s
	first := decodeAll(c.mustInsist(t, wire.Request{Op: wire.OpIn, Space: s.space, Pattern: anyLastJob}).Tuples)[0][1].(int64)
	for _, job := range []int64{first, first + 1} {
		if results := c.do(t, wire.Request{Op: wire.OpCount, Space: s.space, Pattern: encode("result", job, tuple.Int, 0)}); results.Count != 1 {
			s.Failf("the group of job %d has ended with %d results for it", job, results.Count)
		}
	}
}

// takeOneBack seldom does, so that most hung runs need their copies.
func (sc *secondCopies) takeOneBack(t *world.Task, c *client) {
	s := sc.s
	if len(sc.jobs) == 0 || !s.Chance(0.2) {
		return
	}
	runs := slices.Clone(sc.jobs[max(len(sc.jobs)-1-s.Rand.IntN(6), 0)].runs)
	if len(runs) < 2 || !sc.areInForce(t, c, runs[0], runs[1]) {
		return
	}
	claim := world.Pick(s.World, runs[:2]...).claim
	groups := []wire.Group{{Ending: wire.EndTakeBack, Claims: []uint64{claim.Secret}}}
	if reply := c.mustInsist(t, wire.Request{Op: wire.OpSettle, Space: s.space, Shard: claim.Shard, Groups: groups}); len(reply.Refusals) == 0 {
		if s.counts["jobs taken back from two runs"]++; sc.areInForce(t, c, runs[0]) || sc.areInForce(t, c, runs[1]) {
			s.Failf("job %d has kept a claim after it was taken back", runs[0].number)
		}
	}
}

// areInForce reports whether the claims, which have all been made, were in force at one instant.
func (sc *secondCopies) areInForce(t *world.Task, c *client, runs ...*copiedRun) bool {
	return !slices.ContainsFunc(runs, func(r *copiedRun) bool {
		return c.do(t, wire.Request{Op: wire.OpRenew, Space: sc.s.space, Claim: &r.claim}).Code != ""
	})
}

func (sc *secondCopies) startWorker(allowsCopies bool) {
	s, w := sc.s, &copyingWorker{client: &client{}, allowsCopies: allowsCopies, lost: map[wire.ClaimID]bool{}}
	w.onLoss = func(claim wire.ClaimID) {
		w.lost[claim] = true
		w.forget(heldJob{claim: claim})
	}
	s.startClient(w.client)
	lease := &wire.Lease{Millis: uint64(loopLease.Milliseconds()), Tries: 1000, Shared: true, SecondCopies: allowsCopies}
	request := wire.Request{Op: wire.OpClaim, Space: s.space, Pattern: encode("job", world.Pick(s.World, tuple.Int, tuple.Any)), Lease: lease, Offers: true}
	for range 3 + s.Rand.IntN(2) {
		s.Spawn(func(t *world.Task) {
			for !s.jobs.over {
				confirmed := make([]uint64, len(sc.jobs))
				for i, job := range sc.jobs {
					confirmed[i] = job.confirmed
				}
				reply := w.start(request, world.Pick(s.World, s.someTimeout(), 3*time.Second, 3*time.Second)).wait(t)
				for _, job := range s.claimed(&request, s.known(), reply) {
					r := sc.begin(w, job, reply.Notes)
					if int(job.number) < len(confirmed) && r.progress < confirmed[job.number] {
						s.Failf("job %d has resumed at %d, after a save of %d", job.number, r.progress, confirmed[job.number])
					}
					sc.run(t, r)
				}
			}
		})
	}
}

func (sc *secondCopies) begin(w *copyingWorker, held heldJob, notes []wire.Note) *copiedRun {
	r, job := &copiedRun{heldJob: held, worker: w}, sc.jobs[held.number]
	if len(notes) > 0 {
		r.note = notes[0]
	}
	if r.note.Saved != nil {
		r.progress = r.note.Saved.RanMillis
	}
	if r.note.Failures > job.excuses {
		sc.s.Failf("job %d was charged %d tries, and its holders can have failed only %d", r.number, r.note.Failures, job.excuses)
	}
	job.runs, job.begun = append(job.runs, r), job.begun+1
	return r
}

// checkCompany looks at the other runs of a job that has just been claimed.
func (sc *secondCopies) checkCompany(t *world.Task, r *copiedRun) {
	s, c := sc.s, r.worker.client
	others := slices.DeleteFunc(slices.Clone(sc.jobs[r.number].runs), func(other *copiedRun) bool { return other == r })
	for i, other := range others {
		switch {
		case !sc.areInForce(t, c, other, r):
		case other.worker == r.worker || !other.worker.allowsCopies || !r.worker.allowsCopies || !other.note.IsSecondCopy && !r.note.IsSecondCopy:
			s.Failf("job %d has two claims that must not run together: %+v and %+v", r.number, *other, *r)
		case i > straggler.MostSetAside && sc.areInForce(t, c, append(slices.Clone(others[i-straggler.MostSetAside-1:i+1]), r)...):
			s.Failf("job %d has too many claims", r.number)
		case i > 0 && sc.areInForce(t, c, others[i-1], other, r):
			s.counts["copies set aside"]++
		}
	}
	if count := c.do(t, wire.Request{Op: wire.OpCount, Space: s.space, Pattern: encode("job", r.number)}); count.Count+count.Claimed+count.Parked > 1 {
		s.Failf("job %d was counted as %d waiting and %d claimed", r.number, count.Count, count.Claimed)
	}
}

func (sc *secondCopies) run(t *world.Task, r *copiedRun) {
	s, w, job := sc.s, r.worker, sc.jobs[r.number]
	defer func() {
		w.forget(r.heldJob)
		job.runs = slices.DeleteFunc(job.runs, func(other *copiedRun) bool { return other == r })
	}()
	if sc.checkCompany(t, r); r.note.IsSecondCopy {
		s.counts["second copies"]++
	}
	if !sc.restore(t, r) {
		return
	}
	isTroubled, isLost := !s.paused && job.begun <= troubledRuns, func() bool { return w.lost[r.claim] }
	steps := s.Rand.IntN(3)
	if isTroubled && s.Chance(0.25) {
		steps += s.Rand.IntN(30)
	}
	for ; steps > 0 && !t.Await(s.Between(0, s.pace), isLost); steps-- {
		sc.save(t, r)
	}
	switch {
	case isLost():
	case isTroubled && s.Chance(0.1):
		w.offlineUntil = s.Now() + s.Between(loopLease/2, 3*loopLease)
		w.hangUp()
		s.finishJob(t, w.client, r.heldJob)
	case isTroubled && (s.Chance(0.05) || r.note.IsSecondCopy && s.Chance(0.3)):
		sc.fail(t, r)
	case isTroubled && w.allowsCopies && w.hung < 2 && s.Chance(0.25) && sc.hasLengths:
		sc.hung, w.hung = sc.hung+1, w.hung+1
		t.Await(forever, isLost)
		sc.hung, w.hung = sc.hung-1, w.hung-1
		if s.counts["hung runs stopped"]++; r.note.IsSecondCopy {
			s.counts["hung copies stopped"]++
		}
	default:
		isAccepted := s.finishJob(t, w.client, r.heldJob)
		sc.hasLengths = sc.hasLengths || isAccepted && w.allowsCopies
	}
}

// restore reads the state that a run's claim has named, now and then very late. That must work, unless the claim ends.
func (sc *secondCopies) restore(t *world.Task, r *copiedRun) bool {
	s := sc.s
	if r.note.Saved == nil {
		return true
	}
	if !s.paused && s.Chance(0.3) {
		t.Sleep(0, 30*s.pace)
	}
	reply := r.worker.insist(t, wire.Request{Op: wire.OpGetState, Space: s.space, Claim: &r.claim, Value: &wire.Value{Serial: r.note.Saved.Number}})
	if reply.Code != "" && (reply.Code != string(errcode.ClaimLost) || sc.areInForce(t, r.worker.client, r)) {
		s.Failf("job %d keeps a claim whose state cannot be read: %s", r.number, reply.Message)
	}
	return reply.Code == ""
}

func (sc *secondCopies) fail(t *world.Task, r *copiedRun) {
	s, job := sc.s, sc.jobs[r.number]
	earlier := slices.Clone(job.runs[:slices.Index(job.runs, r)])
	job.excuses++
	reply := r.worker.insist(t, wire.Request{Op: wire.OpFail, Space: s.space, Claim: &r.claim})
	// A claim that began as a holder, and outlasts the failure, shows that this was a copy's.
	if reply.Code == "" && slices.ContainsFunc(earlier, func(other *copiedRun) bool {
		return !other.note.IsSecondCopy && sc.areInForce(t, r.worker.client, other)
	}) {
		job.excuses--
		s.counts["copies failed beside their holders"]++
	}
}

// save moves a run on, by more if it is fast. A confirmed save must not be behind one that was confirmed before it was sent.
func (sc *secondCopies) save(t *world.Task, r *copiedRun) {
	s, job := sc.s, sc.jobs[r.number]
	before := job.confirmed
	r.progress, r.serial = r.progress+1+4*(r.worker.id>>1&1), r.serial+1
	saves := []wire.Save{{Claim: r.claim.Secret, Serial: r.serial, RanMillis: r.progress, State: fmt.Append(nil, r.progress)}}
	reply := r.worker.do(t, wire.Request{Op: wire.OpSettle, Space: s.space, Shard: r.claim.Shard, Saves: saves})
	switch err := reply.SaveErr(0); {
	case err == nil && r.progress < before:
		s.Failf("a save of job %d went back from %d to %d", r.number, before, r.progress)
	case err == nil:
		if job.confirmed = max(job.confirmed, r.progress); r.note.IsSecondCopy {
			s.counts["saves of copies"]++
		}
	case errcode.Is(err, errcode.ClaimLost):
		s.counts["saves that ended their runs"]++
	case !errcode.Is(err, errcode.DiskFull):
		s.unexpected("a save", reply)
	}
}

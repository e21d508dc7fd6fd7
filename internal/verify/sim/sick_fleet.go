package sim

import (
	"fmt"
	"io"
	"time"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// sickFleet is a campaign with second copies and one healthy worker. The others hang, fail every job or are slow, to the very end.
// Jobs have phases without saves, and some are bad. The cluster itself is calm, so each stop of a healthy run needs a reason.
type sickFleet struct {
	s    *simulation
	jobs []*fleetJob
}

type fleetJob struct {
	// steps has the length of each. A save follows all but the last, at which a bad job fails.
	steps []time.Duration
	isBad bool
	// story lists its runs.
	story string
	// confirmed counts the steps of the last confirmed save.
	confirmed int
	// These count the saves of new states that have been sent, the failures, and the finishes that were sent and accepted.
	saves, failures, finishing, finished int
}

type health string

const isHealthy, isHung, isBroken, isSlow health = "healthy", "hung", "broken", "slow"

type fleetWorker struct {
	*client
	health health
	lost   map[wire.ClaimID]bool
}

// fleetRun is one claim's.
type fleetRun struct {
	*fleetJob
	heldJob
	worker *fleetWorker
	// before is the job as it was when the claim was asked for, with this run's own saves added.
	before fleetJob
	serial uint64
}

const sickFleetTime, fleetTries = 30 * time.Minute, 3

// RunSickFleet is Run for that campaign.
func RunSickFleet(seed uint64, log io.Writer) (Report, error) {
	return perform(seed, log, (*simulation).playSickFleet)
}

func (s *simulation) playSickFleet(t *world.Task) {
	operator, f := s.foundForJobs(t), &sickFleet{s: s}
	s.paused = true
	for number := range 12 + s.Rand.IntN(12) {
		job := &fleetJob{isBad: s.Chance(0.15) && number%2 == 0}
		for range 1 + s.Rand.IntN(5) {
			job.steps = append(job.steps, s.Between(0, time.Second))
		}
		if s.Chance(0.2) {
			job.steps[s.Rand.IntN(len(job.steps))] = s.Between(5*time.Second, 20*time.Second)
		}
		f.jobs = append(f.jobs, job)
		operator.mustInsist(t, wire.Request{Op: wire.OpOut, Space: s.space, Tuples: encode("job", number)})
	}
	for _, h := range []health{isHung, isHealthy, isBroken, world.Pick(s.World, isHung, isSlow)} {
		f.startWorker(h)
	}
	for began := s.Now(); !f.hasEnded(t, operator); t.Sleep(time.Second, time.Second) {
		s.require(s.Now()-began < sickFleetTime, "a campaign with a healthy worker does not end", f.describe)
	}
	s.stopped = true
	for number, job := range f.jobs {
		s.require(job.finished == 1 != job.isBad && job.finished < 2, "a job has not counted once", func() string { return fmt.Sprintf("%d: %v", number, *job) })
	}
}

func (f *sickFleet) describe() (text string) {
	for number, job := range f.jobs {
		if job.finished == 0 {
			text += fmt.Sprintf("\njob %d: %v", number, *job)
		}
	}
	return text
}

// hasEnded requeues the sound jobs that the broken worker has parked.
func (f *sickFleet) hasEnded(t *world.Task, c *client) bool {
	s, bad := f.s, uint64(0)
	for number, job := range f.jobs {
		if job.isBad {
			bad++
		} else if job.finished == 0 && job.failures >= fleetTries {
			s.counts["sound jobs requeued"] += int(c.mustInsist(t, wire.Request{Op: wire.OpRequeue, Space: s.space, Pattern: encode("job", number)}).Count)
		}
	}
	left := c.mustInsist(t, wire.Request{Op: wire.OpCount, Space: s.space, Pattern: encode("job", tuple.Int)})
	finished := uint64(0)
	for _, job := range f.jobs {
		finished += uint64(job.finished)
	}
	return left.Count+left.Claimed == 0 && left.Parked == bad && finished+bad >= uint64(len(f.jobs))
}

func (f *sickFleet) startWorker(h health) {
	s, w := f.s, &fleetWorker{client: &client{}, health: h, lost: map[wire.ClaimID]bool{}}
	w.onLoss = func(claim wire.ClaimID) { w.lost[claim] = true }
	s.startClient(w.client)
	lease := &wire.Lease{Millis: uint64(loopLease.Milliseconds()), Tries: fleetTries, Shared: true, SecondCopies: true}
	request := wire.Request{Op: wire.OpClaim, Space: s.space, Pattern: encode("job", tuple.Int), Lease: lease, Offers: true}
	for range map[health]int{isHealthy: 3, isHung: 2, isBroken: 1, isSlow: 1}[h] {
		s.Spawn(func(t *world.Task) {
			for !s.stopped {
				var before []fleetJob
				for _, job := range f.jobs {
					before = append(before, *job)
				}
				reply := w.start(request, 3*time.Second).wait(t)
				for _, held := range s.claimed(&request, s.known(), reply) {
					f.run(t, &fleetRun{fleetJob: f.jobs[held.number], heldJob: held, worker: w, before: before[held.number]}, append(reply.Notes, wire.Note{})[0])
					w.forget(held)
				}
			}
		})
	}
}

func (f *sickFleet) run(t *world.Task, r *fleetRun, note wire.Note) {
	s, w, step := f.s, r.worker, 0
	isLost := func() bool { return w.lost[r.claim] }
	r.story += fmt.Sprintf("[%v %s copy=%t]", s.Now().Round(time.Second), w.health, note.IsSecondCopy)
	if note.Saved != nil {
		state := w.insist(t, wire.Request{Op: wire.OpGetState, Space: s.space, Claim: &r.claim, Value: &wire.Value{Serial: note.Saved.Number}})
		if state.Code == string(errcode.ClaimLost) {
			return
		} else if _, err := fmt.Sscan(string(state.Piece()), &step); err != nil {
			s.unexpected("the read of a state", state)
		}
	}
	s.require(step >= r.before.confirmed, "a confirmed state has vanished", func() string { return fmt.Sprint(r.number, step, *r.fleetJob) })
	if w.health == isHung {
		t.Await(forever, isLost)
		s.counts["hung runs stopped"]++
		return
	}
	if step > 0 && s.Chance(0.5) && !f.save(t, r, note, step) { // Many programs first save what they have loaded.
		return
	}
	if w.health == isBroken {
		f.fail(t, r)
		t.Sleep(time.Second, 20*time.Second)
		return
	}
	for ; step < len(r.steps); step++ {
		length := r.steps[step]
		if w.health == isSlow {
			length *= 5
		}
		if t.Await(length, isLost) {
			f.checkStop(r, note)
			return
		}
		if step+1 < len(r.steps) {
			if r.saves, r.before.saves = r.saves+1, r.before.saves+1; !f.save(t, r, note, step+1) {
				return
			}
		}
	}
	if r.isBad {
		f.fail(t, r)
		return
	}
	r.finishing++
	if w.insist(t, wire.Request{Op: wire.OpFinish, Space: s.space, Claim: &r.claim}).Code == "" {
		r.finished++
	} else {
		r.before.finishing++
		f.checkStop(r, note)
	}
}

// checkStop is for a run that has lost its claim. A first run does so only for what another run has done, and never for its lateness.
func (f *sickFleet) checkStop(r *fleetRun, note wire.Note) {
	hasReason := note.IsSecondCopy || r.saves > r.before.saves || r.finishing > r.before.finishing || r.failures >= r.before.failures+2
	f.s.require(hasReason, "a copy has stopped a healthy run", func() string { return fmt.Sprint(r.number, *r.fleetJob) })
}

func (f *sickFleet) fail(t *world.Task, r *fleetRun) {
	r.failures++
	if r.worker.insist(t, wire.Request{Op: wire.OpFail, Space: f.s.space, Claim: &r.claim}).Changed && r.isBad {
		f.s.counts["bad jobs parked"]++
	}
}

// save reports whether the run goes on.
func (f *sickFleet) save(t *world.Task, r *fleetRun, note wire.Note, step int) bool {
	s, before, ran := f.s, r.confirmed, time.Duration(0)
	for _, length := range r.steps[:step] {
		ran += length
	}
	r.serial++
	settle := wire.Request{Op: wire.OpSettle, Space: s.space, Shard: r.claim.Shard}
	settle.Saves = []wire.Save{{Claim: r.claim.Secret, Serial: r.serial, RanMillis: uint64(ran.Milliseconds()), State: fmt.Append(nil, step)}}
	reply := r.worker.mustInsist(t, settle)
	switch err := reply.SaveErr(0); {
	case errcode.Is(err, errcode.ClaimLost):
		f.checkStop(r, note)
		return false
	case err != nil:
		s.Failf("a save of job %d was neither stored nor the end of its run: %v", r.number, err)
	case step < before:
		s.Failf("a save of job %d went back from %d to %d", r.number, before, step)
	}
	if r.confirmed = max(r.confirmed, step); len(reply.HandOn) > 0 {
		settle.Saves, settle.Groups = nil, []wire.Group{{Ending: wire.EndReturn, Claims: []uint64{r.claim.Secret}}}
		r.worker.mustInsist(t, settle)
		s.counts["jobs handed on"]++
	}
	return len(reply.HandOn) == 0
}

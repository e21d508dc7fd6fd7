package sim

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// Jobs save small and large states, and are released, failed, parked, lost, moved between two spaces and cancelled. Each state
// knows the one that it was made from. All that a job has stored must then form one line of descent, and a run must begin
// at or after the last that was confirmed. In the end the shards must hold only the values of finished jobs.

// saving is the ledger of saved progress.
type saving struct {
	s      *simulation
	spaces [2]uint64
	jobs   []*savingJob
	states map[string]*jobState
	// held is how many bytes of these spaces each shard had after its latest entry.
	held    map[uint32]uint64
	dropped map[uint64]bool
}

type savingJob struct {
	number int
	// tip is the latest state that is known to have been stored. epoch counts the times that the job was requeued afresh.
	tip                   *jobState
	epoch                 int
	isFinished, isRemoved bool
	// mayHaveSaved is set once a run has made a state. Until then, no take of the job may be refused.
	mayHaveSaved bool
	kept         []keptValue
}

type jobState struct {
	job    *savingJob
	parent *jobState
	epoch  int
	// step is also its run time.
	step   uint64
	pieces [][]byte
	// kept are the values that it names.
	kept                 []keptValue
	isRefused, isResumed bool
}

type keptValue struct {
	wire.Value
	space uint64
	epoch int
}

// keptBytes is the body of each such value.
var keptBytes = []byte("a part of the results")

// savingRun is a claim on such a job.
type savingRun struct {
	*saving
	c      *client
	job    *savingJob
	space  uint64
	claim  wire.ClaimID
	state  *jobState
	serial uint64
	// sealed are the values that it has put since its last confirmed save, and named all that its next state names.
	sealed, named []keptValue
}

var savingJobs = encode("saving", tuple.Int)

// RunSaves is Run with saved progress for its work.
func RunSaves(seed uint64, log io.Writer) (Report, error) {
	return perform(seed, log, (*simulation).playSaves)
}

func (s *simulation) playSaves(t *world.Task) {
	s.found(t)
	s.pace = world.Pick(s.World, 100*time.Millisecond, 300*time.Millisecond)
	operator := s.newClient()
	s.startSaving(t, operator, 4)
	s.wreak(t)
	s.stopped = true
	s.mend(t)
	s.require(t.Await(campaignTime, func() bool { return s.busy == 0 }), "requests are stuck at the end", s.openCalls)
	s.saving.audit(t, operator)
}

func (s *simulation) startSaving(t *world.Task, operator *client, workers int) {
	sv := &s.saving
	*sv = saving{s: s, states: map[string]*jobState{}, held: map[uint32]uint64{}, dropped: map[uint64]bool{}}
	sv.spaces[0] = operator.createSpace(t, admin.Space{Name: "saving"}).ID
	sv.spaces[1] = operator.createSpace(t, admin.Space{Name: "saving-keyed", Keys: map[string]int{"saving": 1}}).ID
	s.actor(s.newClient(), sv.steer)
	for range workers {
		s.actor(s.newClient(), sv.work)
	}
}

func (sv *saving) note(shard uint32, m *machine.Machine) {
	if sv.held == nil {
		return
	}
	sv.held[shard] = 0
	for _, space := range sv.spaces {
		sv.held[shard] += m.ValueBytes(space) + m.ValueBytes(command.StateSpace(space))
	}
}

func (j *savingJob) isOver() bool { return j.isFinished || j.isRemoved }

func (j *savingJob) String() string { return fmt.Sprint("job ", j.number) }

func (sv *saving) openJobs() []*savingJob {
	return slices.DeleteFunc(slices.Clone(sv.jobs), (*savingJob).isOver)
}

// steer adds a job, or moves or removes some.
func (sv *saving) steer(t *world.Task, c *client) {
	s, open, from := sv.s, sv.openJobs(), sv.s.Rand.IntN(2)
	request := wire.Request{Op: wire.OpMove, Space: sv.spaces[from], Pattern: savingJobs, Max: 3}
	switch {
	case len(open) < 8:
		job := &savingJob{number: len(sv.jobs)}
		sv.jobs = append(sv.jobs, job)
		c.mustInsist(t, wire.Request{Op: wire.OpOut, Space: request.Space, Tuples: encode("saving", job.number)})
	case s.Chance(0.1):
		job := world.Pick(s.World, open...)
		request.Op, request.Pattern, request.Discard = wire.OpInp, encode("saving", job.number), s.Chance(0.5)
		reply := c.insist(t, request)
		if reply.Code != "" && (request.Discard || !job.mayHaveSaved || reply.Message != command.ErrTakesSaved.Message) {
			s.unexpected(describe(&request), reply)
		}
		if job.isRemoved = reply.Count > 0; job.isRemoved && job.tip != nil {
			s.counts["saved jobs removed"]++
		}
	case s.Chance(0.5):
		request.ToPriority = new(uint8(s.Rand.IntN(2)))
		c.mustInsist(t, request)
	default:
		request.ToSpace = sv.spaces[1-from]
		c.mustInsist(t, request)
	}
}

// descends reports whether a state is the other, or was made from it. Every state descends from nil.
func (state *jobState) descends(from *jobState) bool {
	for state != from && state != nil {
		state = state.parent
	}
	return state == from
}

// noteStored is for a state that has been confirmed, or that a run has begun from.
func (sv *saving) noteStored(state *jobState) {
	switch job := state.job; {
	case state.epoch < job.epoch:
	case state.descends(job.tip):
		job.tip = state
	default:
		sv.s.require(job.tip.descends(state), "two runs have stored states side by side, so one had lost its claim", job.String)
	}
}

// begin claims a job and reads its state. It returns nil if there was none.
func (sv *saving) begin(t *world.Task, c *client, space uint64) *savingRun {
	s, before := sv.s, make([]savingJob, len(sv.jobs))
	for i, job := range sv.jobs {
		before[i] = *job
	}
	lease := &wire.Lease{Millis: uint64(loopLease.Milliseconds()), Tries: 1000, Shared: s.Chance(0.5)}
	reply := c.start(wire.Request{Op: wire.OpClaim, Space: space, Pattern: savingJobs, Lease: lease}, 300*time.Millisecond).wait(t)
	if len(reply.Claims) == 0 {
		return nil
	}
	number := int(decodeAll(reply.Tuples)[0][1].(int64))
	r := &savingRun{saving: sv, c: c, job: sv.jobs[number], space: space, claim: reply.Claims[0]}
	if len(reply.Notes) > 0 && reply.Notes[0].Saved != nil && !r.resume(t, reply.Notes[0].Saved) {
		c.forget(heldJob{claim: r.claim})
		return nil
	}
	if number < len(before) {
		was := &before[number]
		s.require(r.state.descends(was.tip) || was.epoch < r.job.epoch, "a job resumes from an older state than its last confirmed one", r.job.String)
		s.require(r.state == nil || r.state.epoch >= was.epoch, "a job that was requeued afresh resumes", r.job.String)
	}
	return r
}

// resume reports false if the claim was lost meanwhile.
func (r *savingRun) resume(t *world.Task, saved *wire.Saved) bool {
	s, pieces := r.s, make([][]byte, wire.Pieces(saved.Size))
	for i := range pieces {
		reply := r.c.do(t, wire.Request{Op: wire.OpGetState, Space: r.space, Claim: &r.claim, Value: &wire.Value{Serial: saved.Number, Piece: uint32(i)}})
		if pieces[i] = reply.Piece(); reply.Code != "" {
			s.require(r.isLost(t), "a run cannot read the state that its claim has brought", r.job.String)
			return false
		}
	}
	state := r.states[string(pieces[len(pieces)-1])]
	if state == nil || state.job != r.job || !slices.EqualFunc(pieces, state.pieces, bytes.Equal) || saved.RanMillis != state.step {
		s.Failf("%v resumes from a torn state, or from another job's", r.job)
		return false
	}
	s.require(!state.isRefused, "a job resumes from a state that was refused", r.job.String)
	r.state, r.named, state.isResumed = state, slices.Clone(state.kept), true
	r.noteStored(state)
	for _, v := range state.kept {
		reply := r.c.do(t, wire.Request{Op: wire.OpGetPiece, Space: v.space, Value: &v.Value})
		s.require(reply.Code == "" || r.dropped[v.space] || r.isLost(t), "a value that a job's state names is gone", r.job.String)
		s.counts["kept values read"]++
	}
	if s.counts["resumed runs"]++; saved.IsPut() && command.OwnSpace(saved.Space) != r.space {
		s.counts["large states read from another space"]++
	}
	return true
}

func (r *savingRun) isLost(t *world.Task) bool {
	return r.c.insist(t, wire.Request{Op: wire.OpRenew, Space: r.space, Claim: &r.claim}).Code == string(errcode.ClaimLost)
}

// put returns nil if the claim is lost, the put is given up, or a disk is full. Only a value's first piece needs its full size.
func (r *savingRun) put(t *world.Task, pieces [][]byte, asState bool) *wire.Value {
	ask := func(op wire.Op, v wire.Value, body []byte) *wire.Reply {
		return r.c.do(t, wire.Request{Op: op, Space: r.space, ForClaim: &r.claim, AsState: asState, Value: &v, Body: body})
	}
	if asState && r.s.Chance(0.5) { // Older libraries do not ask, and a client may also go on without its turn.
		r.c.do(t, wire.Request{Op: wire.OpAskTurn, Space: r.space, ForClaim: &r.claim, Value: &wire.Value{Size: uint64(r.s.Rand.IntN(3 * limits.PieceBytes))}})
	}
	size := uint64((len(pieces)-1)*limits.PieceBytes + len(pieces[len(pieces)-1]))
	if asState && r.s.Chance(0.5) {
		pieces = slices.Concat([][]byte{nil}, pieces)
	}
	begun := ask(wire.OpBeginPut, wire.Value{}, pieces[0])
	if begun.Code != "" {
		return nil
	}
	v, hash := begun.Values[0], sha256.Sum256(pieces[len(pieces)-1])
	for i, piece := range pieces[1:] {
		if ask(wire.OpPutPiece, wire.Value{Shard: v.Shard, Serial: v.Serial, Piece: uint32(i + 1)}, piece).Code != "" {
			return nil
		}
	}
	v.Size, v.Hash = size, hash[:]
	if ask(wire.OpSealPut, v, nil).Code != "" {
		return nil
	}
	return &v
}

// advance makes the run's next state, and returns its save.
func (r *savingRun) advance(t *world.Task) wire.Save {
	s := r.s
	if s.Chance(0.15) {
		if v := r.put(t, [][]byte{keptBytes}, false); v != nil {
			kept := keptValue{*v, r.space, r.job.epoch}
			r.sealed, r.named = append(r.sealed, kept), append(r.named, kept)
		}
	}
	name := fmt.Sprint("state ", len(r.states), strings.Repeat(".", s.Rand.IntN(20)))
	state := &jobState{job: r.job, parent: r.state, epoch: r.job.epoch, step: 1, pieces: [][]byte{[]byte(name)}, kept: slices.Clone(r.named)}
	if r.state != nil {
		state.step += r.state.step
	}
	r.states[name], r.state, r.serial = state, state, r.serial+1
	r.job.mayHaveSaved = true
	save := wire.Save{Claim: r.claim.Secret, Serial: r.serial, RanMillis: state.step}
	if s.Chance(0.3) {
		pieces := state.pieces
		if s.Chance(0.2) {
			pieces = [][]byte{make([]byte, limits.PieceBytes), []byte("middle"), []byte(name)}
		}
		if save.Value = r.put(t, pieces, true); save.Value != nil {
			state.pieces = pieces
			return save
		}
	}
	save.State = []byte(name)
	return save
}

// save sends the run's latest state, with any groups, and returns the reply.
func (r *savingRun) save(t *world.Task, save wire.Save, groups ...wire.Group) *wire.Reply {
	reply := r.c.mustInsist(t, wire.Request{Op: wire.OpSettle, Space: r.space, Shard: r.claim.Shard, Saves: []wire.Save{save}, Groups: groups})
	switch err := reply.SaveErr(0); {
	case err == nil:
		r.noteStored(r.state)
		r.job.kept, r.sealed = append(r.job.kept, r.sealed...), nil
		r.s.counts["saves confirmed"]++
	case errcode.Is(err, errcode.ClaimLost), errcode.Is(err, errcode.DiskFull):
		r.state.isRefused = true
		r.s.require(!r.state.isResumed, "a job has resumed from a state that was refused", r.job.String)
		r.s.counts["saves refused: "+reply.Unsaved[0].Code]++
	default:
		r.s.Failf("a save of %v was refused: %v", r.job, err)
	}
	return reply
}

// end reports whether the claim was still in force.
func (r *savingRun) end(t *world.Task, request wire.Request) bool {
	request.Space, request.Claim = r.space, &r.claim
	reply := r.c.insist(t, request)
	if reply.Code != "" && reply.Code != string(errcode.ClaimLost) {
		r.s.unexpected("the end of a saving run", reply)
	}
	return reply.Code == ""
}

func (r *savingRun) finish(t *world.Task) {
	if r.end(t, wire.Request{Op: wire.OpFinish}) {
		r.s.require(!r.job.isOver(), "a job has ended twice", r.job.String)
		r.job.isFinished, r.job.kept = true, append(r.job.kept, r.sealed...)
	}
}

func (sv *saving) work(t *world.Task, c *client) {
	s := sv.s
	r := sv.begin(t, c, sv.spaces[s.Rand.IntN(2)])
	if r == nil {
		return
	}
	defer c.forget(heldJob{claim: r.claim})
	var earlier []wire.Save
	isLong := s.Chance(0.15) // Such a run outlasts checkpoints and leaders.
	for range s.Rand.IntN(3) {
		save := r.advance(t)
		if !s.paused && !s.stopped && s.Chance(0.05) {
			c.offlineUntil = s.Now() + s.Between(loopLease/2, 2*loopLease)
			c.hangUp()
		}
		if r.save(t, save).SaveErr(0) == nil {
			earlier = append(earlier, save)
		}
		if isLong {
			t.Await(s.Between(0, 3*time.Second), func() bool { return s.paused || s.stopped })
		}
	}
	if len(earlier) > 1 { // This stands for a copy that was held up.
		c.mustInsist(t, wire.Request{Op: wire.OpSettle, Space: r.space, Shard: r.claim.Shard, Saves: earlier[:1]})
		s.counts["late saves"]++
	}
	r.stop(t)
	if s.Chance(0.2) {
		s.require(errcode.Is(r.save(t, r.advance(t)).SaveErr(0), errcode.ClaimLost), "a run has saved after its claim had ended", r.job.String)
	}
}

// stop ends the run in any way.
func (r *savingRun) stop(t *world.Task) {
	switch s := r.s; {
	case r.state != nil && r.state.step >= 8:
		r.finish(t)
	case s.Chance(0.4):
		ending := world.Pick(s.World, wire.EndRelease, wire.EndInterrupt, wire.EndTakeBack, wire.EndFail)
		r.save(t, r.advance(t), wire.Group{Ending: ending, Claims: []uint64{r.claim.Secret}})
	case s.Chance(0.7):
		r.end(t, wire.Request{Op: world.Pick(s.World, wire.OpRelease, wire.OpFail), DelayMillis: world.Pick[uint64](s.World, 0, 100)})
	case r.end(t, wire.Request{Op: wire.OpFail, Park: true}):
		afresh := s.Chance(0.3)
		if afresh {
			r.job.tip, r.job.epoch = nil, r.job.epoch+1
			s.counts["jobs requeued afresh"]++
		}
		r.c.mustInsist(t, wire.Request{Op: wire.OpRequeue, Space: r.space, Pattern: encode("saving", r.job.number), Afresh: afresh})
	}
}

// audit brings all jobs to the second space, perhaps drops the first, and resumes each once more. It then ends them in one of three ways.
func (sv *saving) audit(t *world.Task, c *client) {
	s, first, second := sv.s, sv.spaces[0], sv.spaces[1]
	count := func(space uint64) *wire.Reply {
		return c.mustInsist(t, wire.Request{Op: wire.OpCount, Space: space, Pattern: savingJobs})
	}
	for deadline := s.Now() + campaignTime; int(count(second).Count) < len(sv.openJobs()); t.Sleep(0, 200*time.Millisecond) {
		c.mustInsist(t, wire.Request{Op: wire.OpMove, Space: first, Pattern: savingJobs, Max: 100, ToSpace: second})
		if s.Now() > deadline {
			s.Failf("jobs with saves are missing: %v", sv.openJobs())
			return
		}
	}
	drop := func(space uint64) {
		c.admin(t, admin.DropSpace, admin.Space{ID: space})
		sv.dropped[space] = true
	}
	if s.Chance(0.5) {
		drop(first)
	}
	var runs []*savingRun
	for deadline := s.Now() + campaignTime; len(runs) < len(sv.openJobs()) && s.Now() < deadline; {
		if r := sv.begin(t, c, second); r != nil {
			runs = append(runs, r)
		}
	}
	s.require(len(runs) == len(sv.openJobs()), "jobs with saves cannot be claimed", s.openCalls)
	for _, r := range runs {
		if s.Chance(0.3) {
			r.finish(t)
		} else if s.Chance(0.7) {
			r.end(t, wire.Request{Op: wire.OpRelease})
		}
	}
	if s.Chance(0.5) {
		drop(second)
	} else {
		for _, r := range runs {
			r.end(t, wire.Request{Op: wire.OpRelease})
		}
		for c.mustInsist(t, wire.Request{Op: wire.OpInp, Space: second, Pattern: savingJobs, Max: 100, Discard: true}).Count > 0 {
			s.counts["saved jobs cancelled at the end"]++
		}
	}
	c.claims = nil
	sv.auditBytes(t)
}

func (sv *saving) auditBytes(t *world.Task) {
	var want uint64
	for _, job := range sv.jobs {
		for _, v := range job.kept {
			if job.isFinished && v.epoch == job.epoch && !sv.dropped[v.space] {
				want += uint64(len(keptBytes))
			}
		}
	}
	total := func() (sum uint64) {
		for _, held := range sv.held {
			sum += held
		}
		return sum
	}
	sv.s.require(t.Await(progressTime, func() bool { return total() == want }), "a save has outlived its job, or a finished job's value is gone",
		func() string { return fmt.Sprintf("%d bytes in place of %d", total(), want) })
}

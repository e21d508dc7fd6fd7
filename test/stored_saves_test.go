package test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/client/values"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// These tests make the requests of saved progress themselves, without a worker loop.

// saver is a session in a space.
type saver struct {
	*space
	values values.Client
	id     uint64
}

func (s *space) saver() *saver {
	raw, err := session.Dial(s.ctx, session.Config{Addrs: s.addrs})
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = raw.Close() })
	id, err := raw.SpaceID(s.ctx, s.name)
	require.NoError(s.t, err)
	return &saver{s, values.Client{Session: raw}, id}
}

// savingRun is a claim of a saver.
type savingRun struct {
	*saver
	wire.ClaimID
	note   wire.Note
	serial uint64
}

func (s *saver) call(r wire.Request) wire.Reply {
	s.t.Helper()
	r.Space = s.id
	reply, err := s.values.Session.Call(s.ctx, &r)
	require.NoError(s.t, err)
	return reply
}

func (s *saver) begin(lease wire.Lease) *savingRun {
	s.t.Helper()
	pattern, err := tuple.Append(nil, "job", tuple.Int)
	require.NoError(s.t, err)
	reply := s.call(wire.Request{Op: wire.OpClaim, Pattern: pattern, Lease: &lease})
	return &savingRun{saver: s, ClaimID: reply.Claims[0], note: append(reply.Notes, wire.Note{})[0]}
}

func (r *savingRun) save(state []byte) error {
	r.serial++
	return r.values.Save(r.ctx, r.id, r.ClaimID, r.serial, time.Minute, bytes.NewReader(state))
}

func (r *savingRun) saves(state []byte) *savingRun {
	r.t.Helper()
	require.NoError(r.t, r.save(state))
	return r
}

func (r *savingRun) resumes(want []byte) *savingRun {
	r.t.Helper()
	require.NotNil(r.t, r.note.Saved)
	var state bytes.Buffer
	require.NoError(r.t, r.values.Saved(r.ctx, r.id, r.ClaimID, r.note.Saved, &state))
	require.True(r.t, bytes.Equal(want, state.Bytes()), "the job resumes from another state")
	return r
}

func (r *savingRun) end(request wire.Request) {
	r.t.Helper()
	request.Claim = &r.ClaimID
	r.call(request)
}

func (r *savingRun) release() { r.end(wire.Request{Op: wire.OpRelease}) }

func (r *savingRun) put() (ref string) {
	put, err := r.values.Put(r.ctx, r.id, &r.ClaimID, bytes.NewReader(randomState(100)))
	require.NoError(r.t, err)
	return put.String()
}

func randomState(size int) []byte {
	state := make([]byte, size)
	for i := range state {
		state[i] = byte(rand.Uint32())
	}
	return state
}

func smallAndLarge(t *testing.T, test func(t *testing.T, s *saver, size int)) {
	t.Parallel()
	for name, size := range map[string]int{"small": 1000, "large": 2*limits.PieceBytes + 1} {
		t.Run(name, func(t *testing.T) {
			s := newSpace(t, nil)
			s.out(job(1)...)
			test(t, s.saver(), size)
		})
	}
}

// awaitBytes waits until the space holds no more than so many.
func (s *space) awaitBytes(most int64) {
	s.t.Helper()
	require.Eventually(s.t, func() bool { return s.setQuota(0) <= most }, maxWait, 20*time.Millisecond)
}

func TestASaveFollowsItsJobAndGoesWithItsFinish(t *testing.T) {
	smallAndLarge(t, func(t *testing.T, s *saver, size int) {
		state := randomState(size)
		first := s.begin(wire.Lease{}).saves(randomState(limits.PieceBytes)).saves(nil).saves(state)
		first.serial = 1
		require.ErrorContains(t, first.save(randomState(size)), "which is 3")
		first.saves(state).release() // That is a repeat of the third.
		require.True(t, errcode.Is(first.save(randomState(size)), errcode.ClaimLost))

		for _, ending := range []wire.Request{{Op: wire.OpFail, DelayMillis: 1}, {Op: wire.OpRelease, Interrupted: true}} {
			s.begin(wire.Lease{}).resumes(state).end(ending)
		}
		_, err := s.Move(s.ctx, anyJob, sl.WithPriority(5))
		require.NoError(t, err)
		run := s.begin(wire.Lease{}).resumes(state)
		require.EqualValues(t, time.Minute.Milliseconds(), run.note.Saved.RanMillis)
		state = randomState(size)
		run.saves(state).end(wire.Request{Op: wire.OpFail, Park: true})
		_, err = s.Requeue(s.ctx, anyJob)
		require.NoError(t, err)
		s.begin(wire.Lease{}).resumes(state).end(wire.Request{Op: wire.OpFinish})
		s.awaitBytes(0)
	})
}

func TestASaveTravelsWithTheReleaseOfItsJob(t *testing.T) {
	s := newSpace(t, nil).saver()
	s.out(job(1)...)
	run := s.begin(wire.Lease{})
	reply := s.call(wire.Request{
		Op: wire.OpSettle, Shard: run.Shard, Groups: []wire.Group{{Ending: wire.EndRelease, Claims: []uint64{run.Secret}}},
		Saves: []wire.Save{
			{Claim: run.Secret + 1, Serial: 1},
			{Claim: run.Secret, Serial: 1, State: []byte("last")},
			{Claim: run.Secret, Serial: 2, State: make([]byte, limits.InlineStateBytes+1)},
			{Claim: run.Secret, Serial: 3, Value: &wire.Value{Shard: run.Shard, Serial: 1}},
		},
	})
	require.NoError(t, reply.SaveErr(1))
	for i, code := range map[int]errcode.Code{0: errcode.ClaimLost, 2: errcode.TooLarge, 3: errcode.NoValue} {
		require.True(t, errcode.Is(reply.SaveErr(i), code), "save %d: %v", i, reply.SaveErr(i))
	}
	s.begin(wire.Lease{}).resumes([]byte("last"))
}

func TestASaveOutlivesTheSpaceThatItsJobHasLeft(t *testing.T) {
	smallAndLarge(t, func(t *testing.T, s *saver, size int) {
		const jobs = 5
		require.NoError(t, s.OutMany(s.ctx, manyJobs(jobs)[1:]))
		state, runs := randomState(size), []*savingRun{}
		for range jobs {
			runs = append(runs, s.begin(wire.Lease{}).saves(state))
		}
		for _, run := range runs {
			run.release()
		}
		other := newSpaceAt(t, s.addrs, map[string]int{"job": 1}).saver()
		moved, err := s.Move(s.ctx, anyJob, sl.ToSpace(other.name))
		require.NoError(t, err)
		require.Equal(t, jobs, moved)
		if size > limits.InlineStateBytes {
			other.begin(wire.Lease{}).resumes(state).end(wire.Request{Op: wire.OpFinish})
			s.awaitBytes(int64(size) * (jobs - 1)) // A large state counts where it was put.
			moved--
		}
		require.NoError(t, s.DropSpace(s.ctx, s.name))
		for range moved {
			other.begin(wire.Lease{}).resumes(state).saves(randomState(size)).end(wire.Request{Op: wire.OpFinish})
		}
		other.awaitBytes(0)
	})
}

func TestAJobWithASaveIsNeverTaken(t *testing.T) {
	smallAndLarge(t, func(t *testing.T, s *saver, size int) {
		state := randomState(size)
		s.begin(wire.Lease{}).saves(state).release()
		_, err := s.In(s.ctx, anyJob)
		require.ErrorIs(t, err, sl.ErrInvalid)
		require.ErrorContains(t, err, "saved progress")
		s.begin(wire.Lease{}).resumes(state).end(wire.Request{Op: wire.OpFinish})
	})
}

func TestWhateverEndsAJobDeletesItsSaveAndTheValuesThatItKept(t *testing.T) {
	smallAndLarge(t, func(t *testing.T, s *saver, size int) {
		run := s.begin(wire.Lease{})
		kept := run.put()
		run.saves(randomState(size))
		later := run.put()
		run.release()
		require.NoError(t, s.Get(s.ctx, kept, new(bytes.Buffer)))
		require.ErrorIs(t, s.Get(s.ctx, later, new(bytes.Buffer)), sl.ErrNoValue)
		_, err := s.Cancel(s.ctx, anyJob)
		require.NoError(t, err)
		s.awaitBytes(0)

		s.out(job(1)...)
		run = s.begin(wire.Lease{})
		kept = run.put()
		run.saves(randomState(size)).release()
		s.begin(wire.Lease{}).end(wire.Request{Op: wire.OpFinish})
		require.NoError(t, s.Get(s.ctx, kept, new(bytes.Buffer)), "the results may name it")
		s.awaitBytes(100)
	})
}

func TestAStateThatKillsItsJobStaysUntilItIsRequeuedAfresh(t *testing.T) {
	smallAndLarge(t, func(t *testing.T, s *saver, size int) {
		state, lease, fail := randomState(size), wire.Lease{Tries: 3}, wire.Request{Op: wire.OpFail}
		s.begin(lease).saves(state).end(fail)
		s.begin(lease).resumes(state).end(fail)
		s.begin(lease).resumes(state).end(fail)
		_, err := s.RequeueAfresh(s.ctx, anyJob)
		require.NoError(t, err)
		require.Nil(t, s.begin(lease).note.Saved)
		s.awaitBytes(100)
	})
}

func TestAJobThatAdvancesIsNeverParkedForPreemptions(t *testing.T) {
	s := newSpace(t, nil).saver()
	s.out(job(1)...)
	stop := wire.Request{Op: wire.OpRelease, Interrupted: true}
	for step := range 2 {
		for range limits.FreeInterruptions + 1 {
			s.begin(wire.Lease{}).end(stop)
		}
		run := s.begin(wire.Lease{})
		require.EqualValues(t, 1, run.note.Failures)
		run.saves(make([]byte, step)).release()
	}
	s.begin(wire.Lease{Detached: true, Millis: 1000}) // It dies without a save, which costs a try.
	charged := s.begin(wire.Lease{})
	require.Equal(t, wire.Note{Failures: 1, Preemptions: 1, Saved: charged.note.Saved}, charged.note)
	charged.release()
	s.begin(wire.Lease{Detached: true, Millis: 1000, Tries: 1}).saves([]byte("before its death"))
	run := s.begin(wire.Lease{}).resumes([]byte("before its death"))
	require.Equal(t, wire.Note{Losses: 1, Saved: run.note.Saved}, run.note)
	run.saves(nil).release()
	require.Zero(t, s.begin(wire.Lease{}).note.Losses)
}

func TestAJobThatSavesAndThenKillsItsWorkerIsParked(t *testing.T) {
	for name, savesAgain := range map[string]bool{"only a run from the start saves": false, "each run saves the same state": true} {
		t.Run(name, func(t *testing.T) {
			smallAndLarge(t, func(t *testing.T, s *saver, size int) {
				state := randomState(size)
				for deaths := 0; ; deaths++ {
					counts, err := s.Count(s.ctx, anyJob)
					require.NoError(t, err)
					if counts.Parked == 1 {
						return
					}
					require.Less(t, deaths, 5)
					run := s.begin(wire.Lease{Detached: true, Millis: 1000, Tries: 2})
					if run.note.Saved == nil || savesAgain {
						run.saves(state)
					}
					require.Eventually(t, func() bool {
						counts, err := s.Count(s.ctx, anyJob)
						return err == nil && counts.Claimed == 0
					}, time.Minute, 50*time.Millisecond)
				}
			})
		})
	}
}

func TestAStateThatKillsItsJobIsParkedWithItAndTheErrorSaysWhatToDo(t *testing.T) {
	smallAndLarge(t, func(t *testing.T, s *saver, size int) {
		state, lease, fail := randomState(size), wire.Lease{Tries: 3}, wire.Request{Op: wire.OpFail}
		s.begin(lease).saves(state).end(fail)
		s.begin(lease).resumes(state).saves(state).end(fail)
		s.begin(lease).resumes(state).saves(state).end(fail)
		for job, err := range s.ScanParked(s.ctx, anyJob) {
			require.NoError(t, err)
			require.Contains(t, job.Error, "requeue --afresh")
		}
		requeued, err := s.Requeue(s.ctx, anyJob)
		require.NoError(t, err)
		require.Equal(t, 1, requeued)
		s.begin(lease).resumes(state)
	})
}

func TestAStateBeyondTheQuotaLeavesTheLastOneWhole(t *testing.T) {
	smallAndLarge(t, func(t *testing.T, s *saver, size int) {
		state := randomState(size)
		s.setQuota(int64(2 * size))
		run := s.begin(wire.Lease{}).saves(state)
		err := run.save(randomState(4 * size))
		require.True(t, errcode.Is(err, errcode.DiskFull), err)
		require.ErrorContains(t, err, "quota")
		run.release()
		s.awaitBytes(int64(size) + 100)
		s.begin(wire.Lease{}).resumes(state)
	})
}

func TestMembersWithSavesMoveInSeveralBatchesAndStayInTheirGroup(t *testing.T) {
	const members = 2 * limits.BatchBytes / limits.InlineStateBytes
	s := newSpace(t, nil).saver()
	require.NoError(t, s.OutGroup(s.ctx, sl.Group{Members: manyJobs(members), Then: sl.Tuple{"last"}}))
	state := randomState(limits.InlineStateBytes)
	for range members {
		s.begin(wire.Lease{}).saves(state).release()
	}
	other := newSpaceAt(t, s.addrs, nil).saver()
	moved, err := s.Move(s.ctx, anyJob, sl.ToSpace(other.name))
	require.NoError(t, err)
	require.Equal(t, members, moved)
	s.awaitBytes(100)
	for range members {
		s.requireCounts(sl.Pattern{"last"}, sl.Counts{Claimed: 1, Delayed: 1})
		other.begin(wire.Lease{}).resumes(state).end(wire.Request{Op: wire.OpFinish})
	}
	_, err = s.In(s.ctx, sl.Pattern{"last"})
	require.NoError(t, err)
}

func TestACapLeavesNoSaveBehind(t *testing.T) {
	smallAndLarge(t, func(t *testing.T, s *saver, size int) {
		s.begin(wire.Lease{}).saves(randomState(size)).release()
		pattern, err := tuple.Append(nil, "job", tuple.Int)
		require.NoError(t, err)
		require.Nil(t, s.call(wire.Request{Op: wire.OpScan, Pattern: pattern}).Notes[0].Saved, "a full page of saves would not fit in an answer")

		capped := newSpaceAt(t, s.addrs, nil)
		_, err = capped.SetBag(s.ctx, intJobs, sl.BagSettings{Keep: 1})
		require.NoError(t, err)
		capped.out(job(2)...)
		_, err = s.Move(s.ctx, anyJob, sl.ToSpace(capped.name))
		require.NoError(t, err)
		s.awaitBytes(0)
		capped.awaitBytes(100)
	})
}

func TestTheTimeLeftCountsWhatRunningAndWaitingJobsHaveSaved(t *testing.T) {
	s := newSpace(t, nil).saver()
	require.NoError(t, s.OutMany(s.ctx, manyJobs(15)))
	savedAfter := func(ran time.Duration) *savingRun {
		r := s.begin(wire.Lease{})
		require.NoError(t, r.values.Save(s.ctx, s.id, r.ClaimID, 1, ran, bytes.NewReader(nil)))
		return r
	}
	requireLeft := func(want time.Duration) {
		t.Helper()
		bags, err := s.Bags(s.ctx)
		require.NoError(t, err)
		i := slices.IndexFunc(bags.Bags, func(bag admin.Bag) bool { return bag.Space == s.id })
		require.InEpsilon(t, want.Milliseconds(), bags.Bags[i].LeftMillis, 0.15)
	}
	for range 10 {
		savedAfter(4 * time.Hour).end(wire.Request{Op: wire.OpFinish})
	}
	var halfDone []*savingRun
	for range 5 {
		halfDone = append(halfDone, savedAfter(2*time.Hour))
	}
	requireLeft(2 * time.Hour)
	for _, r := range halfDone[1:] {
		r.release()
	}
	requireLeft(5 * 2 * time.Hour)
	savedAfter(4 * time.Hour).end(wire.Request{Op: wire.OpFinish})
	s.out(job(15)...)
	requireLeft(4*2*time.Hour + 4*time.Hour)
}

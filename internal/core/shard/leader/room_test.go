package leader_test

import (
	"fmt"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func (r *rig) leaveFree(mib uint64) {
	r.engine.NoteDiskUsage(vfs.DiskUsage{AvailBytes: mib << 20, TotalBytes: 1 << 40})
	r.pass(3*time.Second, env.TickInterval) // It is no dip.
}

func TestAFullDiskRefusesOnlyTheUpdatesThatGrow(t *testing.T) {
	r := newRig(t, 1)
	update := func(u wire.Update) string { return r.do(r.request(&command.Update{Update: u})).Outcome.Code }
	set := func(name, value string) string {
		next := encode(name, value)
		return update(wire.Update{Kind: wire.Set, Pattern: encode(name, tuple.String), Operand: next, Initial: next})
	}
	add := func(name string) string {
		return update(wire.Update{Kind: wire.Add, Pattern: encode(name, tuple.Int), Field: 1, Operand: encode(1 << 40), Initial: encode(name, 0)})
	}
	set("pose", "first")
	add("done")

	r.diskFull = true
	require.EqualValues(t, errcode.DiskFull, set("new pose", "first"))
	require.EqualValues(t, errcode.DiskFull, set("pose", strings.Repeat("x", 100)))
	require.EqualValues(t, errcode.DiskFull, add("new counter"))
	require.Empty(t, set("pose", "other"))
	require.Empty(t, add("done"))
	r.diskFull = false
	require.Empty(t, set("new pose", "first"))
}

func TestARefusedOutIsLoggedWithoutItsTuples(t *testing.T) {
	r := newRig(t, 1)
	r.diskFull = true
	out := r.request(outOfOne("blob", make([]byte, 100_000)))
	require.EqualValues(t, errcode.DiskFull, r.do(out).Outcome.Code)
	require.Less(t, len(r.log[len(r.log)-1]), 200)
	r.diskFull = false
	r.restart()
	require.EqualValues(t, errcode.DiskFull, r.do(out).Outcome.Code, "a late copy does not run")
}

func TestAFullDiskParksAJobWithAShortError(t *testing.T) {
	r := newRig(t, 1)
	r.do(r.request(outOf(jobNumber(1))))
	r.diskFull = true
	claimed := r.do(r.request(&command.Take{Pattern: anyJob.pattern(), Lease: &wire.Lease{Tries: 1}}))
	fail := settleOne(wire.EndFail, claimed.Outcome.Secret)
	fail.Groups[0].Error = "bad: " + strings.Repeat("é", 2000)
	require.True(t, r.do(r.request(fail)).Outcome.Changed)
	r.restart()
	kept := r.do(r.request(&command.Take{Area: wire.Parked, Pattern: anyJob.pattern()})).Outcome.Notes[0].Error
	require.True(t, strings.HasPrefix(kept, "bad: é") && utf8.ValidString(kept) && len(kept) < 100, kept)
}

// delayLargeJobs stores three times as much as a node lends to due tuples, and fills the disk before any is due.
func (r *rig) delayLargeJobs() (count uint64) {
	const jobs = 120
	for i := range jobs {
		r.do(r.request(delayedOut(time.Minute, 1, encode("job", i, make([]byte, largeJobBytes)))))
	}
	r.leaveFree(10)
	r.pass(time.Minute, env.TickInterval)
	return jobs
}

func (r *rig) waitingLargeJobs() uint64 {
	return r.do(&command.Count{Query: queryOf(anyLargeJob)}).Outcome.Count
}

func TestDueTuplesWaitForRoomToBeCopiedIn(t *testing.T) {
	r := newRig(t, 1)
	jobs := r.delayLargeJobs()
	require.InDelta(t, 4<<20, r.waitingLargeJobs()*largeJobBytes, 1<<20)
	r.leaveFree(100)
	require.Equal(t, jobs, r.waitingLargeJobs())
}

func TestTuplesFallDueOnAFullDiskAsFastAsTheyAreTaken(t *testing.T) {
	r := newRig(t, 1)
	for range r.delayLargeJobs() {
		require.EqualValues(t, 1, r.do(r.request(&command.Take{Pattern: anyLargeJob})).Outcome.Count)
		r.pass(2*env.TickInterval, env.TickInterval)
	}
}

func TestAFailedJobComesBackOnAFullDiskAgainAndAgain(t *testing.T) {
	r := newRig(t, 1)
	r.putLargeJobs(1)
	r.leaveFree(10)
	for range 100 {
		claimed := r.do(r.request(&command.Take{Pattern: anyLargeJob, Lease: &wire.Lease{Tries: 1000}})).Outcome
		require.EqualValues(t, 1, claimed.Count)
		fail := settleOne(wire.EndFail, claimed.Secret)
		fail.Groups[0].DelayMillis = 100
		r.do(r.request(fail))
		require.Zero(t, r.waitingLargeJobs())
		r.pass(200*time.Millisecond, env.TickInterval)
	}
}

// lendAllToAnotherSpace writes more than a node lends, to fall due in a minute.
func (r *rig) lendAllToAnotherSpace() {
	for i := range 120 {
		out := r.request(delayedOut(time.Minute, 1, encode("job", i, make([]byte, largeJobBytes))))
		command.RequestOf(out).Space = space + 1
		r.links.Call(0, out, func(*command.Answer) {})
		r.settle()
	}
}

func TestFailedJobsComeBackWhileAnotherSpaceHasTheLoan(t *testing.T) {
	for _, isClaimedEarly := range []bool{false, true} {
		r := newRig(t, 1)
		r.putLargeJobs(3)
		r.lendAllToAnotherSpace()
		var secrets []uint64
		claimAll := func() {
			for range 3 {
				secrets = append(secrets, r.do(r.request(&command.Take{Pattern: anyLargeJob, Lease: &wire.Lease{Millis: 3_600_000, Tries: 1000}})).Outcome.Secret)
			}
		}
		if isClaimedEarly {
			claimAll()
		}
		r.leaveFree(10)
		r.pass(2*time.Minute, env.TickInterval)
		if !isClaimedEarly {
			claimAll()
		}
		for _, secret := range secrets {
			fail := settleOne(wire.EndFail, secret)
			fail.Groups[0].DelayMillis = 100
			require.Empty(t, r.do(r.request(fail)).Outcome.Code)
		}
		for range secrets {
			r.pass(time.Second, env.TickInterval)
			require.EqualValues(t, 1, r.do(r.request(&command.Take{Pattern: anyLargeJob, IfNone: command.Probe})).Outcome.Count)
		}
	}
}

func TestAClaimPaysForItsRetryOnAShardWithoutTimers(t *testing.T) {
	r := newRig(t, 1)
	r.putLargeJobs(60)
	r.leaveFree(10)
	var secrets []uint64
	for range 60 {
		secrets = append(secrets, r.do(r.request(&command.Take{Pattern: anyLargeJob, Lease: &wire.Lease{Millis: 3_600_000, Tries: 1000}})).Outcome.Secret)
	}
	r.pass(3*time.Second, env.TickInterval)
	for _, secret := range secrets {
		fail := settleOne(wire.EndFail, secret)
		fail.Groups[0].DelayMillis = 100
		r.do(r.request(fail))
	}
	r.pass(3*time.Second, env.TickInterval)
	require.EqualValues(t, 60, r.waitingLargeJobs())
}

func TestADelayStartsAlthoughNothingMayFallDue(t *testing.T) {
	r := newRig(t, 1)
	r.raiseVersion()
	r.delayLargeJobs()
	copied := r.waitingLargeJobs()
	r.do(r.request(delayedOut(time.Minute, 1, encode("job", 1, 1))))
	r.pass(time.Minute, env.TickInterval)
	require.Equal(t, copied, r.waitingLargeJobs())
	r.leaveFree(100)
	require.EqualValues(t, 1, r.waitingJobs())
}

func TestDueTuplesDoNotWaitForAFullMinority(t *testing.T) {
	r := newRig(t, 1)
	out := outOf(jobNumber(1)).(*command.Out)
	out.Parcel.Runs[0].Schedule.DelayMillis = 100
	r.othersHaveRoom = true
	r.leaveFree(10)
	r.do(r.request(out))
	r.pass(2*time.Second, env.TickInterval)
	require.EqualValues(t, 1, r.waitingJobs())
}

func TestTheLastOfADiskIsKeptForTakesThatFreeSome(t *testing.T) {
	r := newRig(t, 1)
	for range 50 {
		r.do(r.request(outOfOne("blob", make([]byte, 500_000))))
	}
	take := &command.Take{Pattern: encode("blob", tuple.Bytes)}
	named := func(i int) command.Outcome { return r.do(r.request(withName(fmt.Sprint(i), take))).Outcome }
	r.leaveFree(20)
	refused := 0
	for ; named(refused).Count == 1; refused++ {
		require.Less(t, refused, 20, "records that nobody acknowledges fill the disk")
	}
	require.Positive(t, refused)
	require.EqualValues(t, errcode.DiskFull, named(refused).Code)
	require.EqualValues(t, 1, r.do(r.request(take)).Outcome.Count)
	for i := range 20 {
		r.do(r.request(withName(fmt.Sprint(i), &command.Acknowledge{})))
		require.EqualValues(t, 1, named(refused+i).Count)
	}
	r.leaveFree(100)
	require.EqualValues(t, 1, named(100).Count)
}

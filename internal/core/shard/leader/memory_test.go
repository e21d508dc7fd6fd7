package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

const largeJobBytes = 100 << 10

var anyLargeJob = encode("job", tuple.Int, tuple.Bytes)

func (r *rig) putLargeJobs(count int) {
	for i := range count {
		r.do(r.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{{Count: 1, Tuples: encode("job", i, make([]byte, largeJobBytes))}}}}))
	}
}

func TestClaimsAreRefusedWhileTheirJobsFillTheirShareOfMemory(t *testing.T) {
	r := newRig(t, 1)
	r.host.MemoryBytes = 3 * 5 * largeJobBytes
	r.putLargeJobs(8)
	claim := func() command.Outcome {
		r.pass(env.TickInterval, env.TickInterval)
		return r.do(r.request(&command.Take{Pattern: anyLargeJob, Lease: &wire.Lease{Shared: true}})).Outcome
	}
	var held []uint64
	for range 5 {
		held = append(held, claim().Secret)
	}
	require.EqualValues(t, errcode.Overloaded, claim().Code)
	finished := r.do(r.request(finishAndClaim(held[0], anyLargeJob))).Outcome
	require.Equal(t, command.Outcome{Status: command.Done}, finished, "the finish counts, and brings no job")
	require.Equal(t, encode("job", 5, make([]byte, largeJobBytes)), claim().Tuples)
}

func TestAnswersLeaveMemoryAndStillAnswerRetries(t *testing.T) {
	r := newRig(t, 1)
	r.host.MemoryBytes = 8 * largeJobBytes
	r.putLargeJobs(8)
	r.do(r.request(&command.Take{Pattern: anyLargeJob, Lease: &wire.Lease{Shared: true}})) // this raises the version
	take := r.request(&command.Take{Pattern: anyLargeJob})
	first := r.do(take).Outcome.Tuples
	r.pass(3*time.Second, env.TickInterval)
	again := r.do(take).Outcome.Tuples
	require.Equal(t, first, again)
	require.Less(t, r.host.RecordBytes(), largeJobBytes)
}

func TestAFloodOfScansIsSpreadOverTurns(t *testing.T) {
	r := newRig(t, 1)
	r.putLargeJobs(10)
	var scans []*command.Answer
	for range 50 {
		scans = append(scans, r.send(&command.Scan{Query: queryOf(anyLargeJob), Max: 10}))
	}
	count := r.send(&command.Count{Query: queryOf(anyLargeJob)})
	for count.Outcome.Status == command.Undecided {
		r.turn()
	}
	require.Equal(t, command.Undecided, scans[10].Outcome.Status, "a small request does not wait for them")
	r.settle()
	for _, scan := range scans {
		require.NotZero(t, scan.Outcome.Count)
	}
}

func TestSmallClaimsCountWithTheirTimers(t *testing.T) {
	r := newRig(t, 1)
	r.host.MemoryBytes = 3 << 20
	r.raiseVersion()
	run := command.Run{Count: 20_000}
	for i := range run.Count {
		run.Tuples = append(run.Tuples, encode("job", int(i))...)
	}
	r.do(r.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{run}}}))
	var held []command.Outcome
	for {
		r.pass(env.TickInterval, env.TickInterval)
		got := r.do(r.request(&command.Take{Pattern: encode("job", tuple.Int), Max: 500, IfNone: command.Probe, Lease: &wire.Lease{}})).Outcome
		if got.Count == 0 {
			require.EqualValues(t, errcode.Overloaded, got.Code)
			break
		}
		held = append(held, got)
	}
	require.InDelta(t, 4000, 500*len(held), 1000, "each claim holds about 256 bytes")
	for _, batch := range held {
		for i := range batch.Count {
			r.send(r.request(settleOne(wire.EndFinish, batch.Secret+i)))
		}
	}
	r.settle()
	r.pass(env.TickInterval, env.TickInterval)
	require.Zero(t, r.host.ClaimBytes())
}

func TestTheReservesOfManySpacesAreBounded(t *testing.T) {
	r := newRig(t, 1)
	const share = 20 * largeJobBytes
	r.host.MemoryBytes = 3 * share
	r.raiseVersion()
	claimIn := func(space uint64) command.Outcome {
		out := r.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{{Count: 1, Tuples: encode("job", 0, make([]byte, largeJobBytes))}}}})
		take := r.request(&command.Take{Pattern: anyLargeJob, Lease: &wire.Lease{Shared: true, Millis: 3_600_000}})
		command.RequestOf(out).Space, command.RequestOf(take).Space = space, space
		var outcome command.Outcome
		for _, c := range []command.Command{out, take} {
			r.links.Call(0, c, func(a *command.Answer) { outcome = a.Outcome })
			r.pass(env.TickInterval, env.TickInterval)
			r.settle()
		}
		return outcome
	}
	for claimIn(space).Count > 0 {
	}
	require.EqualValues(t, 1, claimIn(space+1).Count, "one space cannot stop another")
	for other := range uint64(60) {
		claimIn(space + 2 + other)
	}
	require.LessOrEqual(t, r.host.ClaimBytes(), share+share/4+2*largeJobBytes)
}

func TestABurstOfClaimsLeavesOtherSpacesTheirReserve(t *testing.T) {
	for _, earlierClaims := range []int{0, 2, 4} {
		r := newRig(t, 1)
		const share = 5 * largeJobBytes
		r.host.MemoryBytes = 3 * share
		r.raiseVersion()
		claimIn := func(other uint64) (outcome command.Outcome) {
			out := r.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{{Count: 1, Tuples: encode("job", 0, make([]byte, largeJobBytes))}}}})
			take := r.request(&command.Take{Pattern: anyLargeJob, Lease: &wire.Lease{Shared: true, Millis: 3_600_000}})
			for _, c := range []command.Command{out, take} {
				command.RequestOf(c).Space = other
				r.links.Call(0, c, func(a *command.Answer) { outcome = a.Outcome })
				r.pass(env.TickInterval, env.TickInterval)
				r.settle()
			}
			return outcome
		}
		for range earlierClaims {
			require.EqualValues(t, 1, claimIn(space+1).Count)
		}
		r.putLargeJobs(10)
		for range 10 {
			r.send(r.request(&command.Take{Pattern: anyLargeJob, Lease: &wire.Lease{Shared: true, Millis: 3_600_000}}))
		}
		r.settle()
		r.pass(env.TickInterval, env.TickInterval)
		require.Greater(t, r.host.ClaimBytes(), share+share/4)

		require.EqualValues(t, 1, claimIn(space+2).Count, "beside %d earlier claims", earlierClaims)
		granted := 0
		for other := range uint64(10) {
			granted += int(claimIn(space + 3 + other).Count)
		}
		require.LessOrEqual(t, granted, 2, "the reserve has an end")
	}
}

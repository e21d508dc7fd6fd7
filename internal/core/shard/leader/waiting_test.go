package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

var (
	anyJob  = query{"job", -1}
	reserve = &command.Reserve{Query: queryOf(anyJob.pattern())}
)

func jobNumber(n int64) item { return item{"job", n, n} }

func TestOneOutWakesTheOldestTakerInOneEntry(t *testing.T) {
	r := newRig(t, 1)
	selective := r.do(r.request(&command.Take{Pattern: query{"job", 1}.pattern()}))
	reader := r.do(&command.Read{Query: queryOf(anyJob.pattern())})
	var takers []*command.Answer
	for range 5000 {
		takers = append(takers, r.send(r.request(takeJob())))
	}
	r.settle()
	entries := len(r.log)

	r.do(r.request(outOf(jobNumber(1))))
	require.Equal(t, []item{jobNumber(1)}, itemsOf(selective))
	require.Equal(t, []item{jobNumber(1)}, itemsOf(reader), "a reader sees a tuple that is handed straight on")
	require.Len(t, r.log, entries+1)

	r.do(r.request(outOf(jobNumber(2), jobNumber(3))))
	require.Equal(t, []item{jobNumber(2)}, itemsOf(takers[0]))
	require.Equal(t, []item{jobNumber(3)}, itemsOf(takers[1]))
	require.EqualValues(t, 3, r.host.Stats.WakeUps)
}

func TestAFailedHandOffKeepsTheWaitersPlace(t *testing.T) {
	r := newRig(t, 1)
	out := r.request(outOf(jobNumber(1)))
	r.do(out)
	r.do(r.request(takeJob()))
	first, second := r.do(r.request(takeJob())), r.do(r.request(takeJob()))

	r.do(out)
	require.Equal(t, command.Undecided, first.Outcome.Status, "a repeated out stores nothing")
	r.do(r.request(outOf(jobNumber(2))))
	require.Equal(t, []item{jobNumber(2)}, itemsOf(first))
	require.Equal(t, command.Undecided, second.Outcome.Status)
}

func TestAReservedTupleIsPresentAndIsOfferedAgain(t *testing.T) {
	r := newRig(t, 1)
	r.do(r.request(outOf(jobNumber(1))))
	stale := r.do(reserve)
	require.Equal(t, command.Done, stale.Outcome.Status)

	read := r.do(&command.Read{Query: queryOf(anyJob.pattern()), IfNone: command.Probe})
	require.Equal(t, []item{jobNumber(1)}, itemsOf(read))
	probe := takeJob()
	probe.IfNone = command.Probe
	prober := r.do(r.request(probe))
	require.Equal(t, command.Undecided, prober.Outcome.Status, "reserved is not absent")

	r.pass(time.Second, env.TickInterval)
	require.Equal(t, []item{jobNumber(1)}, itemsOf(prober))
	commit := takeJob()
	commit.IfNone, commit.Attempt, commit.Token = command.Once, 1, stale.Token
	attempt := r.request(commit)
	require.Equal(t, command.Missed, r.do(attempt).Outcome.Status)

	r.do(r.request(outOf(jobNumber(2))))
	require.Equal(t, command.Missed, r.do(attempt).Outcome.Status, "a late copy of a failed attempt takes nothing")
}

func TestTakersPassOverReservedTuples(t *testing.T) {
	r := newRig(t, 1)
	r.do(r.request(outOf(jobNumber(0), jobNumber(1), jobNumber(2), jobNumber(3), jobNumber(4))))
	offer := r.do(&command.Reserve{Query: queryOf(query{"job", 4}.pattern())})
	r.send(r.request(&command.Take{Pattern: query{"job", 1}.pattern()}))

	batch := takeJob()
	batch.Max = 10
	require.Equal(t, []item{jobNumber(0), jobNumber(2), jobNumber(3)}, itemsOf(r.do(r.request(batch))))
	waiter := r.do(r.request(batch))
	r.do(&command.Decline{Token: offer.Token})
	require.Equal(t, []item{jobNumber(4)}, itemsOf(waiter))
}

func TestACancelThatComesFirstStopsTheTake(t *testing.T) {
	r := newRig(t, 1)
	take := r.request(takeJob())
	cancel := &command.Close{Request: *command.RequestOf(take), Ending: command.Cancelled}
	require.Equal(t, command.Cancelled, r.do(cancel).Outcome.Status)
	r.do(r.request(outOf(jobNumber(1))))
	require.Equal(t, command.Cancelled, r.do(take).Outcome.Status)
	require.Equal(t, []item{jobNumber(1)}, itemsOf(r.do(r.request(takeJob()))))
}

func TestTwoCopiesOfANamedTakeGetOneTuple(t *testing.T) {
	r := newRig(t, 1)
	named := takeJob()
	named.Name = "mine"
	first, second := r.do(r.request(named)), r.do(r.request(named))
	r.do(r.request(outOf(jobNumber(1), jobNumber(2))))
	require.Equal(t, []item{jobNumber(1)}, itemsOf(first))
	require.Equal(t, []item{jobNumber(1)}, itemsOf(second))
	require.Equal(t, []item{jobNumber(2)}, itemsOf(r.do(r.request(takeJob()))))
}

func TestAForgottenRequestIsRefusedButABlockedOneIsNot(t *testing.T) {
	r := newRig(t, 1)
	blocked := r.do(r.request(takeJob()))
	old := r.request(outOf(item{"other", 1, 1}))
	r.do(old)
	r.pass(limits.RecordAge+time.Hour, time.Second)

	require.EqualValues(t, errcode.OutcomeUnknown, r.do(old).Outcome.Code)
	require.EqualValues(t, 1, r.do(&command.Count{Query: queryOf(query{"other", -1}.pattern())}).Outcome.Count)
	require.Equal(t, command.Done, r.do(r.request(outOf(jobNumber(1)))).Outcome.Status)
	require.Equal(t, []item{jobNumber(1)}, itemsOf(blocked))
}

func TestAClaimLastsWhileHeldAndOneLeaseMore(t *testing.T) {
	r := newRig(t, 1)
	r.do(r.request(outOf(jobNumber(1))))
	claim := takeJob()
	claim.Lease = &wire.Lease{Millis: 1000}
	secret := r.do(r.request(claim)).Outcome.Secret
	next := r.do(r.request(claim))
	g := &gatewayRig{rig: r, connection: 2}
	g.report(command.ConnectionOpen, command.ClaimKnown, secret)
	g.beatFor(25 * time.Second)
	g.report(command.ConnectionClosed, command.ClaimKnown, secret)
	r.pass(900*time.Millisecond, env.TickInterval)
	require.Equal(t, command.Undecided, next.Outcome.Status)

	r.pass(400*time.Millisecond, env.TickInterval)
	require.Equal(t, []item{jobNumber(1)}, itemsOf(next))
	require.Equal(t, []wire.Note{{Failures: 1}}, next.Outcome.Notes)
	require.EqualValues(t, errcode.ClaimLost, r.do(r.request(settleOne(wire.EndFinish, secret))).Outcome.Code)
}

func TestAFullDiskRefusesOutsAndLeavesTheirNamesOpen(t *testing.T) {
	r := newRig(t, 1)
	stored := r.request(outOf(jobNumber(1)))
	r.do(stored)
	r.diskFull = true
	named := withName("second", outOf(jobNumber(2)))
	require.EqualValues(t, errcode.DiskFull, r.do(r.request(named)).Outcome.Code)
	require.Equal(t, command.Done, r.do(stored).Outcome.Status, "a retry keeps its answer")
	require.Equal(t, []item{jobNumber(1)}, itemsOf(r.do(r.request(takeJob()))))

	r.diskFull = false
	require.Equal(t, command.Done, r.do(r.request(named)).Outcome.Status)
}

func TestUpdatesInALargeBagCreateOneTupleAndLoseNoAdd(t *testing.T) {
	r := newRig(t, 1)
	var many []item
	for key := range int64(40_000) {
		many = append(many, item{"job", key, 0})
	}
	r.do(r.request(outOf(many...)))

	for _, key := range []int64{39_000, 50_000} {
		q := query{"job", key}
		add := wire.Update{Kind: wire.Add, Pattern: q.pattern(), Field: 2, Operand: encode(1), Initial: encode("job", key, 0)}
		for range 3 {
			for range 10 {
				r.send(r.request(&command.Update{Update: add}))
			}
			r.settle()
		}
		taken := r.do(r.request(&command.Take{Pattern: q.pattern(), Max: 5}))
		require.Equal(t, []item{{"job", key, 30}}, itemsOf(taken))
	}
}

func takeJob() *command.Take { return &command.Take{Pattern: anyJob.pattern()} }

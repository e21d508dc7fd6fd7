package leader_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

const largeStates = 300

func stateOf(id int) []byte { return encode("state", id, tuple.Bytes) }

// newStatesRig has few tuples, which are large and all on disk.
func newStatesRig(t *testing.T) *rig {
	r, noise := newRig(t, 1), rand.NewChaCha8([32]byte{})
	r.raiseVersion()
	for id := range largeStates {
		state := make([]byte, 128<<10)
		_, _ = noise.Read(state)
		r.store(1, encode("state", id, state))
	}
	r.checkpoint()
	r.restart()
	return r
}

func setState(id int) wire.Update {
	return wire.Update{Kind: wire.Set, Pattern: stateOf(id), Operand: encode("state", id, []byte("new"))}
}

func TestReplicasDoNotSearchFewLargeTuplesAtApply(t *testing.T) {
	t.Parallel()
	const last = largeStates - 1
	for name, change := range map[string]func(r *rig) command.Command{
		"an update": func(*rig) command.Command { return &command.Update{Update: setState(last)} },
		"a finish": func(r *rig) command.Command {
			return settleOne(wire.EndFinish, r.startCampaign(1, 1)[0], command.Parcel{Updates: []wire.Update{setState(last)}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newStatesRig(t)
			asked := r.request(change(r))
			r.loopReads.Store(0)
			require.Equal(t, command.Done, r.do(asked).Outcome.Status)
			require.Less(t, r.loopReads.Load(), int64(largeStates/10))
			require.EqualValues(t, 1, r.count(setState(last).Operand))
		})
	}
	t.Run("a take whose pick is updated", func(t *testing.T) {
		r := newStatesRig(t)
		offer := r.do(&command.Reserve{Query: queryOf(stateOf(0))})
		r.do(r.request(&command.Update{Update: setState(0)}))
		r.checkpoint()
		r.pass(100*time.Millisecond, 20*time.Millisecond) // which empties the cache
		r.loopReads.Store(0)
		require.Equal(t, setState(0).Operand, r.do(r.request(&command.Take{Pattern: stateOf(0), Token: offer.Token})).Outcome.Tuples)
		require.Less(t, r.loopReads.Load(), int64(largeStates/10))
	})
}

// manyClaims is more than any one step looks at.
var manyClaims = threshold.Of(100_000, 3000)

// claimMany claims the jobs with the keys from 0 to manyClaims, and returns their secrets in that order.
func (r *rig) claimMany(lease wire.Lease) (secrets []uint64) {
	r.raiseVersion()
	run := command.Run{Count: uint32(manyClaims)}
	for key := range manyClaims {
		run.Tuples = append(run.Tuples, encode("job", key, 0)...)
	}
	r.do(r.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{run}}}))
	for len(secrets) < manyClaims {
		haul := r.do(r.request(&command.Take{Pattern: anyJob.pattern(), Max: 500, IfNone: command.Probe, Lease: &lease})).Outcome
		for i := range haul.Count {
			secrets = append(secrets, haul.Secret+i)
		}
	}
	return secrets
}

func jobsBetween(from, end int) command.Query {
	return queryOf(encode("job", ints.Ge(int64(from)).Lt(int64(end)), tuple.Int))
}

// mostAnsweredInATurn sends calls at once, and settles.
func (r *rig) mostAnsweredInATurn(count int, call func(i int) command.Command) (most int, answers []*command.Answer) {
	for i := range count {
		answers = append(answers, r.send(call(i)))
	}
	for before, busy := 0, true; busy; before = answered(answers) {
		busy = r.turn()
		most = max(most, answered(answers)-before)
	}
	require.Equal(r.t, count, answered(answers))
	return most, answers
}

func TestWaitsAndCountsSearchManyClaimsALittleInEachTurn(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.claimMany(wire.Lease{})
	const calls = 20
	most, answers := r.mostAnsweredInATurn(calls, func(i int) command.Command {
		return &command.Watch{Query: jobsBetween(manyClaims+i, manyClaims+i+1), InProgress: true}
	})
	require.LessOrEqual(t, most, 1, "each wait for jobs that are done needs a whole search")
	for _, a := range answers {
		require.Equal(t, command.Dry, a.Outcome.Status)
	}

	waitForOldest := func(i int) command.Command { return &command.Watch{Query: jobsBetween(i, i+1), InProgress: true} }
	_, answers = r.mostAnsweredInATurn(calls, waitForOldest)
	for _, a := range answers {
		require.Equal(t, command.Done, a.Outcome.Status)
	}
	most, _ = r.mostAnsweredInATurn(calls, waitForOldest)
	require.Equal(t, calls, most, "a wait that asks again needs no search")

	count := r.send(&command.Count{Query: jobsBetween(10, 2010)})
	turns := 0
	for ; count.Outcome.Status == command.Undecided; turns++ {
		r.turn()
	}
	require.EqualValues(t, 2000, count.Claimed)
	require.Greater(t, turns, 3)
}

func TestSearchesOfManyClaimsMissNoJobThatComesBackAndIsClaimedAgain(t *testing.T) {
	t.Parallel()
	for delay := range 6 {
		r := newRig(t, 1)
		secrets := r.claimMany(wire.Lease{})
		// The search has passed the newest claims when it is about to reach the oldest.
		recycle := func(key int) {
			r.send(r.request(settleOne(wire.EndRelease, secrets[key])))
			r.send(r.request(&command.Take{Pattern: query{"job", int64(key)}.pattern(), Lease: &wire.Lease{}}))
		}
		turns := 0
		wait := r.beside(&command.Watch{Query: jobsBetween(0, 1), InProgress: true}, func() {
			if turns++; turns == 1+delay {
				recycle(0)
			}
		})
		require.Equal(t, command.Done, wait.Outcome.Status)

		key := 0
		count := r.beside(&command.Count{Query: jobsBetween(0, manyClaims)}, func() {
			key++
			recycle(key)
			recycle(manyClaims - key)
		})
		require.EqualValues(t, manyClaims, count.Claimed+count.Outcome.Count)
	}
}

func TestManyClaimsAreTimedAndEndedALittleInEachTurn(t *testing.T) {
	t.Parallel()
	const lease, tick = 4 * time.Second, 200 * time.Millisecond
	for name, electionAt := range map[string]time.Duration{"one leader": -1, "an early election": tick, "a late election": lease / 2} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			r.claimMany(wire.Lease{Millis: uint64(lease.Milliseconds()), Detached: true})
			for r.host.Stats.Expired < uint64(manyClaims) {
				if r.now == electionAt {
					r.restart()
				}
				r.now += tick
				r.links.Tick()
				expired, logged := r.host.Stats.Expired, len(r.log)
				r.host.Tick()
				for busy := true; busy; expired, logged = r.host.Stats.Expired, len(r.log) {
					busy = r.turn()
					require.Less(t, int(r.host.Stats.Expired-expired), manyClaims/10)
					require.Less(t, len(slices.Concat(r.log[logged:]...)), manyClaims, "each claim in an entry takes about ten bytes")
				}
				require.True(t, r.now >= lease || r.host.Stats.Expired == 0, "a claim ended early")
				require.Less(t, r.now, lease*3/2)
			}
			require.EqualValues(t, manyClaims, r.count(anyJob.pattern()))
		})
	}
}

func TestTheTimersOfADroppedSpaceGoInLaterTurns(t *testing.T) {
	r := newRig(t, 1)
	claims, g := r.startCampaign(3, 3), &gatewayRig{rig: r, connection: 2}
	report := g.report(command.ConnectionClosed, command.ClaimKnown, claims...)
	r.do(&command.Drop{Space: space})
	require.Equal(t, 3, r.host.Timers())
	require.Equal(t, []uint64{2, claims[0], 2, claims[1], 2, claims[2]}, r.do(report).Claims, "the gateway is told that they have ended")
	logged := len(r.log)
	r.pass(2*limits.LostGatewayLeases*limits.DefaultLease, time.Second/2)
	require.Len(t, r.log, logged)
	require.Zero(t, r.host.Timers())
}

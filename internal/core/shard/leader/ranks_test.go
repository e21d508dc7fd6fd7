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

func TestReturnedFailedAndExpiredJobsGoFirstAndReleasedOnesLast(t *testing.T) {
	r := newRig(t, 1)
	claims := r.startCampaign(6, 3)
	r.do(r.request(&command.Take{Pattern: anyJob.pattern(), Lease: &wire.Lease{Millis: 1000, Detached: true}}))
	r.do(pack(nil, r.batch(0, endOf(wire.EndRelease, claims[0]), endOf(wire.EndReturn, claims[1]), endOf(wire.EndFail, claims[2]))))
	r.pass(2*time.Second, env.TickInterval)
	r.checkpoint()
	r.restart()

	all := r.claim(10)
	require.Equal(t, jobs(1, 2, 3, 4, 5, 0), itemsOf(all))
	require.Equal(t, []wire.Note{{Index: 1, Failures: 1}, {Index: 2, Failures: 1}}, all.Outcome.Notes, "a return costs no try")
}

func TestAJobThatKeepsComingBackDoesNotStarveTheBag(t *testing.T) {
	for _, ending := range []wire.Ending{wire.EndReturn, wire.EndFail} {
		r := newRig(t, 1)
		r.startCampaign(2, 0)
		served := 0
		for claim := r.claim(1); itemsOf(claim)[0] == jobNumber(0); claim = r.claim(1) {
			served++
			require.Less(t, served, 20)
			if served%5 == 0 {
				r.checkpoint()
				r.restart()
			}
			r.do(r.request(settleOne(ending, claim.Outcome.Secret)))
		}
		require.Equal(t, 17, served)
	}
}

func TestJobsAheadAreGrantedOnlyWhileFreeJobsOutnumberClaimedOnes(t *testing.T) {
	for name, pattern := range map[string][]byte{
		"a whole bag":  anyJob.pattern(),
		"some of it":   query{"job", 7}.pattern(),
		"several bags": encode(tuple.String, tuple.Int, tuple.Int),
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			r.startCampaign(0, 0)
			for serial := range int64(10) {
				r.do(r.request(outOf(item{"job", 7, serial})))
				if name == "some of it" {
					r.do(r.request(outOf(jobNumber(1), jobNumber(2))))
				}
			}
			ahead := func(most uint32, groups ...group) command.Outcome {
				r.pass(200*time.Millisecond, env.TickInterval)
				c := pack(pattern, r.batch(most, groups...))
				c.Lease.Ahead = true
				outcome := r.do(c).Outcome
				require.Equal(t, command.Done, outcome.Status)
				return outcome
			}
			first := ahead(2)
			require.EqualValues(t, 2, first.Count)
			require.EqualValues(t, 3, ahead(100).Count, "five are now claimed and five free")
			require.Zero(t, ahead(100).Count)
			require.Zero(t, ahead(100, endOf(wire.EndFinish, 1, 2, 3, 4)).Count, "claims that have ended make no room")
			require.EqualValues(t, 1, ahead(100, endOf(wire.EndFinish, first.Secret, first.Secret+1)).Count)

			require.EqualValues(t, 4, r.do(pack(pattern, r.batch(100))).Outcome.Count, "an ordinary claim gets the rest")
			waiter := r.do(r.request(&command.Take{Pattern: pattern}))
			r.send(r.request(outOf(item{"job", 7, 99})))
			require.Zero(t, ahead(1).Count)
			require.EqualValues(t, 1, waiter.Outcome.Count)
		})
	}
}

func TestALargeFleetWorksAheadUntilItsLastSecond(t *testing.T) {
	r := newRig(t, 1)
	r.startCampaign(1500, 1000)
	ahead := func(most uint32) uint64 {
		c := pack(anyJob.pattern(), r.batch(most))
		c.Lease.Ahead = true
		return r.do(c).Outcome.Count
	}
	require.Zero(t, ahead(10), "500 jobs are free, and twice as many have just been claimed")

	r.pass(2*time.Second, env.TickInterval)
	free := uint64(500)
	for range 100 {
		free -= ahead(10)
		r.pass(100*time.Millisecond, env.TickInterval)
	}
	require.InDelta(t, 64, free, 1, "the last jobs are for idle slots")
}

func TestAFailedJobDoesNotSendEveryTakeToTheDisk(t *testing.T) {
	r := newRig(t, 1)
	claims := r.startCampaign(200, 1)
	r.do(r.request(settleOne(wire.EndFail, claims[0])))
	r.do(r.request(settleOne(wire.EndRelease, r.claim(1).Outcome.Secret)))
	r.checkpoint()
	r.loopReads.Store(0)
	require.Empty(t, r.claim(199).Outcome.Notes)
	require.Zero(t, r.loopReads.Load())
	require.Equal(t, []wire.Note{{Failures: 1}}, r.claim(1).Outcome.Notes)
}

func TestTheLastRoomForClaimsIsKeptForSlotsThatAreIdle(t *testing.T) {
	r := newRig(t, 1)
	r.startCampaign(1000, 100)
	r.pass(env.TickInterval, env.TickInterval)
	r.host.MemoryBytes = int64(r.host.ClaimBytes()) * 33 / 10 // Claims get a third.
	for isAhead, granted := range map[bool]uint64{true: 0, false: 1} {
		ask := pack(anyJob.pattern(), r.batch(1))
		ask.Lease.Ahead = isAhead
		require.Equal(t, granted, r.do(ask).Outcome.Count)
	}
}

func TestTheStockCountsFreeJobsOfBothRanksEvenIfNoneIsGrantedAhead(t *testing.T) {
	r := newRig(t, 1)
	claims := r.startCampaign(8, 6)
	r.do(r.request(settleOne(wire.EndReturn, claims[0])))
	ahead := pack(anyJob.pattern(), r.batch(1))
	ahead.Lease.Ahead, ahead.WantStock = true, true
	answer := r.do(ahead)
	require.Zero(t, answer.Outcome.Count)
	require.EqualValues(t, 3, answer.Stock)
}

func TestARenewalKeepsAClaimWithoutAnEntryButNeedsAMajority(t *testing.T) {
	r := newRig(t, 1)
	r.startCampaign(1, 0)
	claim := r.do(r.request(&command.Take{Pattern: anyJob.pattern(), Lease: &wire.Lease{Millis: 1000, Detached: true}}))
	renew, entries := &command.Renew{Claim: claim.Outcome.Secret}, len(r.log)
	for range 5 {
		r.pass(900*time.Millisecond, env.TickInterval)
		require.Equal(t, command.Done, r.do(r.request(renew)).Outcome.Status)
	}
	require.Len(t, r.log, entries)

	r.outvoted = true
	require.Equal(t, command.Undecided, r.do(r.request(renew)).Outcome.Status)
	r.outvoted = false
	r.pass(1300*time.Millisecond, env.TickInterval)
	require.EqualValues(t, errcode.ClaimLost, r.do(r.request(renew)).Outcome.Code)
}

func TestABagsVersionChangesWithItsTuplesAndNeverRepeats(t *testing.T) {
	r := newRig(t, 1)
	pattern := query{"a", 1}.pattern()
	ask := &command.BagVersions{Space: space, Patterns: [][]byte{pattern, encode(tuple.Any, tuple.Int)}}
	seen := map[command.BagVersion]bool{{}: true}
	add := &command.Update{Update: wire.Update{Kind: wire.Add, Pattern: pattern, Field: 2, Operand: encode(0)}}
	out, take := outOf(item{"a", 1, 1}), &command.Take{Pattern: pattern}
	for _, change := range []command.Command{out, out, add, take, take, out, add, take, out} {
		r.do(r.request(change))
		versions := r.do(ask).Versions
		require.NotContains(t, seen, versions[0])
		require.Zero(t, versions[1])
		seen[versions[0]] = true

		r.checkpoint()
		r.restart()
		require.Equal(t, versions[:1], r.do(&command.Read{Query: queryOf(pattern), IfNone: command.Probe, WantVersion: true}).Versions)
	}
	before := r.do(ask).Versions
	r.do(r.request(outOf(item{"b", 1, 1})))
	require.Equal(t, before, r.do(ask).Versions)

	r.outvoted = true
	deposed := r.do(ask)
	require.Equal(t, command.Undecided, deposed.Outcome.Status, "a leader without its majority must not answer")
	r.outvoted = false
	r.do(&command.Drop{Space: space})
	require.EqualValues(t, errcode.NoSpace, r.do(ask).Outcome.Code)
}

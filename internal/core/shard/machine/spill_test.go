package machine

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/requests"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Whatever is spilled, forgotten or restarted, a retry gets its answer or a refusal, and never runs.
func TestSpilledRecordsAnswerRetriesUntilTheyAreForgotten(t *testing.T) {
	for _, version := range []uint32{wire.Version2, wire.Version3} {
		checkSpilledRecords(t, version)
	}
}

func checkSpilledRecords(t *testing.T, version uint32) {
	r, random := newSavingRig(t, version), rand.New(rand.NewPCG(1, 2))
	type answered struct {
		request command.Request
		tuples  []byte
	}
	var history []answered
	latest, forgottenBefore := map[uint64]uint64{}, uint64(0)
	now, age := uint64(1e9), uint64(limits.CrowdedRecordAge.Milliseconds())
	for range 400 {
		now += random.Uint64N(age / 10)
		r.Stamp = now
		switch random.IntN(10) {
		case 0, 1:
			r.Requests.Spill(&command.Spill{Before: now - random.Uint64N(age), Part: random.Uint32N(2), Parts: 2})
		case 2:
			forgottenBefore = max(forgottenBefore, now-random.Uint64N(4*age))
			r.Requests.Forget(forgottenBefore)
		case 3:
			bytes := r.Requests.RecordBytes()
			r.checkpoint()
			r.restart()
			require.Equal(t, bytes, r.Requests.RecordBytes())
		default:
			request := command.Request{Space: 1, Client: 2*random.Uint64N(12) + 1, Seq: now, Stamp: now}
			outcome, record := r.Requests.Lookup(&request)
			require.Equal(t, command.Undecided, outcome.Status)
			job := r.newJob([]int{20, requests.ShelvedBytes, requests.LargeAnswerBytes}[random.IntN(3)])
			r.Requests.Keep(&request, record, &command.Outcome{Status: command.Done, Count: 1, Tuples: job})
			history, latest[request.Client] = append(history, answered{request, job}), request.Seq
		}
		for _, past := range history {
			got := r.Requests.Decided(&past.request)
			if isOwed := latest[past.request.Client] == past.request.Seq && past.request.Stamp >= forgottenBefore; isOwed || got.Status == command.Done {
				require.Equal(t, past.tuples, got.Tuples)
			} else {
				require.EqualValues(t, errcode.OutcomeUnknown, got.Code)
			}
		}
	}
	r.Requests.Spill(&command.Spill{Before: now + 1, Parts: 1})
	require.Zero(t, r.Requests.RecordBytes())
	r.Requests.Forget(now + 1)
	_, spilled, _ := r.Requests.Save()
	require.Empty(t, spilled)
}

func TestAnIndexOfClaimsFollowsThemAndGoesWhenUnused(t *testing.T) {
	r := newSavingRig(t, wire.Version2)
	matches := func(serial int) int {
		pattern, err := tuple.Append(nil, "job", serial, tuple.Bytes)
		require.NoError(t, err)
		return r.ClaimedMatches(1, tuple.MustParsePattern(pattern))
	}
	r.claim(1, 2*indexedClaims, 0)
	bag := r.Claim(1).run.bag
	require.Equal(t, 1, matches(7))
	require.Len(t, bag.indexes, 1)
	require.Zero(t, matches(2*indexedClaims+1))
	r.removeClaim(r.Claim(7))
	r.claim(2, 1, 0)
	require.Zero(t, matches(7))
	require.Equal(t, 1, matches(2*indexedClaims+1))
	for range 2 * indexedClaims {
		r.claim(2, 1, 0)
		r.removeClaim(r.Claim(r.serial))
	}
	require.Empty(t, bag.indexes)
}

func TestASpaceCanClaimOnAShardThatAnotherHasFilled(t *testing.T) {
	r := newSavingRig(t, wire.Version2)
	r.claim(1, 1, 0)
	r.claims.tally(r.Claim(1).run.bag, limits.ShardClaims, 0)
	require.True(t, r.hasMostClaims(1))
	require.False(t, r.hasMostClaims(2))
}

func TestTheHomeOfAWideBagTakesMoreThanAMillionClaims(t *testing.T) {
	r := newSavingRig(t, wire.Version4)
	r.claim(1, 1, 0)
	bag := r.Claim(1).run.bag
	r.claims.tally(bag, limits.ShardClaims, 0)
	r.Execute(&command.Logged{Command: &command.Widen{Bag: command.Bag{Space: 1, Signature: bag.key.Signature()}}})
	require.False(t, r.hasMostClaims(1))
}

func TestOnlyARequestWithoutARecordHasMissedItsSpace(t *testing.T) {
	r := newSavingRig(t, wire.Version4)
	r.Stamp = 1000
	ran := command.Request{Space: 1, Client: 3, Seq: 1, Stamp: r.Stamp}
	next, named := ran, ran
	next.Seq, next.Stamp, named.Slot, named.Name = 2, r.Stamp+1, 1, "name"
	r.Execute(&command.Logged{Command: &command.Out{Request: ran}})
	r.Execute(&command.Logged{Command: &command.Out{Request: named}})
	require.False(t, r.Requests.MissedItsSpace(&next), "a copy may still run")

	r.drop(1)
	r.Execute(&command.Logged{Command: &command.Out{Request: next}})
	for _, age := range []func(){func() {}, func() { r.Requests.Spill(&command.Spill{Before: 2000, Parts: 1}) }, func() { r.Requests.Forget(2000) }} {
		age()
		require.True(t, r.Requests.MissedItsSpace(&next))
		require.False(t, r.Requests.MissedItsSpace(&ran))
		require.False(t, r.Requests.MissedItsSpace(&named))
	}
}

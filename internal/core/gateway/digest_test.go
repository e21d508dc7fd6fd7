package gateway

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// digestsIn returns the digests that a named request tries, in a cluster whose space "to" has the ID target.
func digestsIn(t *testing.T, target uint64, request wire.Request) []uint64 {
	spaces := []catalog.Space{{ID: 1, Name: "default"}, {ID: target, Name: "to"}}
	request.Space, request.Name = 1, "n"
	r := loneGateway().Prepare(&request, topology.NewView(&catalog.State{Shards: 64, Spaces: spaces}))
	require.NotZero(t, r.KnownDigests()[0], "%+v", r.Operation())
	return r.KnownDigests()
}

func digestOf(t *testing.T, request wire.Request) uint64 {
	return digestsIn(t, 2, request)[0]
}

func TestANamedClaimMustRepeatItsLease(t *testing.T) {
	claim := func(lease *wire.Lease) uint64 {
		return digestOf(t, wire.Request{Op: wire.OpClaim, Pattern: encode("job", tuple.Int), Lease: lease})
	}
	require.Equal(t, claim(nil), claim(&wire.Lease{Millis: uint64(limits.DefaultLease.Milliseconds()), Tries: limits.DefaultTries, Shared: true}))
	for _, other := range []wire.Lease{{Millis: 1000}, {Detached: true}, {MaxAgeMillis: 1000}, {Tries: 1}} {
		require.NotEqual(t, claim(nil), claim(&other), "%+v", other)
	}
}

func TestAFinishHasOneDigestHoweverItsSchedulesAreWritten(t *testing.T) {
	plain, urgent, a, b := wire.Append(nil, &wire.Schedule{}), wire.Append(nil, &wire.Schedule{Priority: 5}), encode("a"), encode("b")
	for _, finish := range []func([]byte) wire.Request{
		func(tuples []byte) wire.Request {
			return wire.Request{Op: wire.OpFinish, Claim: &wire.ClaimID{}, Tuples: tuples}
		},
		func(tuples []byte) wire.Request {
			return wire.Request{Op: wire.OpSettle, Tuples: tuples, Groups: []wire.Group{{Ending: wire.EndFinish, Claims: []uint64{1}, TupleBytes: uint32(len(tuples))}}}
		},
	} {
		shortest := digestOf(t, finish(slices.Concat(urgent, a, b)))
		require.Equal(t, shortest, digestOf(t, finish(slices.Concat(plain, urgent, a, plain, urgent, b, plain))))
		require.NotEqual(t, shortest, digestOf(t, finish(slices.Concat(urgent, a, plain, b))))
	}
}

func TestAMoveKeepsItsDigestWhenItsTargetIsEmptiedOrDropped(t *testing.T) {
	move := func(target uint64) wire.Request {
		return wire.Request{Op: wire.OpMove, Pattern: encode("job", tuple.Int), ToSpace: target, Body: []byte("to")}
	}
	require.Equal(t, digestOf(t, move(2)), digestsIn(t, 3, move(3))[0])
	require.Equal(t, digestOf(t, move(2)), digestOf(t, move(0)))
}

func TestAMoveWithoutATargetOnlyRecallsItsAnswer(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	w := r.connect(1)
	for _, isKnown := range []bool{true, false} {
		w.send(wire.Request{Op: wire.OpMove, Name: "n", Pattern: encode(tuple.Int), Body: []byte("gone")})
		_, call := expectCall[*command.Home](r)
		call.answer(command.Answer{Outcome: command.Outcome{Status: command.Done, Attempt: 2, Shard: 9}})
		closing, call := expectCall[*command.Close](r)
		require.Equal(t, [2]uint32{2, 9}, [2]uint32{closing.Attempt, call.shard})
		if isKnown {
			call.answer(command.Answer{Outcome: command.Outcome{Status: command.Done, Count: 5}})
			require.EqualValues(t, 5, w.expectReply().Count)
		} else {
			call.answer(status(closing.Ending))
			require.EqualValues(t, errcode.NoSpace, w.expectReply().Code)
		}
	}
}

// The numbers are what releases 0.1 and 0.2 have recorded.
func TestTheDigestsOfEarlierReleasesAreStillTried(t *testing.T) {
	const withoutReads, withReads, move = 0xae9c5e5ff9c54ed, 0x8aa13a5c800a78fa, 0x40838c675c8d3eeb
	claim := wire.Request{Op: wire.OpClaim, Pattern: encode("job", tuple.Int), Reads: wire.Templates{encode("param", tuple.Int)}}
	latest := digestOf(t, claim)
	require.Equal(t, []uint64{latest, withReads, withoutReads}, digestsIn(t, 2, claim))
	require.Contains(t, digestsIn(t, 2, wire.Request{Op: wire.OpMove, Pattern: claim.Pattern, ToSpace: 2}), uint64(move))
}

func TestARequestWithANaNCanBeRepeatedInAnotherLanguage(t *testing.T) {
	digests := func(bits uint64, request func(nan float64) wire.Request) []uint64 {
		named := request(math.Float64frombits(bits))
		named.Space, named.Name = 1, "n"
		state := catalog.State{Shards: 64, Spaces: []catalog.Space{{ID: 1, Name: "default"}}, ClusterVersion: wire.Version5}
		r := loneGateway().Prepare(&named, topology.NewView(&state))
		return r.KnownDigests()
	}
	for _, request := range []func(float64) wire.Request{
		func(nan float64) wire.Request { return wire.Request{Op: wire.OpOut, Tuples: encode("a", 1, nan)} },
		func(nan float64) wire.Request {
			return wire.Request{Op: wire.OpIn, Pattern: encode("a", tuple.Int, nan)}
		},
		func(nan float64) wire.Request {
			return wire.Request{Op: wire.OpUpdate, Updates: []wire.Update{{Kind: wire.Set, Pattern: encode("a", tuple.Float), Operand: encode("a", nan)}}}
		},
	} {
		require.Equal(t, digests(kernel.GoNaN, request)[0], digests(kernel.PythonNaN|1<<63, request)[0])
		require.NotEqual(t, digests(kernel.GoNaN, request)[0], digests(math.Float64bits(math.Inf(1)), request)[0])
		require.Contains(t, digests(kernel.GoNaN, request), digestOf(t, request(math.Float64frombits(kernel.PythonNaN))), "as release 0.4 recorded it")
	}
}

// The check runs off the loop, so a digest cannot ask the gateway whether second copies are in force.
func TestANamedClaimMayAllowSecondCopies(t *testing.T) {
	claim := wire.Request{Op: wire.OpClaim, Pattern: anyJob, Lease: &wire.Lease{}}
	without := digestOf(t, claim)
	claim.Lease.SecondCopies = true
	require.Equal(t, without, digestOf(t, claim))
}

package machine

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestMembersAreCancelledAndNeverTaken(t *testing.T) {
	g := newGroupRig(t)
	g.run(1, &command.Version{Number: wire.Version6}, nil)
	r := g.shards[1]
	bag := r.BagOf(1, wire.Waiting, g.member())
	g.run(1, &command.Out{Request: command.Request{Space: 1}, Parcel: command.Parcel{Shard: 1, Runs: []command.Run{{Count: 1, Tuples: g.member()}}}}, nil)
	first, _, _, _ := r.store.Span(bag, 0, 1, math.MaxInt32)
	g.storeLastJob(20)
	g.storeMembers(1, 20)
	plain, both := []command.Span{{First: first, End: first + 1}}, []command.Span{{First: first, End: first + 2}}
	take := func(name string, pick command.Pick) command.Outcome {
		request := g.request(1)
		request.Name, pick.Signature = name, bag.Signature()
		return g.run(1, &command.Take{Request: request, Pattern: g.member()}, &pick)
	}
	refusal := command.Refuse(command.ErrTakesMember)

	require.Equal(t, refusal, take("", command.Pick{Spans: both}))
	require.Equal(t, refusal, take("named", command.Pick{Spans: both}))
	require.Equal(t, refusal, take("", command.Pick{Spans: plain, More: []command.BagSpans{{Signature: bag.Signature(), Spans: both}}}))
	require.EqualValues(t, 21, r.Live(bag))
	require.EqualValues(t, 1, take("named", command.Pick{Spans: plain}).Count, "the refusal has not used the name up")
	require.Equal(t, refusal, take("", command.Pick{Spans: plain}), "a member would stand in for the tuple that has gone")

	require.False(t, g.hasLastJob())
	g.take(1, 20, command.Take{Request: g.request(1), Move: command.Discard()})
	require.True(t, g.hasLastJob(), "a cancel needs no confirmation")
}

func TestVersion6EndsTheWaitForTakesOfMembers(t *testing.T) {
	g := newGroupRig(t)
	g.storeLastJob(2)
	g.storeMembers(1, 2)
	g.take(1, 2, command.Take{Request: g.request(1)})
	g.saveAndRestartAll()
	require.False(t, g.hasLastJob())
	g.run(1, &command.Version{Number: wire.Version6}, nil)
	require.True(t, g.hasLastJob())
}

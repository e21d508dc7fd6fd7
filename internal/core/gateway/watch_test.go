package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/gateway/memory"
	"github.com/shardline/shardline/internal/core/gateway/watch"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

var watchOfHits = wire.Request{Op: wire.OpWatch, Pattern: encode("hit", tuple.Int)}

// followed answers a Follow after so many entries, with at most one tuple.
func followed(entries uint64, match []byte) command.Answer {
	position := wire.Append(nil, &command.Position{Moves: entries})
	return command.Answer{
		Outcome: command.Outcome{Status: command.Done, Tuples: match, Count: uint64(min(len(match), 1))},
		Shown:   &command.Shown{Followed: &command.Followed{At: command.Instant{Tenure: 1, Entries: entries}, Position: position}},
	}
}

// beginWatch returns a reader whose shard has had so many entries.
func (r *rig) beginWatch(request wire.Request, client, entries uint64) *worker {
	w := r.connect(client)
	w.send(request)
	greeting, call := expectCall[*command.Follow](r)
	require.Zero(r.t, greeting.Max)
	call.answer(followed(entries, nil))
	return w
}

func TestReadersShareOneCallThatWaits(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	readers := []*worker{r.beginWatch(watchOfHits, 1, 1)}
	_, pull := expectCall[*command.Follow](r)
	readers = append(readers, r.beginWatch(watchOfHits, 2, 2), r.beginWatch(watchOfHits, 3, 3))
	r.pass(time.Minute)
	r.expectNoCall()

	pull.answer(followed(4, encode("hit", 1)))
	for _, w := range readers {
		reply, next := w.expectReply(), watchOfHits
		require.Equal(t, encode("hit", 1), reply.Tuples)
		next.Cursor = reply.Cursor
		w.send(next)
	}
	_, pull = expectCall[*command.Follow](r)
	r.expectNoCall()

	for _, w := range readers {
		w.cancel()
	}
	r.pass(2 * watch.PullLinger)
	require.True(t, pull.withdrawn)
	require.Zero(t, r.gateway.wiring.watch.Bytes())
}

func TestANewWatchSharesNoEarlierAnswer(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	first := r.beginWatch(watchOfHits, 1, 1)
	_, pull := expectCall[*command.Follow](r)
	pull.answer(followed(1, encode("hit", 1)))
	first.expectReply()
	expectCall[*command.Follow](r)

	r.beginWatch(watchOfHits, 2, 2).expectNoReply()
	expectCall[*command.Follow](r)
}

func TestWatchesThatFillTheirMemoryAreRefused(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	r.gateway.Memory = watch.PullShare
	first := r.beginWatch(watchOfHits, 1, 1)
	expectCall[*command.Follow](r)
	other := wire.Request{Op: wire.OpWatch, Pattern: encode("hit", 1)}
	require.EqualValues(t, errcode.Overloaded, r.beginWatch(other, 2, 1).expectReply().Code)
	first.cancel()
	r.beginWatch(other, 3, 1).expectNoReply()
}

func TestAClientWhoseWatchesFillTheirMemoryGetsNoOtherRefused(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	r.gateway.Memory = watch.PullShare * 8 * memory.ShardBytesHeld
	heavy := r.connect(1)
	for slot := range 9 {
		heavy.send(wire.Request{Op: wire.OpWatch, Slot: uint32(slot), Pattern: encode("hit", slot)})
		_, greeting := expectCall[*command.Follow](r)
		greeting.answer(followed(1, nil))
		r.endTurn()
		r.calls = nil
	}
	require.EqualValues(t, errcode.Overloaded, heavy.expectReply().Code)
	r.beginWatch(watchOfHits, 2, 1).expectNoReply()
	expectCall[*command.Follow](r)
}

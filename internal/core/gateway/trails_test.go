package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A trail saves steps, but the answer is always a shard's.
func TestARepeatFollowsTheTrailOfATakeThatRanOn(t *testing.T) {
	dropped := command.Answer{Outcome: command.SpaceDropped()}
	for name, c := range map[string]struct {
		atAttempt command.Answer
		code      errcode.Code
		count     uint64
		readsHome bool
	}{
		"it has won":           {atAttempt: command.Answer{Outcome: command.Outcome{Status: command.Done, Count: 5}}, count: 5},
		"its space is emptied": {atAttempt: dropped, code: errcode.NoSpace},
		"it has missed":        {atAttempt: status(command.Missed), readsHome: true},
	} {
		r := newRig(t, wire.LatestVersion)
		move := wire.Request{Op: wire.OpMove, Pattern: encode(tuple.Int), ToPriority: new(uint8(1)), Name: "a"}
		first := r.connect(1)
		first.send(move)
		r.hop(func(call *leaderCall) {
			if call.command.Kind() == command.KindHome {
				call.answer(command.Answer{Outcome: command.Outcome{Status: command.Done, Attempt: 1, Shard: 7}})
			}
		})
		first.cancel()
		r.hop(func(*leaderCall) {})

		repeat, readsHome := r.connect(2), false
		repeat.send(move)
		_, reply := repeat.hopsToReply(func(call *leaderCall) {
			switch asked := call.command.(type) {
			case *command.Take:
				require.Equal(t, [2]uint32{1, 7}, [2]uint32{asked.Attempt, call.shard}, name)
				call.answer(c.atAttempt)
			case *command.Home:
				readsHome = true
				call.answer(command.Answer{Outcome: command.Outcome{Status: command.None, Attempt: 1, Shard: 7}})
			}
		})
		require.EqualValues(t, c.code, reply.Code, name)
		require.Equal(t, c.count, reply.Count, name)
		require.Equal(t, c.readsHome, readsHome, name)
	}
}

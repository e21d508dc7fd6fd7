package session

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestATakeKeepsTheTokenThatItWasFirstSentWith(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, all *nodes, s *Session, n *node) {
		take := wire.Request{Op: wire.OpIn, Space: 3}
		begin(t.Context(), s, take)
		require.Zero(t, n.expect(wire.OpIn).Token)

		lookup := begin(t.Context(), s, wire.Request{Op: wire.OpSpace, Name: "jobs"})
		n.reply(n.expect(wire.OpSpace), wire.Reply{Space: 3, Token: 77})
		require.NoError(t, (<-lookup).err)
		begin(t.Context(), s, take)
		require.EqualValues(t, 77, n.expect(wire.OpIn).Token)

		n.crash()
		n = <-all.accepted
		resent := []*wire.Request{n.expect(wire.OpIn), n.expect(wire.OpIn)}
		require.Equal(t, []uint64{0, 77}, []uint64{resent[0].Token, resent[1].Token})
		for _, request := range resent {
			n.reply(request, wire.Reply{})
		}
	})
}

func TestAnOutFollowsItsBagsHintUntilThatGoesUnanswered(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, _ *nodes, s *Session, n *node) {
		send := func(fields ...any) (*wire.Request, <-chan outcome) {
			encoded, err := tuple.Append(nil, fields...)
			require.NoError(t, err)
			done := begin(t.Context(), s, wire.Request{Op: wire.OpOut, Space: 1, Tuples: wire.Schedule{Priority: 1}.Before(encoded)})
			return n.expect(wire.OpOut), done
		}
		out := func(hint *wire.Attempt, fields ...any) *wire.Attempt {
			request, done := send(fields...)
			n.reply(request, wire.Reply{Hint: hint})
			require.NoError(t, (<-done).err)
			return request.Attempt
		}
		hint := &wire.Attempt{Number: 1, Shard: 5}
		require.Nil(t, out(hint, "job", 1))
		require.Nil(t, out(nil, "job", 1.5), "that is another bag")
		time.Sleep(time.Minute)
		require.Equal(t, hint, out(nil, "job", 2))
		require.Nil(t, out(hint, "job", 3), "the last reply had no hint")

		stuck, done := send("job", 4)
		require.Equal(t, hint, stuck.Attempt)
		time.Sleep(outHintPatience)
		require.Nil(t, out(nil, "job", 5))
		n.reply(stuck, wire.Reply{})
		<-done
	})
}

func TestAnOutOfColumnsFollowsOnlyItsOwnBagsHint(t *testing.T) {
	out := func(space uint64, name string, transposer *tuple.Transposer) *wire.Request {
		var rows []byte
		for i := range 100 {
			rows, _ = tuple.Append(rows, name, i) // These are valid fields.
		}
		if transposer != nil {
			rows, _ = transposer.Append(nil, rows)
			require.True(t, tuple.StartsWithColumns(rows))
		}
		return &wire.Request{Op: wire.OpOut, Space: space, Tuples: rows}
	}
	var w wideBags
	attemptOf := func(r *wire.Request) *wire.Attempt {
		w.prepare(r, 1)
		return r.Attempt
	}
	hint, columns := &wire.Attempt{Number: 1, Shard: 5}, &tuple.Transposer{}
	w.hear(out(1, "job", columns), &wire.Reply{Hint: hint})
	require.Nil(t, attemptOf(out(1, "other", columns)), "a narrow bag would wait for a shard that it has nothing on")
	require.Nil(t, attemptOf(out(2, "job", columns)))
	require.Equal(t, hint, attemptOf(out(1, "job", columns)))
	require.Equal(t, hint, attemptOf(out(1, "job", nil)))
}

func TestAnOutPassesOverFullShardsAsNewRequests(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, _ *nodes, s *Session, n *node) {
		for _, full := range []uint32{mostFullShards, mostFullShards + 1} {
			done := begin(t.Context(), s, wire.Request{Op: wire.OpOut, Space: 1})
			request := n.expect(wire.OpOut)
			for shard := range full {
				hint, seq := &wire.Attempt{Number: 1, Shard: shard}, request.Seq
				n.reply(request, wire.Reply{Code: "disk_full", Elsewhere: true, Hint: hint})
				if shard == mostFullShards {
					require.Error(t, (<-done).err)
					return
				}
				request = n.expect(wire.OpOut)
				require.Equal(t, []any{hint, seq + 1}, []any{request.Attempt, request.Seq})
			}
			n.reply(request, wire.Reply{})
			require.NoError(t, (<-done).err)
		}
	})
}

func TestAGroupFollowsOnlyTheHintForItsMembers(t *testing.T) {
	var w wideBags
	group := func(name string) *wire.Request {
		last, _ := tuple.Append(nil, "done", 1) // These are valid fields.
		member, _ := tuple.Append(nil, name, 1)
		r := &wire.Request{Op: wire.OpOut, Space: 1, Tuples: wire.Schedule{}.AppendGroup(nil, last, member)}
		w.prepare(r, 1)
		return r
	}
	hint := &wire.Attempt{Number: 2, Shard: 5}
	w.hear(group("dock"), &wire.Reply{Hint: hint})
	narrow := group("plot")
	require.Nil(t, narrow.Attempt)
	w.hear(narrow, &wire.Reply{})
	require.Equal(t, hint, group("dock").Attempt)
}

package machine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestACancelledMemberTakesALastJobThatMatchesAlongInAnyOrder(t *testing.T) {
	for _, membersShard := range []uint32{0, 1} {
		for _, arrivesLate := range []bool{false, true} {
			for _, matches := range []bool{false, true} {
				g := newGroupRig(t)
				for shard := range uint32(3) {
					g.run(shard, &command.Version{Number: wire.Version7}, nil)
				}
				if !arrivesLate {
					g.storeLastJob(2)
				}
				g.storeMembers(membersShard, 2)
				r, pattern := g.shards[membersShard], g.member()
				if matches {
					pattern = r.tupleOf(tuple.String)
				}
				pick := &command.Pick{Signature: r.BagOf(1, wire.Waiting, g.member()).Signature(), Spans: []command.Span{{End: 1 << 40}}}
				require.EqualValues(t, 2, g.run(membersShard, &command.Take{Request: g.request(1), Pattern: pattern, Move: command.Discard()}, pick).Count)
				if arrivesLate {
					require.False(t, g.hasLastJob())
					g.storeLastJob(2)
				}
				require.Equal(t, !matches, g.hasLastJob())
				require.False(t, g.shards[0].Delays.HasDelayed(1))
				g.shards[0].store.Records(1, "gc", func(key string, _ []byte) { t.Errorf("the record %q is left", key) })
			}
		}
	}
}

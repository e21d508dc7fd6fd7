package machine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestAValueThatFoundNoRoomStaysUnknownOnceThereIsRoom(t *testing.T) {
	jobs := map[string][]byte{}
	for _, stage := range []string{"dock", "score", "rank"} {
		var err error
		jobs[stage], err = tuple.Append(nil, "job", stage)
		require.NoError(t, err)
	}
	bag := store.NewBagKey(1, wire.Waiting, tuple.AppendSignature(nil, tuple.Fields(jobs["dock"], nil)))
	m := &Machine{ledger: ledger{version: wire.Version3, finished: map[store.BagKey]uint64{}}}
	past := &m.ledger.past
	past.load(&ledgerRecord{})
	finish := func(stage string) {
		m.ledger.finished[bag]++
		m.noteFinishedValues(bag, []*Claim{{Tuple: jobs[stage]}})
	}
	finish("dock")
	require.Equal(t, wire.PastNone, past.ofFinished(bag, tuple.MustParsePattern(jobs["score"])))

	past.count = pastValuesKept // by the bags of a space that is then dropped
	finish("score")
	past.dropSpace(2)
	finish("rank")
	require.Equal(t, wire.PastUnknown, past.ofFinished(bag, tuple.MustParsePattern(jobs["score"])))
	require.Equal(t, wire.PastSome, past.ofFinished(bag, tuple.MustParsePattern(jobs["rank"])))
}

package stages

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// memory has one record for each space.
type memory map[uint64][]byte

func (m memory) Get(space uint64, _ string) ([]byte, bool) { return m[space], m[space] != nil }

func (m memory) Put(space uint64, _ string, value []byte) { m[space] = value }

func encode(values ...any) []byte {
	encoded, _ := tuple.Append(nil, values...)
	return encoded
}

func parse(values ...any) *tuple.Pattern { return tuple.MustParsePattern(encode(values...)) }

func bagOf(job ...any) store.BagKey {
	return store.NewBagKey(1, wire.Waiting, tuple.AppendSignature(nil, tuple.Fields(encode(job...), nil)))
}

func TestTheMarksOfASpaceAreBoundedAndNeverDenyAJob(t *testing.T) {
	records := memory{}
	m := Open(records)
	var jobs [][]any
	for shape := range 2 * familiesPerSpace {
		job := []any{0}
		for bit := range 11 {
			job = append(job, []any{1, 0.5}[shape>>bit&1])
		}
		for id := range max(2*leastPerFamily, 2*bagsPerFamily-shape*bagsPerFamily/8) {
			job[0] = id
			m.NoteBag(bagOf(job...))
			m.NotePattern(1, parse(job...), Witness(id%3))
		}
		jobs = append(jobs, job)
	}
	m.Save()
	require.Less(t, len(records[1]), 512<<10)
	m = Open(records)
	for _, job := range jobs {
		require.NotEqual(t, wire.PastNone, m.Past(1, parse(job...)))
	}
	require.Equal(t, wire.PastNone, m.Past(2, parse(jobs[0]...)))
}

func TestJobsThatBeginWithAnIDSoonCostNoMemoryAndNoWrite(t *testing.T) {
	records := memory{}
	m := Open(records)
	for id := range bagsPerFamily + 1 {
		m.NoteBag(bagOf(id, "CCO"))
	}
	m.Save()
	clear(records)
	one, other := bagOf(-1, "CCO"), bagOf(-2, "CCO")
	require.Zero(t, testing.AllocsPerRun(100, func() { m.NoteBag(one); m.NoteBag(other) }))
	m.Save()
	require.Empty(t, records)
}

func TestALinkIsFoundByEveryPatternThatMayShareAJob(t *testing.T) {
	records := memory{}
	m := Open(records)
	stage, after := encode("score", "kinase", tuple.Int), [][]byte{encode("dock", tuple.Int)}
	require.False(t, m.IsLinked(1, stage, after))
	require.Nil(t, m.Link(1, stage, after))
	require.Nil(t, m.Link(1, stage, after))
	m.Save()
	m = Open(records)
	require.True(t, m.IsLinked(1, stage, after))
	require.Equal(t, after, m.Earlier(1, parse("score", tuple.Any, 7)))
	require.Empty(t, m.Earlier(1, parse("score", "protease", tuple.Int)))
	require.Empty(t, m.Earlier(2, parse("score", "kinase", tuple.Int)))
}

func TestALinkPastTheLimitIsRefusedAndRecordsNothing(t *testing.T) {
	m := Open(memory{})
	for n := range limits.StageLinks - 1 {
		require.Nil(t, m.Link(1, encode("score", n), [][]byte{encode("dock", n)}))
	}
	require.Equal(t, errcode.TooLarge, m.Link(1, encode("rank"), [][]byte{encode("dock"), encode("score")}).Code)
	require.Empty(t, m.Earlier(1, parse("rank")))
	require.Nil(t, m.Link(1, encode("rank"), [][]byte{encode("score")}))
}

func BenchmarkNoteBag(b *testing.B) {
	var withIDs []store.BagKey
	for id := range 4 * bagsPerFamily {
		withIDs = append(withIDs, bagOf(id, "CCO"))
	}
	for name, bags := range map[string][]store.BagKey{"one bag": {bagOf("job", 1)}, "two bags": {bagOf("job", 1), bagOf("best", 0.5)}, "IDs": withIDs} {
		b.Run(name, func(b *testing.B) {
			m := Open(memory{})
			for i := 0; b.Loop(); i++ {
				m.NoteBag(bags[i%len(bags)])
			}
		})
	}
}

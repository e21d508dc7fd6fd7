package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/server/auth"
)

func TestAFullNodeHasRoomForOtherTokensAndThenStillForAnOperator(t *testing.T) {
	census := newTokenCensus(4)
	admitted := func(name string, role auth.Role, tries int, nodeIsFull bool) (count int, leaveLast func()) {
		for range tries {
			if leave, ok := census.enter(&auth.Grant{Name: name, Role: role}, nodeIsFull); ok {
				count, leaveLast = count+1, leave
			}
		}
		return count, leaveLast
	}
	expect := func(want int, name string, role auth.Role) func() {
		count, leave := admitted(name, role, 10, true)
		require.Equal(t, want, count, name)
		return leave
	}
	admitted("greedy", auth.ReadWrite, 100, false)
	expect(0, "greedy", auth.ReadWrite)
	expect(3, "second", auth.ReadWrite)
	leave := expect(1, "third", auth.ReadWrite)
	expect(0, "fourth", auth.ReadWrite)
	expect(4, "admin", auth.Admin)
	leave()
	expect(1, "fourth", auth.ReadWrite)
}

func TestTheDefaultMemoryFitsACgroup(t *testing.T) {
	for limit, want := range map[uint64]int64{1 << 30: 768 << 20, 64 << 20: MinMemoryBytes, 4 << 30: DefaultMemoryBytes, 1<<64 - 1: 5461 << 20} {
		require.Equal(t, want, memoryWithin(16<<30, limit, 1))
	}
	require.EqualValues(t, 256<<20, memoryWithin(16<<30, 1<<30, 3), "the nodes of a local cluster share it")
	require.EqualValues(t, 6<<30, memoryWithin(32<<30, 1<<40, 1))
	require.EqualValues(t, 4<<30, memoryWithin(96<<30, 1<<40, 3), "a large machine gives more")
	require.EqualValues(t, 3<<30, memoryWithin(96<<30, 9<<30, 1), "but not to a small container")
}

func TestConnectionsAndTablesTogetherFitTheLimitOfOpenFiles(t *testing.T) {
	for _, all := range []int64{1024, 4096, 65536, 1 << 20} {
		files := shareFiles(all, DefaultMemoryBytes)
		require.LessOrEqual(t, files.conns+2*files.tables, all)
		require.GreaterOrEqual(t, files.tables, int64(64), "Pebble keeps at least so many open")
	}
}

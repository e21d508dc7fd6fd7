package worker

import (
	"bufio"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/client/claimed"
)

func TestABatchIsEncodedAsItsChildReadsIt(t *testing.T) {
	const jobs, readBytes = 200, 500_000
	own, other, err := socketPair()
	require.NoError(t, err)
	defer own.close()
	defer other.Close()
	c := &child{socket: own}
	c.writer.IsJSON = true
	job := &claimed.Job{Tuple: []any{"job"}, Reads: [][]any{{strings.Repeat("C", readBytes)}}, Terms: new(claimed.Terms)}
	c.sendBatch(slices.Repeat([]*claimed.Job{job}, jobs))
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	require.Less(t, memory.HeapAlloc, uint64(jobs*readBytes/2))

	lines, last := bufio.NewReader(other), ""
	for range 1 + jobs {
		last, err = lines.ReadString('\n')
		require.NoError(t, err)
	}
	require.Contains(t, last[:40], `"n":201,`)
}

package cli_test

import (
	"bufio"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

func TestATakePutsBackOnlyWhatItHasNotWritten(t *testing.T) {
	t.Parallel()
	const tuples = 10_000 // far more than a pipe holds
	s := newShell(t, startCluster(t))
	var lines []string
	for n := range tuples {
		lines = append(lines, fmt.Sprintf(`("job", %d, "%s")`, n, strings.Repeat("C", 80)))
	}
	s.start("out", "-").feed(strings.Join(lines, "\n")).exits(0)

	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	p := s.command(clustertest.Binary(s), "in", jobs, "--max", fmt.Sprint(tuples))
	p.Stdout = writer
	p.start()
	require.NoError(t, writer.Close())
	first, err := bufio.NewReader(reader).ReadString('\n')
	require.NoError(t, err)
	require.Equal(t, lines[0]+"\n", first)
	require.NoError(t, reader.Close())
	p.exits(4)

	left := strings.Split(s.ok("inp", jobs, "--max", fmt.Sprint(tuples)), "\n")
	written := tuples - len(left)
	require.Positive(t, written)
	require.Equal(t, lines[written:], left)
	require.Contains(t, p.stderr.String(), fmt.Sprintf("%d tuples had been written, and the other %d have been put back", written, len(left)))
}

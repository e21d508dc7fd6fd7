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

func TestAcknowledgeFreesANamedTake(t *testing.T) {
	t.Parallel()
	s := newShell(t, startCluster(t))
	s.ok("out", `("job", 1, "C")`)
	s.ok("in", jobs, "--id", "a", "--max", "3")
	s.ok("acknowledge", jobs, "--id", "a", "--max", "3")
	repeat := s.start("in", jobs, "--id", "a", "--max", "3")
	repeat.exits(3)
	require.Contains(t, repeat.stderr.String(), "the take was acknowledged")
	require.NotContains(t, repeat.stderr.String(), "repeat it")
}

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

func TestMembersAreNeitherTakenNorDrained(t *testing.T) {
	t.Parallel()
	s := newShell(t, startCluster(t))
	s.ok("out", `("job", 1, "C")`, "--then", `("reduce", 7)`)
	for _, take := range []string{"in", "inp"} {
		s.fails(2, "member of a group", take, jobs, "--max", "40")
	}
	s.fails(2, "member of a group", "export", jobs, "--drain", "-o", "jobs.csv")
	s.start("rdp", `("reduce", 7)`).exits(1)
	s.prints("1", "cancel", jobs)
	s.ok("rd", `("reduce", 7)`)

	s.ok("out", `("job", 2, "N")`)
	s.ok("export", jobs, "--drain", "-o", "jobs.csv")
	s.sameLines("job,2,N\n", s.read("jobs.csv"))
}

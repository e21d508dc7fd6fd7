package cli_test

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDrainsToAFolder(t *testing.T) {
	runAll(t, map[string]func(*shell){
		"follow": followerWritesWhatArrives, "refusals": folderRefusals, "stops": folderAfterEachStep, "types": partsShareTheirTypes,
		"wide bags": drainOfWideBags,
	})
}

var (
	toFolder = []string{"export", jobs, "--drain", "-o", "out/"}
	follow   = []string{"export", jobs, "--drain", "-o", "out/", "--follow", "--every", "20ms"}
)

func (s *shell) parts() []string {
	parts, err := fs.Glob(os.DirFS(s.dir), "out/*.parquet") // which also matches hidden files
	require.NoError(s, err)
	return parts
}

// readParts requires each part to be whole, and to have a row.
func (s *shell) readParts() string {
	var all strings.Builder
	for _, part := range s.parts() {
		text := s.readAsCSV(part)
		require.NotEmpty(s, text, part)
		all.WriteString(text)
	}
	return all.String()
}

func followerWritesWhatArrives(s *shell) {
	s.prints("wrote 0 tuples to out/", toFolder...)
	follower := s.start(follow...)
	for _, end := range []int{3, 5} {
		s.loadJobs(end)
		s.until(func() bool { return s.readParts() == exported(0, end) })
	}
	s.fails(2, "another drain", toFolder...)
	require.Equal(s, "wrote 5 tuples to out/", follower.signal(syscall.SIGTERM).exits(0))
	require.Len(s, s.parts(), 2)
	s.ok("space", "empty", s.space) // which has had these rows from a load
	s.prints(jobs, "load", "out")
	s.sameLines(exported(0, 5), s.ok("export", jobs))
}

func folderRefusals(s *shell) {
	s.loadJobs(3)
	s.fails(2, "--follow needs", "export", jobs, "--follow", "-o", "out/")
	s.fails(2, "--follow needs", "export", jobs, "--follow", "--drain", "-o", "out.parquet")
	s.fails(2, "only a drain to Parquet", "export", jobs, "-o", "out/")
	s.fails(2, "only a drain to Parquet", append(toFolder, "--format", "csv")...)
	s.ok(toFolder...)
	s.fails(2, "name another folder", append(toFolder, "--names", "a,b,c")...)
	s.ok("out", `("job", 3, "CCO")`, "--priority", "2")
	s.fails(2, "--forget-priorities", follow...)
	s.ok(append(toFolder, "--forget-priorities")...)
	s.sameLines(exported(0, 4), s.readParts())
}

func folderAfterEachStep(s *shell) {
	s.loadJobs(100)
	s.drainUntilFull("out/", "1")
	require.Empty(s, s.parts())
	s.prints("wrote 100 tuples to out/", toFolder...)
	require.NoError(s, os.Rename(s.path(s.parts()[0]), s.path("out/.next")))
	s.write("out/..next123", "PAR1")
	s.prints("wrote 100 tuples to out/", toFolder...)
	require.NoFileExists(s, s.path("out/..next123"))

	s.loadJobs(110)
	s.drainUntilFull("out/", "1") // The spool fits, and the part does not.
	s.ok("space", "drop", s.space)
	s.fails(2, "add --salvage", toFolder...)
	s.prints("wrote 10 tuples to out/", append(toFolder, "--salvage")...)
	s.sameLines(exported(0, 110), s.readParts())
}

func partsShareTheirTypes(s *shell) {
	s.ok("out", `("job", 0, "CCO")`, `("job", 0.5, "CCO")`)
	drain := s.start(toFolder...)
	drain.exits(0)
	require.Equal(s, 1, strings.Count(drain.stderr.String(), `("job", 0.5, "CCO") are left out`))
	s.sameLines(exported(0, 1), s.readParts())
}

// A follower is killed at every stage of its parts, and so is each node, while jobs arrive and a reader looks on.
func TestAKilledFollowerLosesAndRepeatsNothing(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	s := newShell(t, cluster)
	s.ok("bag", "set", jobs, "--wide")
	const each = 20_000
	stages := []string{".next.drain", ".next.drain-tuples", "..next[0-9]*", ".next", ".next.drain-tuples", ".next.drain"}
	for round, stage := range stages {
		load := s.start("load", s.write(fmt.Sprint(round, ".csv"), rows(round*each, (round+1)*each)), "--as", "job")
		follower, before := s.start(follow...), len(s.parts())
		s.until(func() bool {
			found, _ := filepath.Glob(s.path("out/" + stage))
			return len(found) > 0 || len(s.parts()) > before
		})
		if node := round / 2; round%2 == 1 {
			cluster.Kill(node)
			load.exits(0)
			s.until(func() bool { return strings.Count(s.readParts(), "\n") >= (round+1)*each })
			require.NoError(t, cluster.Restart(t.Context(), node))
			require.NoError(t, cluster.WaitReady(t.Context()))
			follower.kill()
		} else {
			follower.kill()
			load.exits(0)
		}
	}
	s.ok(toFolder...)
	s.sameLines(exported(0, len(stages)*each), s.readParts())
	s.counts(jobs, 0, 0, 0)
}

// A gateway sends each large out to the next part. The part just below an empty home once led the check for priorities round in a circle.
func drainOfWideBags(s *shell) {
	s.ok("bag", "set", jobs, "--wide")
	s.untilPrints("on 8 shards", "bag", "show", jobs)
	gateway := "--addr=" + s.cluster.Addrs()[0]
	for n := range 17 {
		s.ok("out", fmt.Sprintf(`("job", %d, %q)`, n, strings.Repeat("C", 70_000)), "--id", fmt.Sprint(n), gateway)
		s.prints("wrote 1 tuple to out.csv", "export", jobs, "--drain", "-o", "out.csv", gateway)
	}
}

package cli_test

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

func TestDrainsKeepWhatTheyTake(t *testing.T) {
	runAll(t, map[string]func(*shell){
		"emptied space": drainOfEmptiedSpace, "dropped space": drainOfDroppedSpace, "other space": drainOfOtherSpace,
		"spool without state": spoolWithoutState, "existing files": drainToExistingFiles, "links": drainThroughLink,
		"rows of others": drainBesideOtherRows, "replaced file": drainToReplacedFile, "priorities": drainOfPriorities,
		"streams": exportToOwnStreams, "other types": exportNamesOtherTypes, "text with commas": textWithCommasLoadsBack,
		"Parquet columns": parquetColumns,
	})
}

// drainUntilFull leaves an unfinished drain, whose file may have this many blocks of 512 bytes.
func (s *shell) drainUntilFull(output, blocks string) {
	s.command("sh", "-c", `trap '' XFSZ; ulimit -f $2; exec shardline export "$0" --drain -o $1`, jobs, output, blocks).start().exits(4)
}

func (s *shell) loadJobs(count int) { s.ok("load", s.write("jobs.csv", rows(0, count)), "--as", "job") }

func (s *shell) path(name string) string { return filepath.Join(s.dir, name) }

// drainUntilConversion leaves a drain to out.parquet that has spooled 100 jobs. A folder is in the file's way.
func (s *shell) drainUntilConversion() {
	s.loadJobs(100)
	s.drainUntilFull("out.parquet", "1")
	require.NoError(s, os.Mkdir(s.path("out.parquet"), 0o700))
	s.fails(4, "has lost nothing", "export", jobs, "--drain", "-o", "out.parquet")
	require.NoError(s, os.Remove(s.path("out.parquet")))
	s.counts(jobs, 0, 0, 0)
}

func drainOfEmptiedSpace(s *shell) {
	s.drainUntilConversion()
	s.ok("space", "empty", s.space)
	s.ok("out", `("job", -1, "of the next campaign")`)
	s.prints("wrote 100 tuples to out.parquet", "export", jobs, "--drain", "-o", "out.parquet")
	s.sameLines(exported(0, 100), s.readAsCSV("out.parquet"))
	s.counts(jobs, 1, 0, 0)

	// One that had batches on their way keeps its whole rows, and is no success.
	s.ok("space", "empty", s.space)
	s.loadJobs(100)
	s.drainUntilFull("out.csv", "1")
	s.ok("space", "empty", s.space)
	s.fails(4, "out.csv has the 47 tuples that had arrived", "export", jobs, "--drain", "-o", "out.csv")
	require.Equal(s, exported(0, 47), s.read("out.csv"))
	require.NoFileExists(s, s.path("out.csv.drain"))
}

func drainOfDroppedSpace(s *shell) {
	s.drainUntilConversion()
	s.ok("space", "drop", s.space)
	s.fails(2, "add --salvage", "export", jobs, "--drain", "-o", "out.parquet")
	s.prints("wrote 100 tuples to out.parquet", "export", jobs, "--drain", "-o", "out.parquet", "--salvage", "--addr", "127.0.0.1:1")
	s.sameLines(exported(0, 100), s.readAsCSV("out.parquet"))
	s.fails(2, "no unfinished drain", "export", jobs, "--drain", "-o", "out.parquet", "--salvage")
}

func drainOfOtherSpace(s *shell) {
	s.loadJobs(100)
	s.drainUntilFull("out.csv", "1")
	s.fails(2, "of another space", "export", jobs, "--drain", "-o", "out.csv", "--space", newShell(s.T, s.cluster).space)
	s.prints("wrote 100 tuples to out.csv", "export", jobs, "--drain", "-o", "out.csv")
}

func spoolWithoutState(s *shell) {
	s.drainUntilConversion()
	require.NoError(s, os.Remove(s.path("out.parquet.drain")))
	s.fails(2, "other tuples", "export", `("other", ?int)`, "--drain", "-o", "out.parquet")
	s.ok("out", `("job", 100, "CCO")`)
	s.prints("wrote 101 tuples to out.parquet", "export", jobs, "--drain", "-o", "out.parquet")
	s.sameLines(exported(0, 101), s.readAsCSV("out.parquet"))
}

func TestADrainGoesOnInARestoredCluster(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	for name, spaceFlags := range map[string][]string{"plain": nil, "keyed": {"--key", "job:1"}} {
		t.Run(name, func(t *testing.T) {
			s := newShell(t, cluster, spaceFlags...)
			s.loadJobs(1000)
			s.ok("backup", "before")
			s.drainUntilFull("out.csv", "1")
			s.ok("backup", "during")
			restored := func(backup string) string {
				options := localcluster.Options{Dir: t.TempDir(), Nodes: 1}
				s.ok("restore", backup, "--data", options.DataDir(0), "--replicas", "1")
				return "--addr=" + clustertest.Start(t, options).Addrs()[0]
			}
			s.fails(2, "older than the file's rows", "export", jobs, "--drain", "-o", "out.csv", restored("before"))
			s.prints("wrote 1000 tuples to out.csv", "export", jobs, "--drain", "-o", "out.csv", restored("during"))
			s.sameLines(exported(0, 1000), s.read("out.csv"))
		})
	}
}

func gzipped(text string) string {
	var packed bytes.Buffer
	zip := gzip.NewWriter(&packed)
	_, _ = io.WriteString(zip, text) // a buffer takes all
	_ = zip.Close()
	return packed.String()
}

func drainToExistingFiles(s *shell) {
	s.ok("out", `("job", 1, "CCO")`)
	for name, file := range map[string]struct{ content, cause string }{
		"a.pq": {"PAR1\x15\x00", "a Parquet file"}, "b.csv": {"\xff\xfej\x00", "UTF-16"}, "c.csv": {gzipped("a\n"), "it is gzipped"},
		"d.csv.gz": {"job,0,CCO\njob,2,CCO\n", "not gzipped"}, "e.jsonl": {"job,0,CCO\n", "not JSON Lines"}, "f.txt": {`["job",0]`, "is JSON Lines"},
		"g.csv.gz": {gzipped("job,0,CCO\n")[:20], "unexpected EOF"},
	} {
		s.fails(2, file.cause, "export", jobs, "--drain", "-o", s.write(name, file.content))
		require.Equal(s, file.content, s.read(name))
	}
	s.ok("export", jobs, "--drain", "-o", s.write("open.csv", "job,0,CCO"))
	require.Equal(s, exported(0, 2), s.read("open.csv"))

	s.ok("out", `("job", 1, "CCO")`)
	s.ok("export", jobs, "--drain", "-o", s.write("open.csv.gz", gzipped("job,0,CCO")))
	require.Equal(s, exported(0, 2), s.command("gzip", "-dc", "open.csv.gz").start().exits(0)+"\n")
}

func drainThroughLink(s *shell) {
	s.loadJobs(100)
	s.drainUntilFull("out.csv", "1")
	require.NoError(s, os.Symlink("out.csv", s.path("latest.csv")))
	s.fails(2, "unfinished drain", "export", `("other", ?int)`, "--drain", "-o", "latest.csv")
	s.fails(2, "unfinished drain", "export", jobs, "-o", "latest.csv")
	s.ok("export", jobs, "--drain", "-o", "latest.csv")
	require.Equal(s, exported(0, 100), s.read("out.csv"))
}

func drainBesideOtherRows(s *shell) {
	s.loadJobs(100)
	s.drainUntilFull("out.csv", "1")
	s.write("out.csv", s.read("out.csv")+"\nrescored,1\n")
	s.fails(4, "something else had added to it", "export", jobs, "--drain", "-o", "out.csv")
	require.Equal(s, exported(0, 100), s.read("out.csv"))
	aside, err := filepath.Glob(s.path("out.csv.set-aside-*"))
	require.NoError(s, err)
	require.Len(s, aside, 1)
	require.Contains(s, s.read(filepath.Base(aside[0])), "\nrescored,1\n")
}

func drainToReplacedFile(s *shell) {
	s.loadJobs(100)
	s.write("out.csv", "job,-1,CCO\n")
	s.drainUntilFull("out.csv", "1")
	other := strings.Repeat("another,file\n", 100)
	s.fails(2, "not as its unfinished drain left it", "export", jobs, "--drain", "-o", s.write("out.csv", other))
	require.Equal(s, other, s.read("out.csv"))
}

func drainOfPriorities(s *shell) {
	s.ok("out", `("job", 1, "CCO")`)
	s.ok("out", `("job", 0, "CCO")`, "--priority", "5")
	s.fails(2, "--forget-priorities", "export", jobs, "--drain", "-o", "out.parquet")
	s.counts(jobs, 2, 0, 0)
	require.NoFileExists(s, s.path("out.parquet.drain-tuples"))
	s.ok("export", jobs, "--drain", "-o", "out.csv", "--forget-priorities")
	require.Equal(s, exported(0, 2), s.read("out.csv"))
}

func exportToOwnStreams(s *shell) {
	s.ok("out", `("job", 1, "CCO")`)
	for stream, fd := range map[string]string{"/dev/stdout": "1", "/dev/stderr": "2", "/dev/fd/3": "3"} {
		script := `{ echo job,0,CCO >&$2; shardline export "$0" -o $1; echo job,2,CCO >&$2; } ` + fd + `> all.csv`
		s.command("sh", "-c", script, jobs, stream, fd).start().exits(0)
		require.Equal(s, exported(0, 3), s.read("all.csv"), stream)
		s.command("sh", "-c", `shardline export "$0" --drain -o $1 `+fd+`>> all.csv`, jobs, stream).start().exits(2)
	}
	s.counts(jobs, 1, 0, 0)
}

func exportNamesOtherTypes(s *shell) {
	s.ok("out", `("r", "V1", -7.5)`, `("r", 12345, -12.5)`, `("r", "V2", true)`)
	p := s.start("export", `("r", ?string, ?float)`)
	require.Equal(s, "r,V1,-7.5", p.exits(0))
	require.Contains(s, p.stderr.String(), `("r", 12345, -12.5) are left out`)
	require.Contains(s, p.stderr.String(), `("r", "V2", true) are left out`)
}

func textWithCommasLoadsBack(s *shell) {
	tuples := []string{`("t", "1,234", "'1,5")`, `("t", "12,500", "x")`}
	s.ok(append([]string{"out"}, tuples...)...)
	for _, name := range []string{"t.csv", "t.tsv"} {
		s.ok("export", `("t", ?string, ?string)`, "-o", name)
		s.prints(strings.Join(tuples, "\n"), "load", name, "--dry-run", "--no-header")
	}
}

func parquetColumns(s *shell) {
	s.ok("out", `("r", 2.5, -7.5)`, `("r", 10000000000000001, -11)`)
	p := s.start("export", `("r", ?float, ?float)`, "--drain", "-o", "r.parquet", "--names", `kind,"count,optional","score, kcal/mol"`)
	p.exits(0)
	require.Contains(s, p.stderr.String(), "field 1 is written as text")
	file, err := parquet.OpenFile(strings.NewReader(s.read("r.parquet")), s.size("r.parquet"))
	require.NoError(s, err)
	var columns []string
	for _, column := range file.Schema().Fields() {
		columns = append(columns, column.Name()+": "+column.Type().String())
	}
	require.Equal(s, []string{"kind: STRING", "count,optional: STRING", "score, kcal/mol: DOUBLE"}, columns)
}

func TestADrainSeesAPriorityOnAnyShard(t *testing.T) {
	t.Parallel()
	s := newShell(t, startCluster(t), "--key", "job:1")
	s.loadJobs(100)
	for id := range 6 {
		urgent := fmt.Sprintf(`("job", %d, "urgent")`, id)
		s.ok("out", urgent, "--priority", "5")
		s.fails(2, "--forget-priorities", "export", jobs, "--drain", "-o", "out.csv")
		s.counts(jobs, 101, 0, 0)
		s.prints("1", "cancel", urgent)
	}
}

package cli_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestManyFiles(t *testing.T) {
	runAll(t, map[string]func(*shell){
		"folders": foldersAndPatterns, "several loaders": severalLoadersOfOneFolder,
		"file by file": workersStartBeforeTheLastFile, "bad later file": badFileAfterOthers,
	})
}

func (s *shell) writeBelow(name, content string) {
	require.NoError(s, os.MkdirAll(filepath.Dir(s.path(name)), 0o700))
	s.write(name, content)
}

func foldersAndPatterns(s *shell) {
	for name, content := range map[string]string{
		"lib/a.csv": rows(0, 2), "lib/deep/b.csv.gz": gzipped(rows(2, 4)), "lib/z.csv": rows(4, 6) + "7", "lib/README": "about it",
		"lib/_SUCCESS": "", "lib/.a.csv": rows(8, 9), "lib/_temporary/c.csv": rows(9, 10), "odd[1].csv": rows(6, 7),
	} {
		s.writeBelow(name, content)
	}
	s.fails(2, "lib/z.csv: line 3", "load", "lib", "--as", "job")
	s.fails(2, "no file matches", "load", "lib/*.smi", "--as", "job")
	s.counts(jobs, 0, 0, 0)
	s.write("lib/z.csv", rows(4, 6))
	s.ok("load", "lib/*.csv", "--as", "job")
	s.counts(jobs, 4, 0, 0)
	whole := s.start("load", "lib/", "--as", "job")
	whole.exits(0)
	require.Contains(s, whole.stderr.String(), "left out lib/README,")
	s.ok("load", "**/*.gz", "odd[1].csv", "--as", "job")
	s.sameLines(exported(0, 7), s.ok("export", jobs))

	s.write("lib/about.json", `{"rows": 6}`)
	s.fails(2, "several formats", "load", "lib", "--as", "job")
	s.writeBelow("lib/deep/_delta_log/0.json", "{}")
	s.fails(2, "deleted rows", "load", "lib/deep", "--as", "job")
}

func fileByFile(paths ...string) []string {
	return append([]string{"load", "--as", "job", "--types", "int,string", "--file-by-file"}, paths...)
}

func severalLoadersOfOneFolder(s *shell) {
	const files, each = 40, 500
	for i := range files {
		s.writeBelow(fmt.Sprintf("lib/%02d.csv", i), rows(i*each, (i+1)*each))
	}
	var loaders []*process
	for _, args := range [][]string{
		{"load", "lib", "--as", "job"}, {"load", "lib/[01]*", "--as", "job"}, fileByFile("lib/[123]*"), fileByFile("lib/?[0-4].csv"),
	} {
		loaders = append(loaders, s.start(append(args, "--number")...))
	}
	for _, loader := range loaders {
		loader.exits(0)
	}
	numbers, ids := map[int]bool{}, map[int]bool{}
	const numberedJobs = `("job", ?int, ?int, ?string)`
	for line := range strings.Lines(s.ok("export", numberedJobs)) {
		var number, id int
		_, err := fmt.Sscanf(line, "job,%d,%d,CCO", &number, &id)
		require.NoError(s, err)
		require.False(s, numbers[number] || ids[id], line)
		numbers[number], ids[id] = true, true
	}
	require.Len(s, ids, files*each)
	s.ok("cancel", numberedJobs)
	s.ok("wait", numberedJobs)
}

// The last file is a named pipe, so its check lasts for as long as the test wants.
func workersStartBeforeTheLastFile(s *shell) {
	require.NoError(s, syscall.Mkfifo(s.path("b.csv"), 0o600))
	args := fileByFile(s.write("a.csv", rows(0, 3)), "b.csv")
	s.fails(2, "--types", "load", "a.csv", "--as", "job", "--file-by-file", "--types", "int,any")
	load := s.start(args...)
	s.untilPrints("3", "count", jobs)
	s.ok("cancel", jobs)
	s.fails(3, "timed out", "wait", jobs, "--timeout", "1s")
	load.kill()
	s.fails(3, "timed out", "wait", jobs, "--timeout", "1s")
	load = s.start(args...)
	s.write("b.csv", rows(3, 5))
	load.exits(0)
	s.sameLines(exported(3, 5), s.ok("export", jobs))
	s.ok("cancel", jobs)
	s.ok("wait", jobs)
}

func badFileAfterOthers(s *shell) {
	s.writeBelow("lib/a.csv", rows(0, 3))
	s.writeBelow("lib/c.csv", rows(3, 5))
	for _, args := range [][]string{fileByFile("lib"), fileByFile("lib", "--again")} {
		s.write("lib/b.csv", rows(7, 9)+"7")
		s.fails(4, "earlier files were loaded", args...)
		s.sameLines(exported(0, 3), s.ok("export", jobs))
		s.ok("cancel", jobs)
		s.fails(3, "timed out", "wait", jobs, "--timeout", "1s")
		require.NoError(s, os.Remove(s.path("lib/b.csv")))
		s.ok(args...)
		s.sameLines(exported(3, 5), s.ok("export", jobs))
		s.ok("cancel", jobs)
		s.ok("wait", jobs)
	}
}

package cli_test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWrittenFilesAreWhatTheyClaim(t *testing.T) {
	runAll(t, map[string]func(*shell){
		"a new file": drainKeepsAFileThatAppears, "equal parts": equalPartsLoadBack, "endings": endingsChooseTheFormat, "large ints": partsLeaveLargeInts,
	})
}

func drainKeepsAFileThatAppears(s *shell) {
	s.drainUntilConversion()
	s.write("out.parquet", "precious")
	s.fails(4, "must be moved away", "export", jobs, "--drain", "-o", "out.parquet")
	require.Equal(s, "precious", s.read("out.parquet"))
	require.NoError(s, os.Remove(s.path("out.parquet")))
	s.ok("export", jobs, "--drain", "-o", "out.parquet")
	s.sameLines(exported(0, 100), s.readAsCSV("out.parquet"))
}

func equalPartsLoadBack(s *shell) {
	for _, count := range []int{1, 1, 2} {
		s.ok(append([]string{"out"}, slices.Repeat([]string{`("job", 1, "CCO")`}, count)...)...)
		s.ok(toFolder...)
	}
	for range 2 {
		s.ok("load", "out")
		s.counts(jobs, 4, 0, 0)
	}
}

func endingsChooseTheFormat(s *shell) {
	s.loadJobs(2)
	for name, start := range map[string]string{"r.arrow": "ARROW1", "r.feather": "ARROW1", "r.arrows": "\xff\xff\xff\xff", "r.pq": "PAR1", "r.txt": "job,"} {
		s.ok("export", jobs, "-o", name)
		require.True(s, strings.HasPrefix(s.read(name), start), name)
	}
	s.fails(2, `cannot write the format "xlsx"`, "export", jobs, "-o", "r.xlsx")
	s.fails(2, "drain to Parquet", "export", jobs, "--drain", "-o", "d.arrow")
	s.ok("export", jobs, "-o", "r.xls", "--format", "tsv")
}

func partsLeaveLargeInts(s *shell) {
	s.ok("out", `("r", 1.5)`, `("r", 9007199254740992)`, `("r", 9007199254740993)`, `("r", -9007199254740993)`, `("r", -3)`)
	s.prints("wrote 2 tuples to out/", "export", `("r", ?float>0)`, "--drain", "-o", "out/")
	drain := s.start("export", `("r", ?float)`, "--drain", "-o", "out/")
	require.Equal(s, "wrote 1 tuple to out/", drain.exits(0))
	require.Contains(s, drain.stderr.String(), "would round their ints")
	s.counts(`("r", ?int)`, 2, 0, 0)
	s.prints(`("r", ?float)`, "load", "out")
}

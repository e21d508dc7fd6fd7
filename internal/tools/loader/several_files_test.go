package loader

import (
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/tools/bulk"
	"github.com/shardline/shardline/internal/tools/tabular"
)

func TestAFileThatWasReplacedAfterItWasListedIsNotRead(t *testing.T) {
	listed := saveCopies(t, "CCO\n", "a.smi")[0]
	s, err := newSource(t.Context(), listed)
	require.NoError(t, err)
	require.NoError(t, os.Rename(saveCopies(t, "c1ccccc1\n", "b.smi")[0], listed))
	_, err = s.open(t.Context(), nil)
	require.ErrorIs(t, err, tabular.ErrChanged)
}

func TestHeadersAreLinedUpAfterALoadWithoutOne(t *testing.T) {
	l := newLab(t, startSpace(t))
	l.mustLoad(l.save("trial.csv", "p,q\n"), Options{Options: tabular.Options{Header: new(false)}})
	l.mustLoad(l.save("a.csv", "from,to\n"+strings.Repeat("x,y\n", 2)), header())
	l.mustLoad(l.save("b.csv", "to,from\nv,w\n"), header())
	require.Equal(t, map[string][]uint64{"p": {0}, "x": {1, 2}, "w": {3}}, l.jobs(tuple.String))
}

func TestAFileThatWasRewrittenInPlaceIsNotCutAtItsOldSize(t *testing.T) {
	head := strings.Repeat("CCO\n", fingerprintBytes)
	for content, want := range map[string]error{"c1ccccc1\n" + head: tabular.ErrChanged, head: tabular.ErrChanged, head + "CCC\nCCN\n": nil} {
		listed := saveCopies(t, head+"CCN\n", "a.smi")[0]
		l := newLoad([]string{listed}, Options{As: "job"})
		require.NoError(t, l.openFiles(t.Context()))
		l.earlier = newLedger("job", nil)
		require.NoError(t, os.WriteFile(listed, []byte(content), 0o600))
		if require.ErrorIs(t, l.survey(t.Context(), l.files[0], nil), want); want == nil {
			require.EqualValues(t, fingerprintBytes+2, l.files[0].schema.Rows)
		}
	}
}

// Files of one name stand for pipes.
func TestALoadWithoutAHeaderExcusesNoOtherColumns(t *testing.T) {
	l := newLab(t, startSpace(t))
	l.mustLoad(l.save("a.csv", "p,q\np,q\n"), Options{Options: tabular.Options{Header: new(false)}})
	l.mustLoad(l.save("a.csv", "from,to\nx,y\n"), header())
	l.mustLoad(l.save("a.csv", "to,from\nv,w\n"), header())
	require.Equal(t, map[string][]uint64{"p": {0, 1}, "x": {2}, "w": {3}}, l.jobs(tuple.String))
	_, err := l.load(t.Context(), l.save("b.csv", "up,down\nm,n\n"), header())
	require.ErrorContains(t, err, "has the columns")
}

// saveAll writes pairs of a path and a content.
func (l lab) saveAll(files ...string) {
	for pair := range slices.Chunk(files, 2) {
		require.NoError(l, os.MkdirAll(filepath.Join(l.dir, filepath.Dir(pair[0])), 0o700))
		l.save(pair[0], pair[1])
	}
}

// previewOf returns the tuples or the refusal for a path among some files.
func previewOf(t *testing.T, path string, o tabular.Options, files ...string) (tuples string) {
	l := newLab(t, bulk.Space{})
	l.saveAll(files...)
	_, err := Preview(t.Context(), []string{within(l.dir, path)}, Options{As: "job", Options: o}, func(encoded []byte) error {
		tuples += notation.Text(encoded)
		return nil
	})
	if err != nil {
		return err.Error()
	}
	return tuples
}

func TestFilesAreReadAsOneTable(t *testing.T) {
	none, typed := tabular.Options{}, tabular.Options{Types: []tuple.Kind{tuple.Int, tuple.Float}}
	assert.Equal(t, `("job", 1, 300.0)("job", 2, 310.0)("job", 3, 0.5)`,
		previewOf(t, "", typed, "a.csv", "id,heat\n1,300\n", "b.csv", "heat,id\n310,2\n", "c.csv", "Heat,ID\n0.5,3\n"))
	assert.Equal(t, `("job", 1, 2.0)("job", 3, nan)`, previewOf(t, "", none, "a.csv", "id,charge\n1,2\n", "b.csv", "id,charge\n3,\n"))
	assert.Equal(t, `("job", 1)("job", 2)`, previewOf(t, "", none, "a.csv", "id\n1\n", "b.csv", "id\n1\n", "c.csv", "id\n1\n2\n"))

	const proved, doubtful = "id;amount\n1;80,25\n", "id;amount\n2;1.250\n"
	assert.Contains(t, previewOf(t, "", none, "a.csv", proved, "b.csv", doubtful), "give --decimal")
	assert.Contains(t, previewOf(t, "", none, "a.csv", doubtful, "b.csv", proved), "give --decimal")
	assert.Equal(t, `("job", 1, 80.25)("job", 2, 1250.0)`, previewOf(t, "", tabular.Options{Decimal: ','}, "a.csv", proved, "b.csv", doubtful))
	assert.Equal(t, `("job", 1, 80.25)("job", 2, 1.25)`, previewOf(t, "", none, "a.csv", proved, "b.csv", "id,amount\n2,1.250\n"))

	codes := []string{"pdb=1e66/a.csv", "id\n1\n", "pdb=2e12/a.csv", "id\n2\n"}
	assert.Contains(t, previewOf(t, "", none, codes...), "a float or a code; give --types")
	assert.Equal(t, `("job", 1, "1e66")("job", 2, "2e12")`, previewOf(t, "", tabular.Options{Types: []tuple.Kind{tuple.Any, tuple.String}}, codes...))
	assert.Contains(t, previewOf(t, "", none, append(codes, "pdb=1abc/a.csv", "id\n3\n")...), `("job", 1, "1e66")`)
}

func TestTablesThatKeepDeletedRowsAreRefusedUnderAnyName(t *testing.T) {
	for _, log := range []string{"t/_delta_log/0.json", "t/.hoodie/hoodie.properties", "t/metadata/v2.metadata.json"} {
		for _, path := range []string{"", "t", "t/data", "t/data/a.parquet", "**/*.parquet"} {
			assert.Contains(t, previewOf(t, path, tabular.Options{}, log, "{}", "t/data/a.parquet", ""), "also hold its deleted rows", "%s beside %s", path, log)
		}
	}
	assert.Equal(t, `("job", 1)`, previewOf(t, "**/*.csv", tabular.Options{}, "a.csv", "id\n1\n", "_temporary/0/a.csv", "id\n2\n"))
}

func TestEqualTypesDoNotExcuseOtherNumbering(t *testing.T) {
	l, o := newLab(t, startSpace(t)), header()
	o.As, o.Types = l.name, []tuple.Kind{tuple.String}
	l.mustLoad(l.save("a.csv", "name\nx\n"), o)
	_, err := Load(t.Context(), l.space, []string{l.save("b.csv", "name\ny\n")}, o)
	require.ErrorContains(t, err, "make them agree")
}

// interrupt ends a load once it has recorded its plans, and before it has read a row to write.
func (l lab) interrupt(path string, o Options) {
	o.Progress = func(stage string, _ int64) io.WriteCloser {
		if stage == "loading" {
			require.NoError(l, os.Rename(path, path+".away"))
		}
		return stageEnd(func() {})
	}
	_, err := l.load(l.Context(), path, o)
	require.ErrorAs(l, err, &Unfinished{})
	require.NoError(l, os.Rename(path+".away", path))
}

func TestAnInterruptedCopyIsCompletedAfterItsFileHasGrown(t *testing.T) {
	l, again := newLab(t, startSpace(t)), header()
	l.mustLoad(l.save("a.csv", "name\nx\n"), header())
	again.Again = true
	l.interrupt(l.save("a.csv", "name\nx\n"), again)
	require.True(t, l.mustLoad(l.save("a.csv", "name\nx\ny\n"), again).Resumed)
	require.Equal(t, map[string][]uint64{"x": {0, 0}, "y": {1}}, l.jobs())
	require.False(t, l.pending())
}

func TestAStoppedLoadOfFilesThatStartAlikeIsCompleted(t *testing.T) {
	l, o := newLab(t, startSpace(t)), header()
	o.FileByFile, o.Types = true, []tuple.Kind{tuple.String, tuple.Int}
	const start = "name,dose\ncontrol,0\n"
	l.saveAll("1/a.csv", start+"x,1\n", "2/a.csv", start+"y,1\n", "3/a.csv", start+"z,bad\n")
	_, err := l.load(t.Context(), l.dir, o)
	require.ErrorAs(t, err, &Refused{})
	l.saveAll("0/a.csv", start+"w,1\n", "1/a.csv", start+"x,1\nv,1\n", "3/a.csv", start+"z,1\n")
	l.mustLoad(l.dir, o)
	jobs := l.jobs(tuple.Int)
	require.Len(t, jobs, 6)
	require.Len(t, slices.Concat(slices.Collect(maps.Values(jobs))...), 9)
}

func TestMemoryGrowsInStepWithTheFiles(t *testing.T) {
	const files = 2500
	l := newLab(t, startSpace(t))
	for i := range files {
		require.NoError(t, os.WriteFile(filepath.Join(l.dir, fmt.Sprint(i, ".csv")), fmt.Appendf(nil, "name,atoms\nmol%d,3\n", i), 0o600))
	}
	l.save("wide.csv", "name,atoms\nmol,0.5\n")
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // which empties the pools
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	before, grown := heap(), int64(0)
	o := after("comparing", func() { grown = heap() - before })
	o.Header, o.Delimiter = new(true), ','
	l.mustLoad(l.dir, o)
	require.Less(t, grown/files, int64(10<<10))
}

package loader

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

func names(first, end int) string {
	text := []byte("name\n")
	for i := first; i < end; i++ {
		text = fmt.Appendf(text, "mol%d\n", i)
	}
	return string(text)
}

func again() Options {
	o := header()
	o.Again = true
	return o
}

// pipe returns the path of a named pipe that gives content.
func (l lab) pipe(name, content string) string {
	path := filepath.Join(l.TempDir(), name)
	require.NoError(l, syscall.Mkfifo(path, 0o600))
	go func() { _ = os.WriteFile(path, []byte(content), 0o600) }()
	return path
}

// storedRows counts the hashes that the space keeps for the lab's name.
func (l lab) storedRows() (rows int) {
	require.NoError(l, scanNotes(l.Context(), l.space, func(fields []tuple.Field) { rows += len(fields[3].Data) / 8 }, rowsTag, l.name, tuple.String, tuple.Bytes))
	return rows
}

func TestOneRuleForAllLoads(t *testing.T) {
	space := startSpace(t)
	for name, test := range map[string]func(lab){
		"again lines up": againLinesColumnsUp, "copy": aCopyExcusesNoEdit, "pipes": allPipesAreNamesakes, "pipe of 0.6": aNamedPipeOfRelease06,
		"same text": sameTextInOtherColumnsIsNew, "repeat": aGrownCopyMayRepeatItsOwnRows, "lost turn": rowsAreStoredOnce, "many": manyNamesakes,
		"file after pipe": aFileFollowsItsNamedPipe, "renamed folder": aCopyExcusesNoEditInARenamedFolder,
	} {
		t.Run(name, func(t *testing.T) { test(newLab(t, space)) })
	}
}

func againLinesColumnsUp(l lab) {
	l.mustLoad(l.save("a.csv", "ligand,receptor,dose\nx,EGFR,0.5\n"), header())
	l.mustLoad(l.save("a.csv", "receptor,dose,ligand\nJAK2,2,y\n"), again())
	require.Equal(l, map[string][]uint64{"x": {0}, "y": {1}}, l.jobs(tuple.String, tuple.Float))
	for content, cause := range map[string]string{"target,drug,dose\nBRAF,z,1\n": "has the columns", "ligand,receptor,dose\nz,BRAF,high\n": "make them agree"} {
		_, err := l.load(l.Context(), l.save("a.csv", content), again())
		require.ErrorContains(l, err, cause)
	}
}

func aCopyExcusesNoEdit(l lab) {
	l.mustLoad(l.save("a.csv", names(0, 1000)), header())
	for _, copied := range []string{"a_old.csv", "old/a.csv"} {
		for _, edited := range []string{strings.Replace(names(0, 1000), "mol500", "other", 1), names(999, 1500)} {
			l.saveAll(copied, names(0, 1000), "a.csv", edited)
			_, err := l.load(l.Context(), l.dir, header())
			require.ErrorIs(l, err, errTwice, copied)
		}
		l.save("a.csv", names(0, 1000))
		l.mustLoad(l.dir, header())
		require.NoError(l, os.Remove(filepath.Join(l.dir, copied)))
	}
	require.Len(l, l.jobs(), 1000)
}

func allPipesAreNamesakes(l lab) {
	l.mustLoad(l.pipe("first", names(0, 100)), header())
	_, err := l.load(l.Context(), l.pipe("second", names(99, 150)), header())
	require.ErrorIs(l, err, errTwice)
	if _, err := os.Stat("/proc/self/fd"); err == nil {
		redirected, err := os.Open(l.save("a.csv", names(99, 150)))
		require.NoError(l, err)
		_, err = l.load(l.Context(), fmt.Sprint("/proc/self/fd/", redirected.Fd()), header())
		require.ErrorIs(l, err, errTwice)
		require.NoError(l, redirected.Close())
	}
	l.mustLoad(l.pipe("third", names(0, 150)), header())
	require.Len(l, l.jobs(), 150)
}

// That release recorded a named pipe under its own name, as it does a file.
func aNamedPipeOfRelease06(l lab) {
	l.mustLoad(l.save("rows", names(0, 1000)), header())
	_, err := l.load(l.Context(), l.pipe("rows", names(999, 1100)), header())
	require.ErrorIs(l, err, errTwice)
}

func aFileFollowsItsNamedPipe(l lab) {
	l.mustLoad(l.pipe("a.csv", names(0, 1000)), header())
	_, err := l.load(l.Context(), l.save("a.csv", names(999, 1100)), header())
	require.ErrorIs(l, err, errTwice)
}

func aCopyExcusesNoEditInARenamedFolder(l lab) {
	l.saveAll("lib/a.csv", names(0, 1000))
	l.mustLoad(filepath.Join(l.dir, "lib"), header())
	l.saveAll("lib/old/a.csv", names(0, 1000), "lib/a.csv", names(999, 1500))
	renamed, link := filepath.Join(l.dir, "renamed"), filepath.Join(l.TempDir(), "link")
	require.NoError(l, os.Rename(filepath.Join(l.dir, "lib"), renamed))
	_, err := l.load(l.Context(), renamed, header())
	require.ErrorIs(l, err, errTwice)

	// Files of one name that share a row stay apart, by whichever link they are reached.
	l.saveAll("sets/1/b.csv", names(2000, 2100))
	l.mustLoad(filepath.Join(l.dir, "sets"), header())
	l.saveAll("sets/2/b.csv", names(2099, 2200))
	require.NoError(l, os.Symlink(filepath.Join(l.dir, "sets"), link))
	l.mustLoad(link, header())
}

func sameTextInOtherColumnsIsNew(l lab) {
	l.mustLoad(l.save("a.csv", "start,end,dose\nx,y,0.5\n"), header())
	l.mustLoad(l.save("a.csv", "end,start,dose\nx,y,0.5\n"), header())
	require.Equal(l, map[string][]uint64{"x": {0}, "y": {1}}, l.jobs(tuple.String, tuple.Float))
}

func aGrownCopyMayRepeatItsOwnRows(l lab) {
	l.mustLoad(l.save("a.csv", names(0, 100)), header())
	l.mustLoad(l.save("a.csv", names(1, 100)), again())
	_, err := l.load(l.Context(), l.save("a.csv", names(1, 100)+"mol7\nmol0\n"), header())
	require.ErrorIs(l, err, errTwice)
	require.EqualValues(l, 99, l.mustLoad(l.save("a.csv", names(1, 100)+"mol7\n"), header()).Earlier)
}

// A load that loses its turn gets other numbers, and so a plan with another ID.
func rowsAreStoredOnce(l lab) {
	overtaken := func(path, other string) {
		o := after("comparing", func() { l.mustLoad(other, header()) })
		o.Header = new(true)
		l.mustLoad(path, o)
	}
	overtaken(l.save("a.csv", names(0, 20_000)), l.save("b.csv", names(20_000, 20_010)))
	require.Equal(l, 20_010, l.storedRows())
	_, err := l.load(l.Context(), l.save("a.csv", names(19_999, 20_001)), header())
	require.ErrorIs(l, err, errTwice)

	twice := l.save("c.csv", names(30_000, 30_100))
	overtaken(twice, twice)
	l.mustLoad(twice, again())
	require.Equal(l, 20_110, l.storedRows())
	_, err = l.load(l.Context(), l.save("c.csv", names(30_099, 30_200)), header())
	require.ErrorIs(l, err, errTwice)

	// The load that has won the turn is compared too.
	o := after("comparing", func() { l.mustLoad(lab{T: l.T, dir: l.TempDir()}.save("c.csv", names(40_000, 41_000)), header()) })
	o.Header = new(true)
	_, err = l.load(l.Context(), l.save("c.csv", names(40_999, 42_000)), o)
	require.ErrorIs(l, err, errTwice)
}

func manyNamesakes(l lab) {
	l.mustLoad(l.save("other.csv", names(5000, 5010)), header())
	for i := range 2 * scansAtOnce {
		l.mustLoad(l.save("a.csv", names(100*i, 100*i+100)), header())
	}
	_, err := l.load(l.Context(), l.save("a.csv", names(6000, 6100)+"mol750\n"), header())
	require.ErrorIs(l, err, errTwice)
	l.mustLoad(l.save("a.csv", names(5005, 5100)), header())
}

func TestALoadReadsOnlyTheHashesOfItsNamesakes(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 1})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	var received atomic.Int64
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			if node, err := net.Dial("tcp", cluster.Addrs()[0]); err == nil {
				clustertest.Relay(client, node, func(*wire.Request) {}, func(r *wire.Reply) {
					received.Add(int64(len(r.Tuples)))
					r.Addrs = nil // Advice would lead around the relay.
				})
			}
		}
	}()
	l := newLab(t, dialSpace(t, session.Config{Addrs: []string{listener.Addr().String()}}))
	const library = 50_000
	l.mustLoad(l.save("library.csv", names(0, library)), header())
	l.mustLoad(l.save("a.csv", names(-1, 0)), header())
	received.Store(0)
	l.mustLoad(l.save("a.csv", names(-2, -1)), header())
	require.Positive(t, received.Load())
	require.Less(t, received.Load(), int64(library), "the library's hashes take 8 bytes a row")
}

package loader

import (
	"compress/gzip"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

func TestWhichMarkersAPipeSupersedes(t *testing.T) {
	lab := newLab(t, startSpace(t))
	piped := func(text string) *load {
		file, err := os.Create(filepath.Join(t.TempDir(), "copy"))
		require.NoError(t, err)
		_, err = file.WriteString(text)
		require.NoError(t, err)
		l := newLoad([]string{"-"}, Options{})
		l.space, l.sources, l.marker = lab.space, []*source{{name: pipeName, path: "-", copy: file}}, &runMarker{name: lab.name, input: l.input, run: l.run + "-"}
		l.input.noteOpened(l.sources)
		t.Cleanup(l.close)
		return l
	}
	of := func(process, given string) string {
		l := piped(given)
		require.NoError(t, l.input.record(t.Context(), lab.space))
		return strings.Replace(l.marker.newText(l.input.given()), thisProcess(), process, 1)
	}
	rows := strings.Repeat("1,CCO\n", 1000)
	supersedes := func(marker string) bool {
		require.NoError(t, putNote(t.Context(), lab.space, markerTag, lab.name, marker))
		require.NoError(t, piped(rows).clearDead(t.Context()))
		defer func() { require.NoError(t, removeNote(t.Context(), lab.space, markerTag, lab.name, marker)) }()
		return !lab.pending()
	}
	for _, given := range []string{"", rows[:9], rows[:5000]} {
		require.True(t, supersedes(of("elsewhere.1", given)), len(given))
	}
	require.False(t, supersedes(of("elsewhere.1", "2,CCN\n")))
	require.True(t, supersedes("run NONCE: stdin"), "a marker of 0.2")

	plain := rows
	rows = gzipped(plain, 2)
	earlier := gzipped(plain, 1)
	for cut := range len(earlier) + 1 {
		require.True(t, supersedes(of("elsewhere.1", earlier[:cut])), "another time stamp, cut at %d", cut)
	}
	require.False(t, supersedes(of("elsewhere.1", gzipped("2,CCN\n"+plain, 2))))
	require.True(t, supersedes(fmt.Sprintf("run NONCE@elsewhere.1:%x/20 stdin", xxhash.Sum64String(rows[:20]))), "a marker of 0.4")
	rows = plain

	child := exec.Command("sleep", "600")
	require.NoError(t, child.Start())
	defer func() { _, _ = child.Process.Kill(), child.Wait() }()
	marker, successor := of(nameOf(child.Process.Pid), rows), nameOf(child.Process.Pid)+"0"
	require.True(t, supersedes(of(successor, rows)), "another process had that ID")
	require.False(t, supersedes(of(successor, "2,CCN\n")), "an ended loader of other rows")
	require.False(t, supersedes(marker))
	if _, err := os.Stat("/proc/self/status"); err == nil {
		require.NoError(t, child.Process.Kill())
		require.Eventually(t, func() bool { return supersedes(marker) }, time.Minute, time.Millisecond)
	}
}

func gzipped(text string, stamp int64) string {
	var packed strings.Builder
	w := gzip.NewWriter(&packed)
	w.ModTime = time.Unix(stamp, 0)
	_, _ = w.Write([]byte(text))
	_ = w.Close()
	return packed.String()
}

func TestMarkers(t *testing.T) {
	space := startSpace(t)
	for name, test := range map[string]func(lab){
		"other list": otherListLeavesAMarker, "changed folder": changedFolderClearsItsMarker, "listing": markerStandsDuringTheListing,
		"other machine": fileOfAnotherMachineKeepsItsMarker,
	} {
		t.Run(name, func(t *testing.T) { test(newLab(t, space)) })
	}
	records, err := readNotes(t.Context(), space, inputTag, tuple.String)
	require.NoError(t, err)
	require.Empty(t, records)
}

// loadAll can stop the load once it has checked its files.
func (l lab) loadAll(stops bool, paths ...string) {
	ctx, stop := context.WithCancel(l.Context())
	defer stop()
	var o Options
	if stops {
		o = after("checking", stop)
	}
	o.As = l.name
	_, err := Load(ctx, l.space, paths, o)
	require.Equal(l, stops, err != nil, "%v", err)
}

func otherListLeavesAMarker(l lab) {
	controls, first, second := l.save("controls.csv", "id\n1\n"), l.save("a.csv", "id\n2\n"), l.save("b.csv", "id\n3\n")
	l.loadAll(true, controls, first)
	l.loadAll(false, controls, second)
	require.True(l, l.pending())
	require.NoError(l, os.Remove(first))
	l.loadAll(false, controls)
	require.False(l, l.pending())
}

func changedFolderClearsItsMarker(l lab) {
	l.save("b.csv", "id\n1\n")
	l.loadAll(true, l.dir)
	l.loadAll(false, l.save("a.csv", "id\n2\n"))
	require.True(l, l.pending())
	l.loadAll(false, within(l.dir, "*.csv"))
	require.False(l, l.pending())
}

func markerStandsDuringTheListing(l lab) {
	l.saveAll("a.csv", "id\n1\n", "README", "")
	var stood bool
	l.mustLoad(l.dir, Options{Warn: func(string) { stood = l.pending() }})
	require.True(l, stood)
}

func fileOfAnotherMachineKeepsItsMarker(l lab) {
	path := l.save("a.csv", "id\n1\n")
	require.NoError(l, newInput("RUN", []string{path}).put(l.Context(), l.space, inputRecord{Host: "other " + thisHost(), Paths: [][]byte{[]byte(path)}}))
	require.NoError(l, putNote(l.Context(), l.space, markerTag, l.name, "run RUN-N@elsewhere.1:0 "+path))
	l.loadAll(false, path)
	require.True(l, l.abandon())
	require.False(l, l.pending())
}

func (l lab) abandon() bool {
	found, err := Abandon(l.Context(), l.space, l.name)
	require.NoError(l, err)
	return found
}

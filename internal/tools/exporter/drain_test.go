package exporter

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/bulk"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
	"github.com/shardline/shardline/internal/tools/tabular"
)

// bench is a space of its own.
type bench struct {
	*testing.T
	space bulk.Space
	path  string
}

func newBench(t *testing.T) bench {
	return benchIn(t, clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 16}))
}

func benchIn(t *testing.T, cluster *localcluster.Cluster) bench {
	s, err := session.Dial(t.Context(), session.Config{Addrs: cluster.Addrs()})
	require.NoError(t, err)
	t.Cleanup(func() { _ = s.Close() })
	space := bulk.Space{Session: s, MaxWait: time.Minute}
	space.ID, err = s.SpaceID(t.Context(), "default")
	require.NoError(t, err)
	return bench{t, space, filepath.Join(t.TempDir(), "r.csv")}
}

func (b bench) encode(fields ...any) []byte {
	encoded, err := tuple.Append(nil, fields...)
	require.NoError(b, err)
	return encoded
}

func (b bench) outAt(priority uint8, fields ...any) {
	_, err := b.space.Call(b.Context(), wire.Request{Op: wire.OpOut, Tuples: wire.Schedule{Priority: priority}.Before(b.encode(fields...))})
	require.NoError(b, err)
}

func (b bench) out(fields ...any) { b.outAt(0, fields...) }

func (b bench) export(fields ...any) Export {
	e := Export{Space: b.space, Pattern: tuple.MustParsePattern(b.encode(fields...)), Layout: tabular.Layout{Format: tabular.CSV}, Progress: func(uint64, uint8) {}}
	_, err := e.FindBags(b.Context())
	require.NoError(b, err)
	return e
}

// leave saves the state of a drain that has made no take, after change has seen it.
func (b bench) leave(e Export, change func(*fileDrain)) {
	d, err := e.openDrain(b.path)
	require.NoError(b, err)
	defer d.close()
	d.state.Cluster, d.state.Space = "cluster", b.space.ID
	require.NoError(b, d.save())
	change(d)
	state, err := json.Marshal(d.state)
	require.NoError(b, err)
	require.NoError(b, os.WriteFile(b.path+stateSuffix, state, 0o600))
}

// A cluster of another name that knows all the takes is what a restore gives.
func TestADrainGoesOnElsewhereFromTheStartOfARound(t *testing.T) {
	b := newBench(t)
	for _, name := range []string{"scored", "hit", "scored by 0.2", "hit by 0.2"} {
		b.path = filepath.Join(t.TempDir(), "r.csv")
		b.out(name, 1, -7.5)
		b.out(name, 2, -11)
		e := b.export(name, tuple.Int, tuple.Float)
		b.leave(e, func(d *fileDrain) {
			write, err := d.newWriter()
			require.NoError(t, err)
			d.state.startRound(e.Bags[0])
			require.NoError(t, d.round(t.Context(), write))
			if d.state.startRound(e.Bags[1]); strings.HasSuffix(name, "0.2") {
				d.state.EarlierBag, d.state.Fingerprint = nil, ""
			}
		})
		count, err := e.Drain(t.Context(), b.path, "restored")
		require.NoError(t, err, name)
		require.EqualValues(t, 2, count)
	}
}

func TestADrainThatMeetsAMemberLeavesItAndCanGoOn(t *testing.T) {
	b := newBench(t)
	b.out("r", 1)
	e := b.export("r", tuple.Int)
	b.leave(e, func(d *fileDrain) { d.state.startRound(d.bags()[0]) })
	_, err := b.space.Call(t.Context(), wire.Request{Op: wire.OpOut, Tuples: wire.Schedule{Priority: 5}.AppendGroup(nil, b.encode("last"), b.encode("r", 2))})
	require.NoError(t, err)
	_, err = e.Drain(t.Context(), b.path, "cluster")
	require.ErrorContains(t, err, "member of a group")
	last, err := b.space.Call(t.Context(), wire.Request{Op: wire.OpRdp, Pattern: b.encode("last")})
	require.NoError(t, err)
	require.Zero(t, last.Count)

	cancelled, err := b.space.Call(t.Context(), wire.Request{Op: wire.OpInp, Pattern: b.encode("r", 2), Discard: true})
	require.NoError(t, err)
	require.EqualValues(t, 1, cancelled.Count)
	_, err = e.Drain(t.Context(), b.path, "cluster")
	require.NoError(t, err)
	require.Equal(t, []string{"r,1"}, strings.Fields(contents(t, b.path)[0]))
}

func TestADrainThatDiedAfterARefusalGoesOnOnceTheMemberHasGone(t *testing.T) {
	b := newBench(t)
	b.out("r", 1)
	e := b.export("r", tuple.Int)
	b.leave(e, func(d *fileDrain) {
		d.state.startRound(d.bags()[0])
		_, err := b.space.Call(t.Context(), wire.Request{Op: wire.OpOut, Tuples: wire.Schedule{}.AppendGroup(nil, b.encode("last"), b.encode("r", 2))})
		require.NoError(t, err)
		_, err = d.Space.Call(t.Context(), d.request(wire.OpInp, 0))
		require.ErrorContains(t, err, "member of a group")
	})
	_, err := b.space.Call(t.Context(), wire.Request{Op: wire.OpInp, Pattern: b.encode("r", 2), Discard: true})
	require.NoError(t, err)
	_, err = e.Drain(t.Context(), b.path, "restored")
	require.NoError(t, err)
	require.Equal(t, []string{"r,1"}, strings.Fields(contents(t, b.path)[0]))
}

func TestADrainThatMeetsAMemberCompletesItsPart(t *testing.T) {
	b := newBench(t)
	for range 2 { // Each fills a take.
		b.out("r", strings.Repeat("C", limits.BatchBytes*2/3))
	}
	_, err := b.space.Call(t.Context(), wire.Request{Op: wire.OpOut, Tuples: wire.Schedule{}.AppendGroup(nil, b.encode("last"), b.encode("r", "member"))})
	require.NoError(t, err)
	folder, e := Folder{Path: t.TempDir() + "/"}, b.export("r", tuple.String)
	e.Layout.Format = tabular.Parquet
	count, err := e.DrainToFolder(t.Context(), folder, "cluster")
	require.ErrorAs(t, err, &Flawed{})
	require.ErrorContains(t, err, "member of a group")
	require.False(t, folder.HasUnfinishedDrain(t.Context()))
	left, err := e.countMatches(t.Context())
	require.NoError(t, err)
	require.Positive(t, count)
	require.EqualValues(t, 3, count+left)

	_, err = e.DrainToFolder(t.Context(), folder, "restored")
	require.ErrorIs(t, err, errUntakable, "the refused takes do not make the cluster look older")
	require.NotErrorAs(t, err, &Flawed{})
}

func TestADrainPutsBackAPriorityThatArrivesMeanwhile(t *testing.T) {
	b := newBench(t)
	b.out("r", 1, -7.5)
	b.out("r", 2, -11)
	e := b.export("r", tuple.Int, tuple.Float)
	e.Progress = func(tuples uint64, _ uint8) {
		if tuples > 0 && len(contents(t, b.path)[0]) == len("r,1,-7.5\n") {
			b.outAt(5, "r", 3, -12)
		}
	}
	_, err := e.Drain(t.Context(), b.path, "cluster")
	require.ErrorAs(t, err, &Flawed{})
	require.False(t, HasUnfinishedDrain(b.path))
	e, urgent := b.export("r", tuple.Int, tuple.Float), &strings.Builder{}
	e.Priority = new(uint8(5))
	_, err = e.Write(t.Context(), urgent)
	require.NoError(t, err)
	require.Equal(t, "r,3,-12\n", urgent.String())
	e.Priority, e.ForgetPriorities = nil, true
	_, err = e.Drain(t.Context(), b.path, "cluster")
	require.NoError(t, err)
	require.ElementsMatch(t, []string{"r,1,-7.5", "r,2,-11", "r,3,-12"}, strings.Fields(contents(t, b.path)[0]))
}

func TestATakeThatWasPutBackIsNotAlsoWritten(t *testing.T) {
	b := newBench(t)
	b.outAt(5, "r", 1)
	e := b.export("r", tuple.Int)
	b.leave(e, func(d *fileDrain) {
		take, err := b.space.Call(t.Context(), d.request(wire.OpInp, 0))
		require.NoError(t, err)
		var saved drainState
		require.NoError(t, d.putBack(t.Context(), &take, func() error { saved = d.state; return nil }))
		d.state = saved
	})
	e.ForgetPriorities = true
	_, err := e.Drain(t.Context(), b.path, "cluster")
	require.NoError(t, err)
	require.Equal(t, []string{"r,1\n"}, contents(t, b.path))
}

func TestADrainOfTheReleaseKnowsItsRowsInOtherMembers(t *testing.T) {
	b := newBench(t)
	for rest, isOwn := range map[string]bool{"r,1\n": true, "other\n": false} {
		b.path = filepath.Join(t.TempDir(), "r.csv.gz")
		b.out("r", 1)
		e := b.export("r", tuple.Int)
		e.Layout.Gzip = true
		b.leave(e, func(d *fileDrain) {
			zip, err := gzip.NewWriterLevel(d.file, gzip.BestCompression)
			require.NoError(t, err)
			_, err = zip.Write([]byte(rest))
			require.NoError(t, errors.Join(err, zip.Flush()))
			d.state.Fingerprint = ""
		})
		_, err := e.Drain(t.Context(), b.path, "cluster")
		require.Equal(t, isOwn, err == nil, "%v", err)
		aside, _ := filepath.Glob(b.path + ".set-aside-*")
		require.Equal(t, isOwn, aside == nil)
	}
}

func TestADrainNamesWhatAnEarlierRunSetAside(t *testing.T) {
	b := newBench(t)
	e := b.export("r", tuple.Int)
	b.leave(e, func(d *fileDrain) {
		require.NoError(t, d.file.copyAside(strings.NewReader("other\n"), d.file.asidePrefix))
	})
	_, err := e.Drain(t.Context(), b.path, "cluster")
	require.ErrorContains(t, err, "r.csv.set-aside-")
}

func TestADrainTakesAWholeNumberThatArrivesMeanwhile(t *testing.T) {
	b := newBench(t)
	space, encode, out := b.space, b.encode, b.out
	out("r", "egfr", -7.5)
	out("r", "abl", -3) // of a bag that is looked at, but no match
	late := []any{-11, -8.5}
	e := Export{Space: space, Pattern: tuple.MustParsePattern(encode("r", "egfr", tuple.Float)), Layout: tabular.Layout{Format: tabular.CSV}}
	e.Progress = func(tuples uint64, _ uint8) {
		if tuples > 0 && len(late) > 0 {
			out("r", "egfr", late[0])
			late = late[1:]
		}
	}
	_, err := e.FindBags(t.Context())
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "r.csv")
	_, err = e.Drain(t.Context(), path, "cluster")
	require.NoError(t, err)
	require.Equal(t, []string{"r,egfr,-7.5\nr,egfr,-11\nr,egfr,-8.5\n"}, contents(t, path))
}

func TestADrainOfRelease01IsCompleted(t *testing.T) {
	b := newBench(t)
	b.out("r", 1, -7.5)
	b.out("r", 2, -11)
	e := b.export("r", tuple.Int, tuple.Float)
	b.leave(e, func(d *fileDrain) {
		_, err := b.space.Call(t.Context(), d.request(wire.OpInp, 0))
		require.NoError(t, err)
		d.state.Bag, d.state.Fingerprint = nil, ""
	})
	_, err := e.Drain(t.Context(), b.path, "cluster")
	require.NoError(t, err)
	rows, err := os.ReadFile(b.path)
	require.NoError(t, err)
	require.Equal(t, "r,1,-7.5\nr,2,-11\n", string(rows))
}

// The first run has made all the takes that its bound allows, and has saved none.
func TestPartsEndAtTheirBoundAndLoseNoTake(t *testing.T) {
	b := newBench(t)
	folder := Folder{Path: t.TempDir() + "/"}
	b.path = folder.Path + hiddenPart
	e := b.export("r", tuple.Int)
	e.Layout.Format = tabular.Parquet
	b.leave(e, func(d *fileDrain) {
		d.state.End = 6
		for take := range d.state.End {
			b.out("r", take)
			_, err := b.space.Call(t.Context(), d.request(wire.OpInp, take))
			require.NoError(t, err)
		}
	})
	b.out("r", 6)
	count, err := e.DrainToFolder(t.Context(), folder, "cluster")
	require.NoError(t, err)
	require.EqualValues(t, 7, count)

	for range 7 { // Each fills a take.
		b.out("large", strings.Repeat("C", limits.BatchBytes*2/3))
	}
	e = b.export("large", tuple.String)
	e.Layout.Format = tabular.Parquet
	d, err := e.openDrain(b.path)
	require.NoError(t, err)
	defer d.close()
	d.roundTakes = 3
	count, err = d.complete(t.Context(), "cluster")
	require.NoError(t, err)
	left, err := e.countMatches(t.Context())
	require.NoError(t, err)
	require.True(t, d.isCut && left > 0)
	require.EqualValues(t, 7, count+left)
}

// Release 0.3 spooled rows, and so does a run whose replica has opened its column blocks.
func TestASpoolOfRowsIsContinuedWithColumns(t *testing.T) {
	b := newBench(t)
	for _, cut := range []int64{0, 5} {
		b.path = filepath.Join(t.TempDir(), "r.parquet")
		var rows []byte
		for i := range 100 {
			rows = append(rows, b.encode("result", i)...)
		}
		_, err := b.space.Call(t.Context(), wire.Request{Op: wire.OpOut, Tuples: rows})
		require.NoError(t, err)
		e := b.export("result", tuple.Int)
		e.Layout.Format = tabular.Parquet
		b.leave(e, func(d *fileDrain) {
			require.NoError(t, d.spool(rows))
			require.NoError(t, d.file.file.Truncate(d.file.length-cut))
		})
		d, err := e.openDrain(b.path)
		require.NoError(t, err)
		blocks, rest := new(tuple.Transposer).Append(nil, rows)
		require.Empty(t, rest)
		require.NoError(t, d.spool(blocks))
		d.close()
		_, err = e.Drain(t.Context(), b.path, "cluster")
		require.NoError(t, err)
		file, err := tabular.SummarizeParquet(t.Context(), b.path)
		require.NoError(t, err)
		require.EqualValues(t, 100, file.Rows)
	}
}

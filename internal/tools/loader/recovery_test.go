package loader

import (
	"context"
	"encoding/json"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/bulk"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

// startLosing returns a lab whose batches or plans, by their area, are lost, until a function reports a recovery of every shard.
func startLosing(t *testing.T, area wire.Area) (l lab, recovered func()) {
	cluster := clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 4})
	var isRecovered atomic.Bool
	s, err := session.Dial(t.Context(), session.Config{Addrs: cluster.Addrs(), Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		return clustertest.DialRelayed(ctx, addr, func(r *wire.Request) {
			if r.Op == wire.OpOut && r.Area == area && !isRecovered.Load() && (r.Name != "" || string(tuple.Fields(r.Tuples, nil)[0].Data) == planTag) {
				r.Name, r.Area = "", wire.Waiting
				r.Tuples, _ = tuple.Append(nil, "lost")
			}
		}, func(r *wire.Reply) {
			if r.Space != 0 && isRecovered.Load() {
				r.Body, _ = json.Marshal(admin.Recoveries{7, 7, 7, 7})
			}
		})
	}})
	require.NoError(t, err)
	t.Cleanup(func() { _ = s.Close() })
	id, err := s.SpaceID(t.Context(), "default")
	require.NoError(t, err)
	return newLab(t, bulk.Space{Session: s, ID: id, MaxWait: time.Minute}), func() {
		isRecovered.Store(true)
		_, err := s.LookUpSpace(t.Context(), "default")
		require.NoError(t, err)
	}
}

func TestALoadWritesTheRowsThatARecoveryLost(t *testing.T) {
	l, recovered := startLosing(t, wire.Waiting)
	l.mustLoad(l.save("a.csv", "smiles\nCCO\n"), Options{})
	l.mustLoad(l.save("a.csv", "smiles\nCCO\nCCN\n"), Options{})
	recovered()
	require.Empty(t, l.jobs())
	l.saveAll("a.csv", "smiles\nCCO\nCCN\nCCC\n", "twin.csv", "smiles\nCCO\nCCN\nCCC\n")
	for _, earlier := range []uint64{0, 3} {
		require.Equal(t, earlier, l.mustLoad(l.dir, Options{}).Earlier)
		require.Equal(t, map[string][]uint64{"CCO": {0}, "CCN": {1}, "CCC": {2}}, l.jobs())
		require.False(t, l.pending())
	}
}

func TestALoadDoesNotVouchForAWideBagAfterARecovery(t *testing.T) {
	l, recovered := startLosing(t, wire.Waiting)
	path := l.save("a.csv", "smiles\nCCO\n")
	pattern := l.mustLoad(path, Options{}).Pattern
	body, _ := json.Marshal(admin.BagChoice{Width: admin.Wide})
	_, err := l.space.Call(t.Context(), wire.Request{Op: wire.OpSetBag, Pattern: pattern, Body: body})
	require.NoError(t, err)
	recovered()
	_, err = l.load(t.Context(), path, Options{})
	require.ErrorIs(t, err, errMayBeLost)
	l.mustLoad(path, Options{Again: true})
	l.mustLoad(path, Options{})
	require.Equal(t, map[string][]uint64{"CCO": {0}}, l.jobs())
}

func TestANumberedLoadWhoseRecordWasLostIsNotDoubled(t *testing.T) {
	l, recovered := startLosing(t, wire.Loading)
	path := l.save("a.csv", "smiles\nCCO\n")
	l.mustLoad(path, Options{})
	recovered()
	_, err := l.load(t.Context(), path, Options{})
	require.ErrorIs(t, err, errMayBeLoaded)
	l.mustLoad(l.save("b.csv", "smiles\nCCN\n"), Options{Again: true})
	l.mustLoad(l.save("c.csv", "smiles\nCCC\n"), Options{})
	require.Equal(t, map[string][]uint64{"CCO": {0}, "CCN": {1}, "CCC": {2}}, l.jobs())
}

func TestALostRecordBringsNoDoneJobBack(t *testing.T) {
	l, recovered := startLosing(t, wire.Loading)
	pattern := l.mustLoad(l.save("a.csv", "smiles\nCCO\n"), Options{}).Pattern
	second := l.save("b.csv", "smiles\nCCN\n")
	l.mustLoad(second, Options{})
	_, err := l.space.RemoveAll(t.Context(), wire.Waiting, pattern)
	require.NoError(t, err)
	recovered()
	_, err = l.load(t.Context(), second, Options{})
	require.ErrorIs(t, err, errMayBeLoaded)
	require.Empty(t, l.jobs())
	require.False(t, l.pending())
	l.name = "a new name"
	l.mustLoad(second, Options{})
}

func TestALostRecordDoublesNoRowOfAWideBag(t *testing.T) {
	l, recovered := startLosing(t, wire.Loading)
	paths := []string{l.save("a.csv", "smiles\nCCO\n")}
	load := func(name string) error {
		_, err := Load(t.Context(), l.space, paths, Options{As: name})
		return err
	}
	wide, _ := tuple.Append(nil, "wide", tuple.String)
	body, _ := json.Marshal(admin.BagChoice{Width: admin.Wide})
	_, err := l.space.Call(t.Context(), wire.Request{Op: wire.OpSetBag, Pattern: wide, Body: body})
	require.NoError(t, err)
	require.NoError(t, load("wide"))
	require.NoError(t, load("narrow"))
	recovered()
	require.ErrorIs(t, load("wide"), errMayBeLoaded)
	require.NoError(t, load("narrow"))
}

func TestALostRecordDoublesNoRowOfAGrownOrRenamedFile(t *testing.T) {
	l, recovered := startLosing(t, wire.Loading)
	load := func(name, file, text string) error {
		_, err := Load(t.Context(), l.space, []string{l.save(file, text)}, Options{As: name})
		return err
	}
	require.NoError(t, load("job", "a.csv", "smiles\nCCO\n"))
	require.NoError(t, load("job", "b.csv", "smiles\nCCN\n"))
	recovered()
	for range 2 { // A load that is safe says nothing of the next one.
		require.ErrorIs(t, load("job", "b.csv", "smiles\nCCN\nCCC\n"), errMayBeLoaded)
		require.ErrorIs(t, load("job", "renamed.csv", "smiles\nCCN\n"), errMayBeLoaded)
		require.NoError(t, load("job", "a.csv", "smiles\nCCO\n"))
		require.NoError(t, load("other", "c.csv", "smiles\nCCS\n"))
	}
	jobs, _ := tuple.Append(nil, "job", tuple.String)
	rows, err := l.space.Call(t.Context(), wire.Request{Op: wire.OpCount, Pattern: jobs})
	require.NoError(t, err)
	require.EqualValues(t, 2, rows.Count)
}

func TestTheRefusalOfAGrownFileSaysWhichRowsAreLoaded(t *testing.T) {
	l, recovered := startLosing(t, wire.Parked) // No load writes there, so nothing is lost.
	l.mustLoad(l.save("a.csv", "smiles\nCCO\nCCN\n"), Options{})
	recovered()
	_, err := l.load(t.Context(), l.save("a.csv", "smiles\nCCO\nCCN\nCCC\n"), Options{})
	require.ErrorIs(t, err, errMayBeLoaded)
	require.ErrorContains(t, err, "a.csv has grown, and --again would double its first 2 rows")
	l.mustLoad(l.save("rest.csv", "smiles\nCCC\n"), Options{Again: true})
	_, err = l.load(t.Context(), l.save("a.csv", "smiles\nCCO\nCCN\nCCC\n"), Options{})
	require.ErrorIs(t, err, errMayBeLoaded)
	l.mustLoad(l.save("renamed.csv", "smiles\nCCC\n"), Options{})
	l.mustLoad(l.save("renamed.csv", "smiles\nCCC\nCCS\n"), Options{})
}

func TestAGrownFileGoesOnFromTheRowThatTheUserNames(t *testing.T) {
	for _, lost := range []wire.Area{wire.Parked, wire.Loading} {
		l, recovered := startLosing(t, lost)
		library := func(rows int) string {
			return l.save("a.csv", "smiles\n"+strings.Join([]string{"CCO", "CCN", "CCC", "CCS", "CCF"}[:rows], "\n")+"\n")
		}
		l.mustLoad(library(2), Options{})
		l.mustLoad(l.save("third.csv", "smiles\nCCC\n"), Options{}) // No plan of a.csv has this row.
		recovered()
		_, err := l.load(t.Context(), library(4), Options{})
		require.ErrorIs(t, err, errMayBeLoaded)
		_, err = l.load(t.Context(), library(4), Options{FromRow: 5})
		require.ErrorContains(t, err, "it has 4 rows")
		l.mustLoad(library(4), Options{FromRow: 4})
		require.EqualValues(t, 4, l.mustLoad(library(4), Options{FromRow: 4}).Earlier)
		_, err = l.load(t.Context(), library(5), Options{FromRow: 4})
		require.ErrorContains(t, err, "must be at least 5")
		l.mustLoad(library(5), Options{})
		require.Equal(t, map[string][]uint64{"CCO": {0}, "CCN": {1}, "CCC": {2}, "CCS": {3}, "CCF": {4}}, l.jobs())
	}
}

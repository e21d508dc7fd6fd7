package exporter

import (
	"bytes"
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/bulk"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
	"github.com/shardline/shardline/internal/tools/tabular"
)

func TestARunningDrainSetsAsideWhatOthersAdd(t *testing.T) {
	b := newBench(t)
	b.out("r", 1, -7.5)
	b.out("r", 2, -11)
	e := b.export("r", tuple.Int, tuple.Float)
	e.Progress = func(tuples uint64, _ uint8) {
		if tuples > 0 {
			other, err := os.OpenFile(b.path, os.O_WRONLY|os.O_APPEND, 0)
			require.NoError(t, err)
			_, err = other.WriteString("other,9")
			require.NoError(t, errors.Join(err, other.Close()))
		}
	}
	_, err := e.Drain(t.Context(), b.path, "cluster")
	require.ErrorAs(t, err, &Flawed{})
	require.Equal(t, []string{"r,1,-7.5\nr,2,-11\n"}, contents(t, b.path))
	aside, _ := filepath.Glob(b.path + ".set-aside-*")
	require.Equal(t, []string{"other,9", "other,9"}, contents(t, aside...))
}

// A cluster of another name that still has the tuples is what the restore of an older backup gives.
func TestAFolderRefusesAClusterThatLacksItsLastTakes(t *testing.T) {
	folder := Folder{Path: t.TempDir() + "/"}
	drain := func(b bench, cluster string) error {
		b.out("r", 1)
		e := b.export("r", tuple.Int)
		e.Layout.Format = tabular.Parquet
		_, err := e.DrainToFolder(t.Context(), folder, cluster)
		return err
	}
	original, older := newBench(t), newBench(t)
	require.NoError(t, drain(original, "original"))
	require.ErrorContains(t, drain(older, "from an older backup"), "would give some of them again")
	require.NoError(t, drain(original, "from a newer backup"))
}

func TestUnfinishedValuesAreRemovedOnlyIfNoDrainRuns(t *testing.T) {
	folder := ValueFolder{Path: t.TempDir()}
	unfinished := filepath.Join(folder.Path, ".value-1")
	open := func() func() {
		release, err := folder.Open()
		require.NoError(t, err)
		return release
	}
	releaseFirst := open()
	require.NoError(t, os.WriteFile(unfinished, nil, 0o600))
	open()()
	require.FileExists(t, unfinished)
	releaseFirst()
	open()()
	require.NoFileExists(t, unfinished)
}

func TestAFollowerWithValuesLeavesItsBacklogWhenToldToStop(t *testing.T) {
	const backlog = 5000
	b := newBench(t)
	_, err := b.space.Call(t.Context(), wire.Request{Op: wire.OpOut, Tuples: bytes.Repeat(b.encode("r", 1), backlog)})
	require.NoError(t, err)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	e, folder := b.export("r", tuple.Int), Folder{Path: t.TempDir() + "/", Follow: true, Every: time.Hour}
	e.Layout.Format, e.Values.Path, e.Progress = tabular.Parquet, t.TempDir(), func(uint64, uint8) { stop() }
	count, err := e.DrainToFolder(ctx, folder, "cluster")
	require.NoError(t, err)
	left, err := e.countMatches(t.Context())
	require.NoError(t, err)
	require.Positive(t, left)
	require.EqualValues(t, backlog, count+left)
	require.False(t, folder.HasUnfinishedDrain(t.Context()))
}

// The relay makes the probe for text wait, as a shard without a leader does.
func TestAnExportDoesNotWaitForABagThatItLeavesOut(t *testing.T) {
	node, err := net.Dial("tcp", clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 4}).Addrs()[0])
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	go func() {
		if client, err := listener.Accept(); err == nil {
			clustertest.Relay(client, node, func(r *wire.Request) {
				if r.Op == wire.OpRdp && tuple.Fields(r.Pattern, nil)[1].Kind == tuple.String {
					r.Op = wire.OpRd
				}
			}, func(r *wire.Reply) { r.Addrs = nil })
		}
	}()
	s, err := session.Dial(t.Context(), session.Config{Addrs: []string{listener.Addr().String()}})
	require.NoError(t, err)
	defer func() { _ = s.Close() }()
	b := bench{T: t, space: bulk.Space{Session: s, MaxWait: 30 * time.Second}}
	b.space.ID, err = s.SpaceID(t.Context(), "default")
	require.NoError(t, err)
	b.out("r", 1)
	require.Len(t, b.export("r", tuple.Int).Bags, 1)
}

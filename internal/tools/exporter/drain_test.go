package exporter

import (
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

func TestADrainTakesAWholeNumberThatArrivesMeanwhile(t *testing.T) {
	s, err := session.Dial(t.Context(), session.Config{Addrs: clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 4}).Addrs()})
	require.NoError(t, err)
	defer func() { _ = s.Close() }()
	space := bulk.Space{Session: s, MaxWait: time.Minute}
	space.ID, err = s.SpaceID(t.Context(), "default")
	require.NoError(t, err)
	encode := func(fields ...any) []byte {
		encoded, err := tuple.Append(nil, fields...)
		require.NoError(t, err)
		return encoded
	}
	out := func(fields ...any) {
		_, err := space.Call(t.Context(), wire.Request{Op: wire.OpOut, Tuples: encode(fields...)})
		require.NoError(t, err)
	}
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
	_, err = e.FindBags(t.Context())
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "r.csv")
	_, err = e.Drain(t.Context(), path, "cluster")
	require.NoError(t, err)
	require.Equal(t, []string{"r,egfr,-7.5\nr,egfr,-11\nr,egfr,-8.5\n"}, contents(t, path))
}

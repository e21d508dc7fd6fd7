package exporter

import (
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/bulk"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
	"github.com/shardline/shardline/internal/tools/tabular"
)

func TestAnExportThatLosesItsScanStartsAgainOrFails(t *testing.T) {
	const rows = 4 * session.PagesInFlight // each fills most of a page
	cluster := clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 1})
	s, err := session.Dial(t.Context(), session.Config{Addrs: cluster.Addrs()})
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
	for row := range rows {
		_, err := space.Call(t.Context(), wire.Request{Op: wire.OpOut, Tuples: encode("r", row, strings.Repeat("x", 600_000))})
		require.NoError(t, err)
	}
	pattern := encode("r", tuple.Int, tuple.String)
	disturbed := func(priority uint8) Export {
		isFirst := true
		return Export{Space: space, Pattern: tuple.MustParsePattern(pattern), Layout: tabular.Layout{Format: tabular.CSV}, Progress: func(uint64, uint8) {
			if isFirst {
				isFirst = false
				_, err := s.Move(t.Context(), wire.Request{Space: space.ID, Pattern: pattern, ToPriority: &priority}, func() {})
				require.NoError(t, err)
				cluster.Kill(0)
				require.NoError(t, cluster.Restart(t.Context(), 0))
			}
		}}
	}
	_, err = disturbed(1).Write(t.Context(), io.Discard)
	require.ErrorIs(t, err, &errcode.Error{Code: errcode.ScanLost})

	path := filepath.Join(t.TempDir(), "r.csv")
	count, err := disturbed(2).WriteFile(t.Context(), path)
	require.NoError(t, err)
	require.EqualValues(t, rows, count)
	require.Equal(t, rows, strings.Count(contents(t, path)[0], "\n"))
}

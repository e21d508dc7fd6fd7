package exporter

import (
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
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
	// Each row fills most of a page. A node this small drops a scan's view before it keeps copies of them all.
	const rows = 80
	cluster := clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 1, Args: []string{"--memory=128MiB"}})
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
	client, err := shardline.Connect(t.Context(), cluster.Addrs(), shardline.WithoutEnvironment())
	require.NoError(t, err)
	defer func() { _ = client.Close() }()
	disturbed := func(round int) Export {
		isFirst := true
		return Export{Space: space, Pattern: tuple.MustParsePattern(pattern), Layout: tabular.Layout{Format: tabular.CSV}, Progress: func(uint64, uint8) {
			if isFirst {
				isFirst = false
				for row := range rows {
					_, found, err := client.Update(t.Context(), shardline.Add(shardline.Pattern{"r", round*rows + row, shardline.String}, 1, rows))
					require.NoError(t, err)
					require.True(t, found)
				}
			}
		}}
	}
	_, err = disturbed(0).Write(t.Context(), io.Discard)
	require.ErrorIs(t, err, &errcode.Error{Code: errcode.ScanLost})

	path := filepath.Join(t.TempDir(), "r.csv")
	count, err := disturbed(1).WriteFile(t.Context(), path)
	require.NoError(t, err)
	require.EqualValues(t, rows, count)
	require.Equal(t, rows, strings.Count(contents(t, path)[0], "\n"))
}

package exporter

import (
	"context"
	"net"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/bulk"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
	"github.com/shardline/shardline/internal/tools/tabular"
)

// dialLastOfDisk connects as to a node that has room for only PagesInFlight takes that are not acknowledged.
func dialLastOfDisk(refusals *atomic.Int32) func(context.Context, string) (net.Conn, error) {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		open := map[string]bool{}
		return clustertest.DialRelayed(ctx, addr, func(r *wire.Request) {
			switch {
			case r.Op == wire.OpAcknowledge:
				delete(open, r.Name)
			case r.Op != wire.OpInp:
			case len(open) < session.PagesInFlight:
				open[r.Name] = true
			default:
				r.Pattern = nil // The node refuses this, and takes nothing.
			}
		}, func(r *wire.Reply) {
			if r.Code == string(errcode.Invalid) && !strings.Contains(r.Message, "cursor") {
				r.Code = string(errcode.DiskFull)
				refusals.Add(1)
			}
		})
	}
}

func TestADrainGoesOnInTheLastOfADisk(t *testing.T) {
	const tuples = 16
	var refusals atomic.Int32
	addrs := clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 4}).Addrs()
	s, err := session.Dial(t.Context(), session.Config{Addrs: addrs, Dial: dialLastOfDisk(&refusals)})
	require.NoError(t, err)
	defer func() { _ = s.Close() }()
	space := bulk.Space{Session: s, MaxWait: time.Minute}
	space.ID, err = s.SpaceID(t.Context(), "default")
	require.NoError(t, err)
	var want []string
	for i := range tuples {
		text := strings.Repeat(string(rune('a'+i)), limits.BatchBytes*2/3)
		encoded, _ := tuple.Append(nil, "r", text)
		_, err := space.Call(t.Context(), wire.Request{Op: wire.OpOut, Tuples: encoded})
		require.NoError(t, err)
		want = append(want, "r,"+text)
	}
	pattern, _ := tuple.Append(nil, "r", tuple.String)
	e := Export{Space: space, Pattern: tuple.MustParsePattern(pattern), Layout: tabular.Layout{Format: tabular.CSV}, Progress: func(uint64, uint8) {}}
	_, err = e.FindBags(t.Context())
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "r.csv")
	_, err = e.Drain(t.Context(), path, "cluster")
	require.NoError(t, err)
	require.Positive(t, refusals.Load())
	require.ElementsMatch(t, want, strings.Fields(contents(t, path)[0]))
}

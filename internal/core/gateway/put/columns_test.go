package put

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/gateway/gatewaytest"
	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestShardsGetColumnsThatHaveBeenChecked(t *testing.T) {
	var rows []byte
	for i := range 1000 {
		rows, _ = tuple.Append(rows, "a name that makes rows large", i)
	}
	block, _ := new(tuple.Transposer).Append(nil, rows)
	route := func(tuples []byte) ([]byte, error) {
		p := kernel.NewPreparer(gatewaytest.OneRoom{New: func() kernel.Operation { return new(out) }}, topology.NewView(&catalog.State{Shards: 8, ClusterVersion: wire.LatestVersion}))
		r, err := p.Prepare(&wire.Request{Op: wire.OpOut, Tuples: tuples}, tuple.Placement{Space: 1, Shards: 8})
		if err != nil {
			return nil, err
		}
		return r.Operation().(*out).parcels[0].Runs[0].Tuples, nil
	}
	for _, sent := range [][]byte{rows, block} {
		routed, err := route(sent)
		require.NoError(t, err)
		require.Equal(t, block, routed)
	}

	_, err := route(slices.Repeat(block, 140))
	require.True(t, errcode.Is(err, errcode.TooLarge), "a few kilobytes stand for over 4 MiB: %v", err)
	_, err = route(slices.Concat(block, block[:len(block)-1]))
	require.ErrorContains(t, err, "tuple 1000: a column block is malformed")
}

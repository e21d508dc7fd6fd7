package gateway

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestOnlyRequestsThatAnotherNodeMayServeBetterAreToldOfACutOff(t *testing.T) {
	for name, c := range map[string]struct {
		isSilent       func(shard, ofJobs uint32) bool
		catalogIsDown  bool
		directed, open bool
	}{
		"another shard and the catalog":    {func(shard, ofJobs uint32) bool { return shard == ofJobs^1 }, true, false, false},
		"their shard and the catalog":      {func(shard, ofJobs uint32) bool { return shard == ofJobs }, true, true, false},
		"all other shards and the catalog": {func(shard, ofJobs uint32) bool { return shard != ofJobs }, true, false, true},
		"everything":                       {func(uint32, uint32) bool { return true }, true, true, true},
		"all but the catalog":              {func(uint32, uint32) bool { return true }, false, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, wire.LatestVersion)
			if c.catalogIsDown {
				r.syncErr = errors.New("no majority")
			}
			for shard, server := range r.servers {
				if c.isSilent(uint32(shard), r.shardOf(anyJob)) {
					server.Close()
				}
			}
			expected := map[*worker]bool{}
			for _, op := range []wire.Op{wire.OpIn, wire.OpRd} {
				for pattern, isTold := range map[string]bool{string(anyJob): c.directed, string(encode(tuple.String, tuple.Int)): c.open} {
					w := r.connect(uint64(len(expected) + 1))
					w.client.TellOfCutOff()
					w.send(wire.Request{Op: op, Pattern: []byte(pattern), Offers: op == wire.OpIn})
					expected[w] = isTold
				}
			}
			r.pass(10 * time.Second)
			for w, isTold := range expected {
				require.Equal(t, isTold, slices.ContainsFunc(w.replies, func(reply wire.Reply) bool { return reply.Move && reply.Code != "" }))
			}
		})
	}
}

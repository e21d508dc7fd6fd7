package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestAnEmptyWhoseNoteIsRepeatedAfterADropSucceeds(t *testing.T) {
	for code, isDropped := range map[errcode.Code]bool{"": true, errcode.Overloaded: false} {
		r := newRig(t, wire.LatestVersion)
		r.catalog = func(command string) error {
			if command != admin.PutSetting {
				return nil
			}
			if isDropped {
				r.view = topology.NewView(&catalog.State{Shards: 64, LastSpace: 1, ClusterVersion: wire.LatestVersion})
			}
			return errcode.New(errcode.Overloaded, "give it again")
		}
		w := r.connect(1)
		w.send(wire.Request{Op: wire.OpAdmin, Name: admin.EmptySpace, Body: []byte(`{"id":1,"name":"default"}`)})
		require.EqualValues(t, code, w.expectReply().Code)
	}
}

package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestANewSpaceIsAnsweredOnlyWhenASilentGatewayHasBeenGivenUp(t *testing.T) {
	for _, command := range []string{admin.CreateSpace, admin.EmptySpace} {
		r := newRig(t, wire.LatestVersion)
		r.view = topology.NewView(&catalog.State{
			Shards: 64, Members: []catalog.Member{{ID: 77, State: catalog.Active}}, ClusterVersion: wire.LatestVersion,
			Spaces: []catalog.Space{{ID: 2, Name: "lab"}}, LastSpace: 2,
		})
		r.catalog = func(string) error { return nil }
		w, request := r.connect(1), wire.Request{Op: wire.OpAdmin, Name: command, Body: []byte(`{"id":1,"name":"lab"}`)}
		w.send(request)
		r.pass(400 * time.Millisecond)
		w.expectNoReply()
		r.pass(200 * time.Millisecond)
		require.Empty(t, w.expectReply().Code, command)

		w.send(request)
		require.Empty(t, w.expectReply().Code, "the same space is announced once")
	}
}

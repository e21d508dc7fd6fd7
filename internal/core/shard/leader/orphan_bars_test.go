package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/admin"
)

func TestABarEndsOnceTheCatalogHasLostItsIntent(t *testing.T) {
	const serial = 10
	intent := []catalog.Bag{{Space: space, Signature: jobSignature(), Intent: &catalog.Intent{Cap: catalog.Cap{Serial: serial, Keep: 1, Field: 1}}}}
	for name, c := range map[string]struct {
		version uint64
		bags    []catalog.Bag
		status  command.Status
	}{
		"a catalog that is behind":  {serial, nil, command.Refused},
		"a catalog with the intent": {1000, intent, command.Refused},
		"a recovered catalog":       {1000, nil, command.Done},
	} {
		w, state := newGateRig(t), gateCatalog()
		w.host.DecideCap = func(admin.BagRecord, func(error)) {}
		w.at(0, &command.BarClaims{Bag: command.Bag{Space: space, Signature: jobSignature()}, After: serial - 1})
		state.Version, state.Bags = c.version, c.bags
		w.view = topology.NewView(state)
		w.pass(time.Second)
		require.Equal(t, c.status, w.cross(w.request(&command.Take{Pattern: anyJobTuple, Lease: &copyable})).Outcome.Status, name)
	}
}

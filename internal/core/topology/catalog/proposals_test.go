package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/shardline/shardline/internal/core/topology/catalog"
)

func TestAPlanFromBeforeADrainGivesTheNodeNothing(t *testing.T) {
	members := []catalog.Member{{ID: 1, Addr: "a:1"}, {ID: 2, Addr: "b:1"}, {ID: 3, Addr: "c:1"}, {ID: 4, Addr: "d:1"}}
	before := catalog.New(1, members, [][]uint64{{1, 2}, {1, 3}})
	after, _ := before.Apply([]catalog.Change{{Kind: catalog.Drain, Member: &catalog.Member{ID: 3}}})
	gives := &catalog.Change{Kind: catalog.Retarget, Group: 0, Voters: []uint64{1, 3}}
	keeps := &catalog.Change{Kind: catalog.Retarget, Group: 1, Voters: []uint64{4, 3}}
	assert.False(t, before.Outdates(gives))
	assert.True(t, after.Outdates(gives))
	assert.False(t, after.Outdates(keeps))
}

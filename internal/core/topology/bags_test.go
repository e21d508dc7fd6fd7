package topology

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

var jobs, results = tuple.Signature("jobs"), tuple.Signature("results")

type bagCatalog struct {
	*testing.T
	state *catalog.State
}

func foundedAt(t *testing.T, version uint32) *bagCatalog {
	state := catalog.New(7, []catalog.Member{{ID: 1}}, [][]uint64{{1}, {1}})
	state.Begin(version)
	return &bagCatalog{t, state}
}

// apply also checks that the old version is left as it was.
func (c *bagCatalog) apply(change catalog.Change) *errcode.Error {
	before := wire.Append(nil, c.state)
	next, outcomes := c.state.Apply([]catalog.Change{change})
	require.Equal(c, before, wire.Append(nil, c.state))
	c.state = next
	return outcomes[0].Err
}

func (c *bagCatalog) list(space uint64, bag tuple.Signature, token uint64) *errcode.Error {
	return c.apply(catalog.Change{Kind: catalog.ListBag, Bag: &catalog.Bag{Space: space, Signature: bag, Token: token}})
}

func (c *bagCatalog) choose(space uint64, bag tuple.Signature, width string) *errcode.Error {
	return c.apply(catalog.Change{Kind: catalog.SetBag, Bag: &catalog.Bag{Space: space, Signature: bag, Width: width}})
}

func (c *bagCatalog) view() *View { return NewView(c.state) }

func TestOnlyNewSpacesWidenByThemselves(t *testing.T) {
	assert.Equal(t, admin.Auto, foundedAt(t, wire.Version4).view().Width(1, jobs))

	c := foundedAt(t, wire.Version3)
	require.Nil(t, c.apply(catalog.Change{Kind: catalog.Raise, ClusterVersion: wire.Version4}))
	require.Nil(t, c.apply(catalog.Change{Kind: catalog.CreateSpace, Space: &catalog.Space{Name: "new"}}))
	assert.Equal(t, admin.Ordered, c.view().Width(1, jobs))
	assert.Equal(t, admin.Auto, c.view().Width(2, jobs))
	assert.NotNil(t, c.list(1, jobs, 5))

	require.Nil(t, c.choose(1, jobs, admin.Auto))
	assert.Nil(t, c.list(1, jobs, 5))
	assert.Equal(t, admin.Auto, c.view().Width(1, jobs))
	assert.Equal(t, admin.Ordered, c.view().Width(1, results))
}

func TestATokenProvesItsListingAndTheEarlierOnes(t *testing.T) {
	c := foundedAt(t, wire.Version4)
	require.Nil(t, c.choose(1, results, admin.Wide))
	assert.False(t, c.view().IsListed(1, results))
	require.Nil(t, c.list(1, jobs, 9))
	require.Nil(t, c.list(1, results, 4))
	require.Nil(t, c.choose(1, jobs, admin.Ordered))
	require.Nil(t, c.list(1, jobs, 6), "a repeat changes nothing")

	view := c.view()
	assert.Equal(t, []tuple.Signature{jobs, results}, view.Listings(1))
	assert.EqualValues(t, 4, view.LatestToken(1))
	assert.True(t, view.ProvesWide(1, jobs, 9) && view.ProvesWide(1, jobs, 4) && view.ProvesWide(1, results, 4))
	assert.False(t, view.ProvesWide(1, results, 9) || view.ProvesWide(1, jobs, 6) || view.ProvesWide(1, jobs, 0) || view.ProvesWide(1, nil, 4))
}

func TestEmptyingASpaceKeepsOnlyItsChoices(t *testing.T) {
	c := foundedAt(t, wire.Version4)
	require.Nil(t, c.apply(catalog.Change{Kind: catalog.CreateSpace, Space: &catalog.Space{Name: "new"}}))
	require.Nil(t, c.choose(2, jobs, admin.Wide))
	require.Nil(t, c.list(2, jobs, 9))
	require.Nil(t, c.list(2, results, 4))

	require.Nil(t, c.apply(catalog.Change{Kind: catalog.EmptySpace, Space: &catalog.Space{ID: 2}}))
	assert.Equal(t, []admin.BagRecord{{Space: 3, Signature: jobs, Width: admin.Wide}}, c.view().Bags())
	assert.Equal(t, errcode.NoSpace, c.list(2, jobs, 9).Code)

	require.Nil(t, c.apply(catalog.Change{Kind: catalog.DropSpace, Space: &catalog.Space{ID: 3}}))
	assert.Empty(t, c.view().Bags())
}

func TestASpaceHasABoundedNumberOfBagRecords(t *testing.T) {
	c := foundedAt(t, wire.Version4)
	for i := range limits.SpaceBags {
		c.state.Bags = append(c.state.Bags, catalog.Bag{Space: 1, Signature: fmt.Append(nil, i), Width: admin.Auto})
	}
	assert.Equal(t, errcode.TooLarge, c.list(1, jobs, 1).Code)
	assert.Nil(t, c.list(1, tuple.Signature("7"), 1))
}

func TestARecoveryListsAWideBagWhateverItsOwnerHasChosen(t *testing.T) {
	c := foundedAt(t, wire.Version4)
	require.Nil(t, c.choose(1, results, admin.Ordered))
	require.Nil(t, c.list(1, jobs, 9))
	for _, bag := range []catalog.Bag{{Space: 1, Signature: results}, {Space: 1, Signature: jobs}, {Space: 77, Signature: jobs}} {
		c.state.Relist(bag, func() uint64 { return 4 })
	}
	assert.Equal(t, []catalog.Bag{{Space: 1, Signature: jobs, Token: 9}, {Space: 1, Signature: results, Width: admin.Ordered, Token: 4}}, c.state.Bags)
}

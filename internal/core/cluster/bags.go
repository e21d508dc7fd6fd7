package cluster

import (
	"encoding/json"

	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// ListBag has the catalog list a bag that its home has made wide. It calls done within a few seconds.
// If there is no error, View has the listing by then. The catalog refuses a bag whose width is admin.Ordered.
func (c *Cluster) ListBag(space uint64, signature tuple.Signature, done func(error)) {
	listing := &catalog.Bag{Space: space, Signature: signature, Token: max(c.env.Random(), 1)}
	switch err := listing.Check(); {
	case err != nil:
		done(err)
	case len(c.asks.open) >= maxAsks:
		done(errBusy)
	default:
		c.startAsk(&catalog.Change{Kind: catalog.ListBag, Bag: listing}, func(_ catalog.Space, err error) { done(err) })
	}
}

// DecideCap tells the catalog whether every shard has barred claims for a bag's intent. It calls done within a few seconds.
func (c *Cluster) DecideCap(bag admin.BagRecord, done func(error)) {
	if len(c.asks.open) >= maxAsks {
		done(errBusy)
		return
	}
	c.startAsk(&catalog.Change{Kind: catalog.DecideCap, Bag: new(catalog.StoredBag(bag))}, func(_ catalog.Space, err error) { done(err) })
}

// parseChoice reads the body of admin.SetBag.
func (c *Cluster) parseChoice(body []byte) (*catalog.Bag, *errcode.Error) {
	var choice admin.BagChoice
	if err := json.Unmarshal(body, &choice); err != nil {
		return nil, errcode.New(errcode.Invalid, "the body of %s is malformed: %v", admin.SetBag, err)
	}
	space, exists := c.View().SpaceByID(choice.Space)
	if !exists {
		return nil, errcode.New(errcode.NoSpace, "the space does not exist, or was dropped or emptied")
	}
	placement := c.View().Placement(space)
	signature, err := placement.BagOf(choice.Pattern)
	if err != nil {
		return nil, errcode.From(err)
	}
	chosen, err := choice.Cap(signature)
	if err != nil {
		return nil, errcode.From(err)
	}
	bag := &catalog.Bag{Space: choice.Space, Signature: signature, Width: choice.Width, Cap: catalog.Cap(chosen), Rate: choice.Rate}
	if err := admin.CheckRate(choice.Rate); err != nil {
		return nil, errcode.From(err)
	}
	if choice.RequiredTag != nil {
		bag.SetsTag, bag.RequiredTag = true, *choice.RequiredTag
	}
	return bag, bag.Check()
}

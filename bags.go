package shardline

import (
	"context"
	"encoding/json"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Width says whether a bag may spread over several shards.
type Width string

// The widths.
const (
	// Auto lets a bag widen when it is large or busy. It is the default in spaces that were made by release 0.4 or later.
	Auto Width = admin.Auto
	// Ordered keeps a bag on one shard, where it has one order. The other shards of a wide bag drain.
	Ordered Width = admin.Ordered
	// Wide spreads a bag's new tuples over all shards at once.
	Wide Width = admin.Wide
)

// KeepAll, as the Keep of BagSettings, has a bag keep all its tuples again.
const KeepAll = admin.KeepAll

// NoRate, as the Rate of BagSettings, lets a bag's jobs start at any rate again.
const NoRate = admin.NoRate

// BagSettings are what the owner of a bag may choose. SetBag leaves a zero Width, Keep, Rate or RequireTag as it is.
type BagSettings struct {
	Width Width `json:"width,omitempty"`
	// Keep has the bag keep only this many tuples on each of its shards: those whose Field is highest, or else Lowest.
	// Fields count from 0, and a Field of zero means the last.
	Keep   int  `json:"keep,omitempty"`
	Field  int  `json:"field,omitempty"`
	Lowest bool `json:"lowest,omitempty"`
	// RequireTag gives the bag's jobs only to claims [WithTag] of this, or to any if it is empty. Others get [ErrWrongTag].
	RequireTag *string `json:"require_tag,omitempty"`
	// Rate is how many of the bag's jobs may start in a second, in the whole cluster. Further claims wait.
	Rate float64 `json:"rate,omitempty"`
	// Confirm lets Keep delete tuples that are stored already. Without it, SetBag refuses a bag that has too many.
	Confirm bool `json:"confirm,omitempty"`
}

// BagInfo is a bag's settings, and where its tuples may be.
type BagInfo struct {
	BagSettings
	// Shards has the bag's home first. Those that are Draining take no new tuples, and leave once they are empty.
	Shards   []uint32 `json:"shards"`
	Draining []uint32 `json:"draining,omitempty"`
	// Pending, unless it is nil, is a cap that has been asked for and waits for some shard. Claims may be refused meanwhile.
	Pending *BagSettings `json:"pending,omitempty"`
}

// SetBag changes the settings of the bag that p names: a value first, and a type for each other field. The bag need
// not have tuples yet. It needs an admin token.
func (c *Client) SetBag(ctx context.Context, p Pattern, settings BagSettings) (info BagInfo, err error) {
	if err := admin.CheckRate(settings.Rate); err != nil { // JSON has no NaN.
		return info, err
	}
	err = c.setWithVersion(ctx, c.space.Name, func(version admin.Version) (err error) {
		body, _ := json.Marshal(struct { // plain data
			BagSettings
			Version admin.Version `json:"version,omitempty"`
		}{settings, version})
		info, err = c.bagInfo(ctx, &wire.Request{Op: wire.OpSetBag, Body: body}, p)
		return err
	})
	return info, err
}

// Bag describes the bag that p names.
func (c *Client) Bag(ctx context.Context, p Pattern) (BagInfo, error) {
	return c.bagInfo(ctx, &wire.Request{Op: wire.OpBag}, p)
}

func (c *Client) bagInfo(ctx context.Context, request *wire.Request, p Pattern) (info BagInfo, err error) {
	reply, err := c.match(ctx, request, p, nil)
	if err == nil {
		err = json.Unmarshal(reply.Body, &info)
	}
	return info, err
}

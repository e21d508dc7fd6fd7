package shardline

import (
	"context"

	"github.com/shardline/shardline/internal/protocol/admin"
)

// What the cluster says about itself.
type (
	// SpaceInfo is a space's name, keys, settings and current ID.
	SpaceInfo = admin.Space
	// Status is the nodes and shards, and advice on what is wrong.
	Status = admin.Status
	// NodeStatus is one node of a Status.
	NodeStatus = admin.NodeStatus
	// ShardStatus is one shard of a Status.
	ShardStatus = admin.ShardStatus
	// Bags is the largest bags and the most awaited patterns of all spaces.
	Bags = admin.Bags
)

// CreateSpace makes a space, and succeeds if it exists with the same keys. Keys maps
// a first field, such as "job", to the one field that places those tuples, which
// spreads them over all shards. It may be nil.
func (c *Client) CreateSpace(ctx context.Context, name string, keys map[string]int) (space SpaceInfo, err error) {
	c.space.Session.ForgetSpace(name)
	err = c.Admin(ctx, admin.CreateSpace, admin.Space{Name: name, Keys: keys}, &space)
	return space, err
}

// DropSpace deletes a space with its tuples, claims and request IDs. The default
// space is emptied instead.
func (c *Client) DropSpace(ctx context.Context, name string) error {
	return c.endSpace(ctx, admin.DropSpace, name)
}

// EmptySpace is DropSpace, but the name, keys, quota, share, widths and pauses stay. Caps are removed.
func (c *Client) EmptySpace(ctx context.Context, name string) error {
	return c.endSpace(ctx, admin.EmptySpace, name)
}

// endSpace goes by ID, so that a resend cannot hit a later space of the same name.
func (c *Client) endSpace(ctx context.Context, command, name string) error {
	defer c.space.Session.ForgetSpace(name)
	id, err := c.space.Session.LookUpSpace(ctx, name)
	if err != nil {
		return err
	}
	return c.Admin(ctx, command, admin.Space{ID: id, Name: name}, nil)
}

// SpaceSettings are what an operator may choose for a space. One that is nil stays as it is.
type SpaceSettings struct {
	// MaxBytes is the quota, at which new tuples are refused with [ErrDiskFull]. With 0 there is none.
	MaxBytes *int64
	// Share is the space's weight where spaces compete for workers or servers, from 1 to 1,000.
	Share *int
}

// SetSpace changes a space's settings. It needs an admin token that is not limited to spaces.
func (c *Client) SetSpace(ctx context.Context, name string, settings SpaceSettings) (space SpaceInfo, err error) {
	err = c.setWithVersion(ctx, name, func(version admin.Version) error {
		return c.Admin(ctx, admin.SetSpace, admin.SpaceChange{Name: name, MaxBytes: settings.MaxBytes, Share: settings.Share, Version: version}, &space)
	})
	return space, err
}

// Spaces lists the spaces.
func (c *Client) Spaces(ctx context.Context) (spaces []SpaceInfo, err error) {
	err = c.Admin(ctx, admin.ListSpaces, nil, &spaces)
	return spaces, err
}

// Usage is Spaces with their sizes, for which it asks every shard.
func (c *Client) Usage(ctx context.Context) (spaces []SpaceInfo, err error) {
	err = c.Admin(ctx, admin.ListSpaces, admin.SpaceQuery{Sizes: true}, &spaces)
	return spaces, err
}

// Status returns the cluster as the connected node sees it.
func (c *Client) Status(ctx context.Context) (status Status, err error) {
	err = c.Admin(ctx, admin.GetStatus, nil, &status)
	return status, err
}

// Bags returns what the shard leaders hold. It is not one instant.
func (c *Client) Bags(ctx context.Context) (bags Bags, err error) {
	err = c.Admin(ctx, admin.ListBags, nil, &bags)
	return bags, err
}

// Admin runs an administrative command, such as "node.drain". The request is sent
// as JSON and the answer is decoded into reply. Either may be nil.
func (c *Client) Admin(ctx context.Context, command string, request, reply any) error {
	return c.space.Session.Admin(ctx, command, request, reply)
}

package command

import "github.com/shardline/shardline/internal/protocol/wire"

// This file alone decides which cluster version a command needs.
//
// A gateway fits every command to the version that it knows. So a command that needs
// version 2 proves to its leader that the cluster has been raised, and the leader logs
// Version ahead of it, even if its own copy of the catalog is behind.

// Needs returns the lowest version of a shard's log that may hold c. Version is the one
// command that a log takes before it has the version.
func (c *Command) Needs() uint32 {
	switch {
	case c.Alone, c.Lease != nil && c.Lease.Shared, c.Kind == Expire && len(c.Orphans) > 0:
		return wire.Version2
	default:
		return wire.Version1
	}
}

// FitTo drops the options that a cluster version ignores. A gateway must refuse a request
// whose command still needs more, or do it in another way.
func (c *Command) FitTo(version uint32) {
	if version >= wire.Version2 {
		return
	}
	c.Alone = false
	if c.Lease != nil && c.Lease.Shared {
		unshared := *c.Lease
		unshared.Shared = false
		c.Lease = &unshared
	}
}

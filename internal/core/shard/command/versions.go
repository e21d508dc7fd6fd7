package command

import "github.com/shardline/shardline/internal/protocol/wire"

// A gateway sends only what the cluster version that it knows allows, and tags each call with that version.
// So a call proves to its leader that the cluster has that version, and the leader logs
// Version ahead of it, even if its own copy of the catalog is behind.

// Needs returns the lowest version of a shard's log that may hold a command. Version is the one
// command that a log takes before it has the version.
func Needs(command Command) uint32 {
	if !prefixOf(command).isEmpty() {
		return wire.Version6
	}
	return kinds[command.Kind()].since
}

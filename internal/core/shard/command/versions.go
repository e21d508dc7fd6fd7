package command

import (
	"slices"

	"github.com/shardline/shardline/internal/protocol/wire"
)

// This file and the table of kinds decide which cluster version a command needs.
//
// A gateway fits every command to the version that it knows, and encodes it in that version. So
// a call proves to its leader that the cluster has that version, and the leader logs
// Version ahead of it, even if its own copy of the catalog is behind.

// Needs returns the lowest version of a shard's log that may hold a command. Version is the one
// command that a log takes before it has the version.
func Needs(command Command) uint32 { return max(kinds[command.Kind()].since, optionsNeed(command)) }

// optionsNeed is for the options that came later than their kind.
func optionsNeed(command Command) uint32 {
	later := false
	switch c := command.(type) {
	case *Take:
		later = c.Lease != nil && c.Lease.Shared || c.Move != nil
	case *Settle:
		if c.passesOver() {
			return wire.Version3
		}
		later = c.Lease.Shared || c.Lease.Ahead || !c.fitsV1()
	case *Deliver:
		if c.Skips() || slices.ContainsFunc(c.Messages, func(message Message) bool { return message.IsAnnouncement() }) {
			return wire.Version3
		}
	case *Advance:
		if c.LeavesNameOpen() {
			return wire.Version3
		}
	case *Renew:
		later = c.Alone
	case *Expire:
		later = len(c.Orphans) > 0
	case *Read:
		later = c.WantVersion
	case *Acknowledge:
		later = c.Name == ""
	case *Close:
		if c.Ending == TargetFull || c.Ending == FromLoad {
			return wire.Version3
		}
		later = c.Ending == Refused
	}
	if later {
		return wire.Version2
	}
	return wire.Version1
}

// Needs returns the lowest version of a log that may hold d. A log can be behind the tuples that it holds,
// since a message is not opened to see whether it has priorities.
func (d *Decision) Needs() uint32 {
	if d.Pick != nil && d.Pick.Priority > 0 || slices.ContainsFunc(d.SearchHints, func(h SearchHint) bool { return h.Priority > 0 }) {
		return wire.Version2
	}
	return wire.Version1
}

// FitTo drops the options that a cluster version ignores. A gateway must refuse a request
// whose command still needs more, or do it in another way.
func FitTo(command Command, version uint32) {
	if c, ok := command.(*Settle); ok && version < wire.Version3 {
		c.releaseInsteadOfPassingOver()
	}
	if version >= wire.Version2 {
		return
	}
	switch c := command.(type) {
	case *Take:
		if c.Lease != nil && c.Lease.Shared {
			c.Lease = new(*c.Lease)
			c.Lease.Shared = false
		}
	case *Settle:
		c.Lease.Shared = false
		for i := range c.Groups {
			group := &c.Groups[i]
			if group.Ending == wire.EndInterrupt {
				group.Ending = wire.EndRelease
			}
			group.DelayMillis = 0
		}
	case *Renew:
		c.Alone = false
	case *Read:
		c.WantVersion = false
	}
}

// QueueOrReserve returns a Queue, or a Reserve if the cluster version lacks that.
func QueueOrReserve(query Query, version uint32) Command {
	if queue := (&Queue{query}); version >= Needs(queue) {
		return queue
	}
	return &Reserve{query}
}

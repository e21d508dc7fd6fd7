// Package env is all that a node's core may know of the world. The core runs on
// one goroutine, the loop, and has no socket, timer or goroutine of its own, so
// the same code runs in a server and in a seeded simulation.
package env

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// TickInterval is how often a node's Tick is called.
const TickInterval = 20 * time.Millisecond

// Lane keeps bulk transfers from delaying other messages.
type Lane uint8

// The lanes between two nodes.
const (
	Fast Lane = iota
	Bulk
)

// Env is a node's clock, network, disk and source of chance. Its methods are
// called on the loop only.
type Env interface {
	// Now is monotonic time since the node started. It is read once per turn of
	// the loop.
	Now() time.Duration
	// Wall is the calendar time at Now. It may jump, so no answer may depend on it.
	Wall() time.Time
	// Random is unguessable in a server and seeded in a simulation.
	Random() uint64
	// Go runs work off the loop and then done, unless that is nil, on it. Calls may overlap and finish
	// in any order. work must not wait for the loop or for other work.
	Go(work, done func())
	// Send hands msg over to the node that advertises addr and never blocks. The caller
	// must keep no part of msg, since its memory may be used again.
	// Messages on a lane usually arrive once and in order, but may be lost,
	// repeated or reordered.
	Send(addr string, lane Lane, msg []byte)
	// Disk holds the data folder. Its files may be used inside Go's work.
	Disk() vfs.FS
	// Memory holds files that outlive the process but not the machine's power.
	Memory() vfs.FS
}

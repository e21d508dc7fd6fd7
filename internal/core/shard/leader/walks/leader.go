// Package walks serves the reads that take many steps: counts, tops, scans with their views, and watches. It also
// picks the batches of moves. Each step keeps to the turn's budget, and the shard may change between steps.
package walks

import (
	"sync/atomic"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/shard/machine"
)

// Leader is a term's walks.
type Leader struct {
	*kernel.Term
	host  *Host
	needs Needs

	observers  observers
	followings followings
	views      views
	lastPages  lastPages
	// paused has the walks that wait for a call, the one that had its last longest ago first.
	paused []pausedWalk
}

// Host is what the replicas of one node share. Its zero value is ready.
type Host struct {
	// viewBytes is the memory of the replicas' views, and lastPageBytes that of their scans' last pages.
	viewBytes, lastPageBytes atomic.Int64
}

// Charge counts a replica's views towards the node's bound.
func (h *Host) Charge(m *machine.Machine) { m.Views.ChargeTo(&h.viewBytes) }

// Needs is what this feature asks of the rest of the leader.
type Needs struct {
	// CountWaiters adds to the memory of the calls that wait.
	CountWaiters func(bytes int)
	// MemoryBytes is the node's memory, and Replicas counts those that share it.
	MemoryBytes, Replicas func() int
	// ServeMove goes on with a move that was held, and DeclineOffer frees the tuples of one that was withdrawn.
	ServeMove, DeclineOffer func(*kernel.Call)
}

// New begins a term.
func New(term *kernel.Term, host *Host, needs Needs) Leader {
	return Leader{Term: term, host: host, needs: needs}
}

// Tick runs the timers.
func (l *Leader) Tick() {
	l.tickViews()
	l.tickPauses()
	l.dropLastPages(l.Now())
	l.tickFollowings()
}

// Handlers serve the commands of this feature.
var Handlers = kernel.Handlers[*Leader]{
	command.KindCount:         {Serve: (*Leader).Confirm, Confirmed: (*Leader).count},
	command.KindGlance:        {Serve: (*Leader).Confirm, Confirmed: kernel.Typed((*Leader).glance)},
	command.KindScanColumns:   {Serve: (*Leader).Confirm, Confirmed: kernel.Typed((*Leader).scanColumns)},
	command.KindScan:          {Serve: (*Leader).Confirm, Confirmed: kernel.Typed((*Leader).scan)},
	command.KindLocate:        {Serve: kernel.Typed((*Leader).locate)},
	command.KindReaders:       {Serve: kernel.Typed((*Leader).serveReaders)},
	command.KindOpenView:      {Applied: (*Leader).viewOpened},
	command.KindDropView:      {Applied: (*Leader).viewDropped},
	command.KindTop:           {Serve: (*Leader).Confirm, Confirmed: kernel.Typed((*Leader).top)},
	command.KindTopOfEach:     {Serve: (*Leader).Confirm, Confirmed: kernel.Typed((*Leader).topOfEach)},
	command.KindFollow:        {Serve: (*Leader).Confirm, Confirmed: (*Leader).follow},
	command.KindFollowNumbers: {Serve: (*Leader).Confirm, Confirmed: (*Leader).follow},
	command.KindBeginTenure:   {Applied: (*Leader).tenureBegun},
}

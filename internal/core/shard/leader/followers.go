package leader

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/threshold"
)

// A node follows twice as many shards as it leads, and nobody waits for what it applies there. So a busy node with
// cores to spare puts those entries into backlogs, and applies them in batches off the loop.
//
// Consensus takes them for applied at once. That is safe, since they are committed and stay in the log until a
// checkpoint has them, and since a replica catches up before it is saved, leads or is closed. The loop touches no replica
// of a running batch: it first recalls the batch, which stops after the present entry, and leaves the rest in
// the backlogs. The store has its own part of that rule. See store/loan.go and journal/speed/followers-off-the-loop.md.

// A batch starts at a tick, or once the backlogs have batchBytes. From mostBacklogBytes on, the loop applies entries itself.
var batchBytes, mostBacklogBytes = threshold.Of(64<<10, 1), threshold.Of(1<<20, 16<<10)

// backlogEntryCost is counted for each entry besides its data.
const backlogEntryCost = 128

// followers is a node's work on the shards that it follows.
type followers struct {
	isOffLoop bool
	// behind has the replicas with a backlog, the longest waiting first, and bytes is the size of those.
	behind []*replica
	bytes  int
	// hasTicked is set if the backlogs have not all been in a batch since the last tick.
	hasTicked bool
	running   *batch
	// held are the replicas that have a heldFetch.
	held []*replica

	// These are the batches' own.
	opener  command.Opener
	decoder command.Decoder
}

// following is one replica's part of that.
type following struct {
	// defers says that the entries of the last Fetch go into the backlog.
	defers  bool
	backlog []committed
	isLent  bool
	// heldFetch is a Fetch that came while the replica was lent.
	heldFetch func()
}

type committed struct {
	index uint64
	data  []byte
}

// batch is the backlogs that one piece of work off the loop applies.
type batch struct {
	loan  *store.Loan
	parts []batchPart
	// leastWeight is that of the entries which have been applied.
	leastWeight int
	// mu is held while the work runs, which ends early once isRecalled is set.
	mu         sync.Mutex
	isRecalled atomic.Bool
}

type batchPart struct {
	replica *replica
	entries []committed
	applied int
}

// ApplyFollowersOffLoop says whether another core is to apply the entries of the shards that this node follows.
func (h *Host) ApplyFollowersOffLoop(isOn bool) { h.followers.isOffLoop = isOn }

// Fetch decides where the entries are applied. Their cold parts are read first either way, so catching up never waits for the disk.
func (r *replica) Fetch(entries [][]byte, ready func()) bool {
	f := &r.host.followers
	r.defers = f.isOffLoop && r.leader == nil && f.bytes < mostBacklogBytes && (r.isLent || r.store.MayBeLent())
	switch {
	case !r.isLent:
		return r.machine.Fetch(entries, ready)
	case !slices.ContainsFunc(entries, machine.IsCold):
		return false
	}
	f.held, r.heldFetch = append(f.held, r), func() {
		if r.store.IsDead() || !r.machine.Fetch(entries, ready) {
			ready()
		}
	}
	return true
}

// resumeFetches does so once their replicas are back.
func (f *followers) resumeFetches() {
	if f.running != nil {
		return
	}
	for _, r := range f.held {
		r.heldFetch()
		r.heldFetch = nil
	}
	f.held = nil
}

func (r *replica) addToBacklog(index uint64, data []byte) {
	f := &r.host.followers
	if len(r.backlog) == 0 {
		f.behind = append(f.behind, r)
	}
	r.backlog, f.bytes = append(r.backlog, committed{index, data}), f.bytes+len(data)+backlogEntryCost
}

// shortenBacklog forgets the first entries. The replica then goes behind the others, so that each gets its turn.
func (r *replica) shortenBacklog(count int) {
	f := &r.host.followers
	for _, e := range r.backlog[:count] {
		f.bytes -= len(e.data) + backlogEntryCost
	}
	f.behind = slices.DeleteFunc(f.behind, func(other *replica) bool { return other == r })
	if r.backlog = slices.Delete(r.backlog, 0, count); len(r.backlog) > 0 {
		f.behind = append(f.behind, r)
	}
}

// catchUp leaves the machine to the loop, with every entry applied.
func (r *replica) catchUp() {
	if r.isLent {
		r.host.recall()
	}
	if len(r.backlog) == 0 {
		return
	}
	for _, e := range r.backlog {
		if !r.store.IsDead() && !r.store.Failed() {
			r.host.node.NoteWork(r.applyNow(e.index, e.data))
		}
	}
	r.shortenBacklog(len(r.backlog))
}

// startBatch ends a turn.
func (h *Host) startBatch() {
	f := &h.followers
	if f.running != nil || len(f.held) > 0 || !f.hasTicked && f.bytes < batchBytes {
		return
	}
	f.hasTicked = false
	b, shards := &batch{leastWeight: math.MaxInt}, []*store.Shard(nil)
	for _, r := range slices.Clone(f.behind) {
		if !r.store.MayBeLent() {
			r.catchUp()
			continue
		}
		r.isLent, r.machine.Opener, r.machine.Decoder = true, &f.opener, &f.decoder
		b.parts, shards = append(b.parts, batchPart{replica: r, entries: r.backlog}), append(shards, r.store)
	}
	if len(shards) == 0 {
		return
	}
	b.loan, f.running = store.Lend(shards, h.recall), b
	h.node.Env.Go(b.run, func() {
		if f.running == b {
			h.recall()
		}
	})
}

// run is off the loop.
func (b *batch) run() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for i := range b.parts {
		for part := &b.parts[i]; part.applied < len(part.entries); part.applied++ {
			if b.isRecalled.Load() || b.loan.NeedsLoop() || !b.apply(part.replica, part.entries[part.applied]) {
				return
			}
		}
	}
}

// apply reports false if the store has failed. A failed read looks like a missing tuple, so the rest of
// its command may well panic. The node then ends as for any failure. Other panics go on.
func (b *batch) apply(r *replica, e committed) (ok bool) {
	defer func() {
		if ok = !r.store.Failed(); !ok {
			_ = recover()
		}
	}()
	if !r.store.Failed() {
		b.leastWeight = min(b.leastWeight, r.applyNow(e.index, e.data))
	}
	return
}

// recall gives the loop all replicas back. It waits for one entry at most.
func (h *Host) recall() {
	f := &h.followers
	b := f.running
	if b == nil {
		return
	}
	b.isRecalled.Store(true)
	b.mu.Lock()
	defer b.mu.Unlock()
	f.running = nil
	for _, part := range b.parts {
		r := part.replica
		r.isLent, r.machine.Opener, r.machine.Decoder = false, &h.opener, &h.decoder
		if h.Stats.OffLoop += uint64(part.applied); part.applied > 0 {
			r.shortenBacklog(part.applied)
		}
		f.hasTicked = f.hasTicked || part.applied < len(part.entries)
	}
	h.node.NoteWork(b.leastWeight)
	b.loan.End()
}

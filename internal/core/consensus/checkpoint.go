package consensus

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/sys/durable"
)

const (
	headerVersion = 1
	// checkpointTicks is the longest that applied entries go without a checkpoint. It grows up to
	// mostCheckpointTicks, so that the claims which each one writes anew come to at most rewrittenPerTick bytes.
	checkpointTicks, mostCheckpointTicks = 750, 3000
	rewrittenPerTick                     = 16 << 10
	shortOfRoomTicks                     = 100
	// wantedGapTicks lets checkpoints that are asked for, as for snapshots, gather.
	wantedGapTicks       = 2
	checkpointRetryTicks = 25
)

// header is saved with a group's state, and heads its snapshots.
type header struct {
	Version    int    `json:"version"`
	Applied    uint64 `json:"applied"`
	Term       uint64 `json:"term"`
	Membership `json:"membership"`
	Landmarks  []landmark `json:"landmarks,omitempty"`
	// Sum is that of the applied entry, or zero if that is unknown.
	Sum uint32 `json:"sum,omitempty"`
	// Earlier has the landmarks before those, encoded.
	Earlier []byte    `json:"earlier,omitempty"`
	Base    savedBase `json:"base,omitzero"`
	Cuts    cutMarks  `json:"cuts,omitempty"`
}

func newHeader(at entryID, members Membership) header {
	return header{Version: headerVersion, Applied: at.index, Term: at.term, Membership: members}
}

func parseHeader(b []byte) (header, error) {
	var h header
	if err := json.Unmarshal(b, &h); err != nil {
		return h, fmt.Errorf("%w: bad checkpoint header: %w", ErrDamaged, err)
	}
	if h.Version != headerVersion {
		return h, fmt.Errorf("%w: checkpoint header %d, where this program reads %d", ErrVersion, h.Version, headerVersion)
	}
	return h, nil
}

type checkpoints struct {
	running, failing bool
	// noRoom says that the last one failed because the disk or a quota was full.
	noRoom bool
	// wanted asks for one soon. unsaved is set since tick unsavedSince.
	wanted, unsaved bool
	unsavedSince    int
	// hasAskedToPart is set once SaveForRestart has decided whether one is needed.
	hasAskedToPart bool
	// forSnapshots are the replicas whose followers wait for one.
	forSnapshots []*replica
	// ended is the tick at which the last one ended, and logBytes the log written when it began.
	ended    int
	logBytes uint64
	// early is by how many percent the next one comes before it must. Nodes with equal loads
	// would otherwise all write at once, and leave no majority with a free disk.
	early int
}

func (c *checkpoints) noteApplied(tick int) {
	if !c.unsaved {
		c.unsaved, c.unsavedSince = true, tick
	}
}

func (c *checkpoints) hasRested(tick int) bool { return c.ended == 0 || tick-c.ended >= wantedGapTicks }

// RefusedRoom reports that checkpoints or the log fail because the disk or a quota is full.
func (h *Host) RefusedRoom() bool { return h.checkpoints.noRoom || h.log.RefusedRoom() }

// logPerUnsavedByte makes large checkpoints rarer. A deep queue that turns over quickly is written
// whole by each of them, however soon it follows the last. So are the claims of a large fleet.
const logPerUnsavedByte = 12

// logLimit is how much log calls for a checkpoint. Until then the log cannot be released, so it must fit on the disk.
func (h *Host) logLimit() int64 {
	const least = 8 << 20
	limit := min(max(logPerUnsavedByte*(h.engine.Unsaved()+h.engine.Rewritten()), h.config.CheckpointBytes), h.config.MostCheckpointBytes)
	if t := &h.retention; t.freeKnown {
		return min(limit, max(t.freeBytes/retainedShare, least))
	}
	return limit
}

// unsavedToKeep is the unsaved state that does not count towards a checkpoint. While tuples are
// being taken, those that are unsaved may well go the same way before they need saving.
func (h *Host) unsavedToKeep() int64 {
	return min(h.engine.Drained(), 3*h.config.UnsavedBytes)
}

func (h *Host) tickLimit() int {
	if h.engine.ShortOfRoom() {
		return shortOfRoomTicks
	}
	return min(max(checkpointTicks, int(h.engine.Rewritten()/rewrittenPerTick)), mostCheckpointTicks)
}

func (h *Host) checkpointDue() bool {
	c := &h.checkpoints
	switch {
	case c.running:
		return false
	case h.cut.timesCheckpoints():
		return h.cut.stage == capturing
	case c.failing:
		return h.ticks-c.ended >= checkpointRetryTicks
	case c.wanted && c.hasRested(h.ticks):
		return true
	default:
		nears := func(amount, limit int64) bool { return amount >= limit*int64(100-c.early)/100 }
		return c.unsaved && (h.engine.Backlogged() || nears(h.engine.Unsaved()-h.unsavedToKeep(), h.config.UnsavedBytes) ||
			nears(int64(h.log.Stats().SyncedBytes-c.logBytes), h.logLimit()) || nears(int64(h.ticks-c.unsavedSince), int64(h.tickLimit())))
	}
}

// checkpointForSnapshot asks for a checkpoint of this replica alone. One of all would also write the tuples
// that the others hold only for a moment, and a join needs one for each replica that it moves.
func (r *replica) checkpointForSnapshot() {
	if c := &r.host.checkpoints; !slices.Contains(c.forSnapshots, r) {
		c.forSnapshots = append(c.forSnapshots, r)
	}
}

func (h *Host) mayCheckpointForSnapshots() bool {
	return !h.checkpoints.failing && !h.cut.timesCheckpoints()
}

func (h *Host) checkpointIfDue() {
	switch c := &h.checkpoints; {
	case h.checkpointDue():
		c.wanted, c.unsaved, c.logBytes = false, false, h.log.Stats().SyncedBytes
		c.early = int(h.env.Random() % 40)
		h.checkpoint(h.inOrder(), h.engine.Checkpoint)
	case len(c.forSnapshots) > 0 && !c.running && h.mayCheckpointForSnapshots() && c.hasRested(h.ticks):
		h.checkpoint(c.forSnapshots, h.engine.CheckpointSome)
	}
}

// checkpoint saves those of the replicas that have applied something since their last checkpoint.
func (h *Host) checkpoint(candidates []*replica, save func([]*store.Shard, [][]byte, func(error))) {
	var (
		replicas []*replica
		shards   []*store.Shard
		headers  []header
		encoded  [][]byte
	)
	for _, r := range candidates {
		if r.applied.index == r.saved.Applied && !r.foundsNext() || r.installing || r.removed || r.retired {
			continue
		}
		r.machine.Save()
		next := newHeader(r.applied, r.members)
		next.Sum, next.Base, next.Cuts = r.sumAt(r.applied.index), r.bases.shared.saved(), r.cuts
		next.Earlier, next.Landmarks = r.landmarksToSave()
		if r.foundsNext() {
			next = soleHeader(h.config.Self, h.base(r.group))
		}
		b, _ := json.Marshal(next) // It holds only numbers and booleans.
		replicas, shards = append(replicas, r), append(shards, r.shard)
		headers, encoded = append(headers, next), append(encoded, b)
	}
	c := &h.checkpoints
	c.forSnapshots = nil
	if len(replicas) == 0 {
		c.failing, c.noRoom = false, false
		return
	}
	c.running = true
	save(shards, encoded, func(err error) {
		if err != nil && !c.failing {
			h.config.Log.Error("cannot write a checkpoint; trying again until it works", "error", err.Error())
		}
		c.running, c.failing, c.ended = false, err != nil, h.ticks
		c.noRoom = durable.IsNoRoom(err)
		if err == nil {
			h.stats.Checkpoints++
			for i, r := range replicas {
				r.checkpointed(headers[i])
			}
			h.releaseLog()
		}
	})
}

func (r *replica) checkpointed(saved header) {
	first := r.saved.Applied == 0
	r.saved, r.savedTick, r.host.headerCopies.outdated = saved, r.host.ticks, true
	switch {
	case r.retired:
	case r.founding && saved.Applied > r.applied.index:
		r.founded()
	case first:
		r.saveState()
		r.begin()
	case r.leadership != nil:
		r.leadership.checkpointed()
	}
}

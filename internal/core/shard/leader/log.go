package leader

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/shard/machine"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
)

const (
	// An entry that is not full waits while openEntries are in flight, which makes
	// batches grow with the load. A full one waits for fullEntries.
	openEntries = 8
	fullEntries = 64
	// justCommitted is how long after a commit an offer needs no barrier. No read relies on it.
	justCommitted = 2 * time.Millisecond
)

// entryBytes is the size past which the next command starts a new entry. Small entries
// let replicas sync one while the leader applies another.
var entryBytes = threshold.Of(usualEntryBytes, 256)

const usualEntryBytes = 64 << 10

// commandBytes is the room in an entry for its last command, after the others and a cold mark.
const commandBytes = consensus.MaxEntryBytes - usualEntryBytes - 1

// Every legal finish fits an entry. It has its effects, the framing of a run for each tuple
// and of a message for each shard, and the next job's pattern and signature. This fails to compile
// if a change of the limits lets that outgrow an entry.
const _ = uint(commandBytes - limits.RequestBytes - 6*limits.RequestTuples - 64*limits.Shards - 2*limits.TupleBytes - 64<<10)

// log is the leader's proposals. Consensus applies them in the order proposed, so
// the oldest entry in flight is always the one being applied.
type log struct {
	inFlight []entry
	unsent   []entry
	// pieceBytes is the sum of theirs.
	pieceBytes int
	// version is that of the last Version proposed in this term, if there was one.
	version uint32
	// movedAt is when an entry was last applied, or sent while none was in flight.
	movedAt time.Duration
	// clockOffset is how far the cluster's clock was ahead of this node's at the last proposal.
	clockOffset uint64
}

type entry struct {
	data  []byte
	calls []*call
	// isEnded is set if the entry is as much work to apply as a full one.
	isEnded bool
	// savedBytes is how much larger its column blocks are as rows.
	savedBytes int
	// pieceBytes is the size of its pieces of large values.
	pieceBytes int
}

func (e *entry) isFull() bool { return e.isEnded || len(e.data)+e.savedBytes >= entryBytes }

func (g *log) waiting() bool { return len(g.unsent) > 0 }

// holds reports whether a command of this kind has been proposed and not applied.
func (g *log) holds(kind command.Kind) bool {
	return slices.ContainsFunc(slices.Concat(g.inFlight, g.unsent), func(e entry) bool {
		return slices.ContainsFunc(e.calls, func(c *call) bool { return c.Kind == kind })
	})
}

// endEntry has the next command start a new entry. Replicas can pause only between entries.
func (g *log) endEntry() {
	if g.waiting() {
		g.unsent[len(g.unsent)-1].isEnded = true
	}
}

// propose puts c in the next entry.
func (l *leader) propose(c *call) {
	if defers := handlers[c.Kind].defers; defers != nil && defers(l, c) {
		return
	}
	l.withholdJobsForTag(c)
	if l.host.memory.claimsFull {
		l.withholdJobsForMemory(c)
	}
	if !l.quotas.IsIdle() {
		if !l.admitsToLog(c) {
			return
		}
		l.withholdJobsForQuota(c)
	}
	if l.term.DiskFull(l.shard) || l.values.IsRationed(&c.Call) {
		l.run(handlers[c.Kind].diskFull, c)
	}
	l.reachVersion(max(command.VersionOf(c.Encoded), command.Needs(c.Command)))
	l.followClock()
	g := &l.log
	if n := len(g.unsent); n == 0 || g.unsent[n-1].isFull() {
		g.unsent = append(g.unsent, entry{data: machine.BeginEntry(l.host.takeBuffer(), l.term.Links.Clock.Now())})
	}
	last := &g.unsent[len(g.unsent)-1]
	start := len(last.data)
	last.data = command.AppendLogged(last.data, &c.Logged, c.Encoded)
	// Search hints only shorten the replicas' searches, so a command can do without them.
	for len(last.data)-start > commandBytes && len(c.SearchHints) > 0 {
		c.SearchHints = c.SearchHints[:len(c.SearchHints)/2]
		last.data = command.AppendLogged(last.data[:start], &c.Logged, c.Encoded)
	}
	if size := len(last.data) - start; size > commandBytes {
		last.data = last.data[:start]
		l.refuseOversize(c, size)
		return
	}
	last.calls = append(last.calls, c)
	last.savedBytes += command.SavedBytes(c.Command)
	if c.Kind.Growth() == command.ByPieces {
		last.pieceBytes, g.pieceBytes = last.pieceBytes+len(last.data)-start, g.pieceBytes+len(last.data)-start
	}
	if l.mayNeedDisk(c) {
		last.data = machine.MarkCold(last.data)
	}
	l.match.NoticeEarly(&c.matching)
	l.markDirty()
}

// refuseOversize ends a call that no entry can hold. Only a settle that is near several limits at once can be so large.
func (l *leader) refuseOversize(c *call, size int) {
	l.match.Abandon(&c.matching)
	c.Answer(command.Refuse(errcode.New(errcode.TooLarge, "a command of %d bytes is over the log's limit of %d", size, commandBytes)))
}

// mayNeedDisk guesses whether applying c reads what is not in the replicas' memory.
func (l *leader) mayNeedDisk(c *call) bool {
	traits := handlers[c.Kind].traits
	switch p := c.Pick; {
	case traits.Has(kernel.ReadsDisk):

		return true
	case p == nil || len(p.Spans) == 0:
	case len(p.More) > 0 || c.step.walks() || l.match.IsColdPick(&c.matching):
		return true
	}
	return c.IsNamed() || len(c.SearchHints) > 0 || traits.Has(kernel.WritesBags) && l.store.HasColdBags(c.Space)
}

// proposeOwn logs a command that no caller waits for.
func (l *leader) proposeOwn(c command.Command) { l.propose(l.newCall(c)) }

func (l *leader) flushLog() (proposed bool) {
	g := &l.log
	for g.waiting() {
		limit := fullEntries
		if len(g.unsent) == 1 && !g.unsent[0].isFull() {
			limit = openEntries
		}
		if len(g.inFlight) >= limit || !l.raft.Propose(g.unsent[0].data) {
			break
		}
		l.host.returnBuffer(g.unsent[0].data)
		if len(g.inFlight) == 0 {
			g.movedAt = l.now()
		}
		g.inFlight = append(g.inFlight, entry{calls: g.unsent[0].calls, pieceBytes: g.unsent[0].pieceBytes})
		g.unsent, proposed = kernel.DropFirst(g.unsent), true
	}
	return proposed
}

// A node keeps this many entries' buffers, up to this size, for reuse.
const spareBuffers, spareBufferBytes = 16, 1 << 20

func (h *Host) takeBuffer() (buffer []byte) {
	if last := len(h.buffers) - 1; last >= 0 {
		buffer, h.buffers = h.buffers[last], h.buffers[:last]
	}
	return buffer
}

func (h *Host) returnBuffer(buffer []byte) {
	if len(h.buffers) < spareBuffers && cap(buffer) <= spareBufferBytes {
		h.buffers = append(h.buffers, buffer[:0])
	}
}

func (l *leader) apply(data []byte) {
	calls := l.log.inFlight[0].calls
	l.log.pieceBytes -= l.log.inFlight[0].pieceBytes
	l.log.inFlight, l.log.movedAt = kernel.DropFirst(l.log.inFlight), l.now()
	l.confirmedUntil = l.now() + justCommitted
	l.fences.applied++
	l.host.Stats.Entries++
	l.host.Stats.Commands += uint64(len(calls))
	l.match.BeginApplying()
	l.machine.Enter(data)
	l.prefetch(calls)
	for _, c := range calls {
		notice, insertedBefore := l.match.TakeNotice(&c.matching), l.insertedBytes
		l.applying = &c.Call
		outcome, others := l.machine.Execute(&c.Logged)
		l.applying = nil
		if l.machine.Failed() {
			return
		}
		l.host.lent.noteOutcome(c, &outcome)
		l.delays.CountCopies(&c.Call, l.insertedBytes-insertedBefore, &outcome, others)
		l.applied(c, &outcome, others)
		l.match.ReleaseReads(notice)
	}
	l.match.EndApplying()
	l.markDirty()
}

// prefetch leaves out a Settle of several claims, which prefetches for itself.
func (l *leader) prefetch(calls []*call) {
	for _, c := range calls {
		if settle, ok := c.Command.(*command.Settle); !ok || len(settle.Claims) <= 1 {
			l.machine.Expect(c.Command)
		}
	}
	l.machine.Prefetch()
}

// termLog is the log and the barrier as the features see them.
type termLog struct{ l *leader }

func (t termLog) NewCall(c command.Command) *kernel.Call { return &t.l.newCall(c).Call }
func (t termLog) Propose(c *kernel.Call)                 { t.l.propose(callOf(c)) }
func (t termLog) ProposeOwn(c command.Command)           { t.l.proposeOwn(c) }
func (t termLog) Holds(kind command.Kind) bool           { return t.l.log.holds(kind) }
func (t termLog) EndEntry()                              { t.l.log.endEntry() }
func (t termLog) Confirm(c *kernel.Call)                 { t.l.confirm(callOf(c)) }
func (t termLog) ServeConfirmed(c *kernel.Call)          { t.l.serveConfirmed(callOf(c)) }
func (t termLog) MarkDirty()                             { t.l.markDirty() }

// standstill is how long entries have been in flight without one being applied.
func (g *log) standstill(now time.Duration) time.Duration {
	if len(g.inFlight) == 0 {
		return 0
	}
	return now - g.movedAt
}

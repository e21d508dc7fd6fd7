package store

// A compaction takes room for as long as it runs, and gives it back whether it ends or fails. So one reading
// of the free space may be a dip. Changes wait a dip out, and only a disk that stays in its last bytes refuses any.
const (
	dipTicks = 2 * upkeepTicks
	// peakTicks is the least time for which a reading counts as recent.
	peakTicks = 5 * upkeepTicks
)

type dips struct {
	// outTicks is for how long the disk has been in its last bytes.
	outTicks int
	// peak is the most free space in this period of peakTicks, and lastPeak in the one before.
	peak, lastPeak uint64
}

func (e *Engine) watchDips() {
	d := &e.dips
	if d.outTicks++; !e.room.out() {
		d.outTicks = 0
	}
	if e.ticks%peakTicks == 0 {
		d.peak, d.lastPeak = 0, d.peak
	}
	d.peak = max(d.peak, e.room.free)
	// Checkpoints are sized by the room before a compaction, so it must leave them a part of that.
	e.disk.keptFromCompactions.Store(min(max(d.peak, d.lastPeak)/3, e.room.reserve/4))
}

func (e *Engine) inDip() bool { return e.room.out() && e.dips.outTicks < dipTicks }

// Borrowed is room that the store's upkeep has taken, and gives back by itself.
type Borrowed struct {
	// Compacting is the output of running compactions, and the tables that are about to be deleted.
	Compacting uint64
	// Replaced is the tables that only a view still keeps. That ends within a second, unless a long read has the view.
	Replaced uint64
}

// Borrowed may wait for the disk, so it is called off the loop.
func (e *Engine) Borrowed() Borrowed {
	m := e.disk.db.Metrics()
	return Borrowed{uint64(max(m.Compact.InProgressBytes, 0)) + m.Table.Local.ObsoleteSize, m.Table.Local.ZombieSize}
}

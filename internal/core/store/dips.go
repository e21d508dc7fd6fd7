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

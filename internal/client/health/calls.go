package health

// The calls of Python's futures come from many programs. One program's may all be bad, and its executor
// removes them once they are parked. So no streak shows that their worker is broken, and stopping it
// would leave the other programs waiting.

// callsName is the first field of a call.
const callsName = "shardline.call"

// NewRecordFor is [NewRecord] for a worker that claims this pattern.
func NewRecordFor(pattern []any, slots int) *Record {
	r := NewRecord(slots)
	r.servesCalls = len(pattern) > 0 && pattern[0] == callsName
	return r
}

// ServesCalls reports whether the worker runs the calls of futures.
func (r *Record) ServesCalls() bool { return r.servesCalls }

// isBadCall reports whether a call has no other worker to go to, or has failed on one too.
func (r *Record) isBadCall(f Failure, times int, c *Census) bool {
	failedElsewhere := f.Mark.Streak != 0 && f.Mark.Streak != r.streak.id && !r.refuted[f.Mark.Streak]
	return r.servesCalls && (failedElsewhere || r.isAlone(c, times))
}

package link

import "time"

// A gateway often asks one shard first, and many others if that is slow to answer. With a fixed time-out, a busy cluster
// would get all those further calls just when it has least time for them. So a call is late only by the measure of the others.

// mostPatience bounds how many times its least a time-out may grow.
const mostPatience = 5

// usualDelay is about how long leaders take to say that they have no match, which they never put off.
type usualDelay time.Duration

func (d *usualDelay) observe(took time.Duration) {
	*d += (usualDelay(min(took, time.Second)) - *d) / 32
}

// fade is called at each tick, so that a past rush is forgotten even if no shard is asked.
func (d *usualDelay) fade() { *d -= *d / 32 }

// IsLate reports whether to stop counting on the answer to a call that was made at that time. That is after least if the
// shard is silent or the cluster is quick, and otherwise once the call has taken three times as long as is usual.
func (l *Links) IsLate(shard uint32, madeAt, least time.Duration) bool {
	waited := l.env.Now() - madeAt
	return waited >= least && (waited >= min(3*time.Duration(l.usualDelay), mostPatience*least) || l.Silence(shard) >= least+time.Duration(l.usualDelay))
}

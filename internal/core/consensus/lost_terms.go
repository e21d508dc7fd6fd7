package consensus

import "time"

const (
	// mostLostTerms is far more elections than an old disk can have missed.
	mostLostTerms = 1 << 20
	// leastTermAfterLoss is more than elections alone ever reach.
	leastTermAfterLoss = 1 << 40
)

// TermAfterLoss returns a base for a group that has got to this term or index.
// The clock passes an earlier skip that the disk has forgotten
// too. It counts microseconds, so that no skip lands much more than a second ahead of it.
func TermAfterLoss(term uint64, now time.Time) uint64 {
	return max(term+mostLostTerms, uint64(max(now.UnixMicro(), leastTermAfterLoss)))
}

// LossBetween reports whether a group has gone to a TermAfterLoss between two of its terms.
func LossBetween(earlier, later uint64) bool {
	return later >= max(earlier+mostLostTerms, leastTermAfterLoss)
}

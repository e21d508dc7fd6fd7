package progress

import (
	"time"

	"golang.org/x/sync/semaphore"
)

// When a wave of machines has notice, all their states are offered at once. A save takes four requests in turn, and each waits
// behind whatever its connection has sent before. With many under way, all are half stored when the machines go. So a connection
// begins with room for few, and makes more only while they are quick, as they are when distance alone holds them up.

const (
	// These bound the pieces that a connection has on their way to one shard. A shard that is down holds up no other.
	leastPutBytes, mostPutBytes = 4 << 20, 32 << 20
	// A put is quick if it takes no longer than quickPut, or than twice the quickest.
	quickPut = time.Second
)

// putRoom lasts while a connection has large states for one shard. The saver's lock guards all but free.
type putRoom struct {
	free *semaphore.Weighted
	// withheld is the part of mostPutBytes that no put may have now.
	withheld int64
	// wanted is the size of the puts that have room or wait for it.
	wanted   int64
	quickest time.Duration
}

func newPutRoom() *putRoom {
	p := &putRoom{free: semaphore.NewWeighted(mostPutBytes), withheld: mostPutBytes - leastPutBytes}
	p.free.TryAcquire(p.withheld)
	return p
}

// release ends a put that had this much room, and needed so long for as many bytes.
func (p *putRoom) release(size int64, took time.Duration) {
	if p.quickest == 0 || took < p.quickest {
		p.quickest = took
	}
	var growth int64
	if took > max(quickPut, 2*p.quickest) {
		growth = -min(size/2, mostPutBytes-leastPutBytes-p.withheld)
	} else if p.wanted > mostPutBytes-p.withheld {
		growth = min(size, p.withheld)
	}
	p.withheld -= growth
	p.free.Release(size + growth)
}

package gateway

import "time"

// A library leaves a node that cannot reach its shards. An HTTP request has nowhere else to go, so it
// must be ended, but only if another node could do better. That is likely if this one cannot reach the
// catalog either, since a shard that is merely down leaves the catalog within reach.

// cutOffAfter is the silence of a shard after which the catalog is tried.
const cutOffAfter = 2 * unreachableAfter

type cutOffWatch struct {
	notify func()
	asking bool
	nextAt time.Duration
}

// OnCutOff has notify called on the loop, every few seconds, while requests wait on a node that is cut off from its cluster.
func (g *Gateway) OnCutOff(notify func()) { g.cutOff.notify = notify }

func (g *Gateway) watchForCutOff() {
	w := &g.cutOff
	stuck := func() bool { return g.links.LongestSilence() >= cutOffAfter*g.cluster.View().TimeoutScale() }
	if w.notify == nil || w.asking || g.env.Now() < w.nextAt || !stuck() {
		return
	}
	w.asking = true
	g.cluster.Sync(func(err error) {
		w.asking, w.nextAt = false, g.env.Now()+unreachableAfter
		if err != nil && stuck() {
			w.notify()
		}
	})
}

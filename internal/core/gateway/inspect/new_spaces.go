package inspect

import "time"

// A node refuses an HTTP write that may have come before it knew of the write's space (httpapi/space_id.go). So whoever makes
// or empties a space is answered only when the other gateways know, and its next request is served at any of them.

// announceTimeout bounds the wait for a gateway that is down. One that misses the news only refuses more requests.
const announceTimeout = 500 * time.Millisecond

// AnnounceSpaces calls done when the gateways that answer know of all the spaces that this one does.
func (g *Room) AnnounceSpaces(done func()) {
	view := g.Cluster.View()
	if view.LastSpace() == g.announced {
		done()
		return
	}
	g.survey(question{LastSpace: view.LastSpace()}, announceTimeout*view.TimeoutScale(), func(*findings) {
		g.announced = view.LastSpace()
		done()
	})
}

// afterLearning calls next once this gateway knows of a space. It may never do so if the catalog is out of reach.
func (g *Room) afterLearning(space uint64, next func()) {
	if space == 0 || space <= g.Cluster.View().LastSpace() {
		next()
		return
	}
	g.Cluster.Sync(func(err error) {
		if err == nil {
			next()
		}
	})
}

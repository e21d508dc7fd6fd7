package query

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/shard/command"
)

// A leader cannot tell a scan that has paused from one whose program has ended, and a move waits only for the
// first kind. So a gateway names the views of its connected clients until their pages have been served.

// ReadersEvery is well under the time after which a leader takes a view for abandoned.
const ReadersEvery = 500 * time.Millisecond

// scanner is a client that scans one shard.
type scanner struct {
	client *kernel.Client
	shard  uint32
}

// noteView is called when a client is given a shard's cursor.
func (g *Room) noteView(s scanner, cursor []byte) {
	at, _ := command.ReadCursor(cursor)
	views := g.views[s]
	place, isKnown := slices.BinarySearch(views, at.View)
	if at.View == 0 || isKnown {
		return
	}
	if g.views[s] = slices.Insert(views, place, at.View); len(views) == 0 {
		g.reportViewsSoon(s)
	}
}

func (g *Room) reportViewsSoon(s scanner) {
	g.Later(ReadersEvery, func() {
		if !s.client.IsOpen() {
			delete(g.views, s)
			return
		}
		g.Call(s.shard, &command.Readers{Views: slices.Clone(g.views[s])}, func(a *command.Answer) {
			g.views[s] = slices.DeleteFunc(g.views[s], func(view uint64) bool {
				_, hasEnded := slices.BinarySearch(a.Claims, view)
				return hasEnded
			})
			if len(g.views[s]) > 0 {
				g.reportViewsSoon(s)
			} else {
				delete(g.views, s)
			}
		})
	})
}

package kernel

import (
	"maps"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// FilledBag is a bag in which lingering finishes have lately stored results. Its collectors join their rounds.
type FilledBag struct {
	// FreeTakes is how many of its large takes need not wait for a step, and FreedIn the last step that added to them.
	FreeTakes int
	FreedIn   uint64
	filledIn  uint64
}

type bagKey struct {
	space     uint64
	signature string
}

// NoteFilling says that a finish which has lingered stores tuples in a bag.
func (g *Gateway) NoteFilling(space uint64, signature tuple.Signature) {
	key := bagKey{space, string(signature)}
	if g.filled[key] == nil {
		g.filled[key] = new(FilledBag)
	}
	g.filled[key].filledIn = g.ticks
}

// FilledBag returns the bag of the request's pattern if that fills in rounds, or nil.
func (r *Request) FilledBag() *FilledBag {
	return r.Gateway.filled[bagKey{r.Space, string(r.Signature)}]
}

func (g *Gateway) forgetFilledBags() {
	maps.DeleteFunc(g.filled, func(_ bagKey, bag *FilledBag) bool { return g.ticks-bag.filledIn > 2*LongestRound })
}

package backup

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/core/store"
)

// A chain must stay short, and must not fill up with tuples that are gone. So a new layer may take the place of the last
// few, by following an earlier parent. The node then sends again what is still live of those, and no layer is ever rewritten.

const (
	// A layer replaces the last ones once about mergedLayers have one level. A year of minutes so gives five levels.
	mergedLayers = 12
	// A chain begins anew once it is about mostWaste times as large as a whole snapshot.
	mostWaste = 2
	// Shards differ in both bounds, in so many steps, so that they do not all reach them at one instant.
	staggering = 8
)

// layersBelow returns the layers on which a shard's next one builds, and its level.
func (h *history) layersBelow(shard int) (chain []Layer, level int) {
	if h.last == nil || shard >= len(h.last.Shards) {
		return nil, 0
	}
	last, step := h.last.Shards[shard], shard%staggering
	if chain = last.chain(); bytesOf(chain) > mostWaste*last.Whole+last.Whole*int64(step)/staggering {
		return nil, 0
	}
	for i, layer := range chain {
		if h.lacks(storedLayer{layer, shard, layer.path(h.dir, shard)}) {
			return chain[:i], 0
		}
	}
	for width := mergedLayers + step; len(chain) > width; level++ {
		if slices.ContainsFunc(chain[len(chain)-width:], func(l Layer) bool { return l.Level > level }) {
			break
		}
		chain = chain[:len(chain)-width]
	}
	return chain, level
}

// readParent reads the start of a chain's last layer. If it cannot, it returns nil, and the shard is sent whole.
func (h *history) readParent(ctx context.Context, shard int, chain []Layer) *store.Parent {
	if len(chain) == 0 {
		return nil
	}
	parent, number := &store.Parent{}, uint64(0)
	for chunk, err := range chain[len(chain)-1].reader(h.dir, shard).chunks(ctx, func(int) {}) {
		if err != nil {
			break
		}
		if enough, err := parent.Read(chunk, number); err != nil {
			break
		} else if number++; enough {
			return parent
		}
	}
	return nil
}

package recovery

import (
	"slices"

	"github.com/shardline/shardline/internal/protocol/limits"
)

const (
	// spareBytes is the room for the rest of an order, and for what a plan adds to a catalog.
	spareBytes = 256 << 10
	// partBytes of a catalog fit one request in base64.
	partBytes = (limits.RequestBytes - spareBytes) / 4 * 3
)

// Parts splits an order into some that each fit a request. They must be given in turn.
func (o EntryOrder) Parts() (parts []EntryOrder) {
	for piece := range slices.Chunk(o.Catalog, partBytes) {
		part := o
		part.Catalog, part.Offset = piece, len(parts)*partBytes
		part.More = part.Offset+len(piece) < len(o.Catalog)
		parts = append(parts, part)
	}
	return parts
}

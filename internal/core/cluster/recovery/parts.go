package recovery

import (
	"slices"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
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

// RefuseOversized fails if one of the Nodes could be paused, but not take the order that ends its pause.
func (s *Survey) RefuseOversized() error {
	old := slices.IndexFunc(s.Nodes, func(r *Report) bool { return !r.TakesParts })
	if old >= 0 && len(wire.Append(nil, s.Catalog))+spareBytes > partBytes {
		return errcode.New(errcode.Version, "%s runs an older program, which cannot recover so large a catalog; upgrade it first", s.Nodes[old].Member.Addr)
	}
	return nil
}

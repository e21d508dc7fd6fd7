package session

import (
	"slices"
	"sync"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// leastTransposedBytes spares small writes the search for a column block.
const leastTransposedBytes = 128

type transposing struct {
	tuple.Transposer
	tuples []byte
	sizes  []uint32
}

var transposings = sync.Pool{New: func() any { return new(transposing) }}

// withColumns returns a copy of a request that has column blocks where they pay, or else the request.
// A named request keeps its rows, since its retry by another process must have the same bytes.
func (s *Session) withColumns(request *wire.Request) *wire.Request {
	if len(request.Tuples) < leastTransposedBytes || request.Name != "" {
		return request
	}
	t := transposings.Get().(*transposing)
	defer transposings.Put(t)
	t.tuples, t.sizes = t.tuples[:0], t.sizes[:0]
	rest := request.Tuples
	for i := range request.Groups {
		size := int(request.Groups[i].TupleBytes)
		if size > len(rest) { // The node will refuse it.
			return request
		}
		t.sizes, rest = append(t.sizes, t.add(rest[:size])), rest[size:]
	}
	if t.add(rest); len(t.tuples) == len(request.Tuples) {
		return request
	}
	smaller := *request
	smaller.Tuples, smaller.Groups = slices.Clone(t.tuples), slices.Clone(request.Groups)
	for i, size := range t.sizes {
		smaller.Groups[i].TupleBytes = size
	}
	return &smaller
}

func (t *transposing) add(batch []byte) (size uint32) {
	blocks, rest := t.Append(t.tuples, batch)
	size, t.tuples = uint32(len(blocks)+len(rest)-len(t.tuples)), append(blocks, rest...)
	return size
}

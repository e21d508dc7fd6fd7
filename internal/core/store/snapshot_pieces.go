package store

import "slices"

// A record has no bound on its size, but the messages that carry chunks do. So a value that would
// take its chunk past MostChunkBytes is sent in pieces, one to a chunk. All but the last have
// kindPiece and no key.

const (
	// MostChunkBytes bounds every chunk of a snapshot.
	MostChunkBytes = 8 << 20
	pieceBytes     = 1 << 20
	// kindPiece is in snapshots only.
	kindPiece kind = 127
)

// splitValue is what remains to be sent of a large value.
type splitValue struct {
	kind      kind
	key, rest []byte
}

// split has the value sent in pieces, and the scan go on behind it.
func (x *Exporter) split(k kind, key, value []byte) {
	x.splitting = &splitValue{k, slices.Clone(key), slices.Clone(value)}
	x.resume = append(slices.Clone(key), 0)
}

func (x *Exporter) appendPiece(chunk []byte) []byte {
	s := x.splitting
	if len(s.rest) <= pieceBytes {
		x.splitting = nil
		return appendPair(chunk, s.kind, s.key, s.rest)
	}
	chunk, s.rest = appendPair(chunk, kindPiece, nil, s.rest[:pieceBytes]), s.rest[pieceBytes:]
	return chunk
}

func appendPair(chunk []byte, k kind, key, value []byte) []byte {
	return appendSized(appendSized(append(chunk, byte(k)), key), value)
}

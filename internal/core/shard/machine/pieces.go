package machine

import (
	"encoding/binary"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A shard takes a value's pieces without asking its home. A piece may arrive at any time after its put
// has been given up, so a drop also puts up a fence. A fence stays small, since each drop raises its floor.

// pieces holds copies of the records that are used with every piece. A fence is read when it is first needed.
type pieces struct {
	fences map[uint32]*fenceRecord
	// bytes is the size of each space's pieces, unless that is 0.
	bytes map[uint64]uint64
}

func (m *Machine) loadPieces() {
	m.pieces = pieces{map[uint32]*fenceRecord{}, map[uint64]uint64{}}
	m.store.Records(base.NoSpace, valueBytesPrefix, func(key string, size []byte) {
		m.pieces.bytes[binary.BigEndian.Uint64([]byte(key[len(valueBytesPrefix):]))], _ = binary.Uvarint(size)
	})
}

func piecesOf(id command.ValueID) []byte {
	return binary.BigEndian.AppendUint32([]byte(base.NumberedKey(piecePrefix, id.Serial)), id.Home)
}

// PieceKey is the key of the record that says where a piece is.
func PieceKey(id command.ValueID, piece uint32) string {
	return string(binary.BigEndian.AppendUint32(piecesOf(id), piece))
}

// BytesKey returns the key of the piece that such a record names.
func BytesKey(record []byte) string {
	var piece pieceRecord
	base.Decode(record, &piece)
	return store.BulkKey(piece.Number)
}

func (m *Machine) fenceOf(home uint32) *fenceRecord {
	fence := m.pieces.fences[home]
	if fence == nil {
		fence = new(fenceRecord)
		if record, ok := m.store.Get(base.NoSpace, base.NumberedKey(fencePrefix, uint64(home))); ok {
			base.Decode(record, fence)
		}
		m.pieces.fences[home] = fence
	}
	return fence
}

func (f *fenceRecord) stops(serial uint64) bool {
	return serial < f.Floor || slices.Contains(f.Closed, serial)
}

func (m *Machine) putPiece(c *command.PutPiece, _ *command.Pick) command.Outcome {
	if m.fenceOf(c.ID.Home).stops(c.ID.Serial) {
		return putEnded(c.ForJob)
	}
	if _, isRepeated := m.store.Get(c.Space, PieceKey(c.ID, c.Piece)); isRepeated {
		return command.Refuse(errcode.New(errcode.Exists, "the value has a piece %d already", c.Piece))
	}
	m.storePiece(c.Space, c.ID, c.Piece, c.Data)
	return command.Outcome{Status: command.Done}
}

func (m *Machine) storePiece(space uint64, id command.ValueID, piece uint32, data []byte) {
	record := pieceRecord{m.store.AppendBulk(space, wire.PieceTuple(data)), uint64(len(data))}
	m.store.Put(space, PieceKey(id, piece), m.Encode(&record))
	m.setValueBytes(space, m.ValueBytes(space)+record.Bytes)
}

func (m *Machine) dropPieces(c *command.DropPieces) {
	m.deletePieces(c.Space, c.ID)
	fence := m.fenceOf(c.ID.Home)
	fence.Floor = max(fence.Floor, c.Floor)
	fence.Closed = slices.DeleteFunc(fence.Closed, func(serial uint64) bool { return serial < fence.Floor })
	if c.WasOpen && !fence.stops(c.ID.Serial) {
		fence.Closed = append(fence.Closed, c.ID.Serial)
	}
	m.store.Put(base.NoSpace, base.NumberedKey(fencePrefix, uint64(c.ID.Home)), m.Encode(fence))
}

// deletePieces deletes this shard's pieces of a value.
func (m *Machine) deletePieces(space uint64, id command.ValueID) {
	m.store.Records(space, string(piecesOf(id)), func(key string, record []byte) {
		var piece pieceRecord
		base.Decode(record, &piece)
		m.store.Delete(space, key)
		m.store.FreeBulk(space, piece.Number)
		m.setValueBytes(space, m.ValueBytes(space)-piece.Bytes)
	})
}

// ValueBytes is the size of the pieces that a space has on this shard.
func (m *Machine) ValueBytes(space uint64) uint64 { return m.pieces.bytes[space] }

func (m *Machine) setValueBytes(space, size uint64) {
	switch key := base.NumberedKey(valueBytesPrefix, space); {
	case size > 0:
		m.pieces.bytes[space] = size
		m.store.Put(base.NoSpace, key, binary.AppendUvarint(nil, size))
	case m.ValueBytes(space) > 0:
		delete(m.pieces.bytes, space)
		m.store.Delete(base.NoSpace, key)
	}
}

// addValueNeeds adds the records that a command on values reads. A value's records of pieces lie together, so one look warms the others.
func addValueNeeds(needs *store.Needs, c command.Command) {
	switch c := c.(type) {
	case *command.PutPiece:
		needs.Record(c.Space, PieceKey(c.ID, c.Piece))
	case *command.DropPieces:
		needs.Record(c.Space, PieceKey(c.ID, 0))
	case *command.DeleteValue:
		if c.Value != nil {
			needs.Record(c.Space, ValueKey(c.Value.Serial))
			needs.Record(c.Space, PieceKey(command.IDOf(c.Value), 0))
		}
	}
}

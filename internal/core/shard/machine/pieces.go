package machine

import (
	"encoding/binary"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/limits"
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
	m.store.Records(noSpace, valueBytesPrefix, func(key string, size []byte) {
		m.pieces.bytes[binary.BigEndian.Uint64([]byte(key[len(valueBytesPrefix):]))], _ = binary.Uvarint(size)
	})
}

// idKey begins with the serial, so that new values lie behind old ones on the disk.
func idKey(prefix string, id command.ValueID) []byte {
	return binary.BigEndian.AppendUint32([]byte(numberedKey(prefix, id.Serial)), id.Home)
}

func shareKey(id command.ValueID) string { return string(idKey(sharePrefix, id)) }

// PieceKey is the key of a piece's record, which is a [wire.PieceTuple].
func PieceKey(id command.ValueID, piece uint32) string {
	return string(binary.BigEndian.AppendUint32(idKey(store.BulkPrefix, id), piece))
}

func (m *Machine) fenceOf(home uint32) *fenceRecord {
	fence := m.pieces.fences[home]
	if fence == nil {
		fence = new(fenceRecord)
		if record, ok := m.store.Get(noSpace, numberedKey(fencePrefix, uint64(home))); ok {
			decode(record, fence)
		}
		m.pieces.fences[home] = fence
	}
	return fence
}

func (f *fenceRecord) stops(serial uint64) bool {
	return serial < f.Floor || slices.Contains(f.Closed, serial)
}

func (m *Machine) shareOf(space uint64, id command.ValueID) (share shareRecord) {
	if record, ok := m.store.Get(space, shareKey(id)); ok {
		decode(record, &share)
	}
	return share
}

func (m *Machine) putPiece(c *command.PutPiece, _ *command.Pick) command.Outcome {
	if m.fenceOf(c.ID.Home).stops(c.ID.Serial) {
		return putEnded(c.ForJob)
	}
	m.storePiece(c.Space, c.ID, m.shareOf(c.Space, c.ID), c.Piece, c.Data)
	return command.Outcome{Status: command.Done}
}

func (m *Machine) storePiece(space uint64, id command.ValueID, share shareRecord, piece uint32, data []byte) {
	size := uint64(len(data))
	share = shareRecord{share.Places | 1<<(piece%limits.ValueShards), max(share.Last, piece), share.Bytes + size}
	m.store.Put(space, shareKey(id), m.encode(&share))
	m.store.Put(space, PieceKey(id, piece), wire.PieceTuple(data))
	m.setValueBytes(space, m.ValueBytes(space)+size)
}

func (m *Machine) dropPieces(c *command.DropPieces) {
	m.dropShare(c.Space, c.ID)
	fence := m.fenceOf(c.ID.Home)
	fence.Floor = max(fence.Floor, c.Floor)
	fence.Closed = slices.DeleteFunc(fence.Closed, func(serial uint64) bool { return serial < fence.Floor })
	if c.WasOpen && !fence.stops(c.ID.Serial) {
		fence.Closed = append(fence.Closed, c.ID.Serial)
	}
	m.store.Put(noSpace, numberedKey(fencePrefix, uint64(c.ID.Home)), m.encode(fence))
}

// dropShare deletes this shard's pieces of a value.
func (m *Machine) dropShare(space uint64, id command.ValueID) {
	share := m.shareOf(space, id)
	if share.Places == 0 {
		return
	}
	for place := range uint32(limits.ValueShards) {
		for piece := place; share.Places>>place&1 == 1 && piece <= share.Last; piece += limits.ValueShards {
			m.store.Free(space, PieceKey(id, piece))
		}
	}
	m.store.Delete(space, shareKey(id))
	m.setValueBytes(space, m.ValueBytes(space)-share.Bytes)
}

// ValueBytes is the size of the pieces that a space has on this shard.
func (m *Machine) ValueBytes(space uint64) uint64 { return m.pieces.bytes[space] }

func (m *Machine) setValueBytes(space, size uint64) {
	switch key := numberedKey(valueBytesPrefix, space); {
	case size > 0:
		m.pieces.bytes[space] = size
		m.store.Put(noSpace, key, binary.AppendUvarint(nil, size))
	case m.ValueBytes(space) > 0:
		delete(m.pieces.bytes, space)
		m.store.Delete(noSpace, key)
	}
}

// addValueNeeds adds the records that a command on values reads.
func addValueNeeds(needs *store.Needs, c command.Command) {
	switch c := c.(type) {
	case *command.PutPiece:
		needs.Record(c.Space, shareKey(c.ID))
	case *command.DropPieces:
		needs.Record(c.Space, shareKey(c.ID))
	case *command.DeleteValue:
		if c.Value != nil {
			needs.Record(c.Space, ValueKey(c.Value.Serial))
			needs.Record(c.Space, shareKey(command.IDOf(c.Value)))
		}
	}
}

package tabular

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"github.com/apache/arrow-go/v18/arrow/ipc"
	flatbuffers "github.com/google/flatbuffers/go"
)

// mostArrowDepth is as deep as the library reads nested columns.
const mostArrowDepth = 64

// checkedMessages refuses a message that counts more items than it has bytes, since the library allocates by those counts.
type checkedMessages struct {
	ipc.MessageReader
	// head is the present message's marker, length and metadata, as far as they have been read.
	head []byte
	// items is how many more the present message may count.
	items uint64
	// views counts the columns of views in each kind of batch. The library reads a count for each, even past their list.
	views map[batchKind]flatbuffers.UOffsetT
}

// batchKind is zero for a batch of rows.
type batchKind struct {
	isDictionary bool
	id           int64
}

func dictionaryOf(table flatbuffers.Table) batchKind {
	return batchKind{true, table.GetInt64Slot(dictionaryID, 0)}
}

const arrowPrefixBytes = len(arrowMagic) + 4

func newCheckedMessages(r io.Reader) *checkedMessages {
	m := &checkedMessages{views: map[batchKind]flatbuffers.UOffsetT{}}
	m.MessageReader = ipc.NewMessageReader(io.TeeReader(r, m))
	return m
}

func (m *checkedMessages) Write(b []byte) (int, error) {
	if len(m.head) < arrowPrefixBytes || len(m.head)-arrowPrefixBytes < int(binary.LittleEndian.Uint32(m.head[len(arrowMagic):])) {
		m.head = append(m.head, b...)
	}
	return len(b), nil
}

// Message panics at damage, as the library does.
func (m *checkedMessages) Message() (*ipc.Message, error) {
	m.head = m.head[:0]
	message, err := m.MessageReader.Message()
	if err != nil {
		return nil, err
	}
	if !bytes.HasPrefix(m.head, []byte(arrowMagic)) {
		return nil, errors.New("a message lacks its marker")
	}
	root := rootTable(m.head[arrowPrefixBytes:])
	m.items = uint64(len(m.head))
	m.tables(root, messageMetadata)
	switch header := tableAt(root, messageHeader); message.Type() {
	case ipc.MessageSchema:
		m.tables(header, schemaMetadata)
		m.checkFields(m.tables(header, schemaFields), batchKind{}, 0)
	case ipc.MessageDictionaryBatch:
		m.checkBatch(tableAt(header, dictionaryData), dictionaryOf(header))
	default:
		m.checkBatch(header, batchKind{})
	}
	return message, nil
}

func (m *checkedMessages) count(items uint64) {
	if items > m.items {
		panic("a message counts more than it holds")
	}
	m.items -= items
}

func (m *checkedMessages) tables(parent flatbuffers.Table, place flatbuffers.VOffsetT) []flatbuffers.Table {
	_, length := vectorAt(parent, place)
	m.count(uint64(length))
	return tablesAt(parent, place)
}

func (m *checkedMessages) checkFields(fields []flatbuffers.Table, outer batchKind, depth int) {
	if depth > mostArrowDepth {
		panic("its columns are nested too deeply")
	}
	for _, field := range fields {
		kind := outer
		if field.Offset(fieldDictionary) != 0 {
			kind = dictionaryOf(tableAt(field, fieldDictionary))
		}
		if tag := field.GetByteSlot(fieldTypeTag, 0); tag == arrowBinaryView || tag == arrowTextView {
			m.views[kind]++
		}
		m.tables(field, fieldMetadata)
		m.checkFields(m.tables(field, fieldChildren), kind, depth+1)
	}
}

func (m *checkedMessages) checkBatch(batch flatbuffers.Table, kind batchKind) {
	if batch.Offset(batchCompression) != 0 {
		panic("its batches are compressed, which is not supported")
	}
	start, length := vectorAt(batch, batchVariadicCounts)
	if length < m.views[kind] {
		panic("a batch lacks a count of buffers")
	}
	for i := range length {
		m.count(batch.GetUint64(start + i*flatbuffers.SizeUint64))
	}
}

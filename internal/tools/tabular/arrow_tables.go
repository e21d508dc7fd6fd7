package tabular

import flatbuffers "github.com/google/flatbuffers/go"

// Places in the tables of Arrow's Message.fbs and Schema.fbs, and members of its union Type.
const (
	messageHeader, schemaFields, intBitWidth, metadataKey = 8, 6, 4, 4
	fieldTypeTag, fieldType, fieldMetadata                = 8, 10, 16
	messageMetadata, schemaMetadata, fieldChildren        = 12, 8, 14
	dictionaryData, batchCompression, batchVariadicCounts = 6, 10, 12
	fieldDictionary, dictionaryID                         = 12, 4
	arrowBinaryView, arrowTextView                        = 23, 24
	arrowInt, arrowInterval, arrowDuration                = 2, 11, 18
)

func rootTable(message []byte) flatbuffers.Table {
	return flatbuffers.Table{Bytes: message, Pos: flatbuffers.GetUOffsetT(message)}
}

func tableAt(parent flatbuffers.Table, place flatbuffers.VOffsetT) (child flatbuffers.Table) {
	parent.Union(&child, flatbuffers.UOffsetT(parent.Offset(place)))
	return child
}

func vectorAt(parent flatbuffers.Table, place flatbuffers.VOffsetT) (start, length flatbuffers.UOffsetT) {
	if offset := flatbuffers.UOffsetT(parent.Offset(place)); offset != 0 {
		return parent.Vector(offset), flatbuffers.UOffsetT(parent.VectorLen(offset))
	}
	return 0, 0
}

func tablesAt(parent flatbuffers.Table, place flatbuffers.VOffsetT) (children []flatbuffers.Table) {
	start, length := vectorAt(parent, place)
	for i := range length {
		children = append(children, flatbuffers.Table{Bytes: parent.Bytes, Pos: parent.Indirect(start + i*flatbuffers.SizeUOffsetT)})
	}
	return children
}

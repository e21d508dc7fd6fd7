package tabular

import (
	"bytes"
	"encoding/base64"

	flatbuffers "github.com/google/flatbuffers/go"
)

// Places in the tables of Arrow's Message.fbs and Schema.fbs, and members of its union Type.
const (
	messageHeader, schemaFields, intBitWidth, metadataKey = 8, 6, 4, 4
	fieldTypeTag, fieldType, fieldMetadata                = 8, 10, 16
	arrowInt, arrowInterval, arrowDuration                = 2, 11, 18
)

// disguisedColumns returns the indexes of the columns that Parquet holds as plain ints or bytes, but that
// the Arrow schema beside them calls something else: durations, periods, and ints of over 64 bits.
// It panics if that schema is damaged.
func disguisedColumns(file *parquetFile) (disguised []int, err error) {
	encoded, _ := file.lookUp("ARROW:schema")
	message, err := base64.StdEncoding.DecodeString(encoded)
	if err != nil || len(message) == 0 {
		return nil, err
	}
	message = bytes.TrimPrefix(message, []byte("\xff\xff\xff\xff"))[4:] // a marker, and the length
	root := flatbuffers.Table{Bytes: message, Pos: flatbuffers.GetUOffsetT(message)}
	for i, field := range tablesAt(tableAt(root, messageHeader), schemaFields) {
		switch field.GetByteSlot(fieldTypeTag, 0) {
		case arrowInterval, arrowDuration:
			disguised = append(disguised, i)
		case arrowInt:
			if kind := tableAt(field, fieldType); kind.GetInt32Slot(intBitWidth, 0) > 64 || isExtension(field) {
				disguised = append(disguised, i)
			}
		}
	}
	return disguised, nil
}

func isExtension(field flatbuffers.Table) bool {
	for _, pair := range tablesAt(field, fieldMetadata) {
		if pair.String(pair.Pos+flatbuffers.UOffsetT(pair.Offset(metadataKey))) == "ARROW:extension:name" {
			return true
		}
	}
	return false
}

func tableAt(parent flatbuffers.Table, place flatbuffers.VOffsetT) (child flatbuffers.Table) {
	parent.Union(&child, flatbuffers.UOffsetT(parent.Offset(place)))
	return child
}

func tablesAt(parent flatbuffers.Table, place flatbuffers.VOffsetT) (children []flatbuffers.Table) {
	offset := flatbuffers.UOffsetT(parent.Offset(place))
	if offset == 0 {
		return nil
	}
	for i := range parent.VectorLen(offset) {
		element := parent.Vector(offset) + flatbuffers.UOffsetT(i*flatbuffers.SizeUOffsetT)
		children = append(children, flatbuffers.Table{Bytes: parent.Bytes, Pos: parent.Indirect(element)})
	}
	return children
}

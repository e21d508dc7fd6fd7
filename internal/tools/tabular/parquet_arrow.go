package tabular

import (
	"bytes"
	"encoding/base64"

	flatbuffers "github.com/google/flatbuffers/go"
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
	message = bytes.TrimPrefix(message, []byte(arrowMagic))[4:] // a marker, and the length
	for i, field := range tablesAt(tableAt(rootTable(message), messageHeader), schemaFields) {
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

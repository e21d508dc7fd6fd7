package tabular

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/arrow/memory"
	"github.com/stretchr/testify/require"
)

// arrowSample has two batches, each with a row of values and a row of nulls.
func arrowSample(t testing.TB) string {
	var fields []arrow.Field
	for i, kind := range []arrow.DataType{
		arrow.PrimitiveTypes.Int8, arrow.PrimitiveTypes.Uint64, arrow.PrimitiveTypes.Float32, arrow.BinaryTypes.StringView, arrow.BinaryTypes.LargeBinary,
		&arrow.DictionaryType{IndexType: arrow.PrimitiveTypes.Int8, ValueType: arrow.BinaryTypes.String},
	} {
		fields = append(fields, arrow.Field{Name: string(rune('a' + i)), Type: kind, Nullable: true})
	}
	batch, _, err := array.RecordFromJSON(memory.DefaultAllocator, arrow.NewSchema(fields, nil),
		strings.NewReader(`[{"a":-1,"b":"18446744073709551615","c":0.5,"d":"a text of over twelve bytes","e":"AP8=","f":"x"},{}]`))
	require.NoError(t, err)
	var stream bytes.Buffer
	writer := ipc.NewWriter(&stream, ipc.WithSchema(batch.Schema()))
	require.NoError(t, errors.Join(writer.Write(batch), writer.Write(batch), writer.Close()))
	return stream.String()
}

func TestAnArrowStreamLoadsOnlyIfItIsWhole(t *testing.T) {
	stream := arrowSample(t)
	rows, _, err := read(t, stream, Options{Format: Arrow})
	require.NoError(t, err)
	require.Equal(t, strings.Repeat(`(-1.0, "18446744073709551615", 0.5, "a text of over twelve bytes", 0x00ff, "x")(nan, "", nan, "", 0x, "")`, 2), rows)
	for end := len(arrowMagic); end < len(stream); end++ {
		_, _, err := read(t, stream[:end], Options{Format: Arrow})
		require.ErrorContains(t, err, "cut short", end)
	}
	_, _, err = read(t, stream+stream, Options{Format: Arrow})
	require.ErrorContains(t, err, "follows its end")
}

func TestAHugeCountAnywhereInAnArrowStreamIsRefusedOrIsData(t *testing.T) {
	stream, refusals := arrowSample(t), 0
	for at := 0; at < len(stream); at += 4 {
		_, _, err := read(t, stream[:at]+"\xff\xff\xff\x7f"+stream[at+4:], Options{Format: Arrow})
		if err != nil && strings.Contains(err.Error(), "counts more than it holds") {
			refusals++
		}
	}
	require.Positive(t, refusals)
}

func FuzzArrow(f *testing.F) {
	f.Add(arrowSample(f))
	f.Fuzz(func(t *testing.T, stream string) { _, _, _ = readInPieces(t, stream, Options{Format: Arrow}) })
}

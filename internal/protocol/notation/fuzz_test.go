package notation

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

func FuzzPlain(f *testing.F) {
	for kind, text := range map[tuple.Kind]string{tuple.Int: "-17", tuple.Float: "1e3", tuple.String: "a b", tuple.Bytes: "0x00ff", tuple.Bool: "true"} {
		f.Add(uint8(kind), []byte(text))
	}
	kinds := []tuple.Kind{tuple.Bool, tuple.Int, tuple.Float, tuple.String, tuple.Bytes}
	f.Fuzz(func(t *testing.T, choice uint8, text []byte) {
		kind := kinds[int(choice)%len(kinds)]
		if field, err := ParsePlain(text, kind); err == nil {
			again, err := ParsePlain(AppendPlain(nil, &field), kind)
			require.NoError(t, err)
			require.Equal(t, field.Append(nil), again.Append(nil))
		}
	})
}

func FuzzRow(f *testing.F) {
	f.Add([]byte(`{"id": 17, "smiles": "C\u0043O", "raw": {"bytes":"AP8="}, "more": {"a": [1, null]}, "none": null}`))
	f.Add([]byte(`[1.5, true, {"float":"nan"}]`))
	f.Fuzz(func(t *testing.T, line []byte) {
		if _, err := AppendJSONRow(nil, line); err == nil {
			require.True(t, json.Valid(line))
		}
	})
}

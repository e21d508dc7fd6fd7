package httpapi

import (
	"encoding/json"
	"maps"
	"slices"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/claimid"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A body is refused as the client's mistake, or is JSON and gives whole tuples.
func FuzzBody(f *testing.F) {
	names := slices.Sorted(maps.Keys(operations))
	for name, body := range map[string]string{
		"out":    `{"tuples": [["job", 17, {"bytes":"AP8="}], [{"float":"nan"}]], "id": "a"}`,
		"claim":  `{"pattern": ["job", {"any":"int"}], "lease_ms": 1000, "max": 2, "tries": 3, "reads": [["param", {"field":1}]]}`,
		"scan":   `{"pattern": [true], "cursor": "AAAA"}`,
		"update": `{"kind": "swap", "pattern": ["a", 1], "expected": ["a", 1], "tuple": ["a", 2]}`,
		"finish": `{"claim": "` + claimid.Handle{}.String() + `", "tuple": [1.5],
			"updates": [{"kind": "add", "pattern": ["n", {"any":"int"}], "field": 1, "delta": 1, "initial": ["n", 0]}]}`,
	} {
		f.Add(uint8(slices.Index(names, name)), []byte(body))
	}
	f.Add(uint8(slices.Index(names, "finish")), []byte(`{"claims": ["`+claimid.Handle{}.String()+`"], "tuple": [1]}`))
	f.Fuzz(func(t *testing.T, op uint8, body []byte) {
		if !utf8.Valid(body) {
			return // refused before it is parsed
		}
		var r wire.Request
		if err := parseObject(body, func(m *members) {
			for _, read := range operations[names[int(op)%len(names)]].read {
				read(m, &r)
			}
		}); err != nil {
			require.Contains(t, []errcode.Code{errcode.Invalid, errcode.TooLarge}, errcode.From(err).Code)
			return
		}
		require.True(t, json.Valid(body))
		for _, template := range r.Reads {
			require.NoError(t, wire.CheckTemplate(template, 100))
		}
		encoded := slices.Concat(r.Tuples, r.Pattern)
		for _, u := range r.Updates {
			encoded = slices.Concat(encoded, u.Pattern, u.Operand, u.Expected, u.Initial)
		}
		for len(encoded) > 0 {
			var err error
			_, encoded, err = tuple.ReadInput(encoded, nil)
			require.NoError(t, err)
		}
	})
}

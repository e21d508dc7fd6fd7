package gateway

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestANewTuplesFirstFieldIsBounded(t *testing.T) {
	longest := strings.Repeat("x", limits.FirstFieldBytes)
	add := func(name string, initial []byte) wire.Request {
		return wire.Request{Op: wire.OpUpdate, Updates: []wire.Update{{Kind: wire.Add, Pattern: encode(name, tuple.Int), Field: 1, Operand: encode(1), Initial: initial}}}
	}
	for name, c := range map[string]struct {
		version   uint32
		request   wire.Request
		isRefused bool
	}{
		"the longest":             {wire.Version3, wire.Request{Op: wire.OpOut, Tuples: encode(longest, 1)}, false},
		"a longer one":            {wire.Version3, wire.Request{Op: wire.OpOut, Tuples: append(encode("a", 1), encode(longest+"x", 1)...)}, true},
		"an initial tuple":        {wire.Version3, add(longest+"x", encode(longest+"x", 0)), true},
		"a later field":           {wire.Version3, wire.Request{Op: wire.OpOut, Tuples: encode(1, longest+"x")}, false},
		"a stored one's update":   {wire.Version3, add(longest+"x", nil), false},
		"a stored one's take":     {wire.Version3, wire.Request{Op: wire.OpIn, Pattern: encode(longest+"x", tuple.Int)}, false},
		"a put-back, before undo": {wire.Version2, wire.Request{Op: wire.OpOut, Tuples: encode(longest+"x", 1)}, false},
	} {
		r := newRig(t, c.version)
		w := r.connect(1)
		w.send(c.request)
		if c.isRefused {
			require.EqualValues(t, errcode.TooLarge, w.expectReply().Code, name)
		} else {
			w.expectNoReply()
			require.NotEmpty(t, r.calls, name)
		}
	}
}

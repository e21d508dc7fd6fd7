package upgrade

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/client/values"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// savedStates are those of the jobs ("saver", index).
var savedStates = [][]byte{[]byte("small"), bytes.Repeat([]byte("large"), limits.PieceBytes)}

// withSaver claims one of those jobs through a node, and releases it afterwards.
func withSaver(t *testing.T, addr string, index int, use func(values.Client, wire.ClaimID, []wire.Note)) {
	pattern, err := tuple.Append(nil, "saver", index)
	require.NoError(t, err)
	holder := dial(t, addr)
	reply, err := holder.Call(t.Context(), &wire.Request{Op: wire.OpClaim, Space: 1, Pattern: pattern})
	require.NoError(t, err)
	use(values.Client{Session: holder}, reply.Claims[0], reply.Notes)
	_, err = holder.Call(t.Context(), &wire.Request{Op: wire.OpRelease, Space: 1, Claim: &reply.Claims[0]})
	require.NoError(t, err)
}

// save has each job save its state, and requires this error or none.
func (f *fleet) save(want error) {
	for i, state := range savedStates {
		withSaver(f.t, f.Addrs()[0], i, func(c values.Client, claim wire.ClaimID, _ []wire.Note) {
			require.ErrorIs(f.t, c.Save(f.t.Context(), 1, claim, 1, 0, bytes.NewReader(state)), want)
		})
	}
}

// claimSaversWith has a program that knows no saves claim each job, and release it.
func (f *fleet) claimSaversWith(program string) {
	for range savedStates {
		f.mustRun(program, "release", strings.Fields(f.mustRun(program, "claim", `("saver", ?int)`))[0])
	}
}

func requireSavedStates(t *testing.T, addr string) {
	for i, want := range savedStates {
		withSaver(t, addr, i, func(c values.Client, claim wire.ClaimID, notes []wire.Note) {
			var state bytes.Buffer
			require.NoError(t, c.Saved(t.Context(), 1, claim, notes[0].Saved, &state))
			require.True(t, bytes.Equal(want, state.Bytes()))
		})
	}
}

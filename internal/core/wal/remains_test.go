package wal

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestALastBatchWithoutItsFirstSectorKeepsAllItsSoundRuns(t *testing.T) {
	const groups = 4
	for _, size := range []int{1000, 20_000, 300_000} {
		sound := newRig(t)
		sound.write(1)
		var first Position
		var want []Run
		for group := range uint32(groups) {
			e, state := Entry{Index: 1, Term: 1, Data: bytes.Repeat([]byte{'x'}, size)}, State{Replica: 1, Last: 1}
			if at := sound.log.Append(group, e); group == 0 {
				first = at
			} else {
				want = append(want, Run{Group: group, Entries: []Entry{e}, State: state, AfterGap: true})
			}
			sound.log.SetState(group, state)
		}
		sound.drain()

		r := sound.copy()
		r.salvage, r.memory = true, vfs.NewMem()
		r.patch(first.Segment, int64(first.Offset)-batchHeaderBytes, func(b []byte) { clear(b) })
		require.NoError(t, r.open(1, false))
		remains := r.log.TakeRemains()
		require.Equal(t, groups, len(remains), "entries of %d bytes", size)
		require.Empty(t, remains[0].Entries)
		require.Equal(t, want, remains[1:])
	}
}

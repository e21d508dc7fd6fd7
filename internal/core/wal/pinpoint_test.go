package wal

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// groupRig is a rig that is also a GroupVisitor.
type groupRig struct {
	*rig
	gapsIn []uint32
}

func (g *groupRig) GapIn(group uint32) { g.gapsIn = append(g.gapsIn, group) }

func (*groupRig) StateOf(uint32, State) {}

func (r *rig) openByGroup(adjust func(*Options)) *groupRig {
	g := &groupRig{rig: r}
	options := Options{Dir: "log", MirrorDir: "mirror", Owner: 1, Salvage: true, SegmentBytes: 16 << 10, Log: slog.New(slog.DiscardHandler)}
	if adjust != nil {
		adjust(&options)
	}
	var err error
	r.entries, r.positions, r.gaps = nil, nil, 0
	r.log, err = Open(r, options, g)
	require.NoError(r.t, err)
	require.NoError(r.t, r.log.Start())
	return g
}

func (r *rig) flipBit(segment uint32, offset int64, bit int) {
	r.patch(segment, offset/sectorBytes*sectorBytes, func(b []byte) { b[offset%sectorBytes] ^= 1 << bit })
}

// writeThreeGroups writes batches in which each of three groups has an entry, and returns the entries' groups.
func (r *rig) writeThreeGroups(batches uint64) (groups []uint32) {
	for index := range batches {
		for group := range uint32(3) {
			e := Entry{Index: index + 1, Term: 1, Data: []byte("entry")}
			r.Entry(group, e, r.log.Append(group, e))
			r.log.SetState(group, State{Replica: 1, Last: e.Index})
			groups = append(groups, group)
		}
		r.drain()
	}
	return groups
}

func TestOneBadBitAnywhereCostsAtMostItsEntryAndBlamesOnlyItsGroup(t *testing.T) {
	sound := newRig(t)
	groups := sound.writeThreeGroups(2)
	s := sound.log.current()
	for offset := range s.end {
		hit := slices.IndexFunc(sound.positions, func(at Position) bool {
			return offset >= int64(at.Offset) && offset < int64(at.Offset+at.Size)
		})
		want, blamed := sound.positions, []uint32(nil)
		if hit >= 0 {
			want, blamed = slices.Delete(slices.Clone(want), hit, hit+1), groups[hit:hit+1]
		}
		r := sound.copy()
		r.flipBit(s.number, offset, int(offset%8))
		// The second start reads the same damage, with a new segment behind it.
		for range 2 {
			g := r.openByGroup(nil)
			require.Equal(t, want, r.positions, "byte %d", offset)
			require.Equal(t, blamed, g.gapsIn, "byte %d", offset)
			require.Zero(t, r.gaps, "byte %d", offset)
			require.Equal(t, hit >= 0, r.log.Salvaged(), "byte %d", offset)
			require.Equal(t, Current, r.log.Trust(), "byte %d", offset)
			require.Equal(t, sound.log.states, r.log.states)
			require.NoError(t, r.log.Close())
		}
	}
}

func TestTwoBadRecordsInABatchAreAGapForAllGroups(t *testing.T) {
	sound := newRig(t)
	sound.writeThreeGroups(3)
	r, at := sound.copy(), sound.positions[4]
	r.flipBit(at.Segment, int64(at.Offset+at.Size-1), 0)
	r.flipBit(at.Segment, int64(at.Offset+at.Size), 0)
	require.Empty(t, r.openByGroup(nil).gapsIn)
	require.Positive(t, r.gaps)
}

func TestWithoutTheMirrorsWordABadLastBatchIsATornWrite(t *testing.T) {
	sound := newRig(t)
	sound.writeThreeGroups(2)
	r, at := sound.copy(), sound.positions[4]
	r.memory = vfs.NewMem()
	r.flipBit(at.Segment, int64(at.Offset+at.Size-1), 0)
	require.Empty(t, r.openByGroup(nil).gapsIn)
	require.Equal(t, sound.positions[:3], r.positions)
	require.Equal(t, Unknown, r.log.Trust())
}

// withRetained returns a log whose first segments are kept only for members that lag, and the first of the others.
func withRetained(t *testing.T) (r *rig, replayFrom uint32) {
	r = newRig(t)
	r.write(30)
	_, replayFrom = r.log.Segments()
	require.Greater(t, replayFrom, uint32(3))
	r.log.Release(1, replayFrom)
	r.write(12)
	return r, replayFrom
}

func TestRetainedSegmentsOutliveRestartsAndAreReadOnDemand(t *testing.T) {
	sound, replayFrom := withRetained(t)
	r := sound.copy()
	for range 2 {
		r.openByGroup(nil)
		require.Equal(t, replayFrom, r.positions[0].Segment)
		require.True(t, r.log.HasUnread())
		require.NoError(t, r.log.Close())
	}
	r.openByGroup(func(o *Options) { o.Retained = true })
	require.Equal(t, sound.entries, r.entries)
	require.False(t, r.log.HasUnread())
	data, err := r.read(r.positions[:1])
	require.NoError(t, err)
	require.Equal(t, sound.entries[0].Data, data[0])
}

func TestUnreadSegmentsAreReleased(t *testing.T) {
	sound, replayFrom := withRetained(t)
	r := sound.copy()
	r.openByGroup(nil)
	r.log.Release(replayFrom, replayFrom)
	r.drain()
	require.False(t, r.log.HasUnread())
	_, err := r.disk.Stat("log/" + fmt.Sprintf(segmentPattern, 1))
	require.Error(t, err)
}

func TestDamageInRetainedSegmentsOnlyShortensTheLog(t *testing.T) {
	sound, _ := withRetained(t)
	at := sound.positions[slices.IndexFunc(sound.positions, func(at Position) bool { return at.Segment == 2 })+2]
	for name, harm := range map[string]func(*rig){
		"an entry": func(r *rig) { r.flipBit(2, int64(at.Offset+at.Size-1), 0) },
		"a sector": func(r *rig) { r.patch(2, int64(at.Offset)/sectorBytes*sectorBytes, func(b []byte) { clear(b) }) },
		"a header": func(r *rig) { r.patch(2, 0, func(b []byte) { clear(b) }) },
		"a file":   func(r *rig) { require.NoError(t, r.disk.Remove("log/"+fmt.Sprintf(segmentPattern, 2))) },
	} {
		r := sound.copy()
		harm(r)
		g := r.openByGroup(func(o *Options) { o.Retained = true })
		require.Equal(t, sound.last(), r.last(), name)
		require.LessOrEqual(t, r.positions[0].Segment, uint32(3), name)
		require.Zero(t, r.gaps+len(g.gapsIn), name)
		require.False(t, r.log.Salvaged(), name)
	}
}

func TestSegmentsStayFarBelow4GiBWhateverIsAskedFor(t *testing.T) {
	r := newRig(t)
	require.NoError(t, r.log.Close())
	require.NoError(t, writeZeros(r.disk, spare{"log/99.spare", 2*MostSegmentBytes + 1}))
	r.openByGroup(func(o *Options) { o.SegmentBytes = 9 << 30 })
	require.Less(t, r.log.Bytes(), int64(MostSegmentBytes), "the spare of an earlier release was taken on")

	// Work that makes spares never runs, so the first segment grows for as long as it may.
	const entryBytes = 4 << 20
	s := r.log.current()
	for index := uint64(1); r.log.current() == s; index++ {
		require.Less(t, s.end, int64(MostSegmentBytes+2*entryBytes))
		r.log.Append(7, Entry{Index: index, Term: 1, Data: make([]byte, entryBytes)})
		r.log.takePending()
	}
}

func TestALogIsOlderWhileItsDamageMayHideALatestState(t *testing.T) {
	sound := newRig(t)
	sound.writeThreeGroups(3)
	at := sound.positions[4]
	state := int64(at.Offset + at.Size)
	for name, offsets := range map[string][]int64{"a State": {state + 20, state + 21}, "two records": {state - 1, state}} {
		r := sound.copy()
		for _, offset := range offsets {
			r.flipBit(at.Segment, offset, 0)
		}
		for _, want := range []Trust{Older, Current} { // The first start writes all the States again.
			r.openByGroup(nil)
			require.Equal(t, want, r.log.Trust(), name)
			require.NoError(t, r.log.Close())
		}
	}
}

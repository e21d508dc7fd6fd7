package wal

import (
	"bytes"
	"fmt"
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func newOnlyCopy(t *testing.T) *rig {
	r := newRig(t)
	r.log.options.OnlyCopy = func() bool { return true }
	return r
}

// rebooted is copy without the mirror.
func (r *rig) rebooted() *rig {
	next := r.copy()
	next.memory = vfs.NewMem()
	return next
}

func TestTheOnlyCopyOfALogNeverDropsItsLastBatchForOneBadBit(t *testing.T) {
	sound := newOnlyCopy(t)
	sound.writeThreeGroups(2)
	s := sound.log.current()
	for offset := int64(sound.positions[3].Offset) - batchHeaderBytes; offset < s.end; offset++ {
		for _, r := range []*rig{sound.copy(), sound.rebooted()} {
			r.flipBit(s.number, offset, int(offset%8))
			if err := r.open(1, false); err != nil {
				require.ErrorIs(t, err, ErrDamaged)
				continue
			}
			require.Equal(t, sound.positions, r.positions, "byte %d", offset)
			require.NoError(t, r.log.Close())
			require.NoError(t, r.open(1, false), "the second start, byte %d", offset)
		}
	}
}

func TestTheOnlyCopyOfALogNoticesAnyDamageToItsEndAfterAReboot(t *testing.T) {
	sound := newOnlyCopy(t)
	sound.write(1)
	at := sound.log.Append(7, Entry{Index: 3, Term: 3, Data: bytes.Repeat([]byte{'C'}, 20_000)})
	sound.drain()
	first, end := int64(at.Offset)-batchHeaderBytes, sound.log.current().end
	for sector := first; sector < end; sector += sectorBytes {
		for _, last := range []int64{sector, end - sectorBytes} {
			r := sound.rebooted()
			for offset := sector; offset <= last; offset += sectorBytes {
				r.patch(at.Segment, offset, func(b []byte) { clear(b) })
			}
			if err := r.open(1, false); sector == first {
				require.NoError(t, err, "nothing of the batch is left, as in an older copy of the file")
				require.Equal(t, Older, r.log.Trust())
			} else {
				require.ErrorIs(t, err, ErrDamaged, "bytes %d to %d", sector, last)
			}
		}
	}
}

func TestTheOnlyCopyOfALogDropsATornWriteThatIsOneBitFromSound(t *testing.T) {
	sound := newOnlyCopy(t)
	sound.write(1)
	var torn *rig
	sound.before = func(op errorfs.Op) error {
		if torn == nil && op.Kind == errorfs.OpFileSyncData {
			torn = sound.on(sound.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: sound.random}))
		}
		return nil
	}
	sound.write(1)
	at := sound.positions[2]
	torn.memory = vfs.NewMem()
	torn.flipBit(at.Segment, int64(at.Offset+at.Size-1), 0)
	require.NoError(t, torn.open(1, false))
	require.Equal(t, Unknown, torn.log.Trust())
	require.EqualValues(t, 2, torn.last())
}

func TestAReceiptCoversWhatWasReportedAndNoMoreAtAnyPowerCut(t *testing.T) {
	r := newOnlyCopy(t)
	r.write(1)
	check := func(errorfs.Op) error {
		disk := r.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: r.random.IntN(101), RNG: r.random})
		synced, err := readReceipt(disk, "log")
		require.NoError(t, err)
		require.GreaterOrEqual(t, synced.sequence, r.log.Durable())
		crashed := r.on(disk)
		log, err := Open(crashed, Options{Dir: "log", Owner: 1, Log: slog.New(slog.DiscardHandler)}, crashed)
		require.NoError(t, err)
		require.Equal(t, Unknown, log.Trust())
		return nil
	}
	r.before = check
	r.write(30)
}

func TestADamagedReceiptDoesNotStopASoundLog(t *testing.T) {
	sound := newOnlyCopy(t)
	sound.write(2)
	for _, content := range [][]byte{nil, slices.Repeat([]byte{0xff}, markBytes)} {
		r := sound.copy()
		file, err := r.disk.Create("log/"+receiptName, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(content)
		require.NoError(t, err)
		require.NoError(t, r.open(1, false))
		require.Equal(t, Current, r.log.Trust())
	}
}

// openOnlyCopy opens the log as a lone node does, and writes nothing.
func (r *rig) openOnlyCopy() error {
	log, err := Open(r, Options{Dir: "log", MirrorDir: "mirror", Owner: 1, OnlyCopy: func() bool { return true }, DropLastWrite: r.drop, Log: slog.New(slog.DiscardHandler)}, r)
	if err != nil {
		return err
	}
	r.log = log
	return nil
}

func TestTheOnlyCopyDropsAnEarlierReleasesBadLastBatchOnlyAtAnOperatorsWord(t *testing.T) {
	// After a downgrade, the receipt is that of an earlier segment.
	downgraded := newOnlyCopy(t)
	downgraded.write(1)
	downgraded = downgraded.copy()
	require.NoError(t, downgraded.open(1, false))
	for _, earlier := range []*rig{newRig(t), downgraded} {
		earlier.write(1)
		require.NoError(t, earlier.rebooted().openOnlyCopy())
		confirmed, killed := earlier.last(), earlier.copy()
		earlier.write(1)
		at := earlier.positions[confirmed]
		earlier.flipBit(at.Segment, int64(at.Offset+at.Size-1), 0)

		killed.disk = earlier.copy().disk
		require.NoError(t, killed.openOnlyCopy(), "the mirror shows that it was torn")

		r, start := earlier.rebooted(), at.Offset-batchHeaderBytes
		want := make([]byte, at.Offset+at.Size-start)
		require.NoError(t, readAt(r.disk, "log/"+fmt.Sprintf(segmentPattern, at.Segment), want, int64(start)))
		name := fmt.Sprintf("%d-%d", at.Segment, start)
		r.before = func(op errorfs.Op) error {
			require.False(t, op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpMkdirAll, "a refusal changed %s", op.Path)
			return nil
		}
		for _, r.drop = range []string{"", "9-512"} {
			err := r.openOnlyCopy()
			require.ErrorContains(t, err, "--drop-last-write "+name+".")
			require.NotErrorIs(t, err, ErrDamaged)
		}
		r.before, r.drop = nil, name
		r.Reset(7)
		require.NoError(t, r.openOnlyCopy())
		require.Equal(t, confirmed, r.last())
		require.Equal(t, Unknown, r.log.Trust())
		var said bytes.Buffer
		r.log.options.Log = slog.New(slog.NewTextHandler(&said, nil))
		require.NoError(t, r.log.Start())

		aside, kept := "log/dropped-"+name, make([]byte, len(want))
		require.NoError(t, readAt(r.disk.CrashClone(vfs.CrashCloneCfg{}), aside, kept, 0))
		require.Equal(t, want, kept)
		require.Regexp(t, "level=ERROR.*kept_in="+aside, said.String())
		require.NoError(t, r.rebooted().openOnlyCopy(), "the second start")
	}
}

func TestTheFirstBatchOfANewOnlyCopyMayBeTorn(t *testing.T) {
	r := newOnlyCopy(t)
	var torn *rig
	r.before = func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && op.Path != "log/"+receiptName {
			torn = r.on(r.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: r.random}))
		}
		return nil
	}
	r.write(1)
	at := r.positions[0]
	torn.memory = vfs.NewMem()
	torn.flipBit(at.Segment, int64(at.Offset+at.Size-1), 0)
	require.NoError(t, torn.openOnlyCopy())
	require.Zero(t, torn.last())
}

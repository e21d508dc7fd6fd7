package store

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// savers are jobs that each have one state of 1 KB in a rig's shard.
type savers struct {
	*rig
	random *rand.ChaCha8
	states []uint64
}

func newSavers(t *testing.T, jobs int) *savers {
	s := &savers{memoryRig(t, 256<<20), rand.NewChaCha8([32]byte{}), make([]uint64, jobs)}
	s.shard.LetFreedRecordsStay()
	return s
}

func (s *savers) save(job int) {
	if s.states[job] != 0 {
		s.shard.FreeBulk(1, s.states[job])
	}
	state := make([]byte, 1000)
	_, _ = s.random.Read(state)
	s.states[job] = s.shard.AppendBulk(1, state)
}

// saveAll returns after one checkpoint.
func (s *savers) saveAll(from, end int) {
	for job := from; job < end; job++ {
		s.save(job)
	}
	s.checkpoint()
}

// A few jobs end early, so each checkpoint frees some records of every earlier one.
func TestStatesThatKeepBeingReplacedAreNeverCopied(t *testing.T) {
	const jobs, steps, rounds = 16_000, 8, 4
	s := newSavers(t, jobs)
	for step := range rounds * steps {
		for range 10 {
			s.save(int(s.random.Uint64() % jobs))
		}
		s.saveAll(step%steps*jobs/steps, (step%steps+1)*jobs/steps)
		s.pass(onceIdle / steps)
	}
	total := s.engine.disk.db.Metrics().Total()
	require.Less(t, total.TableBytesCompacted, total.TableBytesIngested/100)
	require.Less(t, s.tableBytes(), uint64(jobs*1000*3/2))
	require.Less(t, s.storedKeys(kindBulk), jobs*3/2)
}

func TestFreedRecordsLeaveTheDiskInTheEnd(t *testing.T) {
	const jobs, replaced = 4000, 1000
	for name, then := range map[string]func(*savers){
		"once the space is idle": func(s *savers) { s.pass(onceIdle + upkeepTicks) },
		"after a restart":        func(s *savers) { s.reopen(); s.pass(upkeepTicks) },
		"on a full disk": func(s *savers) {
			s.engine.NoteDiskUsage(vfs.DiskUsage{AvailBytes: 300 << 20, TotalBytes: 4 << 30})
			s.pass(upkeepTicks)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSavers(t, jobs)
			s.saveAll(0, jobs)
			s.saveAll(0, replaced)
			s.pass(2 * reclaimEvery)
			require.Equal(t, jobs+replaced, s.storedKeys(kindBulk))
			then(s)
			require.Equal(t, jobs, s.storedKeys(kindBulk))
			require.Zero(t, s.storedKeys(kindMask))
		})
	}
}

func TestAFewOldStatesDoNotKeepTheirBatchesInABusySpace(t *testing.T) {
	const jobs, stopped = 1000, 10
	s := newSavers(t, jobs)
	s.saveAll(0, jobs)
	for range 8 {
		s.saveAll(stopped, jobs)
		s.pass(reclaimEvery + upkeepTicks)
	}
	require.Equal(t, jobs, s.storedKeys(kindBulk))
}

func TestASnapshotHasNeitherFreedRecordsNorTheirList(t *testing.T) {
	const jobs = 100
	s := newSavers(t, jobs)
	s.saveAll(0, jobs)
	s.saveAll(0, jobs/4)
	bulk, lists := s.storedKeys(kindBulk), s.storedKeys(kindMask)
	s.copyTo(2)
	require.Equal(t, []int{jobs + jobs/4, 1}, []int{bulk, lists})
	require.Equal(t, []int{bulk + jobs, lists}, []int{s.storedKeys(kindBulk), s.storedKeys(kindMask)})
}

func TestNoFreedRecordStaysUnlessThatIsAllowed(t *testing.T) {
	s := newSavers(t, 100)
	s.reopen()
	s.saveAll(0, 100)
	s.saveAll(0, 25)
	require.Equal(t, 100, s.storedKeys(kindBulk))
	require.Zero(t, s.storedKeys(kindMask))
}

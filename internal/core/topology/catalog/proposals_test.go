package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestAPlanFromBeforeADrainGivesTheNodeNothing(t *testing.T) {
	members := []Member{{ID: 1, Addr: "a:1"}, {ID: 2, Addr: "b:1"}, {ID: 3, Addr: "c:1"}, {ID: 4, Addr: "d:1"}}
	before := New(1, members, [][]uint64{{1, 2}, {1, 3}})
	after, _ := before.Apply([]Change{{Kind: Drain, Member: &Member{ID: 3}}})
	gives := &Change{Kind: Retarget, Group: 0, Voters: []uint64{1, 3}}
	keeps := &Change{Kind: Retarget, Group: 1, Voters: []uint64{4, 3}}
	assert.False(t, before.Outdates(gives))
	assert.True(t, after.Outdates(gives))
	assert.False(t, after.Outdates(keeps))
}

func TestARepeatedRequestChangesNothingAndEndsAsTheFirstDid(t *testing.T) {
	state := New(1, []Member{{ID: 1}}, [][]uint64{{1}, {1}})
	apply := func(c Change) Result {
		next, results := state.Apply([]Change{c})
		state = next
		return results[0]
	}
	create := Change{Kind: CreateSpace, Space: &Space{Name: "x"}, Request: 10}
	clash := Change{Kind: CreateSpace, Space: &Space{Name: "x", Keys: map[string]int{"job": 1}}, Request: 20}
	made, refused := apply(create), apply(clash)
	assert.Equal(t, made, apply(create))
	assert.Equal(t, refused, apply(clash))

	apply(Change{Kind: DropSpace, Space: &made.Space})
	assert.Nil(t, apply(create).Err)
	assert.NotNil(t, apply(clash).Err)
	assert.Len(t, state.Spaces, 1)
	create.Request = 30
	assert.NotZero(t, apply(create).Space.ID)
}

func TestAChangeIsRefusedIfWhatItWasGivenHasChanged(t *testing.T) {
	revoke := func(name, by string) Change {
		return Change{Kind: PutSetting, Setting: &Setting{Key: name, Value: "revoked"}, Given: []Setting{{Key: name}, {Key: by}}}
	}
	s, results := apply(t, three(), revoke("ada", "bo"), revoke("bo", "ada"))
	assert.Nil(t, results[0].Err)
	assert.NotNil(t, results[1].Err)
	assert.Equal(t, []Setting{{Key: "ada", Value: "revoked"}}, s.Settings)
}

func TestADropThatHasBegunOutlivesAnEmpty(t *testing.T) {
	s, results := apply(t, three(), Change{Kind: CreateSpace, Space: &Space{Name: "screen"}})
	s, _ = apply(t, s, Change{Kind: PutSetting, Setting: &Setting{Key: dropKey(results[0].Space.ID), Value: admin.DropSpace}})
	empty := Change{Kind: EmptySpace, Space: &Space{ID: results[0].Space.ID}, LeastID: 100}
	s, results = apply(t, s, append([]Change{empty}, s.LineageChanges(&empty)...)...)
	note, _ := s.Setting(dropKey(results[0].Space.ID))
	assert.Equal(t, admin.DropSpace, note)
}

func TestTheClockRaisesSpaceIDsOnlyFromVersion3AndNeverLowersThem(t *testing.T) {
	s := three()
	empty := func(year int) uint64 {
		now := time.Date(year, time.June, 1, 0, 0, 0, 0, time.UTC)
		s, _ = apply(t, s, s.Dated(Change{Kind: EmptySpace, Space: &s.Spaces[0]}, now))
		return s.Spaces[0].ID
	}
	s.ClusterVersion = wire.Version2
	assert.EqualValues(t, 2, empty(2030))
	s.ClusterVersion = wire.Version3
	assert.EqualValues(t, 3, empty(1970))
	dated := empty(2030)
	assert.Equal(t, dated+1, empty(2027))
	assert.Less(t, empty(9999), uint64(1<<53), "JSON's numbers are exact")
}

func TestACatalogThatWasCutOffGivesOutLowerSpaceIDsThanItsSuccessor(t *testing.T) {
	now := time.Date(2030, time.June, 1, 0, 0, 0, 0, time.UTC)
	create := Change{Kind: CreateSpace, Space: &Space{Name: "x"}}
	old := three()
	old.ClusterVersion = wire.Version3
	for range 2 {
		now = now.Add(time.Hour)
		successor := old.Rebuilt(old.NextGeneration(now, 0), []uint64{1}, []uint64{1}, wire.Version3)
		_, lost := apply(t, old, old.Dated(create, now.AddDate(0, 1, 0)))
		_, kept := apply(t, successor, successor.Dated(create, now))
		assert.Greater(t, kept[0].Space.ID, lost[0].Space.ID)
		old = successor
	}
}

func TestTheSpaceIDsOfARestoredCatalogRiseWithTheClock(t *testing.T) {
	taken := time.Date(2030, time.June, 1, 0, 0, 0, 0, time.UTC)
	create := Change{Kind: CreateSpace, Space: &Space{Name: "x"}}
	old := three()
	old = old.Rebuilt(old.NextGeneration(taken, 0), []uint64{1}, []uint64{1}, wire.Version3)
	old, _ = apply(t, old, old.Dated(create, taken))
	restored := three()
	restored.ClusterVersion = wire.Version3
	restored.ResumeSpaceIDs(old.LastSpace, taken)
	idAfter := func(s *State, wait time.Duration) uint64 {
		s, _ = apply(t, s, s.Dated(Change{Kind: EmptySpace, Space: &s.Spaces[0]}, taken.Add(wait)))
		return s.LastSpace
	}
	assert.Greater(t, idAfter(restored, time.Minute), idAfter(restored, time.Second))
	successor := restored.Rebuilt(restored.NextGeneration(taken.Add(time.Minute), 0), []uint64{1}, []uint64{1}, wire.Version3)
	assert.Greater(t, idAfter(successor, time.Minute), idAfter(restored, time.Hour))
}

package catalog

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func three() *State {
	members := []Member{{ID: 3, Addr: "c:1"}, {ID: 1, Addr: "a:1"}, {ID: 2, Addr: "b:1"}}
	return New(7, members, [][]uint64{{1, 2, 3}, {2, 3, 1}})
}

// apply also checks that the old version is left as it was.
func apply(t *testing.T, s *State, changes ...Change) (*State, []Result) {
	t.Helper()
	before := wire.Append(nil, s)
	next, results := s.Apply(changes)
	require.Equal(t, before, wire.Append(nil, s))
	return next, results
}

func settle(group, epoch uint32) Change {
	return Change{Kind: Settle, Group: group, Epoch: epoch, Settled: &Configuration{Index: 20}}
}

func TestNewIdentityTakesOverAnAddress(t *testing.T) {
	s, _ := apply(t, three(), Change{Kind: Join, Member: &Member{ID: 9, Addr: "b:1"}})
	assert.Equal(t, []uint64{1, 9, 3}, s.Groups[0].Voters)
	assert.Equal(t, []uint64{2}, s.Groups[0].Leaving)
	assert.EqualValues(t, 9, s.MemberAt("b:1").ID)

	s, _ = apply(t, s, settle(0, 1), settle(1, 0))
	assert.NotNil(t, s.Member(2), "an old epoch settles nothing")
	s, _ = apply(t, s, settle(1, 1))
	assert.Nil(t, s.Member(2))

	s, _ = apply(t, s, Change{Kind: Join, Member: &Member{ID: 2, Addr: "b:1"}})
	assert.EqualValues(t, 9, s.MemberAt("b:1").ID, "a late join of the old identity")
}

func TestASharedAddressNamesNoMember(t *testing.T) {
	s, _ := apply(t, three(),
		Change{Kind: Join, Member: &Member{ID: 4, Addr: "d:1"}},
		Change{Kind: Relocate, Member: &Member{ID: 2, Addr: "c:1"}},
	)
	after, results := apply(t, s,
		Change{Kind: Remove, Member: &Member{Addr: "c:1"}},
		Change{Kind: Drain, Member: &Member{Addr: "c:1"}},
		Change{Kind: Remove, Member: &Member{ID: 5}},
	)
	for _, result := range results {
		assert.Equal(t, errcode.Invalid, result.Err.Code)
	}
	assert.Equal(t, s.Members, after.Members)

	s, results = apply(t, s, Change{Kind: Remove, Member: &Member{ID: 3}}, Change{Kind: Remove, Member: &Member{ID: 3}})
	assert.Equal(t, []Result{{}, {}}, results)
	assert.Equal(t, []MemberState{Active, Removed}, []MemberState{s.Member(2).State, s.Member(3).State})
}

func TestMoveThatIsTurnedBackKeepsBothNodes(t *testing.T) {
	s, _ := apply(t, three(),
		Change{Kind: Join, Member: &Member{ID: 4, Addr: "d:1"}},
		Change{Kind: Retarget, Voters: []uint64{1, 2, 4}},
		Change{Kind: Retarget, Voters: []uint64{4, 2, 3}},           // planned from an old epoch
		Change{Kind: Retarget, Epoch: 1, Voters: []uint64{1, 2, 5}}, // no such member
		Change{Kind: Retarget, Epoch: 1, Voters: []uint64{1, 2, 3}},
	)
	assert.Equal(t, []uint64{1, 2, 3, 4}, s.Groups[0].Holders())
	assert.EqualValues(t, 2, s.Groups[0].Epoch)
}

func TestSpacesAndSettingsAreBounded(t *testing.T) {
	var spaces, settings []Change
	for i := range limits.Spaces {
		spaces = append(spaces, Change{Kind: CreateSpace, Space: &Space{Name: fmt.Sprint("s", i)}})
	}
	for i := range limits.CatalogBytes / 60000 {
		settings = append(settings, Change{Kind: PutSetting, Setting: &Setting{Key: fmt.Sprint(i), Value: strings.Repeat("x", 60000)}})
	}
	s, results := apply(t, three(), spaces...)
	assert.Len(t, s.Spaces, limits.Spaces)
	assert.Equal(t, errcode.TooLarge, results[len(results)-1].Err.Code)
	s, results = apply(t, s, settings...)
	assert.Equal(t, errcode.TooLarge, results[len(results)-1].Err.Code)
	_, results = apply(t, s, Change{Kind: PutSetting, Setting: &Setting{Key: "0", Value: "smaller"}})
	assert.Nil(t, results[0].Err)
}

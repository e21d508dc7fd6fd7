package backup_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// sampleV5 names a space with what cluster version 5 stores.
type sampleV5 string

var aspectsV5 = []aspect{
	{"a moved member", writeMovedMember, checkMovedMember},
	{"a bag that was claimed from", writeClaimedBag, checkClaimedBag},
	{"converted sums", writeConvertedSums, checkConvertedSums},
	{"a ranking in pages", writePagedRanking, checkPagedRanking},
}

func writeSampleV5(t *testing.T, client *shardline.Client, space string) sampleV5 {
	for _, suffix := range []string{"", movedTo} {
		_, err := client.CreateSpace(bounded(t), space+suffix, nil)
		require.NoError(t, err)
	}
	openSpace(t, client, space).write(t, aspectsV5)
	return sampleV5(space)
}

func writeMovedMember(t *testing.T, in sampleSpace) {
	require.NoError(t, in.OutGroup(bounded(t), shardline.Group{Members: []shardline.Tuple{{"member", 0}}, Then: shardline.Tuple{"last", 7}}))
	_, err := in.Move(bounded(t), intsNamed("member"), shardline.ToSpace(in.name+movedTo))
	require.NoError(t, err)
}

func checkMovedMember(t *testing.T, in sampleSpace) {
	require.Empty(t, in.ints(t, "last"))
	finishMember(t, openSpace(t, in.Client, in.name+movedTo), 0)
	_, err := in.Rd(bounded(t), shardline.Pattern{"last", 7})
	require.NoError(t, err)
}

func writeClaimedBag(t *testing.T, in sampleSpace) {
	outJobs(t, in.Client, "released", 1)
	claim, err := in.Claim(bounded(t), intsNamed("released"))
	require.NoError(t, err)
	require.NoError(t, claim.Release(bounded(t)))
}

func checkClaimedBag(t *testing.T, in sampleSpace) {
	_, err := in.SetBag(bounded(t), intsNamed("released"), shardline.BagSettings{Keep: 3, Field: 1})
	require.ErrorIs(t, err, shardline.ErrInvalid)
}

func writeConvertedSums(t *testing.T, in sampleSpace) {
	applyRule(t, in, wire.Add, "sum", "a", 1)
	applyRule(t, in, wire.Add, "sum", "b", 0.5)
}

func checkConvertedSums(t *testing.T, in sampleSpace) {
	applyRule(t, in, wire.Add, "sum", "c", 2)
	sums := []shardline.Tuple{{"sum", "a", 1.0}, {"sum", "b", 0.5}, {"sum", "c", 2.0}}
	require.ElementsMatch(t, sums, scan(t, in.Client, "sum", shardline.String, shardline.Float))
}

const pagedCap = 10_000

func writePagedRanking(t *testing.T, in sampleSpace) {
	in.setBag(t, "ranked", shardline.BagSettings{Keep: pagedCap, Field: 1})
	outJobs(t, in.Client, "ranked", pagedCap)
}

func checkPagedRanking(t *testing.T, in sampleSpace) {
	outJobs(t, in.Client, "ranked", pagedCap)
	var best []int
	for n := pagedCap / 2; n < pagedCap; n++ {
		best = append(best, n, n)
	}
	require.Equal(t, best, in.ints(t, "ranked"))
}

package test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

// The workers of 0.2 tell from Removed that a bag has had jobs.
func TestMovedJobsCountAmongTheRemovedOfTheirBag(t *testing.T) {
	t.Parallel()
	// A shard lists only its largest bags, so those of other tests would push this one out.
	s := newSpaceAt(t, clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 8}).Addrs(), nil)
	other := newSpaceAt(t, s.addrs, nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(3)))
	_, err := s.Cancel(s.ctx, sl.Pattern(job(0)))
	require.NoError(t, err)
	_, err = s.Move(s.ctx, anyJob, sl.ToSpace(other.name))
	require.NoError(t, err)

	spaces, err := s.Spaces(s.ctx)
	require.NoError(t, err)
	id := spaces[slices.IndexFunc(spaces, func(space sl.SpaceInfo) bool { return space.Name == s.name })].ID
	listed, err := s.Bags(s.ctx)
	require.NoError(t, err)
	var removed, moved uint64
	for _, bag := range listed.Bags {
		if bag.Space == id {
			removed, moved = removed+bag.Removed, moved+bag.Moved
		}
	}
	require.Equal(t, uint64(3), removed)
	require.Equal(t, uint64(2), moved)
}

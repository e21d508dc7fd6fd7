package cluster_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/admin"
)

func TestAUsedCloneAtTheSameAddressGivesTheOriginalNeitherItsLogNorItsCatalog(t *testing.T) {
	r, nodes := placed(t, 3)
	r.Run(time.Second)
	cloned := r.copies(true, nodes...)
	r.count(0)
	r.count(0)
	r.Run(time.Second)
	originals := r.copies(true, nodes...)
	bootFrom := func(disks ...*testNode) {
		for _, n := range nodes {
			n.PowerOff()
		}
		r.Run(2 * time.Second)
		for i, n := range nodes {
			n.Disk.Restore(disks[i].Disk.Backup())
			n.Start()
		}
	}

	bootFrom(cloned...)
	r.whole(10 * time.Second)
	for range 5 {
		r.count(0)
	}
	rehearsed := admin.Space{Name: "rehearsed"}
	require.NoError(t, r.admin(nodes[0], admin.CreateSpace, rehearsed, nil))
	r.Run(2 * time.Second)
	used := r.copies(true, nodes[2])[0]

	bootFrom(originals[0], originals[1], used)
	r.leaderless(nodes...)
	assert.Contains(t, strings.Join(r.status(nodes[0]).Advice, "\n"), nodes[2].Addr()+" have confirmed different writes")
	for _, n := range nodes[:2] {
		require.ErrorContains(t, r.admin(n, admin.VouchNode, nil, nil), "stop that one first")
	}

	nodes[2].PowerOff()
	nodes[2].Disk.Restore(originals[2].Disk.Backup())
	nodes[2].Start()
	r.whole(20 * time.Second)
	assert.EqualValues(t, 4, r.count(0))
	var spaces []admin.Space
	require.NoError(t, r.admin(nodes[0], admin.ListSpaces, nil, &spaces))
	assert.Len(t, spaces, 1)
}

package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"
)

func TestDamageInTwoLastBatchesCountsForEachGroupAfterAPowerCut(t *testing.T) {
	const groups = 4
	mark := func(group int) string { return fmt.Sprint("of group ", group) }
	for records := 1; records <= 2; records++ {
		w := newWorld(t, 1, 3, 3, groups, repairing())
		leader := w.nodes[0]
		for group := range uint32(groups) {
			w.makeLeader(group, leader)
			w.write(group, 1, 10)
		}
		w.nodes[2].kill()
		w.run(time.Second)
		for group := range groups {
			m := leader.machines[uint32(group)]
			m.proposed = append(m.proposed, xxhash.Sum64String(mark(group)))
			require.True(t, m.group.Propose([]byte(mark(group))))
		}
		leader.flush()
		w.until("the commits", time.Second, func() bool { return leader.machines[groups-1].count == 2 })
		for i, n := range w.nodes[:2] {
			n.cutPower()
			n.flipInLog(mark(2*i), records)
		}
		for _, n := range w.nodes {
			n.start()
			require.Empty(t, n.host.Damaged(), "the batch was not the last")
		}
		w.until("the repair", 10*time.Second, w.settled)
		for group := range uint32(groups) {
			require.Equal(t, 2, w.leader(group).machines[group].count, "group %d, with %d bad records", group, records)
		}
	}
}

//go:build linux

package scenarios

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
)

func TestScanSeesWhatStaysOnceThroughFailovers(t *testing.T) {
	const stay, page = 600, 25
	for name, test := range map[string]struct {
		pattern shardline.Pattern
		tuple   func(id int64) shardline.Tuple
		idField int
	}{
		"directed": {anyJob, func(id int64) shardline.Tuple { return shardline.Tuple{"job", id} }, 1},
		"open":     {open("x"), func(id int64) shardline.Tuple { return shardline.Tuple{id, "x"} }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 3)
			// Even IDs stay, and odd ones come and go between the pages.
			var tuples []shardline.Tuple
			for id := range int64(2 * stay) {
				tuples = append(tuples, test.tuple(id))
			}
			require.NoError(t, c.client.OutMany(c.inTime(), tuples))
			seen := map[int64]int{}
			var cursor []byte
			for pages := 0; pages == 0 || len(cursor) > 0; pages++ {
				found, next, err := c.client.ScanPage(c.inTime(), test.pattern, cursor, page)
				require.NoError(t, err)
				for _, t := range found {
					seen[t.Int(test.idField)]++
				}
				for i := range 5 {
					passing := test.tuple(int64((5*pages+i)*37%stay*2 + 1))
					c.served(c.take(c.client, shardline.Pattern(passing)))
					c.out(passing...)
				}
				cursor = next
				switch pages {
				case 5, 10, 15:
					c.Members[pages/5-1].Kill()
				case 8, 13, 18:
					c.Mend()
				case 25:
					c.CutPower(c.Members...)
					c.Mend()
				}
			}
			for id := range int64(stay) {
				require.Equal(t, 1, seen[2*id], "times that tuple %d was seen", 2*id)
			}
		})
	}
}

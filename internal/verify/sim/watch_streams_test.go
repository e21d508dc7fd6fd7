package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// While some shards stream, each request of a watch is answered at once. The others must still be reached.
func TestAWatchReachesANewLeaderWhileOtherShardsStream(t *testing.T) {
	onSeveralSeeds(t, "kill", func(t *testing.T, seed uint64) {
		playAtADistanceWith(t, seed, 16, 256<<20, func(w *wideScript) {
			const late = 100
			space, seen := w.keyedSpace(0), map[string]bool{}
			w.Spawn(func(task *world.Task) {
				reader, request := w.newClientAt(w.operator.only), wire.Request{Op: wire.OpWatch, Space: space, Pattern: keyedJob}
				for {
					reply := reader.mustInsist(task, request)
					request.Cursor = reply.Cursor
					for _, job := range decodeAll(reply.Tuples) {
						seen[fmt.Sprint(job)] = true
					}
					task.Sleep(20*time.Millisecond, 20*time.Millisecond)
				}
			})
			for key := range 6 {
				w.Spawn(func(task *world.Task) {
					for writer := w.newClientAt(w.operator.only); ; task.Sleep(5*time.Millisecond, 10*time.Millisecond) {
						writer.mustInsist(task, wire.Request{Op: wire.OpOut, Space: space, Tuples: encode("job", -1-key)})
					}
				})
			}
			w.task.Sleep(time.Second, time.Second)
			w.servers[0].Kill()
			jobs := someJobs(0, late)
			w.operator.mustInsist(w.task, wire.Request{Op: wire.OpOut, Space: space, Tuples: jobs})
			missing := func() int {
				return len(slices.DeleteFunc(decodeAll(jobs), func(job []any) bool { return seen[fmt.Sprint(job)] }))
			}
			w.require(w.task.Await(3*time.Second, func() bool { return missing() == 0 }), "the watch does not get on", func() string { return fmt.Sprint(missing(), " are missing") })
		})
	})
}

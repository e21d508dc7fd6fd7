package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// Members finish while most disks of a shard are lost or go back in time.
func TestLastJobsWaitForJustTheirMembersAfterARecovery(t *testing.T) {
	const groups, members = 8, 40
	member := func(group int, number any) []byte { return encode(fmt.Sprint("member", group), number) }
	last := func(group int) []byte { return encode(fmt.Sprint("last", group)) }
	for seed := range *recoveries {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			_, err := perform(seed, nil, func(s *simulation, task *world.Task) {
				s.shape = recoveryShape(seed)
				s.startServers()
				s.mend(task)
				s.space, s.pace = 1, 20*time.Millisecond
				f, workers := &fanIn{simulation: s, c: s.newClient()}, groups
				for group := range groups {
					var jobs []byte
					for number := range members {
						jobs = append(jobs, member(group, number)...)
					}
					f.must(task, wire.Request{Op: wire.OpOut, Tuples: wire.Schedule{}.AppendGroup(nil, last(group), jobs)})
					s.Spawn(func(task *world.Task) {
						c := s.newClient()
						for range members - 1 {
							c.do(task, wire.Request{Op: wire.OpInp, Space: s.space, Pattern: member(group, tuple.Int), Name: s.newName()})
							task.Sleep(100*time.Millisecond, 300*time.Millisecond)
						}
						workers--
					})
				}
				s.loseMostDisks(task, f.c)
				task.Await(forever, func() bool { return workers == 0 })
				for group := range groups {
					pattern := member(group, tuple.Int)
					for range f.must(task, wire.Request{Op: wire.OpCount, Pattern: pattern}).Count {
						claim, _ := f.claim(task, pattern)
						task.Sleep(s.pace, s.pace)
						f.expect(task, wire.OpRdp, last(group), 0, "a group's last job came early")
						f.must(task, wire.Request{Op: wire.OpFinish, Claim: claim})
					}
					f.must(task, wire.Request{Op: wire.OpWait, Pattern: pattern})
					f.expect(task, wire.OpCount, last(group), 1, "a group's last job was lost")
				}
			})
			require.NoError(t, err)
		})
	}
}

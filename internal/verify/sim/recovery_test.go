package sim

import (
	"context"
	"flag"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/operator"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

var (
	recoveries    = flag.Uint64("recoveries", 6, "how many seeds of each recovery to run")
	recoveryStory = flag.Bool("recovery-story", false, "print the story of each recovery")
)

// After a power cut that one machine does not survive, no disk can be vouched for. But every confirmed
// write is on one of the others, so a recovery from the best logs must pass the usual audits.
func TestARecoveryFromTheBestLogsLosesNothing(t *testing.T) {
	fault := mishap{"recovery", func(s *simulation, t *world.Task, _ *server) {
		holders := s.holders(0)
		absent, behind := holders[:1], holders[1]
		heal := s.Net.Isolate(behind.Machine)
		t.Sleep(0, 2*time.Second)
		s.cutPowerAndLose(absent)
		heal()
		s.recoverWithout(t, absent)
	}}
	for seed := range *recoveries {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			require.Positive(t, strikeDisksTwice(t, seed, recoveryShape(seed), fault).Counts["shards listed"])
		})
	}
}

// Most disks of a shard are lost or go back in time, while jobs are being finished.
func TestARecoveryLosesOnlyWhatItLists(t *testing.T) {
	for seed := range *recoveries {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var story io.Writer
			if *recoveryStory {
				story = t.Output()
			}
			_, err := perform(seed, story, func(s *simulation, task *world.Task) {
				s.shape = recoveryShape(seed)
				s.startServers()
				s.mend(task)
				s.space, s.pace = 1, 20*time.Millisecond
				c := s.newClient()
				s.loseMostDisks(task, c)

				s.startCampaign()
				s.strike(task, 2*time.Second, passingFaults)
				s.mend(task)
				s.stopped = true
				s.finishCampaign(task, c)
				s.auditCampaign(task, c)
			})
			require.NoError(t, err)
		})
	}
}

func recoveryShape(seed uint64) shape {
	replicas := []int{3, 3, 5}[seed%3]
	return shape{nodes: replicas + int(seed%4), gateways: int(seed % 2), replicas: replicas, shards: 8, logBytes: 64 << 10, rebuildAfter: time.Minute}
}

func (s *simulation) holders(shard uint32) []*server {
	return slices.DeleteFunc(s.shuffledServers(), func(v *server) bool {
		_, holds := v.node.Cluster().Replica(shard)
		return !holds
	})
}

func (s *simulation) shardOf(encoded []byte) uint32 {
	placement := tuple.Placement{Space: s.space, Shards: uint32(s.shape.shards)}
	shards, _ := placement.Candidates(tuple.MustParsePattern(encoded))
	return shards[0]
}

// cutPowerAndLose restarts every machine but the absent ones.
func (s *simulation) cutPowerAndLose(absent []*server) {
	for _, v := range s.servers {
		v.PowerOff()
	}
	for _, v := range absent {
		v.outages++
	}
	for _, v := range s.servers {
		v.start()
	}
}

// mark is a tuple that was confirmed at some time.
type mark struct {
	bag    string
	number int64
	at     time.Duration
	// shards are where it may be stored: its home, and its job's shard if the bag had a part there.
	shards []uint32
}

func (s *simulation) loseMostDisks(t *world.Task, c *client) {
	var marks []mark
	writer := s.newClient()
	s.Spawn(func(t *world.Task) {
		for !writer.dead {
			if m, confirmed := s.writeMark(t, writer); confirmed {
				marks = append(marks, m)
			}
		}
	})
	t.Sleep(time.Second, 2*time.Second)
	everywhereBy := s.Now()
	t.Sleep(time.Second, time.Second)

	// One of them stays away, so that the old disks cannot vouch for each other. Every shard keeps a disk.
	holders := s.holders(0)
	away := 1 + s.Rand.IntN(s.shape.replicas-1)
	absent, older := holders[:away], holders[away:max(away, s.shape.replicas/2+1)]
	for _, v := range older {
		v.backup = v.Disk.Backup()
	}
	var behind []*world.Machine
	for _, v := range holders[away+len(older):] {
		behind = append(behind, v.Machine)
	}
	heal := s.Net.Isolate(behind...)
	t.Sleep(2*time.Second, 4*time.Second)
	writer.die()
	for _, v := range absent {
		v.outages++
		v.Kill()
	}
	for _, v := range older {
		v.PowerOff()
		v.Disk.Restore(v.backup)
		v.start()
	}
	heal()

	listed := s.recoverWithout(t, absent)
	s.mend(t)
	s.require(listed[0], "the shard that lost its disks was not listed", func() string { return fmt.Sprint(listed) })
	found := map[int64]int{}
	for _, fields := range c.scan(t, tuple.String, true, tuple.Int) {
		found[fields[2].(int64)]++
	}
	for _, m := range marks {
		mayBeLost := m.at > everywhereBy && slices.ContainsFunc(m.shards, func(shard uint32) bool { return listed[shard] })
		if found[m.number] > 1 || found[m.number] == 0 && !mayBeLost {
			s.Failf("%+v is there %d times, and the recovery listed %v", m, found[m.number], listed)
		}
	}
}

// writeMark writes one as the result of a job, so that it passes from shard to shard.
func (s *simulation) writeMark(t *world.Task, c *client) (m mark, confirmed bool) {
	s.counts["marks"]++
	m = mark{bag: fmt.Sprint("marks", s.Rand.IntN(32)), number: int64(s.counts["marks"])}
	job := encode(fmt.Sprint("marking", s.Rand.IntN(32)), m.number)
	ask := func(request wire.Request) *wire.Reply {
		request.Space = s.space
		call := c.start(request, forever)
		if !t.Await(200*time.Millisecond, func() bool { return !call.open() }) {
			return &wire.Reply{Code: codeDied}
		}
		return call.reply
	}
	ask(wire.Request{Op: wire.OpOut, Tuples: job})
	claims := ask(wire.Request{Op: wire.OpClaim, Pattern: job, Lease: &wire.Lease{Millis: 1000, Tries: 1000}}).Claims
	result := encode(m.bag, true, m.number)
	confirmed = len(claims) > 0 && ask(wire.Request{Op: wire.OpFinish, Claim: &claims[0], Tuples: result}).Code == ""
	m.at, m.shards = s.Now(), []uint32{s.shardOf(result)}
	if confirmed && s.isWide() && s.spans.parts[s.bagOf(s.space, result)][claims[0].Shard] {
		m.shards = append(m.shards, claims[0].Shard)
	}
	return m, confirmed
}

// recoverWithout has two operators recover the cluster while its nodes restart. They may be interrupted, and one
// of them then finishes the work. The absent machines come back for a while, and are then emptied. It returns the listed shards.
func (s *simulation) recoverWithout(t *world.Task, absent []*server) (listed map[uint32]bool) {
	present := slices.DeleteFunc(s.shuffledServers(), func(v *server) bool { return slices.Contains(absent, v) })
	listed, s.spans.isRecovering = map[uint32]bool{}, true
	t.Sleep(2*time.Second, 3*time.Second)
	s.together(t, present[:min(2, len(present))], func(t *world.Task, v *server) {
		t.Sleep(0, 100*time.Millisecond)
		_, err := s.newRecovery(t, v, present, listed, world.Pick(s.World, 0, 0.1, 0.3)).Run()
		s.Logf("operator: recover: %v", err)
	})
	if _, err := s.newRecovery(t, present[0], present, listed, 0).Run(); err != nil {
		s.Failf("an undisturbed recovery failed: %v", err)
	}
	s.counts["shards listed"] += len(listed)
	for _, v := range absent {
		v.outages, v.harmed = v.outages-1, true
		v.start()
	}
	t.Sleep(time.Second, 5*time.Second)
	for _, v := range absent {
		v.PowerOff()
		v.Disk.Wipe()
		v.start()
	}
	return listed
}

// newRecovery runs the code of `shardline recover`. Each of its orders meets trouble with this chance.
func (s *simulation) newRecovery(t *world.Task, first *server, present []*server, listed map[uint32]bool, trouble float64) operator.Recovery {
	var interrupted error
	return operator.Recovery{
		Addrs: []string{first.Addr()}, AcceptLoss: true, Random: s.Rand.Uint64,
		Now: func() time.Time { return time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC).Add(s.Now()) },
		Announce: func(found operator.Findings) {
			s.Logf("operator: recover finds %+v", found)
			for _, loss := range found.Losses {
				listed[loss.Shard] = true
			}
		},
		Ask: func(addr, command string, request, reply any) error {
			i := slices.IndexFunc(present, func(v *server) bool { return v.Addr() == addr })
			if command != admin.InspectNode && s.Chance(trouble) {
				if s.Chance(0.3) {
					interrupted = context.Canceled
				}
				victim := world.Pick(s.World, present...)
				s.After(s.Between(0, 50*time.Millisecond), func() {
					world.Pick(s.World, victim.Kill, victim.PowerOff)()
					victim.start()
				})
			}
			if interrupted != nil || i < 0 {
				return errNoAnswer
			}
			for { // As the command's connection does, this outlasts a restart.
				if err := present[i].admin(t, command, request, reply); err != errNoAnswer { //nolint:errorlint // Only this very error means silence.
					return err
				}
				t.Sleep(0, 50*time.Millisecond)
			}
		},
		Each: func(count int, do func(int)) {
			for _, i := range s.Rand.Perm(count) {
				do(i)
			}
		},
		Wait: func(d time.Duration) error {
			t.Sleep(d, d)
			return interrupted
		},
	}
}

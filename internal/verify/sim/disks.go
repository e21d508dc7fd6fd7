package sim

import (
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardline/shardline/internal/verify/sim/world"
)

const storeDir = dataDir + "/data/store"

// diskFaults strike one disk, or many at once, in ways that must lose nothing. Those that
// touch Pebble's files do not replay exactly, so they are not among the faults of Run.
var diskFaults = []mishap{
	{"failed calls", func(s *simulation, t *world.Task, v *server) {
		victims := world.Pick(s.World, []*server{v}, s.servers)
		chance := world.Pick(s.World, 0.02, 0.3, 1)
		s.failCalls(t, victims, func(op errorfs.Op) bool {
			if world.IsPebbles(op.Path) || !s.Chance(chance) {
				return false
			}
			s.counts["calls failed"]++
			return true
		})
	}},
	{"failed syncs of every manifest", func(s *simulation, t *world.Task, _ *server) {
		s.failCalls(t, s.servers, func(op errorfs.Op) bool {
			return op.Kind == errorfs.OpFileSync && strings.Contains(op.Path, "MANIFEST")
		})
	}},
	{"all stores but one damaged", func(s *simulation, t *world.Task, _ *server) {
		s.together(t, s.shuffledServers()[:s.shape.replicas-1], func(t *world.Task, v *server) {
			v.outage(t, func() {
				v.Kill()
				v.damageStore()
			})
		})
	}},
	{"a log and a store damaged", func(s *simulation, t *world.Task, _ *server) {
		victims := s.shuffledServers()[:2]
		s.together(t, victims, func(t *world.Task, v *server) {
			v.outage(t, func() {
				v.Kill()
				if v == victims[0] {
					v.damageStore()
					return
				}
				v.harmed = true
				v.Disk.Corrupt(world.Pick(s.World, v.filesLike(dataDir+"/data/log", ".log")...))
			})
		})
	}},
}

// failCalls fails the calls that fails picks for some seconds. A node
// may stop meanwhile, but must start again with its identity.
func (s *simulation) failCalls(t *world.Task, victims []*server, fails func(errorfs.Op) bool) {
	s.together(t, victims, func(t *world.Task, v *server) {
		ended := v.Ended
		v.Ended = func(err error) {
			if !strings.Contains(err.Error(), syscall.EIO.Error()) {
				ended(err)
				return
			}
			s.Logf("%s stopped: %v", v.Addr(), err)
			s.counts["stops for a failed call"]++
			s.After(s.Between(0, time.Second), v.start)
		}
		v.Disk.FailCalls(fails)
		t.Sleep(2*time.Second, 4*time.Second)
		v.Disk.FailCalls(nil)
		t.Sleep(time.Second, time.Second)
		v.Ended = ended
		v.outage(t, world.Pick(s.World, v.Kill, v.powerOff))
	})
}

// damageStore spoils a store so that the next start notices: it takes away a table or the
// manifest, or flips a bit in the manifest's first record.
func (v *server) damageStore() {
	tables, manifests := v.filesLike(storeDir, ".sst"), v.filesLike(storeDir, "MANIFEST")
	v.s.counts["stores damaged"]++
	switch kind := v.s.Rand.IntN(3); {
	case kind == 0 && len(tables) > 0:
		v.Disk.Delete(world.Pick(v.s.World, tables...))
	case kind == 1:
		v.Disk.Rewrite(manifests[len(manifests)-1], func(data []byte) { data[0] ^= 1 })
	default:
		v.Disk.Delete(manifests[len(manifests)-1])
	}
}

func (v *server) filesLike(dir, part string) []string {
	return slices.DeleteFunc(v.Disk.Files(dir), func(path string) bool { return !strings.Contains(path, part) })
}

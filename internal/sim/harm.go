package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/sim/world"
)

// harm tampers with the disk of a stopped server, if the promises allow it now.
func (s *simulation) harm(t *world.Task, v *server, tamper func()) {
	if s.nemesis.lost != nil || s.shape.replicas < 3 || v.leaving || v.gone {
		return
	}
	s.nemesis.lost, v.harmed = v, true
	s.counts["disks harmed"]++
	v.outage(t, func() {
		world.Pick(s.World, v.Kill, v.PowerOff)()
		s.Logf("harming the disk of %s", v.Addr())
		tamper()
	})
}

func (s *simulation) rollBack(t *world.Task, v *server) {
	if v.backup == nil {
		v.outage(t, v.powerOff)
		t.Sleep(0, 2*time.Second)
	}
	s.harm(t, v, func() {
		v.Disk.Restore(v.backup)
		v.backup = nil
	})
}

// rollBackTheOnlyWitness lets v and one other node commit alone. Then the other stops,
// v forgets, and only a node that saw nothing is there to ask.
func (s *simulation) rollBackTheOnlyWitness(t *world.Task, v *server) {
	others := slices.DeleteFunc(s.shuffledServers(), func(other *server) bool { return other == v || other.gatewayOnly })
	if len(others) < 2 || s.nemesis.lost != nil {
		return
	}
	v.outage(t, v.powerOff)
	heal := s.Net.Isolate(others[0].Machine)
	t.Sleep(time.Second, 2*time.Second)
	others[1].outages++
	others[1].Kill()
	s.rollBack(t, v)
	heal()
	t.Sleep(time.Second, 2*time.Second)
	others[1].outages--
	others[1].start()
}

// damage flips a bit in one file, or deletes one. Of Pebble's files it takes all or
// none, since which of them exist is not the seed's to decide.
func (v *server) damage() {
	const store = dataDir + "/data/store"
	files := slices.DeleteFunc(v.Disk.Files(dataDir), func(path string) bool {
		return strings.HasPrefix(path, store) || strings.Contains(path, "set-aside")
	})
	target := world.Pick(v.s.World, append(files, store)...)
	v.s.Logf("damaging %s", target)
	if target == store || v.s.Chance(0.3) {
		v.Disk.Delete(target)
	} else {
		v.Disk.Corrupt(target)
	}
}

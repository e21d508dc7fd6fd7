package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/verify/sim/world"
)

func (v *server) lost() bool { return slices.Contains(v.s.nemesis.lost, v) }

// disksToSpare is how many more the promises allow to be harmed now.
func (s *simulation) disksToSpare() int { return (s.shape.replicas-1)/2 - len(s.nemesis.lost) }

// harm tampers with the disk of a stopped server, if the promises allow it now.
func (s *simulation) harm(t *world.Task, v *server, tamper func()) {
	if s.disksToSpare() == 0 || v.lost() || v.leaving || v.gone {
		return
	}
	s.nemesis.lost, v.harmed = append(s.nemesis.lost, v), true
	v.mayBeOlder, v.restored = true, false
	s.counts["disks harmed"]++
	if len(s.nemesis.lost) > 1 {
		s.counts["second disks harmed"]++
	}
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
		v.backup, v.restored = nil, true
	})
}

// rollBackAllButOneWitness lets a bare majority commit alone. Then one of it stops, the
// rest, among them v, forget, and only nodes that saw nothing are there to ask.
func (s *simulation) rollBackAllButOneWitness(t *world.Task, v *server) {
	others := slices.DeleteFunc(s.shuffledServers(), func(other *server) bool { return other == v || other.gatewayOnly })
	minority := s.disksToSpare()
	if minority == 0 || len(others) < 2*minority || len(s.nemesis.lost) > 0 {
		return
	}
	witness, behind, forgetful := others[0], others[1:1+minority], slices.Concat(others[1+minority:2*minority], []*server{v})
	s.together(t, forgetful, func(t *world.Task, v *server) { v.outage(t, v.powerOff) })
	var heals []func()
	for _, other := range behind {
		heals = append(heals, s.Net.Isolate(other.Machine))
	}
	t.Sleep(time.Second, 2*time.Second)
	witness.outages++
	witness.Kill()
	s.together(t, forgetful, s.rollBack)
	for _, heal := range heals {
		heal()
	}
	t.Sleep(time.Second, 3*time.Second)
	witness.outages--
	witness.start()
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

package sim

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

func (v *server) lost() bool { return slices.Contains(v.s.nemesis.lost, v) }

// disksToSpare is how many more the promises allow to be harmed now.
func (s *simulation) disksToSpare() int { return (s.shape.replicas-1)/2 - len(s.nemesis.lost) }

// harm tampers with the disk of a stopped server, if the promises allow it now.
func (s *simulation) harm(t *world.Task, v *server, tamper func()) {
	s.harmAfter(t, v, func() { world.Pick(s.World, v.Kill, v.PowerOff)() }, tamper)
}

func (s *simulation) harmAfter(t *world.Task, v *server, stop, tamper func()) {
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
		stop()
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
	s.hideWitness(t, witness, behind, func() { s.together(t, forgetful, s.rollBack) }, func() {})
}

// hideWitness lets a bare majority commit without those behind, and stops witness before forget and after meanwhile.
func (s *simulation) hideWitness(t *world.Task, witness *server, behind []*server, forget, meanwhile func()) {
	var heals []func()
	for _, other := range behind {
		heals = append(heals, s.Net.Isolate(other.Machine))
	}
	t.Sleep(time.Second, 2*time.Second)
	witness.outages++
	witness.Kill()
	forget()
	for _, heal := range heals {
		heal()
	}
	t.Sleep(time.Second, 3*time.Second)
	meanwhile()
	witness.outages--
	witness.start()
}

// vouchHastily has v's disk lose its latest writes with no reboot, so that the node can tell. An operator
// takes their only witness for lost, and vouches for v all the same.
func (s *simulation) vouchHastily(t *world.Task, v *server) {
	others := slices.DeleteFunc(s.shuffledServers(), func(other *server) bool { return other == v || other.gatewayOnly })
	if s.shape.replicas != 3 || len(others) < 2 || len(s.nemesis.lost) > 0 {
		return
	}
	var backup *vfs.MemFS
	v.outage(t, func() {
		v.Kill()
		backup = v.Disk.Backup()
	})
	id, rolledBack := v.id, false
	s.hideWitness(t, others[0], others[1:2], func() {
		if v.id != id {
			return
		}
		s.harmAfter(t, v, v.Kill, func() {
			v.Disk.Restore(backup)
			v.restored, rolledBack = true, true
		})
	}, func() {
		// A power cut would have taken away the mirror, by which the node can tell.
		if rolledBack && !s.nemesis.cutPower && errors.Is(v.admin(t, admin.VouchNode, nil, nil), &errcode.Error{Code: errcode.Invalid}) {
			s.counts["vouches refused"]++
		}
		t.Sleep(0, 2*time.Second)
	})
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

package sim

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// nemesis is the state of one round of faults.
type nemesis struct {
	// cutPower is set once a machine has lost power, other than to have its disk harmed.
	cutPower bool
	// vouches counts the times that the operator has vouched for all sound disks.
	vouches int
	// active counts the faults that have not been undone.
	active int
	// lost are the servers whose disks were harmed. The promises allow a minority of the
	// replicas between two times that the cluster is whole.
	lost []*server
}

// A mishap strikes victim, or others of its own choice, and undoes itself before it returns.
type mishap struct {
	name   string
	strike func(s *simulation, t *world.Task, victim *server)
}

// passingFaults lose nothing that was synced, so any number may overlap.
var passingFaults = []mishap{
	{"kill", func(_ *simulation, t *world.Task, v *server) { v.outage(t, v.Kill) }},
	{"power loss", func(_ *simulation, t *world.Task, v *server) { v.outage(t, v.powerOff) }},
	{"crash in a write", (*simulation).crashInAWrite},
	{"power loss on all", (*simulation).blackout},
	{"rolling restart", (*simulation).restartGently},
	{"freeze", func(s *simulation, t *world.Task, v *server) {
		if life := v.Life(); life != nil {
			s.endure(t, life.Freeze())
		}
	}},
	{"isolation", func(s *simulation, t *world.Task, v *server) { s.endure(t, s.Net.Isolate(v.Machine)) }},
	{"partition", func(s *simulation, t *world.Task, _ *server) { s.endure(t, s.Net.Isolate(s.someMachines()...)) }},
	{"partial partition", func(s *simulation, t *world.Task, v *server) {
		s.endure(t, s.Net.Split([]*world.Machine{v.Machine}, s.someMachines()))
	}},
	{"one-way partition", func(s *simulation, t *world.Task, _ *server) {
		s.endure(t, s.Net.Cut(s.someMachines(), s.someMachines()))
	}},
	{"leader left behind", (*simulation).leaveBehind},
	{"slow links", (*simulation).slowLinks},
	{"bad weather", (*simulation).badWeather},
	{"broken connection", func(s *simulation, _ *world.Task, v *server) {
		for _, other := range s.someMachines() {
			if other != v.Machine {
				s.Net.Reset(v.Machine, other)
				s.Net.Reset(other, v.Machine)
			}
		}
	}},
	{"slow disk", func(s *simulation, t *world.Task, v *server) {
		extra := s.Between(time.Millisecond, 200*time.Millisecond)
		v.Disk.Latency += extra
		s.endure(t, func() { v.Disk.Latency -= extra })
	}},
	{"stuck disk", func(s *simulation, t *world.Task, v *server) { s.raise(t, &v.Disk.Stuck) }},
	{"nearly full disk", func(s *simulation, t *world.Task, v *server) { s.raise(t, &v.Disk.NearlyFull) }},
	{"full disk", func(s *simulation, t *world.Task, v *server) { s.raise(t, &v.Disk.Full) }},
	{"clock jump", func(s *simulation, _ *world.Task, v *server) {
		v.Skew, s.schedules.clockJumped = s.Between(0, 4*time.Hour)-2*time.Hour, true
	}},
	{"client trouble", (*simulation).troubleClients},
}

var loadFaults = []mishap{{"overload", (*simulation).overload}}

// lastingFaults change the cluster for good.
var lastingFaults = []mishap{
	{"wiped disk", func(s *simulation, t *world.Task, v *server) { s.harm(t, v, v.Disk.Wipe) }},
	{"older disk", (*simulation).rollBack},
	{"older disk, worst case", (*simulation).rollBackAllButOneWitness},
	{"damaged disk", func(s *simulation, t *world.Task, v *server) { s.harm(t, v, v.damage) }},
	{"machine lost", func(s *simulation, t *world.Task, v *server) { s.harm(t, v, v.loseMachine) }},
	{"new node", func(s *simulation, _ *world.Task, _ *server) {
		if len(s.members()) < s.shape.nodes+3 {
			s.addServer(s.Chance(0.2)).start()
		}
	}},
	{"node retired", (*simulation).retire},
	{"two nodes retired", (*simulation).retireTwo},
	{"empty node at a moved one's address", (*simulation).usurp},
	{"new address", func(s *simulation, t *world.Task, v *server) {
		// An operator lists a wiped node under its old address until it has rejoined.
		if !v.leaving && !v.lost() {
			v.outage(t, func() {
				v.Kill()
				v.formerAddrs = append(v.formerAddrs, v.Addr())
				v.Move(s.newAddr())
			})
		}
	}},
}

// wreak is one round of faults. Each round draws from its own few kinds, so that
// some rounds repeat one fault many times.
func (s *simulation) wreak(t *world.Task) {
	all := slices.Concat(passingFaults, lastingFaults, twinFaults, memberFaults, loadFaults)
	var kinds []mishap
	for range 1 + s.Rand.IntN(8) {
		kinds = append(kinds, world.Pick(s.World, all...))
	}
	s.strike(t, s.Between(2*time.Second, 6*time.Second), kinds)
}

// strike starts faults for a while, and returns when all have been undone.
func (s *simulation) strike(t *world.Task, duration time.Duration, kinds []mishap) {
	gap := world.Pick(s.World, 100*time.Millisecond, 300*time.Millisecond, time.Second, 2*time.Second)
	for end := s.Now() + duration; s.Now() < end; t.Sleep(0, gap) {
		kind, victim := world.Pick(s.World, kinds...), world.Pick(s.World, s.servers...)
		if victim.gone {
			continue
		}
		s.Logf("fault: %s, %s", kind.name, victim.Addr())
		s.counts["fault: "+kind.name]++
		s.nemesis.active++
		s.Spawn(func(t *world.Task) {
			kind.strike(s, t, victim)
			s.nemesis.active--
		})
	}
	t.Await(forever, func() bool { return s.nemesis.active == 0 })
}

// endure waits for as long as a fault lasts, and undoes it.
func (s *simulation) endure(t *world.Task, undo func()) {
	t.Sleep(0, world.Pick(s.World, 50*time.Millisecond, time.Second, time.Second, 4*time.Second))
	undo()
}

func (s *simulation) raise(t *world.Task, level *int) {
	*level++
	s.endure(t, func() { *level-- })
}

func (s *simulation) someMachines() []*world.Machine {
	return slices.DeleteFunc(slices.Clone(s.Machines), func(*world.Machine) bool { return s.Chance(0.5) })
}

// outage stops the server and starts it again later.
func (v *server) outage(t *world.Task, stop func()) {
	v.outages++
	stop()
	v.s.endure(t, func() {
		v.outages--
		v.start()
	})
}

func (v *server) powerOff() {
	v.s.nemesis.cutPower = true
	v.PowerOff()
	if v.backup == nil || v.s.Chance(0.5) {
		v.backup = v.Disk.Backup()
	}
}

func (s *simulation) crashInAWrite(t *world.Task, v *server) {
	tripped, stop := false, world.Pick(s.World, v.Kill, v.powerOff, v.powerOff)
	v.Disk.Trip(s.Rand.IntN(12), func() {
		tripped = true
		v.outages++
		stop()
	})
	if !t.Await(time.Second, func() bool { return tripped }) {
		v.Disk.Trip(0, nil)
		return
	}
	v.outages--
	v.outage(t, func() {})
}

// together strikes several servers at once, and returns when all is undone.
func (s *simulation) together(t *world.Task, victims []*server, strike func(*world.Task, *server)) {
	pending := len(victims)
	for _, v := range victims {
		s.Spawn(func(t *world.Task) {
			strike(t, v)
			pending--
		})
	}
	t.Await(forever, func() bool { return pending == 0 })
}

func (s *simulation) blackout(t *world.Task, _ *server) {
	s.together(t, s.servers, func(t *world.Task, v *server) {
		t.Sleep(0, time.Millisecond)
		v.outage(t, v.powerOff)
	})
}

func (*simulation) restartGently(t *world.Task, v *server) {
	life, n, resigned := v.Life(), v.node, false
	if life == nil {
		return
	}
	t.Await(time.Second, func() bool {
		life.Post(func() { resigned = n.Cluster().Resign() })
		return resigned
	})
	v.outage(t, v.Kill)
}

// leaveBehind cuts a node off so that the others know it well before it does.
func (s *simulation) leaveBehind(t *world.Task, v *server) {
	for _, other := range s.Machines {
		s.Net.Reset(v.Machine, other)
	}
	heal := s.Net.Isolate(v.Machine)
	if life := v.Life(); life != nil && s.Chance(0.5) {
		s.endure(t, life.Freeze())
	}
	s.endure(t, heal)
}

// slowLinks makes each way between two machines take its own time, which keeps changing.
func (s *simulation) slowLinks(t *world.Task, _ *server) {
	for range 10 * len(s.Machines) {
		undo := s.Net.Slow(world.Pick(s.World, s.Machines...), world.Pick(s.World, s.Machines...), s.Between(100*time.Millisecond, 400*time.Millisecond))
		s.After(s.Between(0, 50*time.Millisecond), undo)
		t.Sleep(0, 400*time.Millisecond/time.Duration(len(s.Machines)))
	}
	t.Sleep(time.Second/2, time.Second/2)
}

func (s *simulation) badWeather(t *world.Task, _ *server) {
	chance := func() float64 { return world.Pick(s.World, 0, 0.01, 0.05, 0.3) }
	s.Net.Weather = world.Weather{
		Latency: s.Between(0, 2*time.Millisecond), Jitter: world.Pick(s.World, time.Millisecond, 30*time.Millisecond),
		Loss: chance(), Duplication: chance(), Straggling: chance(),
		MaxStraggle: world.Pick(s.World, 5*time.Millisecond, 300*time.Millisecond, 3*time.Second),
	}
	t.Sleep(500*time.Millisecond, 3*time.Second)
	s.Net.Weather = world.Fair
}

func (s *simulation) troubleClients(t *world.Task, _ *server) {
	const longest = 2 * time.Second
	for _, c := range s.clients {
		if s.Chance(0.5) {
			c.trouble(s.Between(0, longest))
		}
	}
	t.Sleep(longest, longest)
}

// command repeats a command about a server until it succeeds. It gives the server's ID if the
// cluster may still list another server under that address, as the node commands always do.
func (s *simulation) command(t *world.Task, command string, about *server) {
	node := admin.NodeRef{Addr: about.Addr()}
	if about.usurper {
		node = admin.NodeRef{Node: catalog.MemberName(uint64(about.id))}
	}
	t.Await(forever, func() bool { return world.Pick(s.World, s.servers...).ask(t, command, node, nil) })
}

package main

import (
	"fmt"
	"sync"
	"time"
)

// These need five nodes, and do nothing on fewer.
func init() {
	faults["vary-replicas"] = func(f *Fault) {
		if len(f.all)-f.Gateways < 5 {
			return
		}
		other := 8 - f.Replicas
		f.setReplicas(other, 3)
		// The new number must be real, so its largest minority loses its disks.
		lost := f.shuffled()[:other/2]
		f.kill(lost...)
		for _, n := range lost {
			wipe(n.data())
		}
		f.hold()
		f.launch(lost...)
		f.repairTo(f.all, other)
		f.setReplicas(f.Replicas, 3)
	}
	faults["four-return"] = func(f *Fault) { // from a power cut, with five replicas and the operator's word
		if len(f.all)-f.Gateways < 5 {
			return
		}
		f.setReplicas(5, 0)
		f.mark(outage)
		f.kill(f.all...)
		for _, n := range f.all {
			wipe(n.mirror())
		}
		four := without(f.all, f.few[0])
		harmed := f.harmed(four)
		before := mentionsOfDamage(harmed...)
		f.launch(four...)
		f.requireWait()
		for _, n := range four {
			code, _ := f.cli(time.Minute, "node", "vouch", n.addr)
			say("vouch: exit %d", code)
		}
		// Bad bits of an earlier fault can stay in a log for some seconds after their repair. Four do not suffice if one is damaged.
		// A node that the checker has not harmed has no such excuse.
		if mentionsOfDamage(harmed...) > before {
			say("one of the four has found damage, so no answer is owed until the fifth returns")
		} else {
			f.hold()
		}
		f.launch(f.few[0])
		f.repairTo(f.all, 5)
		f.setReplicas(f.Replicas, 0)
	}
}

// requireWait checks that four replicas of five serve nothing until they are vouched for. Release 0.6 went on after 30 s.
func (f *Fault) requireWait() {
	if len(f.all) > 5 { // Some shards may have all their replicas back.
		f.sleep(2000, 4000)
	} else if code, out := f.cli(time.Minute, "rdp", `("four-return")`, "--timeout", "40s"); code != 3 {
		f.violate("nothing-lost", "four rebooted replicas of five did not wait to be vouched for: exit %d: %s", code, out)
	}
}

// setReplicas changes the number of replicas while nodes are jolted.
func (f *Fault) setReplicas(replicas, jolts int) {
	var changing sync.WaitGroup
	changing.Go(func() { f.admin("node", "replicas", fmt.Sprint(replicas)) })
	for range jolts {
		f.jolt(f.shuffled()[0], f.all)
	}
	changing.Wait()
	f.repairTo(f.all, replicas)
}

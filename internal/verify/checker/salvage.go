package main

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// absence is a time in which one node was away to salvage a store that the checker had damaged.
type absence struct {
	from, to T
	node     string
}

func mentionsOfDamage(nodes ...*Node) (count int) {
	for _, n := range nodes {
		text, _ := os.ReadFile(filepath.Join(n.dir, "log"))
		count += bytes.Count(text, []byte("damage"))
	}
	return count
}

// harmed picks the nodes whose files the checker has damaged.
func (r *Run) harmed(nodes []*Node) []*Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool { _, is := r.damaged.Load(n); return !is })
}

// watchSalvage follows a damaged node until the load ends. The node finds its bad bits at any later time, and then restarts.
// It counts as absent from when its log tells of damage until it is ready again. Only the client that is pinned to it must wait for that.
func (r *Run) watchSalvage(n *Node) {
	if _, isWatched := r.damaged.LoadOrStore(n, true); isWatched {
		return
	}
	known := mentionsOfDamage(n)
	go func() {
		for from := now(); r.load.Err() == nil; time.Sleep(250 * time.Millisecond) {
			if mentionsOfDamage(n) <= known {
				from = now()
				continue
			}
			poll(2*time.Second, func() bool { return !r.cl.get(n, "/readyz", nil) })
			poll(90*time.Second, func() bool { return r.cl.get(n, "/readyz", nil) })
			say("%s was away for its damage from %.2f", n.name, from.Seconds())
			r.clock.mu.Lock()
			r.clock.absences = append(r.clock.absences, absence{from, now(), n.name})
			r.clock.mu.Unlock()
			known, from = mentionsOfDamage(n), now()
		}
	}()
}

// excused gives the part of a debt, within the given times, for which the one node that its client may use was absent.
func (t *timeline) excused(d *debt, from, to T) (length T) {
	for _, a := range t.absences {
		if d.what.Who == "pin-"+a.node {
			length += max(min(to, a.to)-max(from, a.from), 0)
		}
	}
	return length
}

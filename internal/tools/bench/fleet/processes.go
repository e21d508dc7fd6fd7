package fleet

import (
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync/atomic"
)

// processSlots is about how many slots share a process. A collection of its garbage delays them all, which real machines are spared.
const processSlots = 16_000

// process is the far end of a [Host].
type process struct {
	assignment
	busy      atomic.Int64
	isSettled atomic.Bool
}

// divide deals out the first machines evenly, and gives a replacement to its predecessor's process.
// A process has the same part of each site's link as of its slots.
func (c *Config) divide(lives []life, machines int) []*process {
	processes := make([]*process, min(cmp.Or(c.Processes, max(4, c.Slots/processSlots)), machines))
	for i := range processes {
		processes[i] = &process{assignment: assignment{Work: c.Work, Grace: c.Preemption.Grace}}
		for _, site := range c.Sites {
			site.Mbit = 0
			processes[i].Links = append(processes[i].Links, site)
		}
	}
	siteSlots, owners := make([]int, len(c.Sites)), make([]*process, machines)
	for _, l := range lives[:machines] {
		siteSlots[l.Site] += l.Slots
	}
	for i, l := range slices.SortedStableFunc(slices.Values(lives[:machines]), func(a, b life) int { return cmp.Or(a.Site-b.Site, a.Slots-b.Slots) }) {
		owners[l.Place] = processes[i%len(processes)]
		owners[l.Place].Links[l.Site].Mbit += c.Sites[l.Site].Mbit * float64(l.Slots) / float64(siteSlots[l.Site])
	}
	for _, l := range lives {
		owners[l.Place].Lives = append(owners[l.Place].Lives, l)
	}
	return processes
}

// host runs a process until over has ended and its machines have stopped.
func (t *trial) host(ctx, over context.Context, p *process) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	command := exec.CommandContext(ctx, t.Cluster.Binary, t.HostArgs...)
	command.Stderr = t.Log
	command.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", max(2, 2*runtime.GOMAXPROCS(0)/len(t.processes))))
	in, inErr := command.StdinPipe()
	out, outErr := command.StdoutPipe()
	if err := cmp.Or(inErr, outErr); err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	err := gob.NewEncoder(in).Encode(&p.assignment)
	context.AfterFunc(over, func() { _ = in.Close() }) // the process may have ended
	for decoder := gob.NewDecoder(out); err == nil; {
		var n news
		if err = decoder.Decode(&n); err == nil {
			p.busy.Store(n.Busy)
			p.isSettled.Store(n.IsSettled)
			err = t.hear(&n)
		}
	}
	if !errors.Is(err, io.EOF) {
		cancel()
		_ = command.Wait() // it was killed
		return err
	}
	if err := command.Wait(); err != nil {
		return fmt.Errorf("a process of machines ended: %w", err)
	}
	return nil
}

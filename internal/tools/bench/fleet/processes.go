package fleet

import (
	"cmp"
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
)

// processSlots is about how many slots share a process. A collection of its garbage delays them all, which real machines are spared.
const processSlots = 16_000

const killWait = 3 * time.Second

// process is the far end of a [Host].
type process struct {
	assignment
	cores int
	// conn is nil unless it runs on another computer.
	conn      *net.TCPConn
	busy, on  atomic.Int64
	isSettled atomic.Bool
	// hasEnded is set once its last news has come.
	hasEnded bool
}

// divide gives each machine a process. If the sites run apart, no process serves two.
func (c *Config) divide(lives []life, workers Access) (processes []*process) {
	if c.Meet == "" {
		return c.deal(lives, workers)
	}
	for site := range c.Sites {
		processes = append(processes, c.deal(slices.DeleteFunc(slices.Clone(lives), func(l life) bool { return l.Site != site }), workers)...)
	}
	return processes
}

// deal shares out one computer's first machines evenly, and gives a replacement to its predecessor's process.
// A process has the same part of each site's link as of its slots.
func (c *Config) deal(lives []life, workers Access) []*process {
	first := slices.DeleteFunc(slices.Clone(lives), func(l life) bool { return l.Number != l.Place })
	slots, siteSlots, owners := 0, make([]int, len(c.Sites)), map[int]*process{}
	for _, l := range first {
		slots += l.Slots
		siteSlots[l.Site] += l.Slots
	}
	processes := make([]*process, min(cmp.Or(c.Processes, max(4, slots/processSlots)), len(first)))
	for i := range processes {
		processes[i] = &process{
			assignment: assignment{Work: c.Work, Access: workers, Grace: c.Preemption.Grace, Program: c.Cluster.Binary, Python: c.Python},
			cores:      max(2, 2*runtime.GOMAXPROCS(0)/len(processes)),
		}
		for _, site := range c.Sites {
			if site.Mbit = 0; site.IsReal {
				site = Site{}
			}
			processes[i].Links = append(processes[i].Links, site)
		}
	}
	slices.SortStableFunc(first, func(a, b life) int { return cmp.Or(a.Site-b.Site, a.Slots-b.Slots) })
	for i, l := range first {
		owners[l.Place] = processes[i%len(processes)]
		owners[l.Place].Share += float64(l.Slots) / float64(c.Slots)
		owners[l.Place].Links[l.Site].Mbit += c.Sites[l.Site].Mbit * float64(l.Slots) / float64(siteSlots[l.Site])
	}
	for _, l := range lives {
		owners[l.Place].Lives = append(owners[l.Place].Lives, l)
	}
	return processes
}

// launch runs a process until over has ended and its machines have stopped.
func (c *Config) launch(ctx, over context.Context, p *process, follow func(news io.Reader) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	command := exec.CommandContext(ctx, p.Program, c.HostArgs...)
	command.Stderr = c.Log
	command.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", p.cores))
	// It gets time to end its real workers.
	command.Cancel, command.WaitDelay = func() error { return command.Process.Signal(syscall.SIGTERM) }, killWait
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
	if err == nil {
		err = follow(out)
	}
	if err != nil {
		cancel()
	}
	if ended := command.Wait(); err == nil && ended != nil {
		return fmt.Errorf("a process of machines ended: %w", ended)
	}
	return err
}

// follow hears all of a process's news.
func (t *trial) follow(p *process, stream io.Reader) error {
	for decoder := gob.NewDecoder(stream); ; {
		var n news
		if err := decoder.Decode(&n); err != nil {
			return fmt.Errorf("a process of machines ended early: %w", err)
		}
		p.busy.Store(n.Busy)
		p.on.Store(n.On)
		p.isSettled.Store(n.IsSettled)
		p.hasEnded = n.IsLast
		if err := t.hear(&n); err != nil || n.IsLast {
			return err
		}
	}
}

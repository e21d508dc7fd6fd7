package bench

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/sys/pace"
	"github.com/shardline/shardline/internal/tools/bench/screen"
)

const pollInterval = 100 * time.Millisecond

// poll asks until the answer is true, or the run's MaxWait has passed.
func (r *deepRun) poll(ctx context.Context, ready func() bool) error {
	ctx, cancel := context.WithTimeout(ctx, r.MaxWait)
	defer cancel()
	for !ready() {
		if !pace.Sleep(ctx, pollInterval) {
			return ctx.Err()
		}
	}
	return nil
}

func (r *deepRun) replicas() int {
	switch {
	case r.Cluster.Replicas > 0:
		return r.Cluster.Replicas
	case len(r.Addrs) < 3:
		return 1
	}
	return 3
}

// visitTables visits the files of a node's stored tuples and records, without its Raft log.
func (r *deepRun) visitTables(node int, visit func(path string, entry fs.DirEntry)) {
	_ = filepath.WalkDir(r.cluster.DataDir(node), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && filepath.Ext(path) == ".sst" {
			visit(path, entry)
		}
		return nil // files come and go
	})
}

func (r *deepRun) nodeTableBytes(node int) (size int64) {
	r.visitTables(node, func(_ string, entry fs.DirEntry) {
		if info, err := entry.Info(); err == nil {
			size += info.Size()
		}
	})
	return size
}

// keepCold drops every node's tables from the page cache, five times a second, until stop is called.
func (r *deepRun) keepCold(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() {
		for pace.Sleep(ctx, 200*time.Millisecond) {
			for node := range r.Addrs {
				r.visitTables(node, func(path string, _ fs.DirEntry) { uncache(path) })
			}
		}
	})
	return func() { cancel(); running.Wait() }
}

func (r *deepRun) tableBytes() (size int64) {
	for node := range r.Addrs {
		size += r.nodeTableBytes(node)
	}
	return size
}

// notePeakMemory reports the most that any node has had resident. It is known on Linux.
func (r *deepRun) notePeakMemory() {
	for node := range r.Addrs {
		if process, err := procfs.NewProc(r.cluster.PID(node)); err == nil {
			if status, err := process.NewStatus(); err == nil {
				r.peakMemory = max(r.peakMemory, status.VmHWM)
				r.report["peak_node_mib"] = r.peakMemory >> 20
			}
		}
	}
}

// restart kills all nodes, and times their return up to a right count of the results.
func (r *deepRun) restart(ctx context.Context) error {
	r.report["stored_mib"] = r.tableBytes() >> 20
	for node := range r.Addrs {
		r.cluster.Kill(node)
	}
	ctx, cancel := context.WithTimeout(ctx, r.MaxWait)
	defer cancel()
	start := time.Now()
	nodes := int64(len(r.Addrs))
	err := inStreams(ctx, nodes, nodes, func(ctx context.Context, node, _ int64) error { return r.cluster.Restart(ctx, int(node)) })
	if err == nil {
		err = errors.Join(r.cluster.WaitReady(ctx), r.checkCount(ctx, screen.ResultPattern, r.resultCount()))
	}
	r.report.setMillis("restart", time.Since(start))
	return err
}

// rebuild empties one node's folder, and times its return beside the campaign.
func (r *deepRun) rebuild(ctx context.Context) error {
	if r.replicas() < 3 || len(r.Addrs) != r.replicas() {
		return nil // only then must the node get back all that it had
	}
	node := len(r.Addrs) - 1
	rate, err := r.campaignBeside(ctx, "rebuilding", func(ctx context.Context) error {
		had := r.nodeTableBytes(node)
		r.cluster.Kill(node)
		if err := os.RemoveAll(r.cluster.DataDir(node)); err != nil {
			return err
		}
		start := time.Now()
		if err := r.cluster.Restart(ctx, node); err != nil {
			return err
		}
		// The node is whole once it has been a learner and no longer is.
		learned := false
		err := r.poll(ctx, func() bool {
			status, err := r.control.Status(ctx)
			learning := slices.ContainsFunc(status.Shards, func(s shardline.ShardStatus) bool {
				return len(s.Learners) > 0 || !slices.Contains(s.Replicas, r.Addrs[node])
			})
			learned = learned || learning || r.nodeTableBytes(node) >= had/2
			return err == nil && learned && !learning
		})
		r.report.setMillis("rebuild", time.Since(start))
		r.report.setRate("rebuilt_mib", had>>20, time.Since(start))
		return err
	})
	r.report.setRatio("rebuilding_to_full_rate", rate, r.fullRate)
	return err
}

// drop times how long the disk takes to follow the drain and the space's end.
func (r *deepRun) drop(ctx context.Context) error {
	const leftOver = 32 << 20
	start := time.Now()
	if err := r.control.DropSpace(ctx, cmp.Or(r.Space, admin.DefaultSpace)); err != nil {
		return err
	}
	err := r.poll(ctx, func() bool { return r.tableBytes() < leftOver*int64(len(r.Addrs)) })
	r.report.setMillis("disk_freed", time.Since(start))
	r.report["left_mib"] = r.tableBytes() >> 20
	return err
}

package fleet

import (
	"context"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/shardline/shardline/internal/protocol/connfile"
	"github.com/shardline/shardline/internal/tools/bench"
	"github.com/shardline/shardline/internal/tools/localcluster"
)

const startTimeout, metricsTimeout = time.Minute, 10 * time.Second

// usage is seconds of CPU time, and bytes written to files.
type usage struct{ cpu, written float64 }

// servers is a run's own cluster.
type servers struct {
	first *localcluster.Cluster
	// The connection files are empty without TLS.
	adminFile, workerFile string
	getMetrics            func(addr string) (*http.Response, error)

	mu     sync.Mutex
	groups []*localcluster.Cluster
	// struck is the address of a node that is dead or frozen.
	struck string

	// used has the nodes' total at each step, and byProcess what each was last seen to have used.
	used       []usage
	byProcess  map[int]usage
	mostMemory int
}

func startServers(ctx context.Context, o localcluster.Options, withTLS bool) (*servers, error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	s, scheme, header := &servers{byProcess: map[int]usage{}}, "http://", http.Header{}
	if withTLS {
		dir := filepath.Join(o.Dir, "credentials")
		if output, err := exec.CommandContext(ctx, o.Binary, "credentials", "create", dir).CombinedOutput(); err != nil {
			return nil, fmt.Errorf("making credentials: %w: %s", err, output)
		}
		s.adminFile, s.workerFile = filepath.Join(dir, "admin.json"), filepath.Join(dir, "worker.json")
		admin, err := connfile.Read(s.adminFile)
		if err == nil {
			o.TLS, err = admin.TLS()
		}
		if err != nil {
			return nil, err
		}
		o.Args = append(slices.Clip(o.Args), "--credentials", filepath.Join(dir, "node.json"))
		scheme, header = "https://", http.Header{"Authorization": {"Bearer " + admin.Token}}
	}
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: o.TLS, DisableKeepAlives: true}, Timeout: metricsTimeout}
	s.getMetrics = func(addr string) (*http.Response, error) {
		request, err := http.NewRequest(http.MethodGet, scheme+addr+"/metrics", nil)
		if err != nil {
			return nil, err
		}
		request.Header = header
		return web.Do(request)
	}
	o.Dir = filepath.Join(o.Dir, "first")
	var err error
	s.first, err = localcluster.Start(ctx, o)
	s.groups = append(s.groups, s.first)
	return s, err
}

func (s *servers) all() []*localcluster.Cluster {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.groups
}

func (s *servers) stop() {
	var stopping sync.WaitGroup
	for _, group := range s.all() {
		stopping.Go(group.Stop)
	}
	stopping.Wait()
}

func (s *servers) join(dir string, nodes int) error {
	group, err := s.first.Grow(dir, nodes)
	if err == nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.groups = append(s.groups, group)
	}
	return err
}

// strike kills or freezes one of the first nodes.
func (s *servers) strike(ctx context.Context, kind string, node int) (mend func() error, err error) {
	note := func(addr string) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.struck = addr
	}
	note(s.first.Addrs()[node])
	if kind == bench.Kill {
		s.first.Kill(node)
		return func() error { defer note(""); return s.first.Restart(ctx, node) }, nil
	}
	return func() error { defer note(""); return s.first.Signal(node, syscall.SIGCONT) }, s.first.Signal(node, syscall.SIGSTOP)
}

// metrics leaves out a node that is away.
func (s *servers) metrics() (map[string]float64, error) {
	var addrs []string
	s.mu.Lock()
	for _, group := range s.groups {
		addrs = append(addrs, slices.DeleteFunc(group.Addrs(), func(addr string) bool { return addr == s.struck })...)
	}
	s.mu.Unlock()
	return localcluster.SumMetrics(s.getMetrics, addrs)
}

// sample notes the usage at the next step.
func (s *servers) sample() {
	s.mu.Lock()
	groups, struck := s.groups, s.struck
	s.mu.Unlock()
	for _, group := range groups {
		for node, addr := range group.Addrs() {
			process, err := procfs.NewProc(group.PID(node))
			if err != nil || addr == struck { // Another process may have the number of a killed one.
				continue
			}
			stat, statErr := process.Stat()
			disk, _ := process.IO() // some kernels do not count it
			if statErr == nil {
				s.byProcess[stat.PID] = usage{stat.CPUTime(), max(float64(disk.WChar), s.byProcess[stat.PID].written)}
				s.mostMemory = max(s.mostMemory, stat.ResidentMemory())
			}
		}
	}
	var total usage
	for _, u := range s.byProcess {
		total = usage{total.cpu + u.cpu, total.written + u.written}
	}
	s.used = append(s.used, total)
}

func (s *servers) usedBetween(from, to time.Duration) usage {
	last := time.Duration(len(s.used) - 1) // A whole campaign may end just before a sample.
	before, after := s.used[min(from/step, last)], s.used[min(to/step, last)]
	return usage{after.cpu - before.cpu, after.written - before.written}
}

// Package localcluster runs a cluster of real node processes on this machine.
package localcluster

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/shardline/shardline/internal/sys/pace"
)

// Options describe a cluster. Only Dir is required.
type Options struct {
	// Binary is the shardline program. The default is the running one.
	Binary string
	// Dir holds node i's data in node<i> and its log in node<i>.log. A cluster that
	// is already there is started again.
	Dir string
	// Nodes is 3 by default.
	Nodes int
	// Port is node 0's, and node i has Port+i. With 0, free ports are picked and
	// kept for later starts in the same Dir.
	Port int
	// Shards and Replicas matter only when the cluster is founded. Replicas is 3 by
	// default, or 1 with fewer than 3 nodes.
	Shards, Replicas int
	// Args are further flags for every node.
	Args []string
	// Wrap is a command prefix, such as taskset, that must exec the node.
	Wrap []string
	// MemoryDir, if set, gives node i MemoryDir/node<i> as its --memory-dir.
	MemoryDir string
	// TLS verifies the nodes. It is needed when Args has --credentials.
	TLS *tls.Config
	// Open is for tests. Where nodes cannot tell the machine's users apart, the cluster then serves
	// them all, instead of making credentials.
	Open bool
}

// Cluster is a set of node processes, which end when this process does. Its
// methods are safe for concurrent use.
type Cluster struct {
	options        Options
	addrs          []string
	connectionFile string
	probes         *http.Client

	mu    sync.Mutex
	nodes []*process
}

// MemberEnv tells the nodes of a local cluster how many they are. Their --join lists all other members, so they
// need not listen for a cluster that had these ports before, and must not join one. It is no flag,
// because the program may be an older release.
const MemberEnv = "SHARDLINE_LOCAL_CLUSTER"

// Size returns the number of nodes in the local cluster that started this process, or 1 if none did.
func Size() int {
	nodes, _ := strconv.Atoi(os.Getenv(MemberEnv)) // 0 if it is not set
	return max(nodes, 1)
}

const pollInterval = 20 * time.Millisecond

// Start returns once every node knows a leader for every shard. ctx bounds only
// that wait.
func Start(ctx context.Context, o Options) (*Cluster, error) {
	if err := o.Complete(); err != nil {
		return nil, err
	}
	if err := o.PrepareDir(); err != nil {
		return nil, err
	}
	addrs, err := chooseAddrs(o)
	if err != nil {
		return nil, err
	}
	if err := requireUnused(addrs); err != nil {
		return nil, err
	}
	if err := o.separateCopy(addrs); err != nil {
		return nil, err
	}
	connectionFile, err := o.keepOthersOut(addrs)
	if err != nil {
		return nil, err
	}
	transport := &http.Transport{TLSClientConfig: o.TLS, DisableKeepAlives: true}
	c := &Cluster{options: o, addrs: addrs, connectionFile: connectionFile, probes: &http.Client{Transport: transport, Timeout: time.Second}}
	for i := range addrs {
		node, err := c.launch(i, i == 0)
		if err != nil {
			c.Stop()
			return nil, err
		}
		c.nodes = append(c.nodes, node)
	}
	if err := c.await(ctx, "/readyz", c.nodes); err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

// Complete checks o and fills in its defaults.
func (o *Options) Complete() (err error) {
	o.Nodes = cmp.Or(o.Nodes, 3)
	if o.Replicas == 0 {
		o.Replicas = 3
		if o.Nodes < 3 {
			o.Replicas = 1
		}
	}
	switch {
	case o.Dir == "":
		return errors.New("a local cluster needs a data folder")
	case o.Nodes < 1:
		return fmt.Errorf("a cluster needs at least 1 node, not %d", o.Nodes)
	case o.Replicas > o.Nodes:
		return fmt.Errorf("%d replicas need at least as many nodes, not %d", o.Replicas, o.Nodes)
	case o.Port < 0 || o.Port+o.Nodes > 1<<16:
		return fmt.Errorf("ports %d to %d are not all between 1 and 65535", o.Port, o.Port+o.Nodes-1)
	case o.Binary == "":
		o.Binary, err = os.Executable()
	}
	return err
}

func (c *Cluster) launch(i int, found bool) (*process, error) {
	o := c.options
	command := slices.Concat(o.Wrap, []string{o.Binary, "serve", "--exit-with-stdin", "--data", c.DataDir(i), "--listen", c.addrs[i]})
	if others := slices.Delete(c.Addrs(), i, i+1); len(others) > 0 {
		command = append(command, "--join", strings.Join(others, ","))
	}
	if found {
		command = append(command, "--found", "--replicas", strconv.Itoa(o.Replicas))
		if o.Shards != 0 {
			command = append(command, "--shards", strconv.Itoa(o.Shards))
		}
	}
	if o.MemoryDir != "" {
		command = append(command, "--memory-dir", filepath.Join(o.MemoryDir, nodeName(i)))
	}
	return startProcess(append(command, o.Args...), o.Nodes, c.addrs[i], c.LogPath(i))
}

func nodeName(i int) string { return "node" + strconv.Itoa(i) }

// await polls until all the nodes answer path, and fails as soon as one exits.
func (c *Cluster) await(ctx context.Context, path string, nodes []*process) error {
	for waiting := nodes; len(waiting) > 0; {
		ok := c.answers(ctx, waiting[0], path)
		for _, node := range nodes {
			if !node.running() {
				return fmt.Errorf("the node at %s stopped (%s): %s", node.addr, node.command.ProcessState, node.logTail())
			}
		}
		if ok {
			waiting = waiting[1:]
			continue
		}
		if !pace.Sleep(ctx, pollInterval) {
			return fmt.Errorf("the node at %s is not ready: %w; its log ends: %s", waiting[0].addr, ctx.Err(), waiting[0].logTail())
		}
	}
	return nil
}

// answers is false if the answer names another process, which took the node's port first.
func (c *Cluster) answers(ctx context.Context, node *process, path string) bool {
	scheme := "http://"
	if c.options.TLS != nil {
		scheme = "https://"
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, scheme+node.addr+path, nil)
	if err != nil {
		return false
	}
	response, err := c.probes.Do(request)
	if err != nil {
		return false
	}
	_ = response.Body.Close()
	pid := response.Header.Get("Shardline-Pid")
	return response.StatusCode == http.StatusOK && (pid == "" || pid == strconv.Itoa(node.command.Process.Pid))
}

// Addrs returns the nodes' addresses, in order.
func (c *Cluster) Addrs() []string { return slices.Clone(c.addrs) }

// DataDir returns node i's data folder.
func (c *Cluster) DataDir(i int) string { return c.options.DataDir(i) }

// DataDir returns where node i has its data folder.
func (o *Options) DataDir(i int) string { return filepath.Join(o.Dir, nodeName(i)) }

// LogPath returns the file that holds node i's output, from all its runs.
func (c *Cluster) LogPath(i int) string { return c.DataDir(i) + ".log" }

func (c *Cluster) node(i int) *process {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.nodes[i]
}

// PID returns the ID of node i's latest process.
func (c *Cluster) PID(i int) int { return c.node(i).command.Process.Pid }

// Exited returns a channel that is closed when node i's latest process has ended.
func (c *Cluster) Exited(i int) <-chan struct{} { return c.node(i).exited }

// Signal sends sig to node i.
func (c *Cluster) Signal(i int, sig os.Signal) error { return c.node(i).command.Process.Signal(sig) }

// Freeze stops node i, which must be running, and returns once all its threads have. After a
// bare SIGSTOP they go on until the one that got the signal is scheduled.
func (c *Cluster) Freeze(i int) error {
	if err := c.Signal(i, syscall.SIGSTOP); err != nil {
		return err
	}
	_, err := syscall.Wait4(c.PID(i), nil, syscall.WUNTRACED, nil)
	return err
}

// Kill crashes node i, if it runs, and returns once it is gone.
func (c *Cluster) Kill(i int) { c.node(i).kill() }

// Restart kills node i if it runs, starts it again, and returns once it listens.
// A node whose folder was emptied joins as a new member.
func (c *Cluster) Restart(ctx context.Context, i int) error {
	c.Kill(i)
	node, err := c.launch(i, false)
	if err != nil {
		return err
	}
	c.mu.Lock()
	c.nodes[i] = node
	c.mu.Unlock()
	return c.await(ctx, "/healthz", []*process{node})
}

// WaitReady returns once every running node knows a leader for every shard.
func (c *Cluster) WaitReady(ctx context.Context) error { return c.await(ctx, "/readyz", c.running()) }

func (c *Cluster) running() []*process {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(c.nodes), func(node *process) bool { return !node.running() })
}

// Stop ends every node, frozen ones included, and returns once they are gone.
func (c *Cluster) Stop() {
	var stopping sync.WaitGroup
	for _, node := range c.running() {
		_ = node.command.Process.Signal(syscall.SIGCONT) // it may have just ended
		stopping.Go(node.stop)
	}
	stopping.Wait()
}

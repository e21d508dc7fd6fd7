package main

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/tools/localcluster"
)

const zones = 3

// node listens on `direct`, and everybody reaches it through a relay at `addr`.
type node struct {
	addr, direct string
	zone         int
	process      *exec.Cmd
	// The node ends when its input does.
	input io.Closer
}

// startNodes returns the nodes that it has started, also after a failure.
func startNodes(c *config, dir string) (started []*node, err error) {
	nodes := make([]*node, c.nodes)
	for i := range nodes {
		listener, listenErr := net.Listen("tcp", "127.0.0.1:0")
		direct, portErr := localcluster.FreeAddr()
		if err := errors.Join(listenErr, portErr); err != nil {
			return nil, err
		}
		nodes[i] = &node{addr: listener.Addr().String(), direct: direct, zone: i % zones}
		go relay(listener, direct, c.roundTrip/2)
	}
	for i, n := range nodes {
		data := filepath.Join(dir, fmt.Sprint("node", i))
		command := []string{
			c.binary, "serve", "--exit-with-stdin", "--data", data, "--listen", n.direct, "--advertise", n.addr, "--zone", fmt.Sprint("zone", n.zone),
			"--rebuild-after", c.rebuildAfter.String(), "--join", strings.Join(slices.Delete(addrsOf(nodes), i, i+1), ","),
		}
		if i == 0 {
			command = append(command, "--found")
		}
		if c.cores > 0 {
			command = append([]string{"taskset", "-c", fmt.Sprintf("%d-%d", i*c.cores, (i+1)*c.cores-1)}, command...)
		}
		if err := n.start(command, data+".log"); err != nil {
			return nodes[:i], err
		}
	}
	return nodes, nil
}

func (n *node) start(command []string, logPath string) (err error) {
	log, err := os.Create(logPath)
	if err != nil {
		return err
	}
	defer func() { _ = log.Close() }() // The node has its own handle.
	n.process = exec.Command(command[0], command[1:]...)
	n.process.Stderr = log
	if n.input, err = n.process.StdinPipe(); err != nil {
		return err
	}
	return n.process.Start()
}

func (n *node) kill() {
	_ = n.process.Process.Kill()
	_ = n.process.Wait()
}

func addrsOf(nodes []*node) (addrs []string) {
	for _, n := range nodes {
		addrs = append(addrs, n.addr)
	}
	return addrs
}

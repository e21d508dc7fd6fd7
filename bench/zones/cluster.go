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
	"syscall"

	"github.com/shardline/shardline/internal/tools/localcluster"
)

const zones = 3

// node listens on `direct`, and everybody reaches it through a relay at `addr`.
type node struct {
	addr, direct string
	zone         int
	process      *exec.Cmd
	logPath      string
	// The node ends when its input does.
	input io.Closer
}

// planNodes starts only the relays. The joiners come last.
func planNodes(c *config, dir string) ([]*node, error) {
	nodes := make([]*node, c.nodes+c.joiners)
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
		others := slices.DeleteFunc(addrsOf(nodes[:c.nodes]), func(addr string) bool { return addr == n.addr })
		command := []string{
			c.binary, "serve", "--exit-with-stdin", "--data", data, "--listen", n.direct, "--advertise", n.addr, "--zone", fmt.Sprint("zone", n.zone),
			"--rebuild-after", c.rebuildAfter.String(), "--join", strings.Join(others, ","),
		}
		if i == 0 {
			command = append(command, "--found")
		}
		if c.cores > 0 {
			command = append([]string{"taskset", "-c", fmt.Sprintf("%d-%d", i*c.cores, (i+1)*c.cores-1)}, command...)
		}
		n.process, n.logPath = exec.Command(command[0], command[1:]...), data+".log"
	}
	return nodes, nil
}

func start(nodes []*node) error {
	for _, n := range nodes {
		if err := n.start(); err != nil {
			return err
		}
	}
	return nil
}

func freezeZone(nodes []*node) (lost []string) {
	for _, n := range nodes {
		if n.zone == 0 {
			_ = n.process.Process.Signal(syscall.SIGSTOP)
			lost = append(lost, n.addr)
		}
	}
	return lost
}

func (n *node) start() error {
	log, err := os.Create(n.logPath)
	if err != nil {
		return err
	}
	defer func() { _ = log.Close() }() // The node has its own handle.
	n.process.Stderr = log
	if n.input, err = n.process.StdinPipe(); err != nil {
		return err
	}
	return n.process.Start()
}

func (n *node) kill() {
	if n.process.Process != nil {
		_ = n.process.Process.Kill()
		_ = n.process.Wait()
	}
}

func addrsOf(nodes []*node) (addrs []string) {
	for _, n := range nodes {
		addrs = append(addrs, n.addr)
	}
	return addrs
}

package localcluster

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

// Free ports are picked below the range that kernels give to outgoing connections,
// so that none of those takes a node's port while the node is down.
const (
	firstFreePort = 10000
	lastFreePort  = 32000
	freePortTries = 1000
)

func loopback(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

func chooseAddrs(o Options) ([]string, error) {
	if o.Port != 0 {
		addrs := make([]string, o.Nodes)
		for i := range addrs {
			addrs[i] = loopback(o.Port + i)
		}
		return addrs, nil
	}
	path := filepath.Join(o.Dir, addrsName)
	saved, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	addrs := strings.Fields(string(saved))
	if slices.ContainsFunc(addrs, func(addr string) bool { return !strings.HasPrefix(addr, "127.0.0.1:") }) {
		return nil, fmt.Errorf("%s is not a local cluster's list of addresses, so it was left as it is; give --data an empty folder", path)
	}
	if len(addrs) >= o.Nodes {
		return addrs[:o.Nodes], nil
	}
	for len(addrs) < o.Nodes {
		addr, err := FreeAddr()
		if err != nil {
			return nil, err
		}
		if !slices.Contains(addrs, addr) {
			addrs = append(addrs, addr)
		}
	}
	return addrs, os.WriteFile(path, []byte(strings.Join(addrs, "\n")+"\n"), 0o600)
}

// requireUnused fails if a program listens on one of addrs. The other nodes would try to
// join it.
func requireUnused(addrs []string) error {
	for _, addr := range addrs {
		if conn, err := net.DialTimeout("tcp", addr, time.Second); err == nil {
			_ = conn.Close()
			return fmt.Errorf("%s is in use, perhaps by another cluster; stop that, or choose another --port", addr)
		}
	}
	return nil
}

// FreeAddr returns a loopback address that nothing listens on. No other caller gets it while this process lives.
func FreeAddr() (addr string, err error) {
	for range freePortTries {
		port := firstFreePort + rand.IntN(lastFreePort-firstFreePort)
		if err = tryBinding(port); err == nil {
			err = reserve(port)
		}
		if err == nil {
			return loopback(port), nil
		}
	}
	return "", fmt.Errorf("found no free port: %w", err)
}

// reservations are the UDP ports of the same numbers as the chosen TCP ports. They keep two clusters
// from choosing one port before its node listens, or while that is down.
var reservations sync.Map

func reserve(port int) error {
	reservation, err := net.ListenPacket("udp", loopback(port))
	if err == nil {
		reservations.Store(port, reservation)
	}
	return err
}

// tryBinding keeps forks out, because a child would hold the port until its exec.
func tryBinding(port int) error {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	fd, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		return err
	}
	return errors.Join(syscall.Bind(fd, &syscall.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}}), syscall.Close(fd))
}

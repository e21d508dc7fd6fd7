package server

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"runtime"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/core/node"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/sys/quota"
)

// Bounds on Config.MemoryBytes.
const (
	DefaultMemoryBytes = 2 << 30
	MinMemoryBytes     = 128 << 20
)

// Config is how a server is started.
type Config struct {
	// Node needs Dir. Its Addr is the advertised address, by default the one listened
	// on. The server sets its MemoryBytes, Cores, OpenTables, PID and, unless it is given, MemoryDir.
	Node node.Config
	// Listen is a host and port. It must be on loopback unless there are Credentials.
	Listen string
	// Credentials is the path of the node's credentials. With it, every connection
	// needs TLS, and a token or a node's certificate.
	Credentials string
	// TrustLocalUsers lets every user of the machine use a node that has no Credentials.
	TrustLocalUsers bool
	// MemoryBytes is what the whole node may use.
	MemoryBytes int64
	// Version is the program's, for the metrics.
	Version string
	// Opened, if set, is called once the data folder is locked and open.
	Opened func() error
	// Disk and Wall replace the real ones, so that a test can make them misbehave.
	Disk vfs.FS
	Wall func() time.Time

	files fileShares
}

// complete checks c and fills in its defaults.
func (c *Config) complete() error {
	c.MemoryBytes = cmp.Or(c.MemoryBytes, DefaultMemoryBytes)
	if c.MemoryBytes < MinMemoryBytes {
		return fmt.Errorf("--memory must be at least %d MiB", MinMemoryBytes>>20)
	}
	c.Node.MemoryBytes, c.Node.Cores, c.Node.PID = c.MemoryBytes/2, func() int { return runtime.GOMAXPROCS(0) }, os.Getpid()
	files, err := readFileShares(c.MemoryBytes)
	if err != nil {
		return err
	}
	c.files, c.Node.OpenTables = files, int(files.tables)
	c.Node.Log = cmp.Or(c.Node.Log, slog.New(slog.DiscardHandler))
	c.Disk = cmp.Or[vfs.FS](c.Disk, quota.FS{FS: vfs.Default})
	if c.Wall == nil {
		c.Wall = time.Now
	}
	if err := c.checkAddr("--listen", c.Listen); err != nil {
		return err
	}
	if c.Node.Addr == "" {
		c.Node.Addr = c.Listen
		if host, port, _ := net.SplitHostPort(c.Listen); unspecified(host) {
			name, err := os.Hostname()
			if err != nil {
				return fmt.Errorf("give --advertise: %w", err)
			}
			c.Node.Addr = net.JoinHostPort(name, port)
		}
	}
	if host, port, _ := net.SplitHostPort(c.Listen); c.Credentials != "" && isLocalAlias(host) {
		c.Listen = net.JoinHostPort("", port)
	}
	if host, _, err := net.SplitHostPort(c.Node.Addr); err == nil && unspecified(host) {
		return fmt.Errorf("--advertise must name this machine, which %q does not", c.Node.Addr)
	}
	err = c.checkAddr("--advertise", c.Node.Addr)
	for _, addr := range c.Node.Join {
		err = errors.Join(err, c.checkAddr("--join", addr))
	}
	return errors.Join(err, c.checkUserSupport())
}

// isLocalAlias reports whether host is a name that this machine maps to loopback, as Debian
// does with a machine's own name. Other machines reach that name at another address.
func isLocalAlias(host string) bool {
	if _, err := netip.ParseAddr(host); err == nil || loopback(host) {
		return false
	}
	addr, err := net.ResolveIPAddr("ip", host)
	return err == nil && addr.IP.IsLoopback()
}

func unspecified(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() }

// loopback does not look names up, because the answer could change afterwards.
func loopback(host string) bool {
	ip, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && ip.IsLoopback()
}

func (c *Config) checkAddr(flag, addr string) error {
	host, port, err := net.SplitHostPort(addr)
	if number, _ := strconv.Atoi(port); err != nil || number < 1 || number > 65535 {
		return fmt.Errorf("%s takes host:port with a port from 1 to 65535, not %q", flag, addr)
	}
	if c.Credentials == "" && !loopback(host) {
		return fmt.Errorf("%s %s is not on loopback, so it needs TLS and tokens: run `shardline credentials create DIR --addr HOST:PORT,...`, then add --credentials DIR/node.json", flag, addr)
	}
	return nil
}

// largeFrameBytes is the room for large frames that are being read or wait their turn.
func (c *Config) largeFrameBytes() int64 { return max(c.MemoryBytes/32, 2*limits.FrameBytes) }

// peerQueueBytes is how much a node holds for one connection to a peer that is not reading.
func (c *Config) peerQueueBytes() int64 { return c.MemoryBytes / 8 }

// unsentBytes is how much a node holds of replies that its clients have not read.
func (c *Config) unsentBytes() int64 { return c.MemoryBytes / 8 }

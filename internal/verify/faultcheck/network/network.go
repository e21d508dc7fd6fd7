// Package network puts a TCP proxy before each node, so that each direction of each
// link can be cut, delayed or reset without privileges. A host is an IP address.
//
// A cut link holds bytes and hang-ups back, as TCP does when packets are lost, and
// delivers them late if it heals. A reset throws them away.
package network

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/sys/deaf"
)

// Link is one direction between two hosts.
type Link struct{ From, To netip.Addr }

// State is how a link behaves. The zero value is healthy.
type State struct {
	Cut   bool
	Delay time.Duration
}

// Network is a set of proxies and the state of the links between hosts.
type Network struct {
	mu          sync.Mutex
	changed     *sync.Cond
	links       map[Link]State
	connections map[*connection]struct{}
	listeners   []net.Listener
}

// New returns a healthy network.
func New() *Network {
	n := &Network{links: map[Link]State{}, connections: map[*connection]struct{}{}}
	n.changed = sync.NewCond(&n.mu)
	return n
}

// Proxy forwards a free port of host to target, and returns that port's address.
func (n *Network) Proxy(host netip.Addr, target string) (string, error) {
	listener, err := net.Listen("tcp", netip.AddrPortFrom(host, 0).String())
	if err != nil {
		return "", err
	}
	n.change(func() { n.listeners = append(n.listeners, listener) })
	go func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			from := caller.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
			go n.serve(&connection{link: Link{from, host}, caller: caller}, target)
		}
	}()
	return listener.Addr().String(), nil
}

func (n *Network) change(change func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	change()
	n.changed.Broadcast()
}

// Set gives state to the links from each of from to each of to.
func (n *Network) Set(from, to []netip.Addr, state State) {
	n.change(func() { eachLink(from, to, func(link Link) { n.links[link] = state }) })
}

// Cut cuts both directions between two sides.
func (n *Network) Cut(a, b []netip.Addr) {
	n.Set(a, b, State{Cut: true})
	n.Set(b, a, State{Cut: true})
}

// lastAckWait outlasts a delayed acknowledgement. A deaf socket that had missed one would go on repeating its data, and be heard.
const lastAckWait = 500 * time.Millisecond

// Silence is Cut for connections from callers to nodes, whose kernels then get no acknowledgements either. Nodes take
// those callers for lost machines, and end the connections. It lasts for those that exist now.
func (n *Network) Silence(callers, nodes []netip.Addr) (err error) {
	n.Cut(callers, nodes)
	time.Sleep(lastAckWait)
	n.change(func() {
		for c := range n.connections {
			if c.callee != nil && slices.Contains(callers, c.link.From) && slices.Contains(nodes, c.link.To) {
				err = errors.Join(err, deaf.Set(c.callee.(*net.TCPConn), true))
			}
		}
	})
	return err
}

// Reset breaks the connections between two sides and drops what they hold.
func (n *Network) Reset(a, b []netip.Addr) {
	doomed := map[Link]bool{}
	eachLink(a, b, func(link Link) { doomed[link], doomed[Link{link.To, link.From}] = true, true })
	n.change(func() {
		for c := range n.connections {
			if doomed[c.link] {
				c.reset()
			}
		}
	})
}

// Heal makes every link healthy.
func (n *Network) Heal() { n.change(func() { clear(n.links) }) }

// Close ends all proxies and connections.
func (n *Network) Close() {
	n.change(func() {
		for _, listener := range n.listeners {
			_ = listener.Close()
		}
		for c := range n.connections {
			c.reset()
		}
	})
}

func eachLink(from, to []netip.Addr, visit func(Link)) {
	for _, a := range from {
		for _, b := range to {
			if a != b {
				visit(Link{a, b})
			}
		}
	}
}

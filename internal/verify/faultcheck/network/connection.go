package network

import (
	"bytes"
	"net"
	"sync"
	"time"
)

// connection's callee and broken are guarded by the network's mutex.
type connection struct {
	link           Link
	caller, callee net.Conn
	broken         bool
}

func (c *connection) reset() {
	c.broken = true
	_ = c.caller.Close()
	if c.callee != nil {
		_ = c.callee.Close()
	}
}

// await waits until link is not cut, and returns its delay. It fails if c breaks.
func (n *Network) await(c *connection, link Link) (delay time.Duration, ok bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for n.links[link].Cut && !c.broken {
		n.changed.Wait()
	}
	return n.links[link].Delay, !c.broken
}

func (n *Network) serve(c *connection, target string) {
	n.change(func() { n.connections[c] = struct{}{} })
	defer n.change(func() {
		c.reset()
		delete(n.connections, c)
	})
	if _, ok := n.await(c, c.link); !ok {
		return
	}
	back := Link{c.link.To, c.link.From}
	callee, err := net.Dial("tcp", target)
	if err != nil {
		n.await(c, back) // the refusal has to travel too
		return
	}
	n.change(func() { c.callee = callee })
	var directions sync.WaitGroup
	directions.Go(func() { n.forward(c, c.link, c.caller, callee) })
	directions.Go(func() { n.forward(c, back, callee, c.caller) })
	directions.Wait()
}

type segment struct {
	bytes []byte
	sent  time.Time
}

// forward copies one direction until its source ends.
func (n *Network) forward(c *connection, link Link, source, sink net.Conn) {
	const segmentBytes, segmentsInFlight = 32 << 10, 256
	inFlight := make(chan segment, segmentsInFlight)
	go func() {
		defer close(inFlight)
		buffer := make([]byte, segmentBytes)
		for {
			size, err := source.Read(buffer)
			if err != nil {
				return
			}
			inFlight <- segment{bytes.Clone(buffer[:size]), time.Now()}
		}
	}()
	for s := range inFlight {
		if delay, ok := n.await(c, link); ok {
			time.Sleep(time.Until(s.sent.Add(delay)))
			// If the sink is gone, the other direction passes that on.
			_, _ = sink.Write(s.bytes)
		}
	}
	n.await(c, link)
	_ = sink.(*net.TCPConn).CloseWrite()
}

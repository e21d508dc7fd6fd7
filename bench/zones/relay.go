package main

import (
	"net"
	"sync"
	"time"
)

// A connection has at most windowPackets under way in each direction.
const packetBytes, windowPackets = 64 << 10, 256

type packet struct {
	buffer *[packetBytes]byte
	size   int
	due    time.Time
}

var buffers = sync.Pool{New: func() any { return new([packetBytes]byte) }}

// relay passes a listener's connections on to an address, with a delay each way.
func relay(listener net.Listener, addr string, delay time.Duration) {
	for {
		near, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			far, err := net.Dial("tcp", addr)
			if err != nil {
				_ = near.Close()
				return
			}
			go pass(near, far, delay)
			pass(far, near, delay)
		}()
	}
}

func pass(from, to net.Conn, delay time.Duration) {
	packets := make(chan packet, windowPackets)
	go func() {
		defer close(packets)
		for {
			buffer := buffers.Get().(*[packetBytes]byte)
			size, err := from.Read(buffer[:])
			if err != nil {
				return
			}
			packets <- packet{buffer, size, time.Now().Add(delay)}
		}
	}()
	for p := range packets {
		time.Sleep(time.Until(p.due))
		if _, err := to.Write(p.buffer[:p.size]); err != nil {
			_ = from.Close()
		}
		buffers.Put(p.buffer)
	}
	_ = to.Close()
}

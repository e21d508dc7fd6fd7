package rig

import (
	"errors"
	"net"
	"net/netip"
	"syscall"
)

// listenPort is that of every node. It lies below the ports that kernels hand out.
const listenPort = 7399

// subnets counts those from 127.1.0.0 to 127.254.255.0.
const subnets = 254 << 8

// subnet is 256 loopback addresses that one rig has to itself. It holds a UDP port at one of them, which the
// kernel gives to only one process, and takes back if that dies.
type subnet struct {
	number      int
	reservation *net.UDPConn
}

// reserveSubnet returns the first subnet that no rig has, counting from the one with this number.
func reserveSubnet(first int) (subnet, error) {
	for i := range subnets {
		s := subnet{number: (first + i) % subnets}
		var err error
		s.reservation, err = net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(s.host(1), listenPort)))
		if !errors.Is(err, syscall.EADDRINUSE) {
			return s, err
		}
	}
	return subnet{}, errors.New("every loopback subnet is in use")
}

func (s subnet) host(last int) netip.Addr {
	return netip.AddrFrom4([4]byte{127, byte(1 + s.number>>8), byte(s.number), byte(last)})
}

func (s subnet) release() { _ = s.reservation.Close() } // It has nothing to send.

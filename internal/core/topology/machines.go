package topology

import (
	"net"
	"net/netip"
)

// MembersBeside counts the members that advertise the same machine as addr does, the one at addr included.
func (v *View) MembersBeside(addr string) (count int) {
	machine := machineOf(addr)
	for _, member := range v.state.Members {
		if machineOf(member.Addr) == machine {
			count++
		}
	}
	return count
}

// machineOf returns an address's host, with one name for all the loopback addresses.
func machineOf(addr string) string {
	host, _, _ := net.SplitHostPort(addr) // an address is checked before it is advertised
	if ip, err := netip.ParseAddr(host); err == nil && ip.IsLoopback() {
		return "localhost"
	}
	return host
}

package sockowner

import (
	"encoding/binary"
	"errors"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// socketID, request and reply have the layouts that sock_diag(7) gives.
type socketID struct {
	LocalPort, RemotePort [2]byte
	LocalIP, RemoteIP     [16]byte
	Interface             uint32
	Cookie                uint64
}

type request struct {
	Header           unix.NlMsghdr
	Family, Protocol uint8
	_                [2]byte
	States           uint32
	ID               socketID
}

type reply struct {
	Header unix.NlMsghdr
	// Status is a negated errno if the header says that this is an error.
	Status     int32
	ID         socketID
	_          [3]uint32
	UID, Inode uint32
}

// anyCookie and anyState turn off two of the lookup's filters.
const anyCookie, anyState = ^uint64(0), ^uint32(0)

// ownerOf looks up the one socket that is connected from local to remote. Its cost does
// not grow with the number of sockets, as reading /proc/net/tcp would.
func ownerOf(local, remote *net.TCPAddr) (uid int, err error) {
	query := request{Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP, States: anyState, ID: socketID{Cookie: anyCookie}}
	query.Header = unix.NlMsghdr{Len: uint32(binary.Size(query)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	localIP, remoteIP := local.IP, remote.IP
	if localIP.To4() != nil {
		query.Family, localIP, remoteIP = unix.AF_INET, localIP.To4(), remoteIP.To4()
	}
	copy(query.ID.LocalIP[:], localIP)
	copy(query.ID.RemoteIP[:], remoteIP)
	binary.BigEndian.PutUint16(query.ID.LocalPort[:], uint16(local.Port))
	binary.BigEndian.PutUint16(query.ID.RemotePort[:], uint16(remote.Port))

	found, err := exchange(&query)
	switch {
	case err != nil:
		return 0, err
	case found.Header.Type == unix.NLMSG_ERROR:
		return 0, os.NewSyscallError("sock_diag", unix.Errno(-found.Status))
	case found.Inode == 0 || found.ID.RemotePort != query.ID.RemotePort:
		// The kernel reports a closed socket as root's. Once that is gone, it reports
		// whatever listens on the same port. Neither says who sent the bytes.
		return 0, errors.New("it has been closed")
	}
	return int(found.UID), nil
}

func exchange(query *request) (*reply, error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return nil, os.NewSyscallError("socket", err)
	}
	defer func() { _ = unix.Close(fd) }()
	message, err := binary.Append(nil, binary.NativeEndian, query)
	if err != nil {
		return nil, err
	}
	if _, err := unix.Write(fd, message); err != nil {
		return nil, os.NewSyscallError("write", err)
	}
	// The kernel has answered by the time that the write returns. It drops what does not fit.
	var found reply
	message = make([]byte, binary.Size(found))
	if _, err := unix.Read(fd, message); err != nil {
		return nil, os.NewSyscallError("read", err)
	}
	_, err = binary.Decode(message, binary.NativeEndian, &found)
	return &found, err
}

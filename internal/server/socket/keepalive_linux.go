package socket

import (
	"time"

	"golang.org/x/sys/unix"
)

const (
	retransmitOption = unix.TCP_USER_TIMEOUT
	retransmitUnit   = time.Millisecond
)

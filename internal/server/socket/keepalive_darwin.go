package socket

import (
	"time"

	"golang.org/x/sys/unix"
)

const (
	retransmitOption = unix.TCP_RXT_CONNDROPTIME
	retransmitUnit   = time.Second
)

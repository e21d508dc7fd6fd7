package socket

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	retransmitOption = unix.TCP_RXT_CONNDROPTIME
	retransmitUnit   = time.Second
)

// SharePorts does nothing on macOS.
func SharePorts(string, string, syscall.RawConn) error { return nil }

// SharpenSleep does nothing on macOS.
func SharpenSleep() {}

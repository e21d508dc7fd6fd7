package durable

import (
	"errors"
	"syscall"
)

// IsNoRoom reports whether a write failed because the disk or a quota is full.
func IsNoRoom(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

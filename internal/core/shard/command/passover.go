package command

import (
	"fmt"
)

// A group can gain no fields, so one that passes jobs over has its streak and stamp in place of an error.
const passOverFormat = "%x %x"

// EncodePassOver returns the Error of a group whose ending is [wire.EndPassOver].
func EncodePassOver(streak, stamp uint64) string { return fmt.Sprintf(passOverFormat, streak, stamp) }

// PassOver undoes [EncodePassOver].
func (g *Group) PassOver() (streak, stamp uint64) {
	_, _ = fmt.Sscanf(g.Error, passOverFormat, &streak, &stamp) // a gateway wrote it
	return streak, stamp
}

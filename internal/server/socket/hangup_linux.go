package socket

import "golang.org/x/sys/unix"

// hangUpEvents is what poll reports once the other side has closed, even behind unread input.
const hangUpEvents = unix.POLLRDHUP | unix.POLLHUP

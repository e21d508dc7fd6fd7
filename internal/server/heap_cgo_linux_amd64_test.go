//go:build cgo

package server

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each further arena of glibc reserves 64 MiB at a multiple of that, among the libraries, and can use only the start of it.
// Every thread would get one when it starts, and any Go program has several threads.
func TestThreadsShareOneArenaOfMalloc(t *testing.T) {
	const arenaBytes, libraries = 64 << 20, 0x7000_0000_0000
	maps, err := os.ReadFile("/proc/self/maps")
	require.NoError(t, err)
	var usableStart, usableEnd uint64
	for line := range strings.Lines(string(maps)) {
		var start, end uint64
		var access string
		_, err := fmt.Sscanf(line, "%x-%x %s", &start, &end, &access)
		require.NoError(t, err)
		if access == "rw-p" && start >= libraries && start%arenaBytes == 0 {
			usableStart, usableEnd = start, end
		}
		require.False(t, access == "---p" && start == usableEnd && end == usableStart+arenaBytes, "an arena at %x", usableStart)
	}
}

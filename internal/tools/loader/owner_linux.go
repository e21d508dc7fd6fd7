package loader

import (
	"bytes"
	"fmt"
	"os"
	"strings"
)

// birthOf returns when a process started, or "" if that cannot be seen, and whether it has ended without being collected.
func birthOf(pid int) (birth string, isZombie bool) {
	const stateField, startField = 0, 19 // of those after the program's name; see proc_pid_stat(5)
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
	if len(fields) <= startField {
		return "", false
	}
	return fields[startField], fields[stateField] == "Z"
}

package wire

import (
	"fmt"
	"strconv"
	"strings"
)

const drainPrefix = "drain/"

// DrainName is the request ID of a drain's take. A drain acknowledges its takes in the order of their
// numbers. Those have one width, so that the names sort in that order too, and their records lie together on disk.
func DrainName(drain string, take uint64) string {
	return fmt.Sprintf("%s%s/%010d", drainPrefix, drain, take)
}

// DrainOf returns the drain that a request ID belongs to, or "".
func DrainOf(name string) string {
	rest, hasPrefix := strings.CutPrefix(name, drainPrefix)
	if drain, _, hasNumber := strings.Cut(rest, "/"); hasPrefix && hasNumber {
		return drain
	}
	return ""
}

// PutBackName is the request ID of the out with which a drain stores a take's tuples again.
func PutBackName(drain string, take uint64) string {
	return fmt.Sprintf("%s%s/back/%d", drainPrefix, drain, take)
}

// TakeOfPutBack returns the DrainName that goes with a PutBackName, or "" for any other request ID.
func TakeOfPutBack(name string) string {
	drain := DrainOf(name)
	if drain == "" {
		return ""
	}
	if take, _ := strconv.ParseUint(name[strings.LastIndexByte(name, '/')+1:], 10, 64); name == PutBackName(drain, take) {
		return DrainName(drain, take)
	}
	return ""
}

package admin

import (
	"encoding/json"
	"strconv"
)

// Version counts the catalog's changes. A pause, an unpause, a SpaceChange and a BagChoice each name the one that their caller has
// read. From cluster version 6 on, they are refused with "conflict" if they could undo a setting that came after it. So a
// setting that its caller has given up cannot undo a later one, however long it is delayed. The libraries of release 0.5
// name none, and get the version that their node has when it reads their request.
//
// It is a string in JSON, since it can be too large for a JavaScript number.
type Version uint64

// MarshalText implements encoding.TextMarshaler.
func (v Version) MarshalText() ([]byte, error) { return strconv.AppendUint(nil, uint64(v), 10), nil }

// UnmarshalJSON takes a number too.
func (v *Version) UnmarshalJSON(data []byte) error {
	var digits json.Number
	if err := json.Unmarshal(data, &digits); err != nil || digits == "" {
		return err
	}
	number, err := strconv.ParseUint(string(digits), 10, 64)
	*v = Version(number)
	return err
}

package httpapi

import "github.com/shardline/shardline/internal/protocol/wire"

// ParseUpdate reads the JSON object of one update, which persistent workers use too.
func ParseUpdate(object []byte) (wire.Update, error) {
	var r wire.Request
	if err := parseObject(object, func(m *members) { readUpdate(m, &r) }); err != nil {
		return wire.Update{}, err
	}
	return r.Updates[0], nil
}

package httpapi

import (
	"maps"
	"net/url"
	"slices"

	"github.com/shardline/shardline/internal/protocol/errcode"
)

// queryKeys has the routes that read anything from their query.
var queryKeys = map[string][]string{
	"GET /v1/bags":                   {"exact", "fleets"},
	"GET /v1/spaces/{space}/values":  {"after"},
	"POST /v1/spaces/{space}/save":   {"serial", "ran_ms"},
	"POST /v1/spaces/{space}/values": {"space_id"},
	"DELETE /v1/spaces/{space}":      {"space_id"},
	"POST /v1/spaces/{space}/empty":  {"space_id"},
}

// checkingQuery refuses other keys, since a request would run without the ID, delay or pattern that its caller gave there.
func checkingQuery(known []string, serve endpoint) endpoint {
	return func(x *exchange) error {
		query, err := url.ParseQuery(x.r.URL.RawQuery)
		if err != nil {
			return errcode.New(errcode.Invalid, "the URL's query is malformed: %v", err)
		}
		for _, key := range slices.Sorted(maps.Keys(query)) {
			if !slices.Contains(known, key) {
				return errcode.New(errcode.Invalid, "this path reads no %.64q from the URL's query; an operation's keys go in its JSON body", key)
			}
		}
		return serve(x)
	}
}

package httpapi

import (
	"context"
	"net/http"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// proxyHeaders are those with which proxies say that they passed a request on.
var proxyHeaders = []string{"Forwarded", "Via", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto", "X-Real-Ip"}

type balancerKey struct{}

// BehindBalancer marks the requests of a connection that began with a header of the PROXY protocol.
func BehindBalancer(ctx context.Context) context.Context {
	return context.WithValue(ctx, balancerKey{}, true)
}

// proxyHeaderOf returns the name of a header which shows that r came through a proxy, or "".
func proxyHeaderOf(r *http.Request) string {
	for _, name := range proxyHeaders {
		if r.Header[name] != nil {
			return name
		}
	}
	if r.Context().Value(balancerKey{}) != nil {
		return "PROXY"
	}
	return ""
}

// checkProxied refuses a waiting take with no ID that came through a proxy. A proxy accepts a reply
// for a caller that has gone, so the node could not know to put the tuple back.
func checkProxied(r *http.Request, request *wire.Request) error {
	if request.Op != wire.OpIn || request.Name != "" {
		return nil
	}
	if name := proxyHeaderOf(r); name != "" {
		return errcode.New(errcode.Invalid, `an "in" that comes through a proxy, as its %s header shows, could lose its tuple; `+
			`give it a unique "id" and repeat it until it is answered, or use "claim"`, name)
	}
	return nil
}

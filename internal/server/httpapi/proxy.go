package httpapi

import (
	"net/http"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// proxyHeaders are those with which proxies say that they passed a request on.
var proxyHeaders = []string{"Forwarded", "Via", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto", "X-Real-Ip"}

// checkProxied refuses a waiting take with no ID that came through a proxy. A proxy accepts a reply
// for a caller that has gone, so the node could not know to put the tuple back.
func checkProxied(header http.Header, request *wire.Request) error {
	if request.Op != wire.OpIn || request.Name != "" {
		return nil
	}
	for _, name := range proxyHeaders {
		if header[name] != nil {
			return errcode.New(errcode.Invalid, `an "in" that comes through a proxy, as its %s header shows, could lose its tuple; `+
				`give it a unique "id" and repeat it until it is answered, or use "claim"`, name)
		}
	}
	return nil
}

package envelope

import (
	"log/slog"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/protocol/wire"
)

// Body is a message that follows a Header.
type Body interface {
	msgp.Marshaler
	msgp.Sizer
}

// Decode hands a body to handle, or logs that it is malformed.
func Decode[M any, P interface {
	*M
	msgp.Unmarshaler
}](log *slog.Logger, body []byte, handle func(P)) {
	m := P(new(M))
	if err := wire.Decode(body, m); err != nil {
		log.Warn("dropped a message from another node", "error", err)
		return
	}
	handle(m)
}

package server

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/server/auth"
)

const (
	credentialsPoll = time.Second
	expiryWarning   = 30 * 24 * time.Hour
	warningInterval = 6 * time.Hour
)

// credentials are the latest good contents of the node's credentials file, or nil on
// a node without one. New connections use them, and open ones are left alone.
type credentials struct{ atomic.Pointer[auth.Node] }

func (c *credentials) required() bool { return c.Load() != nil }

func amendSetting(setting admin.Setting) admin.Setting {
	return auth.DateRecord(setting, time.Now())
}

func watchCredentials(ctx context.Context, path string, log *slog.Logger) (*credentials, error) {
	c := &credentials{}
	if path == "" {
		return c, nil
	}
	seen, _ := os.ReadFile(path) // LoadNode reports a failure
	first, err := auth.LoadNode(path)
	if err != nil {
		return nil, err
	}
	c.Store(first)
	go c.watch(ctx, path, seen, log)
	return c, nil
}

func (c *credentials) watch(ctx context.Context, path string, seen []byte, log *slog.Logger) {
	var warned time.Time
	for ticks := time.Tick(credentialsPoll); ; {
		if expires := c.Load().Expires; time.Until(expires) < expiryWarning && time.Since(warned) > warningInterval {
			warned = time.Now()
			log.Warn("the certificate expires soon; run `shardline credentials renew`", "expires", expires)
		}
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if text, _ := os.ReadFile(path); !bytes.Equal(text, seen) {
			seen = text
			c.reload(path, log)
		}
	}
}

func (c *credentials) reload(path string, log *slog.Logger) {
	next, err := auth.LoadNode(path)
	if err != nil {
		log.Error("keeping the old credentials", "cause", err)
		return
	}
	c.Store(next)
	log.Info("loaded new credentials", "expires", next.Expires)
}

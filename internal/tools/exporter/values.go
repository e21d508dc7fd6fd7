package exporter

import (
	"context"
	"io"

	"github.com/shardline/shardline/internal/client/values"
	"github.com/shardline/shardline/internal/protocol/valueref"
)

// GetValue writes a value to a file that appears only once it is whole.
func GetValue(ctx context.Context, client values.Client, ref valueref.Ref, path string) error {
	return replaceFile(path, func(w io.Writer) error { return client.Get(ctx, ref, w) })
}

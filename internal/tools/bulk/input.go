package bulk

import (
	"context"
	"io"
)

// Interruptible returns a reader of r that fails once ctx ends, even if r is a silent pipe.
func Interruptible(ctx context.Context, r io.Reader) io.Reader {
	reader, writer := io.Pipe()
	stop := context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })
	go func() {
		defer stop()
		_, err := io.CopyBuffer(writer, struct{ io.Reader }{r}, make([]byte, 256<<10)) // hides r's own WriteTo
		writer.CloseWithError(err)
	}()
	return reader
}

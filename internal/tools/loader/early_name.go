package loader

import (
	"bytes"
	"context"
	"time"

	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/sys/pace"
	"github.com/shardline/shardline/internal/tools/tabular"
)

// guessEvery is how often a load looks for its name in what a pipe has given so far.
const guessEvery = 20 * time.Millisecond

// markEarly holds back "wait" while a load has no name yet, because its slow pipe has not given
// enough to settle the layout. It keeps a marker for the name that the lines so far imply.
// The function that it returns ends the guessing, and returns that marker, if there is one.
func (l *load) markEarly(ctx context.Context) (end func() *runMarker) {
	first := l.files[0]
	if l.name != "" || first.source.copy == nil {
		return func() *runMarker { return nil }
	}
	files, options := l.files, l.tableOptions(first)
	options.Growing = true
	guessing, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	var marker *runMarker
	go func() {
		defer close(done)
		for known := 0; pace.Sleep(guessing, guessEvery); {
			head := first.source.head()
			if len(head) == known {
				continue
			}
			known = len(head)
			table, err := tabular.Open(bytes.NewReader(head), options)
			if err != nil && options.Header == nil { // later rows may show that the first is data
				asData := options
				asData.Header = new(false)
				table, err = tabular.Open(bytes.NewReader(head), asData)
			}
			if err != nil || table.First == "" || len(table.First) > limits.NameBytes || marker != nil && marker.name == table.First {
				continue
			}
			if better, err := startMarker(ctx, l.space, table.First, files); err == nil {
				_ = marker.stop(ctx) // a cluster that cannot be reached fails the load
				marker = better
			}
		}
	}()
	return func() *runMarker {
		cancel()
		<-done
		return marker
	}
}

package dashboard_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const maxWait = time.Minute

// page is the dashboard in a real browser. The test fails if it throws an exception or
// tries something that its content policy forbids, such as a request to another host.
type page struct {
	t   *testing.T
	ctx context.Context
	// marks counts the tuples that skip has written.
	marks int
}

// needChromium is the start of every browser test.
func needChromium(t *testing.T) string {
	for _, name := range []string{"chromium", "chromium-browser", "google-chrome"} {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	require.NotEqual(t, "true", os.Getenv("CI"), "CI must have chromium on PATH")
	t.Skip("this test needs chromium or google-chrome on PATH")
	return ""
}

func openPage(t *testing.T, chromium, url string, extra ...chromedp.ExecAllocatorOption) *page {
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(chromium), chromedp.DisableGPU, chromedp.WindowSize(1280, 1600), chromedp.StartTimeout(maxWait),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0), // as root it does not start with one
	)
	allocator, stopBrowser := chromedp.NewExecAllocator(context.Background(), append(options, extra...)...)
	ctx, closeTab := chromedp.NewContext(allocator)
	var listener sync.WaitGroup
	t.Cleanup(func() {
		closeTab()
		stopBrowser()
		listener.Wait()
	})
	messages := chromedp.Console(ctx)
	listener.Go(func() {
		for message, err := range messages {
			// A refused request is logged too, and the page shows those itself.
			if err == nil && message.Source != "network" && (message.IsException() || message.Type == chromedp.ConsoleError) {
				t.Errorf("the browser's console says: %s", message)
			}
		}
	})
	p := &page{t: t, ctx: ctx}
	p.do(chromedp.Navigate(url))
	return p
}

func (p *page) do(steps ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.ctx, maxWait)
	defer cancel()
	require.NoError(p.t, chromedp.Do(ctx, steps...))
}

func evaluate[T any](p *page, expression string) T {
	p.t.Helper()
	value, err := chromedp.Run(p.ctx, chromedp.Evaluate[T](expression, chromedp.EvalAwaitPromise))
	require.NoError(p.t, err)
	return value
}

// shows waits until the visible text of an element, with single spaces, matches a regular expression.
func (p *page) shows(selector, expression string) {
	p.t.Helper()
	read := chromedp.Evaluate[string](fmt.Sprintf(
		`[...document.querySelectorAll(%q)].filter((e) => e.checkVisibility()).map((e) => e.innerText).join(" ").replace(/\s+/g, " ")`, selector))
	require.EventuallyWithT(p.t, func(c *assert.CollectT) {
		text, err := chromedp.Run(p.ctx, read)
		require.NoError(c, err)
		require.Regexp(c, expression, text)
	}, maxWait, 50*time.Millisecond)
}

func (p *page) showsText(selector, text string) {
	p.t.Helper()
	p.shows(selector, regexp.QuoteMeta(text))
}

func (p *page) count(selector string) int {
	p.t.Helper()
	return evaluate[int](p, fmt.Sprintf("document.querySelectorAll(%q).length", selector))
}

// submit replaces the text of an input and presses Enter.
func (p *page) submit(selector, text string) {
	p.t.Helper()
	input := chromedp.CSS(selector)
	p.do(chromedp.WaitVisible(input))
	evaluate[string](p, fmt.Sprintf(`document.querySelector(%q).value = ""`, selector))
	p.do(chromedp.SendKeys(input, text+"\r"))
}

package api

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/cdproto/log"
	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
)

// chromium is a driver that also records requests and console errors.
type chromium struct {
	t   *testing.T
	ctx context.Context

	mutex         sync.Mutex
	requestedURLs []string
	consoleErrors []string
}

func startChromium(t *testing.T) *chromium {
	path := findBrowser(t, "chromium", os.Getenv("CI") != "")
	ctx, cancelTimeout := context.WithTimeout(t.Context(), 3*testTimeout)
	t.Cleanup(cancelTimeout)
	ctx, cancelAllocator := chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(path), chromedp.NoSandbox, chromedp.StartTimeout(testTimeout),
		chromedp.Flag("no-proxy-server", true), chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))...)
	t.Cleanup(cancelAllocator)
	ctx, cancelTab := chromedp.NewContext(ctx)
	t.Cleanup(cancelTab)
	c := &chromium{t: t, ctx: ctx}
	requireNoError(t, chromedp.Listen(ctx, c.recordEvent))
	return c
}

func (c *chromium) recordEvent(event any) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch event := event.(type) {
	case *network.EventRequestWillBeSent:
		c.requestedURLs = append(c.requestedURLs, event.Request.URL)
	case *runtime.EventExceptionThrown:
		c.consoleErrors = append(c.consoleErrors, fmt.Sprintf("%+v", event.ExceptionDetails.Exception))
	case *log.EventEntryAdded:
		if event.Entry.Level == "error" {
			c.consoleErrors = append(c.consoleErrors, event.Entry.Text)
		}
	}
}

func (c *chromium) runAction(action chromedp.Action[chromedp.Void]) {
	c.t.Helper()
	requireNoError(c.t, chromedp.Do(c.ctx, action))
}

var chromiumKeys = strings.NewReplacer(
	keyBackspace, kb.Backspace, keyTab, kb.Tab, keyEnter, kb.Enter, keyEnd, kb.End, keyLeft, kb.ArrowLeft, keyDown, kb.ArrowDown)

func (c *chromium) navigate(url string) { c.runAction(chromedp.Navigate(url)) }
func (c *chromium) clickAt(x, y int)    { c.runAction(chromedp.MouseClickXY(float64(x), float64(y))) }

// pressKeys sends each character with its keydown event, so that a handler can cancel it as it can a user's.
// chromedp.KeyEvent sends the character separately, and so types it in any case.
func (c *chromium) pressKeys(keys string) {
	for _, key := range chromiumKeys.Replace(keys) {
		events := kb.Encode(key)
		events[0].Text = events[1].Text
		for _, event := range []*input.DispatchKeyEventParams{events[0], events[len(events)-1]} {
			c.runAction(chromedp.Func(func(ctx context.Context, target *chromedp.Target) error {
				_, err := cdp.Call(ctx, target, input.DispatchKeyEvent, *event)
				return err
			}))
		}
	}
}

func (c *chromium) setViewport(width, height int) {
	c.runAction(chromedp.EmulateViewport(int64(width), int64(height)))
}

func (c *chromium) evaluate(expression string) (string, error) {
	return chromedp.Run(c.ctx, chromedp.Evaluate[string](expression))
}

func (c *chromium) captureScreenshot() []byte {
	image, err := chromedp.Run(c.ctx, chromedp.FullScreenshot(100))
	requireNoError(c.t, err)
	return image
}

package api

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

var screenshotDirectory = flag.String("screenshots", "", "write the status page's screenshots to this `directory`")

// The keys without a character, as WebDriver encodes them.
const (
	keyBackspace = "\ue003"
	keyTab       = "\ue004"
	keyEnter     = "\ue007"
	keyEnd       = "\ue010"
	keyLeft      = "\ue012"
	keyDown      = "\ue015"
)

// driver controls a headless browser tab that can reach only 127.0.0.1. Its key and mouse events take the path of a user's.
type driver interface {
	navigate(url string)
	setViewport(width, height int)
	// evaluate returns the value of a JavaScript expression of type string.
	evaluate(expression string) (string, error)
	pressKeys(keys string)
	clickAt(x, y int)
	captureScreenshot() []byte
}

type browser struct {
	driver
	t *testing.T
}

func runInEveryBrowser(t *testing.T, test func(t *testing.T, b browser)) {
	t.Run("chromium", func(t *testing.T) { test(t, browser{startChromium(t), t}) })
	t.Run("firefox", func(t *testing.T) { test(t, browser{startFirefox(t), t}) })
}

func findBrowser(t *testing.T, name string, isRequired bool) string {
	path, err := exec.LookPath(name)
	if err != nil && !isRequired {
		t.Skipf("%s is not on PATH", name)
	}
	requireNoError(t, err)
	return path
}

// waitUntil polls a JavaScript expression until it is truthy, and returns it as a string. $ and $$ are querySelector
// and querySelectorAll.
func (b browser) waitUntil(format string, arguments ...any) string {
	b.t.Helper()
	expression := fmt.Sprintf(format, arguments...)
	script := `(($, $$) => String((` + expression + `) || ""))(s => document.querySelector(s), s => [...document.querySelectorAll(s)])`
	for deadline := time.Now().Add(testTimeout / 2); ; time.Sleep(50 * time.Millisecond) {
		value, err := b.evaluate(script)
		if value != "" {
			return value
		}
		if time.Now().After(deadline) {
			b.saveScreenshot("failure")
			b.t.Fatalf("%s is false (error %v)", expression, err)
		}
	}
}

func (b browser) waitForText(selector, text string) {
	b.t.Helper()
	b.waitUntil(`$(%q).textContent.includes(%q)`, selector, text)
}

// locateOnScreen waits until the center of an element is in the viewport and not covered, and returns it.
func (b browser) locateOnScreen(selector string) (x, y int) {
	b.t.Helper()
	_, err := fmt.Sscanf(b.waitUntil(`((element, box = element.getBoundingClientRect()) => {
		const center = [box.x + box.width / 2, box.y + box.height / 2].map(Math.round);
		return element.contains(document.elementFromPoint(...center)) && center;
	})($(%q))`, selector), "%d,%d", &x, &y)
	requireNoError(b.t, err)
	return x, y
}

func (b browser) clickElement(selector string) {
	b.t.Helper()
	b.waitUntil(`($(%q).scrollIntoView({block: "center"}), true)`, selector)
	b.clickAt(b.locateOnScreen(selector))
}

// tabTo presses Tab until the focused element matches selector. The number of tab stops must not depend on the roster.
func (b browser) tabTo(selector string) {
	b.t.Helper()
	for range 15 {
		b.pressKeys(keyTab)
		if b.waitUntil(`String(document.activeElement.matches(%q))`, selector) == "true" {
			return
		}
	}
	b.t.Fatalf("the Tab key does not reach %s", selector)
}

func (b browser) saveScreenshot(name string) {
	if *screenshotDirectory != "" {
		fileName := strings.ReplaceAll(b.t.Name(), "/", "-") + "-" + name + ".png"
		requireNoError(b.t, os.WriteFile(filepath.Join(*screenshotDirectory, fileName), b.captureScreenshot(), 0o600))
	}
}

// Package browser drives Chromium for a test.
package browser

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

// waitLimit only keeps a broken test from hanging.
const waitLimit = 2 * time.Minute

// A Page is a browser's one tab.
type Page struct {
	*testing.T
	Ctx context.Context
}

// Open starts a browser, or skips the test if there is none.
func Open(t *testing.T, more ...chromedp.ExecAllocatorOption) Page {
	var browser string
	for _, name := range []string{"chromium", "chromium-browser", "google-chrome"} {
		if path, err := exec.LookPath(name); err == nil && browser == "" {
			browser = path
		}
	}
	if browser == "" {
		t.Skip("chromium is not on PATH")
	}
	// Chromium leaves files in its temporary folder. The path of a socket there must be short, as t.TempDir's is not.
	scratch, err := os.MkdirTemp("", "browser")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(scratch) })
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(browser), chromedp.WindowSize(1440, 900), chromedp.DisableGPU, chromedp.Env("TMPDIR="+scratch),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0)) // chromium won't start as root with its sandbox on
	ctx, closeAllocator := chromedp.NewExecAllocator(context.Background(), append(options, more...)...)
	t.Cleanup(closeAllocator)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	p := Page{t, ctx}
	p.Must(chromedp.Do(ctx))
	return p
}

// Must ends the test at an error.
func (p Page) Must(err error) {
	p.Helper()
	if err != nil {
		p.Fatal(err)
	}
}

// Do runs an action.
func (p Page) Do(action chromedp.Action[chromedp.Void]) {
	p.Helper()
	ctx, cancel := context.WithTimeout(p.Ctx, waitLimit)
	defer cancel()
	p.Must(chromedp.Do(ctx, action))
}

// Until waits for a condition in JavaScript.
func (p Page) Until(condition string) {
	p.Helper()
	for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		met, err := chromedp.Run(p.Ctx, chromedp.Evaluate[bool]("Boolean(("+condition+"))"))
		if met {
			return
		}
		if time.Since(began) > waitLimit {
			text, _ := chromedp.Run(p.Ctx, chromedp.Evaluate[string]("document.body.innerText"))
			p.Fatalf("never true: %s (%v)\n%s", condition, err, strings.TrimSpace(text))
		}
	}
}

// Shows waits until an element has a text.
func (p Page) Shows(selector, text string) {
	p.Helper()
	p.Until(fmt.Sprintf("document.querySelector(%q)?.textContent.includes(%q)", selector, text))
}

// Click finds and clicks in one step, as the page may be redrawn between two.
func (p Page) Click(selector string) {
	p.Helper()
	p.Until(fmt.Sprintf("((e) => e?.checkVisibility() && !e.disabled && (e.click(), true))(document.querySelector(%q))", selector))
}

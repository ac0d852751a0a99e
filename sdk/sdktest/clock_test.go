package sdktest

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"meridian/sdk"
)

var clock = sdk.Service{Calls: sdk.Calls{
	"now":   func(*sdk.Context, []byte) ([]byte, error) { return time.Now().UTC().MarshalText() },
	"leave": func(*sdk.Context, []byte) ([]byte, error) { go func() { select {} }(); return []byte("left"), nil },
	"block": func(*sdk.Context, []byte) ([]byte, error) { select {} },
}}

func TestTimeNowIsTheGridsTime(t *testing.T) {
	test := func(t *testing.T) {
		g := New()
		g.Deploy("a", clock)
		g.Advance(36 * time.Hour)
		if now, err := g.Call("a", "now", ""); now != "2000-01-02T12:00:00Z" {
			t.Errorf("got %s, %v", now, err)
		}
	}
	test(t)
	synctest.Test(t, test)
}

func TestAHandlerMayLeaveAGoroutineButNotWaitForEver(t *testing.T) {
	g := New()
	g.Deploy("a", clock)
	if reply, err := g.Call("a", "leave", ""); reply != "left" {
		t.Errorf("leaving a goroutine gave %q, %v", reply, err)
	}
	if _, err := g.Call("a", "block", ""); err == nil || !strings.Contains(err.Error(), "deadlock") {
		t.Errorf("waiting for ever gave %v", err)
	}
}

package sdktest_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"meridian/sdk"
	"meridian/sdk/sdktest"
)

func TestEventsArePublishedWithTheirHandlerAndGoWithTheirInstance(t *testing.T) {
	say := func(c *sdk.Context, body []byte) ([]byte, error) {
		if err := c.Publish("news", body); err != nil || string(body) != "fail" {
			return nil, err
		}
		return nil, errors.New("as asked")
	}
	g := sdktest.New()
	g.DeployClass("room", sdk.Service{Queries: sdk.Queries{"say": say}, Calls: sdk.Calls{
		"say":     say,
		"on":      func(c *sdk.Context, topic []byte) ([]byte, error) { return nil, c.Publish(string(topic), nil) },
		"destroy": func(c *sdk.Context, _ []byte) ([]byte, error) { c.Destroy(); return nil, nil },
	}})
	for _, body := range []string{"one", "fail", strings.Repeat("x", 64<<10+1), "two"} {
		g.Call("room@a", "say", body)
	}
	if _, err := g.Query("room@a", "say", "x"); err == nil || !strings.Contains(err.Error(), "may not publish") {
		t.Error(err)
	}
	if _, err := g.Call("room@a", "on", "a/b"); err == nil || !strings.Contains(err.Error(), "is not a topic") {
		t.Error(err)
	}
	if got := g.Published("room@a", "news"); !slices.Equal(got, []string{"one", "two"}) || len(g.Instances("room")) != 1 || g.Published("room@b", "news") != nil {
		t.Error(got, g.Instances("room"))
	}
	if g.Call("room@a", "destroy", ""); g.Published("room@a", "news") != nil || len(g.Instances("room")) != 0 {
		t.Error("the events have outlasted their instance")
	}
}

package sdktest_test

import (
	"strings"
	"testing"
	"time"

	"meridian/sdk"
	"meridian/sdk/sdktest"
)

func TestATimerThatItsInstancesMigrationEndsDoesNotRun(t *testing.T) {
	ran := ""
	service := sdk.Service{
		Calls: sdk.Calls{"set": func(c *sdk.Context, _ []byte) ([]byte, error) {
			c.Put("key", nil)
			c.SetTimer("old", c.Now()+int64(time.Second), "old", nil)
			return nil, nil
		}},
		Timers: sdk.Timers{"old": func(c *sdk.Context, _ []byte) error { ran += " timer of " + c.Key(); return nil }},
		Migrations: sdk.Migrations{"cancel": func(c *sdk.Context) error {
			c.CancelTimer("old")
			ran += " migration of " + c.Key()
			return nil
		}},
	}
	grid := sdktest.New()
	grid.DeployClass("c", service)
	grid.Call("c@a", "set", "")
	grid.Call("c@b", "set", "")
	for range 2 {
		if err := grid.Migrate("c", service, "cancel"); err != nil {
			t.Fatal(err)
		}
	}
	if grid.Advance(time.Minute); ran != " migration of a migration of b" {
		t.Fatal(ran)
	}
}

func TestDestroyEndsAReplyThatItsOwnHandlerHasDeferred(t *testing.T) {
	grid := sdktest.New()
	grid.DeployClass("c", sdk.Service{Calls: sdk.Calls{"do": func(c *sdk.Context, steps []byte) (_ []byte, err error) {
		var ticket sdk.Ticket
		for step := range strings.FieldsSeq(string(steps)) {
			switch step {
			case "defer":
				ticket = c.Defer()
			case "destroy":
				c.Destroy()
			case "reply":
				err = c.ReplyTo(ticket, nil)
			}
		}
		return nil, err
	}}})
	for steps, want := range map[string]error{
		"defer destroy": sdktest.ErrNoReply, "destroy defer destroy": sdktest.ErrNoReply, "defer destroy reply": nil, "destroy defer": sdktest.ErrUnanswered,
	} {
		if _, err := grid.Call("c@x", "do", steps); err != want {
			t.Errorf("%s: got %v, want %v", steps, err, want)
		}
	}
}

// P4327.
func TestAbandonTakesAClass(t *testing.T) {
	g := sdktest.New()
	g.DeployClass("room", sdk.Service{Calls: sdk.Calls{
		"wait": func(c *sdk.Context, _ []byte) ([]byte, error) { c.Defer(); return nil, nil },
		"ask":  func(c *sdk.Context, to []byte) ([]byte, error) { return nil, c.Send(string(to), "wait", nil) },
	}})
	for _, to := range []string{"room@b", "room@c", "room@d"} {
		if _, err := g.Call("room@a", "ask", to); err != nil {
			t.Fatal(err)
		}
	}
	if one, rest := g.Abandon("room@b", 0), g.Abandon("room", 0); one != 1 || rest != 2 {
		t.Errorf("the instance's address has ended %d, and the class's name %d", one, rest)
	}
}

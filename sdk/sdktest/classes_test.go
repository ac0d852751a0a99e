package sdktest_test

import (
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

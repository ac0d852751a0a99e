package sdktest_test

import (
	"errors"
	"testing"

	"meridian/sdk"
	"meridian/sdk/sdktest"
)

func TestAMigrationChangesCodeAndDataOrNeither(t *testing.T) {
	version := func(name string) sdk.Calls {
		return sdk.Calls{"get": func(c *sdk.Context, _ []byte) ([]byte, error) {
			value, _ := c.Get("k")
			return append([]byte(name), value...), nil
		}}
	}
	next := sdk.Service{Calls: version("new"), Migrations: sdk.Migrations{
		"good":  func(c *sdk.Context) error { c.Put("k", []byte(" data")); return nil },
		"error": func(c *sdk.Context) error { c.Put("k", []byte("?")); return errors.New("no") },
		"panic": func(c *sdk.Context) error { c.Put("k", []byte("?")); panic("no") },
	}}
	g := sdktest.New()
	g.Deploy("a", sdk.Service{Calls: version("old")})
	for _, step := range [][2]string{{"error", "old"}, {"panic", "old"}, {"missing", "old"}, {"good", "new data"}} {
		err := g.Migrate("a", next, step[0])
		if got, _ := g.Call("a", "get", ""); got != step[1] || (err == nil) != (step[0] == "good") {
			t.Errorf("after the migration %q, which returned %v, the service replies %q", step[0], err, got)
		}
	}
}

// L5323.
func TestAMigrationThatDestroysItsInstanceSkipsNoLaterOne(t *testing.T) {
	code := sdk.Service{
		Calls: sdk.Calls{"get": func(c *sdk.Context, _ []byte) ([]byte, error) {
			value, _ := c.Get("k")
			c.Put("exists", []byte("yes"))
			return value, nil
		}},
		Migrations: sdk.Migrations{
			"afresh": func(c *sdk.Context) error { c.Destroy(); c.Put("k", []byte("afresh")); return nil },
			"later":  func(c *sdk.Context) error { c.Put("k", []byte("later")); return nil },
		},
	}
	g := sdktest.New()
	g.DeployClass("c", code)
	g.Call("c@first", "get", "")
	g.Call("c@sleeper", "get", "")
	if err := errors.Join(g.Migrate("c", code, "afresh"), g.Migrate("c", code, "later")); err != nil {
		t.Fatal(err)
	}
	if got, err := g.Call("c@sleeper", "get", ""); got != "later" {
		t.Errorf("it has %q: %v", got, err)
	}
}

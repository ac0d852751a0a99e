package main

import (
	"testing"

	"meridian/sdk/sdktest"
)

func TestGreet(t *testing.T) {
	grid := sdktest.New()
	grid.Deploy("greeter", service)
	for _, want := range []string{"hello, Ann", "welcome back, Ann"} {
		if got, err := grid.Call("greeter", "greet", "Ann"); got != want {
			t.Errorf("got %q (%v), want %q", got, err, want)
		}
	}
	if _, err := grid.Call("greeter", "greet", ""); err == nil {
		t.Error("a call without a name was not rejected")
	}
}

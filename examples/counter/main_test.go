package main

import (
	"testing"

	"meridian/sdk/sdktest"
)

func TestCounter(t *testing.T) {
	grid := sdktest.New()
	grid.Deploy("counter", service)
	for _, step := range []struct{ method, body, want string }{
		{"get", "", "0"},
		{"add", "5", "5"},
		{"add", "-2", "3"},
		{"add", "0", "3"},
		{"add", "two", "rejected"},
		{"add", "9223372036854775807", "rejected"},
		{"get", "", "3"},
	} {
		got, err := grid.Call("counter", step.method, step.body)
		if err != nil {
			got = "rejected"
		}
		if got != step.want {
			t.Errorf("%s %s: got %s (%v), want %s", step.method, step.body, got, err, step.want)
		}
	}
}

package process

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"meridian/internal/platform/world"
)

// A request's goroutine may find a brief lane idle, and the server of HTTP recovers from that goroutine's panics.
func TestAPanicOnALaneEndsTheProcessWhoeverRanIt(t *testing.T) {
	const variable = "MERIDIAN_TEST_PANIC"
	if when := os.Getenv(variable); when != "" {
		defer func() { _ = recover() }()
		lane := New(nil, new(Clock)).NewLane("router", world.Brief)
		broken := func() { panic("a broken invariant") }
		if when == "own" {
			lane.Do(broken)
		} else {
			lane.Do(func() { lane.Do(broken) })
		}
		select {} // another goroutine has taken the lane over
	}
	for _, when := range []string{"own", "queued"} {
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), variable+"="+when)
		said, err := child.CombinedOutput()
		if err == nil || !strings.Contains(string(said), "panic: a broken invariant") || !strings.Contains(string(said), "panic_test.go") {
			t.Errorf("%s function: the process ended with %v, and said:\n%s", when, err, said)
		}
	}
}

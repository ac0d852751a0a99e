// Package slow lets a test leave its full size, or all of itself, to the build tag slow. That keeps `go test ./...` short on 2 cores.
//
// CI runs each test that uses this package again with the tag. It finds them by their source, so only a test's own
// function may use it, and not a helper. tools/testpool holds that rule.
package slow

import "testing"

// Only skips the test without the tag.
func Only(t testing.TB) {
	t.Helper()
	if !tagged {
		t.Skip("this test needs -tags slow")
	}
}

// Size returns full with the tag, and otherwise quick.
func Size[T any](quick, full T) T {
	if tagged {
		return full
	}
	return quick
}

// Also returns the quick cases, and with the tag the others too.
func Also[T any](quick []T, others ...T) []T { return Size(quick, append(quick, others...)) }

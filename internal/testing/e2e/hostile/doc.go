// Package hostile tests, on real processes, that services and clients which take all that they can get harm only
// themselves. Each case has calm neighbours in the same groups, and prints a line of figures:
//
//	go test -count=1 -v ./internal/testing/e2e/hostile -replicas 7 -attack 30s -timeout 1h | grep -v '^==='
//
// The tests assert no wait, because those depend on the machine. journal/hostile-services.md has the figures.
package hostile

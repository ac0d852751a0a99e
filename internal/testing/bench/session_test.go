package bench

import (
	"io"
	"os"
	"os/exec"
	"syscall"
	"testing"
)

// rerunInOwnSession runs a test again in a session of its own, as tools/testpool would, and reports false only there. Linux shares the
// processors equally among sessions, and all of `go test ./...` is one. See journal/strict-checks.md.
func rerunInOwnSession(t *testing.T) bool {
	t.Helper()
	const variable = "MERIDIAN_TEST_OWN_SESSION"
	if os.Getenv(variable) != "" {
		go func() { // Ctrl-C doesn't reach this session, so it ends with its parent
			io.Copy(io.Discard, os.Stdin)
			os.Exit(1)
		}()
		// Each node of another test's grid may have a session too, and this one has 14 processes. Only root may ask for their share.
		if err := os.WriteFile("/proc/self/autogroup", []byte("-12"), 0); err != nil {
			t.Logf("this session has the share of one process: %v", err)
		}
		return false
	}
	again := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	again.Env, again.SysProcAttr = append(os.Environ(), variable+"=1"), &syscall.SysProcAttr{Setsid: true}
	if _, err := again.StdinPipe(); err != nil {
		t.Fatal(err)
	}
	output, err := again.CombinedOutput()
	if t.Logf("%s", output); err != nil {
		t.Error(err)
	}
	return true
}

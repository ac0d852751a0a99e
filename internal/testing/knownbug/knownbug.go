// Package knownbug marks a test as expected to fail, because it shows a bug that is still open.
// docs/known-issues.md lists exactly their bugs.
package knownbug

import (
	"errors"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// bodyVariable makes marked tests run as if they had no mark. Set it to see one fail.
const bodyVariable = "MERIDIAN_SHOW_KNOWN_BUGS"

// Open runs the calling test again in a process of its own, since a bug may panic, and passes only if it fails there
// with output that matches symptom, a regular expression. A marked test begins, after any t.Parallel, with
//
//	if knownbug.Open(t, "S7", `no answer within`) {
//		return
//	}
func Open(t *testing.T, bug, symptom string) bool {
	t.Helper()
	if os.Getenv(bodyVariable) != "" {
		return false
	}
	var levels []string
	for name := range strings.SplitSeq(t.Name(), "/") {
		levels = append(levels, "^"+regexp.QuoteMeta(name)+"$")
	}
	again := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.timeout=30m", "-test.run="+strings.Join(levels, "/"))
	again.Env = append(os.Environ(), bodyVariable+"=1")
	output, err := again.CombinedOutput()
	shown := regexp.MustCompile(`.*(?:` + symptom + `).*`).Find(output)
	var failed *exec.ExitError
	switch {
	case err == nil && strings.Contains(string(output), "--- SKIP: "+t.Name()+" "):
		t.Skipf("this machine can't show %s:\n%s", bug, output)
	case err == nil:
		t.Errorf("%s no longer shows. If it is fixed, remove this mark and its entry in docs/known-issues.md:\n%s", bug, output)
	case !errors.As(err, &failed):
		t.Error(err)
	case shown == nil:
		t.Errorf("the test fails, but not as %s does (%s):\n%s", bug, symptom, output)
	default:
		t.Logf("KNOWN BUG %s: %s", bug, strings.TrimSpace(string(shown)))
	}
	return true
}

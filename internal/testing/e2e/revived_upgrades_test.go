//go:build slow

package e2e

import (
	"strings"
	"testing"
)

// P1144. The registry records an upgrade in the same way with a migration and without.
func TestARevivalNamesAnUpgradeThatHasKeptTheModule(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 2 --replicas 1 --port 0")
	u.run("deploy hoard --address untouched,earlier-one,later-one --group 1")
	u.run("upgrade hoard --address earlier-one")
	u.run("backup backups")
	u.run("upgrade hoard --address later-one")
	_, text, _ := u.try(nil, "revive 1 backups")
	if !strings.Contains(text, "later-one") || strings.Contains(text, "earlier-one") || strings.Contains(text, "untouched") {
		t.Errorf("revive says:\n%s", text)
	}
}

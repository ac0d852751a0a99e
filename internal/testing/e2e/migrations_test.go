package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"meridian/internal/testing/slow"
)

// newTallyUser has a running grid, and two versions of a service in ./v1 and ./v2.
func newTallyUser(t *testing.T) user {
	u := newWarmUser(t)
	source, err := os.ReadFile("testdata/tally/main.go")
	u.must(err)
	for _, version := range []string{"v1", "v2"} {
		u.must(os.Mkdir(filepath.Join(u.home, version), 0o700))
		u.must(os.WriteFile(filepath.Join(u.home, version, "main.go"), bytes.ReplaceAll(source, []byte("VERSION"), []byte(version)), 0o600))
	}
	u.run("up --detach --groups 2 --replicas 3 --port 0")
	return u
}

func TestARevivalBringsBackTheCodeThatItsDataNeeds(t *testing.T) {
	slow.Only(t)
	t.Parallel()
	u := newTallyUser(t)
	u.run("deploy ./v1 --address tally --group 1")
	u.run("call tally count")
	old := decoded[struct{ Module string }](u, "inspect tally").Module
	u.run("backup backups")
	u.run("upgrade ./v2 --address tally --migrate rename")
	u.fault("kill", "1")
	u.fails("revive 1 backups", "tally, from module ", " to "+old)
	u.run("revive 1 backups --yes --resume")
	u.prints("call tally count", "v1 2")
	u.run("upgrade ./v2 --address tally --migrate rename")
	u.prints("call tally count", "v2 3")
}

func TestCodeAndDataChangeTogetherOrNotAtAll(t *testing.T) {
	t.Parallel()
	u := newTallyUser(t)
	u.run("tenant create acme")
	acme := party{token: u.run("token create ann --tenant acme --role deploy")}
	u.run("%s", acme.line("deploy ./v1 --address acme:tally --group 0"))

	var stop atomic.Bool
	var caller sync.WaitGroup
	defer caller.Wait()
	defer stop.Store(true)
	var last atomic.Value
	last.Store("")
	caller.Go(func() {
		for n := 1; !stop.Load(); n++ {
			_, reply := u.post("/v1/call/acme:tally/count", "")
			if last.Store(reply); !strings.HasSuffix(reply, fmt.Sprint(" ", n)) {
				u.Errorf("call %d got %s", n, reply)
				return
			}
		}
	})
	runs := func(version string) {
		before := last.Load()
		u.waitUntil(version+" answers", func() bool {
			return u.Failed() || last.Load() != before && strings.HasPrefix(last.Load().(string), version)
		})
	}
	upgrade := acme.line("upgrade --address acme:tally") + " "
	runs("v1")
	u.fails(upgrade+"./v2 --migrate=", "needs the name")
	u.fails(upgrade+"./v2 --migrate refuse", "nothing was changed", "the data is not as expected")
	u.fails(upgrade+"./v2 --migrate endless", "out of fuel")
	u.fails(upgrade+"./v2 --migrate count", "unknown method count")
	u.fails("call acme:tally rename", "unknown method")
	u.mentions("logs acme:tally", "migration endless: failed: out of fuel", "in main.init")
	u.run("move acme:tally --to 1")
	runs("v1")

	u.killLeader(1)
	upgraded := decoded[struct {
		Previous string `json:"previous_module"`
	}](u, "%s./v2 --migrate rename", upgrade)
	runs("v2")
	u.run("move acme:tally --to 0")
	runs("v2")
	u.fails(upgrade+strings.Repeat("ab", 32), "has no module")
	u.fails(upgrade+upgraded.Previous[:12], "all 64 digits")
	u.fails(upgrade+upgraded.Previous+" --migrate rename", "already", "add --again") // L4005
	u.mentions(upgrade+upgraded.Previous+" --migrate rename --again back", "To go back")
	runs("v1")
}

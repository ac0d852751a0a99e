package e2e

import (
	"bytes"
	"cmp"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// The first edition lacks the timeout's handler, so the call stays open until the upgrade, however long each step takes.
func TestATimeoutGivesItsReplyAfterAMoveARestartAndAnUpgrade(t *testing.T) {
	t.Parallel()
	u := newWarmUser(t)
	source, err := os.ReadFile("testdata/poller/main.go")
	u.must(err)
	for name, code := range map[string][]byte{"whole": source, "lacking": bytes.Replace(source, []byte(`"give up":`), []byte(`"other":`), 1)} {
		u.must(os.Mkdir(filepath.Join(u.home, name), 0o700))
		u.must(os.WriteFile(filepath.Join(u.home, name, "main.go"), code, 0o600))
	}
	u.run("up --detach --groups 2 --replicas 1 --port 0")
	u.run("deploy lacking --address poller --group 0")
	u.fails("call poller poll 61m", "timeout is at most 1h")
	reply := make(chan string, 1)
	go func() {
		stdout, stderr, _ := u.try(nil, "--timeout 10m call poller poll 1s")
		reply <- cmp.Or(stdout, stderr)
	}()
	u.waitUntil("status names the handler", func() bool {
		stdout, stderr, _ := u.try(nil, "status")
		return strings.Contains(stdout+stderr, "the timeout handler")
	})
	u.run("move poller --to 1")
	u.fault("kill", "1")
	u.fault("restart", "1")
	u.run("upgrade whole --address poller")
	if got := <-reply; got != "no news in 1s" {
		t.Fatal(got)
	}
	if _, got := u.post("/v1/call/poller/poll", "10ms"); got != "no news in 10ms" {
		t.Fatal(got)
	}
}

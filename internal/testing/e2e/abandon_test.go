package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"meridian/internal/protocol/grid"
)

func TestForgottenRepliesEndByTheirOwnerOrTheirClient(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.must(os.CopyFS(filepath.Join(u.home, "waiter"), os.DirFS("testdata/waiter")))
	u.run("up --detach --groups 2 --replicas 1 --port 0")
	owner := " --token " + u.run("token create ann --role deploy")
	u.run("deploy waiter --address keeper%s", owner)
	u.run("deploy waiter --address asker")
	hold := func(u user) {
		u.run("call asker ask hold")
		u.waitUntil("the reply is deferred", func() bool { return strings.Contains(u.run("inspect keeper replies"), "1 deferred reply") })
	}
	hold(u)

	u.step("an export says how to get rid of it", func(u user) {
		u.fails("export keeper keeper.export", "1 deferred reply", "meridian abandon")
	})
	u.step("only the owner may abandon it, and must name an age", func(u user) {
		u.fails("abandon keeper --older-than 0s --token "+u.run("token create eve --role deploy"), "was not deployed by")
		u.fails("abandon keeper --older-than 0s --token "+u.run("token create ann --role view"), "needs the role deploy")
		u.fails("abandon nobody --older-than 0s", "no service")
		u.fails("abandon keeper", "--older-than needs an age")
		u.fails("abandon keeper --older-than -1s", "--older-than needs an age")
		u.mentions("abandon keeper --older-than 1h"+owner, "Abandoned 0 deferred replies")
	})
	u.step("it is abandoned after a move, and its caller is told", func(u user) {
		u.run("move keeper --to %d", 1-decoded[struct{ Group int }](u, "where keeper").Group)
		u.mentions("abandon keeper --older-than 0s"+owner, "Abandoned 1 deferred reply")
		u.waitUntil("the caller has heard", func() bool { return strings.HasPrefix(u.run("call asker last"), "hold was answered") })
		u.mentions("audit", "abandon", "keeper, older than 0s")
	})
	u.step("a resend gets the first answer, and ends no other reply", func(u user) {
		records := func() int { return strings.Count(u.run("audit"), "keeper, older than 0s") }
		before, period := records(), time.Now().Truncate(grid.SessionTTL)
		for range 2 {
			hold(u)
			_, body := u.post("/meridian.v1.Grid/Abandon", `{"address": "keeper", "olderThan": "0s"}`, "Content-Type", "application/json", "Idempotency-Key", "once")
			u.contains(body, `"1"`)
		}
		if added := records() - before; added != 1 && time.Since(period) < grid.SessionTTL {
			u.Errorf("a request and its resend have left %d records", added)
		}
		u.mentions("abandon keeper --older-than 0s", "Abandoned 1 deferred reply")
	})
	u.step("a withdrawal ends a client's, though its first request still waits at the gateway", func(u user) {
		identity, first := fmt.Sprint("poll/1/", time.Now().UnixMilli()), make(chan string, 1)
		go func() {
			_, body := u.post("/v1/call/keeper/hold", "", "Meridian-Call", identity, "Meridian-Timeout", "120000")
			first <- body
		}()
		u.waitUntil("the reply is deferred", func() bool { return strings.Contains(u.run("inspect keeper replies"), "a client") })
		_, body := u.post("/v1/call/keeper/hold", "", "Meridian-Call", identity, "Meridian-Deadline", "1")
		u.contains(body, "no_reply")
		u.contains(<-first, "no_reply")
	})
}

package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"meridian/internal/protocol/grid"
)

func TestACallPastItsDeadlineIsRejected(t *testing.T) {
	t.Parallel()
	u := newWarmUser(t)
	u.must(os.CopyFS(filepath.Join(u.home, "asker"), os.DirFS("testdata/asker")))
	u.run("up --detach --groups 2 --replicas 1 --port 0")
	u.run("deploy examples/counter --address visits --group 0")
	u.run("deploy asker --address asker --group 1")

	u.step("from a client", func(u user) {
		now := time.Now()
		add := func(number int, within time.Duration, status int, phrase string) {
			u.Helper()
			response, body := u.post("/v1/call/visits/add", "1",
				"Meridian-Call", fmt.Sprintf("shop/%d/%d", number, now.UnixMilli()), "Meridian-Deadline", fmt.Sprint(now.Add(within).UnixMilli()))
			if u.contains(body, phrase); response.StatusCode != status {
				u.Fatalf("call %d got %s: %s", number, response.Status, body)
			}
		}
		add(1, time.Hour, http.StatusOK, "1")
		add(2, -time.Minute, http.StatusUnprocessableEntity, grid.ReasonDeadline)
		add(3, time.Hour, http.StatusOK, "2")
		// A resend gets the call's one outcome, whatever its own deadline.
		add(1, -time.Minute, http.StatusOK, "1")
		add(2, time.Hour, http.StatusUnprocessableEntity, grid.ReasonDeadline)
	})
	u.step("through the API", func(u user) {
		_, body := u.post("/meridian.v1.Grid/Call", `{"address": "visits", "method": "add", "deadlineUnixMs": 1}`, "Content-Type", "application/json")
		u.contains(body, grid.ReasonDeadline)
	})
	u.step("from a service", func(u user) {
		u.prints("call asker ask 1ns", "too late")
		u.prints("call asker ask 1h", "102")
	})
	u.step("and the operator sees whose calls", func(u user) {
		shows := func(line, phrase string) {
			u.waitUntil(line+" shows "+phrase, func() bool {
				u.post("/v1/call/visits/add", "1", "Meridian-Deadline", "1")
				return strings.Contains(u.run("%s", line), phrase)
			})
		}
		shows("status", "group 0: visits is refused")
		shows("top --by refused --limit 1", " deadline")
		u.shows("status 0", "healthy", "waiting messages")
		u.waitUntil("status no longer names it", func() bool { return !strings.Contains(u.run("status"), "refus") })
	})
}

//go:build slow

package e2e

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// addWithNoEra makes a fresh call whose identity has three parts.
func (u user) addWithNoEra() (status int, body string) {
	now := time.Now()
	response, body := u.post("/v1/call/visits/add", "1", "Meridian-Call", fmt.Sprintf("s%d/1/%d", now.UnixNano(), now.UnixMilli()))
	return response.StatusCode, body
}

// checkDistrust is for a counter that has come from a backup with 5.
func (u user) checkDistrust() {
	u.Helper()
	if status, body := u.addWithNoEra(); status != http.StatusGone || !strings.Contains(body, "meridian trust-clocks") {
		u.Fatalf("a call with no era was told %d %s", status, body)
	}
	u.shows("status", "meridian trust-clocks")
	u.prints("call visits get", "5")
	if _, body := u.post("/v1/call/visits/get", ""); body != "5" {
		u.Errorf("a call with no identity was told: %s", body)
	}
}

func (u user) checkTrust() {
	u.Helper()
	if _, body := u.addWithNoEra(); body != "6" {
		u.Errorf("a call with no era was told: %s", body)
	}
	if said := u.run("status"); strings.Contains(said, "trust-clocks") {
		u.Errorf("status says: %s", said)
	}
}

// L1320.
func TestARestoredGridTrustsItsClocksOnlyOnAnOperatorsWord(t *testing.T) {
	t.Parallel()
	u, place := newUser(t), filepath.Join(t.TempDir(), "backups")
	u.run("up --groups 1 --replicas 1 --port 0 --detach")
	u.run("deploy hoard --address visits")
	u.run("call visits add 5")
	u.run("backup %s", place)
	u.run("down")
	t.Run("later", func(t *testing.T) {
		t.Parallel()
		r := newUser(t)
		_, said, err := r.try(nil, "restore "+place+" --port 0")
		r.must(err)
		r.contains(said, "clock shows", "meridian trust-clocks")
		r.checkDistrust()
		r.run("down")
		r.run("up --detach")
		r.checkDistrust()
		r.run("trust-clocks")
		r.checkTrust()
	})
	t.Run("at once", func(t *testing.T) {
		t.Parallel()
		r := newUser(t)
		r.run("restore %s --port 0 --clocks-are-right", place)
		r.checkTrust()
	})
}

// L1320.
func TestARevivedServiceTrustsTheClocksOnlyOnAnOperatorsWord(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --groups 2 --replicas 1 --port 0 --detach")
	u.run("deploy hoard --address visits --group 1")
	u.run("call visits add 5")
	u.run("backup backups")
	u.fault("kill", "1")
	_, said, err := u.try(nil, "revive 1 backups --yes --resume")
	u.must(err)
	u.contains(said, "clock shows", "meridian trust-clocks")
	u.checkDistrust()
	u.run("revive 1 --resume --clocks-are-right")
	u.waitUntil("status has no warning", func() bool { return !strings.Contains(u.run("status"), "trust-clocks") })
	u.run("trust-clocks") // which waits for the minute's end
	u.checkTrust()
}

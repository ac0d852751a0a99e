package gateway

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"meridian/internal/identity/token"
	"meridian/internal/identity/topology/fliptest"
)

func TestADamagedListOfRevokedTokensIsNoList(t *testing.T) {
	dir := t.TempDir()
	var r revocations
	if err := r.load(dir); err != nil {
		t.Fatal(err)
	}
	r.update(9, []string{"stolen"})
	if err := r.save(); err != nil {
		t.Fatal(err)
	}
	fliptest.EachBit(t, r.path, func() {
		var restarted revocations
		if _ = restarted.load(dir); restarted.known() {
			if got := fmt.Sprint(restarted.index, restarted.ids); got != "9 map[stolen:true]" {
				t.Fatalf("the gateway would go by %s", got)
			}
		}
	})
}

func TestAGatewayFetchesADamagedListAgain(t *testing.T) {
	g, dir := newTestGrid(t), t.TempDir()
	g.revoked = []string{"stolen"}
	if err := os.WriteFile(filepath.Join(dir, revocationsFile), []byte(`z"format": 1}`), 0o600); err != nil {
		t.Fatal(err)
	}
	gateway := g.open(0, Config{Dir: dir})
	eventually(t, "the list has been saved", func() bool { return new(revocations).load(dir) == nil })
	want(t, gateway.post("s/add", g.token(token.Claims{ID: "stolen", Role: token.Call}), ""), "refusal unauthenticated")
	want(t, gateway.post("s/add", g.token(token.Claims{Role: token.Call}), ""), "1")
}

func TestAListThatWasWrittenByHandIsGivenAChecksum(t *testing.T) {
	dir := t.TempDir()
	var r revocations
	if err := errors.Join(os.WriteFile(filepath.Join(dir, revocationsFile), []byte(`{"format": 1, "ids": ["a"]}`), 0o600), r.load(dir), r.save()); err != nil {
		t.Fatal(err)
	}
	fliptest.EachBit(t, r.path, func() {
		var restarted revocations
		if _ = restarted.load(dir); restarted.known() && !restarted.ids["a"] {
			t.Fatalf("the gateway would go by %v", restarted.ids)
		}
	})
}

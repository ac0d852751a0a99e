package gateway

import (
	"net/http"
	"testing"
	"time"

	"meridian/internal/gateway/router"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/pipeline"
)

func TestAnIdentityMayEndWithAnEra(t *testing.T) {
	for identity, want := range map[string]*router.Call{
		"s/1/5": {Eras: router.NoEras}, "s/1/5/0": {Eras: router.ClientsEra}, "s/1/5/70": {Eras: router.ClientsEra, Era: 70},
		"s/1/5/": nil, "s/1/5/-1": nil, "s/1//70": nil, "s/1/5/70/1": nil,
	} {
		c, _, denied := parseCall(callPath+"a/m", http.Header{"Meridian-Call": {identity}})
		if got := new(bearer).routed(&c, grid.SessionID{}); (denied != nil) != (want == nil) || want != nil && (got.Eras != want.Eras || got.Era != want.Era) {
			t.Errorf("%s is read as %+v, and denied with %v", identity, got, denied)
		}
	}
}

func TestALongTimeoutCountsOnlyForADeferredReply(t *testing.T) {
	c, _, _ := parseCall(callPath+"a/m", http.Header{"Meridian-Timeout": {"3900000"}})
	if got := new(bearer).routed(&c, grid.SessionID{}); got.Timeout != pipeline.MaxTimeout || got.DeferredTimeout != 65*time.Minute {
		t.Errorf("the timeouts are %v and %v", got.Timeout, got.DeferredTimeout)
	}
}

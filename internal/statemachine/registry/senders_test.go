package registry

import (
	"crypto/sha256"
	"testing"

	apiv1 "meridian/api/v1"
	"meridian/internal/statemachine/registry/request"
)

func TestAHashServesOnlyThoseWhoHaveTheCode(t *testing.T) {
	h := newHarness(t, true)
	h.found(1, 1)
	byCode := func(code string) *apiv1.Module { return &apiv1.Module{Code: []byte(code)} }
	byHash := func(code string) *apiv1.Module {
		sum := sha256.Sum256([]byte(code))
		return &apiv1.Module{Hash: sum[:]}
	}
	deploy := func(subject, address string, m *apiv1.Module) error {
		d := &apiv1.DeployRequest{Module: m, Services: []*apiv1.NewService{{Address: address}}}
		return h.do(&request.Command{Subject: subject, Kind: &request.Command_Deploy{Deploy: d}}, nil)
	}
	upgrade := func(subject, address string, m *apiv1.Module) error {
		return h.do(&request.Command{Subject: subject, Kind: &request.Command_Upgrade{Upgrade: &apiv1.UpgradeRequest{Address: address, Module: m}}}, nil)
	}
	must(0, deploy("bob", "b1", byCode("bob's")))(t)
	if deploy("bob", "b2", byHash("code")) == nil || upgrade("bob", "b1", byHash("code")) == nil {
		t.Fatal("bob has used ann's module by its hash")
	}

	// Nor does it help to send other code with the hash, or to fail first in another way.
	for _, m := range []*apiv1.Module{{Code: []byte("bob's"), Hash: byHash("code").Hash}, {Hash: byHash("code").Hash[:31]}, byHash("code")} {
		stored := h.do(&request.Command{Subject: "bob", Kind: &request.Command_Deploy{Deploy: &apiv1.DeployRequest{Module: m}}}, nil)
		if stored == nil || upgrade("bob", "nobody", m) == nil || deploy("bob", "b1", m) == nil || deploy("bob", "b2", m) == nil {
			t.Fatal("bob has used ann's module with", m)
		}
	}

	must(0, upgrade("", "b1", byHash("code")))(t) // an operator gives it to him
	must(0, deploy("bob", "b2", byHash("code")))(t)
	must(0, upgrade("bob", "b1", byHash("bob's")))(t) // which no service runs by now

	must(0, deploy("cy", "c1", byCode("bob's")))(t)
	must(0, upgrade("cy", "c1", byCode("cy's")))(t)
	h.twin.restart(t)
	must(0, upgrade("cy", "c1", byHash("bob's")))(t)
}

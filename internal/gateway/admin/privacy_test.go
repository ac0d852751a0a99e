package admin

import (
	"fmt"
	"testing"

	apiv1 "meridian/api/v1"
	"meridian/internal/identity/token"
	"meridian/internal/tracing/stall"
)

func TestANewProcedureIsForOperatorsUntilItHasBeenMadeSafe(t *testing.T) {
	const procedure = "/meridian.v1.Grid/ListEverything"
	if _, known := RuleFor(procedure); known {
		t.Error("a procedure with no role is served")
	}
	if rule := ruleOf(procedure, token.View); rule != token.Needs(token.Operate) {
		t.Errorf("it needs only %+v", rule)
	}
}

func TestTextNamesNoOtherTenantsService(t *testing.T) {
	lines := func() []string {
		return []string{
			`acme:a has handlers that fail: "no stock"`, "group 1: acme:a has been blocked for 6s", "move 7 of acme:a is copying", "the time that service zeta:z sees is 1h ahead",
			`cart:1 has handlers that fail: "no stock"`, `visits has handlers that fail: "acme:a said no"`, "replica 2 doesn't answer",
		}
	}
	looked := map[string]bool{"acme:a": true, "zeta:z": true, "cart:1": false}
	for tenant, want := range map[string][]string{"acme": lines()[:3], "zeta": {}, "": lines()[4:]} { // H1823: whatever a handler says
		if got := (censor{tenant: &tenant, hidden: looked}).lines(lines()); fmt.Sprint(got) != fmt.Sprint(want) {
			t.Errorf("%q reads %q", tenant, got)
		}
	}
	e := &apiv1.Explanation{Caller: "visits", Address: "acme:a", Shares: []*apiv1.WaitShare{{Detail: stall.HandlerOf + "zeta:z"}}}
	censor{tenant: new("acme")}.explanation(e)
	if got := e.Caller + ", " + e.Address + ", " + e.Shares[0].Detail; got != "another tenant's service, acme:a, running a handler of another tenant's service" {
		t.Error(got)
	}
}

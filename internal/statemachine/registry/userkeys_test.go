package registry

import (
	"fmt"
	"testing"

	apiv1 "meridian/api/v1"
	"meridian/internal/statemachine/machine"
	"meridian/internal/statemachine/registry/request"
)

func (h tenancy) userKeys(known uint64) *request.UserKeys {
	list := new(request.Revocations)
	must(0, h.query(&request.Query{UserKeysKnown: known, Kind: &request.Query_Revocations{Revocations: true}}, list))(h.t)
	return list.UserKeys
}

func addKey(tenant, id, text string) string {
	return fmt.Sprintf(`add_user_key{tenant:%q key{id:%q public_key:%q}}`, tenant, id, text)
}

func TestATenantKeepsItsOwnKeysForUsers(t *testing.T) {
	h := newTenancy(t)
	h.want("acme", addKey("acme", "a", "A"), "")
	first := h.userKeys(0)
	h.want("acme", addKey("acme", "a", "A"), "")
	h.want("acme", addKey("acme", "a", "B"), "another key with the id")
	h.want("acme", addKey("acme", "b", "A"), "has this key already")
	h.want("zeta", addKey("acme", "b", "B"), "no tenant")
	h.want("zeta", `remove_user_key{tenant:"acme" id:"a"}`, "no tenant")
	if list := h.userKeys(first.Version); len(first.Keys) != 1 || list != nil {
		t.Errorf("the keys were %v, and are %v", first, list)
	}
	for i := range maxUserKeys {
		h.want("", addKey("zeta", fmt.Sprint(i), fmt.Sprint(i)), "")
	}
	h.want("zeta", addKey("zeta", "more", "M"), "may have 8 keys")
	h.want("acme", `remove_user_key{tenant:"acme" id:"a"}`, "")
	second := h.userKeys(first.Version)
	h.want("", `delete_tenant{name:"zeta"}`, "")
	if last := h.userKeys(second.Version); len(second.Keys) != maxUserKeys || last.Version <= second.Version || len(last.Keys) > 0 {
		t.Errorf("the keys were %v, and are %v", second, last)
	}
}

func TestAKeyThatWasHeldUpIsNotAddedAfterItsRemoval(t *testing.T) {
	h := newTenancy(t)
	h.want("acme", `as_of:3 remove_user_key{tenant:"acme" id:"a"}`, "has no key")
	h.want("acme", "as_of:2 "+addKey("acme", "a", "A"), "has overtaken")
}

// H4203.
func TestARestoreSuspendsEachKeyUntilItIsAddedAgain(t *testing.T) {
	h := newTenancy(t)
	for _, id := range []string{"kept", "removed"} {
		h.want("acme", addKey("acme", id, id), "")
	}
	known := h.userKeys(0).Version
	want := func(inForce int, suspended uint32) {
		t.Helper()
		list, survey := h.userKeys(known), new(request.Survey)
		must(0, h.query(&request.Query{Kind: &request.Query_Survey{Survey: new(request.SurveyQuery)}}, survey))(t)
		if known = list.GetVersion(); list == nil || len(list.Keys) != inForce || survey.Backups.GetSuspendedUserKeys() != suspended {
			t.Errorf("gateways get %v, and the status counts %d", list, survey.Backups.GetSuspendedUserKeys())
		}
	}
	for _, each := range []*replica{h.leader, h.twin, h.reloaded} {
		each.Restored(machine.Restore{Origin: new(apiv1.BackupOrigin)})
	}
	want(0, 2)
	h.want("acme", addKey("acme", "kept", "kept"), "")
	want(1, 1)
	h.want("acme", `remove_user_key{tenant:"acme" id:"removed"}`, "")
	want(1, 0)
}

package registry

import (
	"fmt"
	"testing"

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

package registry

import (
	"bytes"
	"maps"
	"slices"

	apiv1 "meridian/api/v1"
	"meridian/internal/platform/admission"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/record"
	"meridian/internal/statemachine/registry/request"
)

// Addresses never come back, and modules don't while they are in use. So a tenant, or a subject that is no operator, may have only a
// part of what the others have left of each, and no number of them can take it all.

// These are those parts: one in so many. That of the addresses is also too little to fill a group.
const (
	addressShare = 16
	moduleShare  = 4
	tokenShare   = 4
)

// operatorsShare is the part of MaxPending that is kept for operators.
const operatorsShare = 4

// vetPendingShare says why one more of an account's commands may not wait for its groups.
func (r *Registry) vetPendingShare(account string) error {
	most := r.limits.MaxPending.Get()
	if r.limits.MaxPending.Reached(len(r.pending)) {
		return request.Refuse(request.Response_FULL, "%d commands are waiting for their groups: try again later", len(r.pending))
	}
	held, pool := 0, admission.Pool{Size: most - most/operatorsShare}
	for _, p := range r.pending {
		if p.Account != "" {
			pool.Used++
		}
		if p.Account == account {
			held++
		}
	}
	if account != "" && !pool.Admits(held, 1) {
		return request.Refuse(request.Response_FULL, "%d of your commands are waiting for their groups, and there is no room for more: try again later", held)
	}
	return nil
}

// vetAddressShare counts deleted services too.
func (r *Registry) vetAddressShare(c *request.Command, more int) error {
	if c.Operator {
		return nil
	}
	held := 0
	for _, s := range r.services {
		if owns(c, s) {
			held++
		}
	}
	if share := (r.limits.MaxServices.Get() - len(r.services) + held) / addressShare; held+more > share {
		return request.Refuse(request.Response_FULL, "%s has used %d addresses, and may use %d: ask an operator", holderOf(c), held, share)
	}
	return nil
}

// vetModuleShare says why a subject may not use a module, if it may not. The service, if any, is to give up its own for it.
func (r *Registry) vetModuleShare(c *request.Command, hash []byte, upgraded *record.Service) error {
	if c.Operator {
		return nil
	}
	own := map[string]bool{} // by each module in use
	for _, s := range slices.Concat(r.services, r.migrating()) {
		mine := owns(c, s)
		if mine && !s.Deleted && bytes.Equal(s.Module, hash) {
			return nil
		}
		if counted, known := own[string(s.Module)]; !s.Deleted && s != upgraded && (!known || mine && !counted) {
			own[string(s.Module)] = mine
		}
	}
	held, left := r.storedModule(hash).Bytes, r.limits.MaxModuleBytes.Get()
	for _, hash := range slices.Sorted(maps.Keys(own)) { // the order of reads decides what the cache evicts
		if own[hash] {
			held += r.storedModule([]byte(hash)).Bytes
		} else {
			left -= r.storedModule([]byte(hash)).Bytes
		}
	}
	if held > left/moduleShare {
		return request.Refuse(request.Response_FULL, "the services of %s would use %d MiB of modules, and may use %d: delete some, or have them share their code",
			holderOf(c), held>>20, left/moduleShare>>20)
	}
	return nil
}

// vetTokenShare is for a token that a tenant makes itself. Revoked ones count until they expire.
func (r *Registry) vetTokenShare(tenant string, settled grid.Time) error {
	held, left := 0, r.limits.MaxTokens.Get()/2
	for _, t := range r.findTokens(func(t *apiv1.Token) bool { return !expiredBy(t, settled) }) {
		if t.Tenant == tenant {
			held++
		} else {
			left--
		}
	}
	if held >= left/tokenShare {
		return request.Refuse(request.Response_FULL, "the tenant %q has %d tokens that have not expired, and may make no more: give tokens shorter lives", tenant, held)
	}
	return nil
}

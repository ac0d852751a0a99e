package registry

import (
	"slices"

	apiv1 "meridian/api/v1"
	"meridian/internal/statemachine/registry/record"
	"meridian/internal/statemachine/registry/request"
)

// The registry keeps the public keys with which tenants sign their users' tokens. A gateway has checked each, and made its text canonical.
// Gateways get them all with the list of revoked tokens, so removing a key is as sure as revoking a token.

const (
	maxUserKeys = 8 // of one tenant
	// maxUserKeyBytes bounds those of all tenants, which must fit one answer.
	maxUserKeyBytes = 8 << 20
)

func (r *Registry) addUserKey(c *request.Command, q *request.AddUserKey) (*apiv1.Tenant, error) {
	t, err := r.tenantToChange(c, q.Tenant)
	if err != nil {
		return nil, err
	} else if q.Key == nil {
		return nil, invalid("give a key")
	}
	key, keys := q.Key, t.View.UserKeys
	i := slices.IndexFunc(keys, func(k *apiv1.UserKey) bool { return k.Id == key.Id || k.PublicKey == key.PublicKey })
	switch {
	case i >= 0 && keys[i].Id != key.Id: // or removing one of the two would end no token
		return nil, request.Refuse(request.Response_EXISTS, "the tenant has this key already, with the id %q", keys[i].Id)
	case i >= 0 && keys[i].PublicKey != key.PublicKey:
		return nil, request.Refuse(request.Response_EXISTS, "the tenant has another key with the id %q: choose another id", key.Id)
	case i >= 0 && keys[i].Suspended:
		keys[i].Suspended = false
		r.setUserKeys(t, keys)
		r.audit(c, 0, "resume-user-key", "%s of the tenant %s", key.Id, q.Tenant)
	case i >= 0:
	case len(keys) >= maxUserKeys:
		return nil, request.Refuse(request.Response_FULL, "a tenant may have %d keys for its users: remove one first", maxUserKeys)
	case r.userKeyBytes()+len(key.PublicKey) > maxUserKeyBytes:
		return nil, request.Refuse(request.Response_FULL, "the grid has room for %d MiB of all tenants' keys", maxUserKeyBytes>>20)
	default:
		key.Added, key.AddedBy = r.now(), c.Subject
		r.setUserKeys(t, append(keys, key))
		r.audit(c, 0, "add-user-key", "%s (%s) of the tenant %s", key.Id, key.Algorithm, q.Tenant)
	}
	r.saveChangedTenant(c, t)
	return r.describeTenant(t), nil
}

func (r *Registry) removeUserKey(c *request.Command, q *apiv1.RemoveUserKeyRequest) (*apiv1.Tenant, error) {
	t, err := r.tenantToChange(c, q.Tenant)
	if err != nil {
		return nil, err
	}
	defer r.saveChangedTenant(c, t) // even if there is no such key, for the command that adds it may be on its way
	i := slices.IndexFunc(t.View.UserKeys, func(k *apiv1.UserKey) bool { return k.Id == q.Id })
	if i < 0 {
		return nil, notFound("the tenant %q has no key %.64q: see meridian user-key list", q.Tenant, q.Id)
	}
	r.setUserKeys(t, slices.Delete(t.View.UserKeys, i, i+1))
	r.audit(c, 0, "remove-user-key", "%s of the tenant %s", q.Id, q.Tenant)
	return r.describeTenant(t), nil
}

// suspendUserKeys is for a restored grid, which can't know which of its keys were removed after the backup.
func (r *Registry) suspendUserKeys() {
	for _, t := range r.tenants.Scan {
		for _, k := range t.View.UserKeys {
			k.Suspended = true
		}
		if len(t.View.UserKeys) > 0 {
			r.saveTenant(t)
		}
	}
	r.noteUserKeysChange()
}

// setUserKeys leaves it to its caller to save the tenant.
func (r *Registry) setUserKeys(t *record.Tenant, keys []*apiv1.UserKey) {
	t.View.UserKeys = keys
	r.noteUserKeysChange()
}

// noteUserKeysChange also keeps the status up to date.
func (r *Registry) noteUserKeysChange() {
	// With the index in it, no version stands for two lists, even if the registry has lost the end of its log.
	r.state.UserKeysVersion = max(r.state.UserKeysVersion+1, r.env.Index)
	if r.state.Backups == nil {
		return
	}
	r.state.Backups.SuspendedUserKeys = 0
	for _, t := range r.tenants.Scan {
		for _, k := range t.View.UserKeys {
			if k.Suspended {
				r.state.Backups.SuspendedUserKeys++
			}
		}
	}
}

func (r *Registry) userKeyBytes() (bytes int) {
	for _, t := range r.tenants.Scan {
		for _, k := range t.View.UserKeys {
			bytes += len(k.PublicKey)
		}
	}
	return bytes
}

// userKeys lists all tenants' keys that are in force, or returns nil if the asker has this version.
func (r *Registry) userKeys(known uint64) *request.UserKeys {
	if known == r.state.UserKeysVersion {
		return nil
	}
	list := &request.UserKeys{Version: r.state.UserKeysVersion}
	for name, t := range r.tenants.Scan {
		for _, k := range t.View.UserKeys {
			if !k.Suspended {
				list.Keys = append(list.Keys, &request.UserKeys_Key{Tenant: name, Id: k.Id, PublicKey: k.PublicKey})
			}
		}
	}
	return list
}

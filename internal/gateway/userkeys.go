package gateway

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/internal/identity/token"
	"meridian/internal/statemachine/registry/request"
)

// The keys of tenants' users are part of the list of revoked tokens: they are fetched, saved, lent and spread with it.

// A keyList is all tenants' keys. It is replaced, and never changed.
type keyList struct {
	Version uint64      `json:"version"`
	Keys    []listedKey `json:"keys"`
}

type listedKey struct {
	Tenant    string `json:"tenant"`
	ID        string `json:"id"`
	PublicKey string `json:"public_key"`
}

// message leaves the keys out for one who has them.
func (l keyList) message(known uint64) *request.UserKeys {
	m := &request.UserKeys{Version: l.Version, Unchanged: known == l.Version}
	for i := 0; i < len(l.Keys) && !m.Unchanged; i++ {
		m.Keys = append(m.Keys, &request.UserKeys_Key{Tenant: l.Keys[i].Tenant, Id: l.Keys[i].ID, PublicKey: l.Keys[i].PublicKey})
	}
	return m
}

// updateKeys comes before update. An older answer, from a deposed leader or another gateway, brings no key back.
func (r *revocations) updateKeys(index uint64, m *request.UserKeys) {
	if m == nil || m.Unchanged || m.Version == r.keys.Version || m.Version < r.keys.Version && index <= r.index {
		return
	}
	r.keys, r.dirty = keyList{Version: m.Version}, true
	for _, k := range m.Keys {
		r.keys.Keys = append(r.keys.Keys, listedKey{k.Tenant, k.Id, k.PublicKey})
	}
}

// A signingKey is one that lets users in.
type signingKey struct {
	*token.UserKey
	text  string
	valid context.Context // ends when it is removed
	end   context.CancelCauseFunc
}

type keyName struct{ tenant, id string }

var errKeyRemoved = errors.New("the key that signed this token has been removed")

// followKeys puts the list's keys to use, and ends all that the tokens of any other have open. Only the list's writer calls it.
func (bs *bearers) followKeys() {
	defer bs.hasKeys.Store(bs.revoked.known())
	list := bs.revoked.keys
	if bs.revoked.ids[bs.keyID] {
		list = keyList{} // this gateway lets nobody in
	}
	if list.Version == bs.keysVersion {
		return
	}
	old, keys := bs.keys, map[keyName]*signingKey{}
	for _, listed := range list.Keys {
		name := keyName{listed.Tenant, listed.ID}
		if k := old[name]; k != nil && k.text == listed.PublicKey {
			keys[name] = k
		} else if public, err := token.ParseUserKey([]byte(listed.PublicKey)); err == nil {
			k = &signingKey{UserKey: public, text: listed.PublicKey}
			k.valid, k.end = context.WithCancelCause(context.Background())
			keys[name] = k
		}
	}
	bs.mu.Lock()
	defer bs.mu.Unlock()
	bs.keys, bs.keysVersion = keys, list.Version
	for name, k := range old {
		if keys[name] != k {
			k.end(errKeyRemoved)
		}
	}
}

// AddUserKey returns when the gateways have the key.
func (a api) AddUserKey(ctx context.Context, r *connect.Request[apiv1.AddUserKeyRequest]) (*connect.Response[apiv1.Tenant], error) {
	response, err := a.Server.AddUserKey(ctx, r)
	if err == nil {
		err = a.gateway.spreadRevocations()
	}
	return response, err
}

// RemoveUserKey returns when they no longer have it. That holds for a key that is not found too, since this may be a second try.
func (a api) RemoveUserKey(ctx context.Context, r *connect.Request[apiv1.RemoveUserKeyRequest]) (*connect.Response[apiv1.Tenant], error) {
	response, err := a.Server.RemoveUserKey(ctx, r)
	if err == nil || connect.CodeOf(err) == connect.CodeNotFound {
		if err := a.gateway.spreadRevocations(); err != nil {
			return nil, err
		}
	}
	return response, err
}

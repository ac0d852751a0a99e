package registry

import (
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/record"
	"meridian/internal/statemachine/registry/request"
)

// Gateways sign and check tokens. The registry never sees one: it lists them, and says which are revoked.

func (r *Registry) issueToken(c *request.Command, t *apiv1.Token) error {
	if t.Id == "" || len(t.Id) > maxNameBytes || len(t.Subject) > maxNameBytes {
		return invalid("a token has an id and a subject of at most %d bytes", maxNameBytes)
	}
	if _, taken := r.tokens.Get(t.Id); taken {
		return request.Refuse(request.Response_EXISTS, "there is a token %q already", t.Id)
	}
	if err := r.checkTenantsToken(t, r.settledWall(c)); err != nil {
		return err
	}
	// The other half of the room is for revocations, which must not be crowded out.
	if err := r.roomForToken(uint32(r.limits.MaxTokens.Get()/2), r.settledWall(c)); err != nil {
		return err
	}
	t.IssuedBy, t.Revoked = c.Subject, false
	r.saveToken(t)
	of := ""
	if t.Tenant != "" {
		of = ", tenant " + t.Tenant
	}
	r.audit(c, 0, "issue-token", "%s for %s, role %s%s", t.Id, t.Subject, t.Role, of)
	return nil
}

func (r *Registry) saveToken(t *apiv1.Token) {
	r.tokens.Set(t.Id, t)
	r.records.Put(record.NamedKey(record.TokenKeys, t.Id), t)
}

// checkTenantsToken also refuses a token whose parent has been revoked, which a gateway may not know yet.
func (r *Registry) checkTenantsToken(t *apiv1.Token, settled grid.Time) error {
	if t.Tenant == "" {
		return nil
	}
	if _, err := r.liveTenant(t.Tenant); err != nil || t.Parent == "" {
		return err
	}
	if _, revoked := r.records.GetBytes(record.NamedKey(record.RevokedKeys, t.Parent)); revoked {
		return forbidden("the token has been revoked")
	}
	return r.vetTokenShare(t.Tenant, settled)
}

// revokeToken can be told to take an id that it doesn't know, since a token can be made with the grid's key alone.
func (r *Registry) revokeToken(c *request.Command, q *apiv1.RevokeTokenRequest) error {
	id := q.Id
	if id == "" || len(id) > maxNameBytes {
		return invalid("%.64q is not a token's id", id)
	}
	t, listed := r.tokens.Get(id)
	if !listed || c.Tenant != "" && t.Tenant != c.Tenant {
		if !q.Unlisted || c.Tenant != "" {
			return notFound("nothing was revoked: no listed token has this id: see meridian token list, or give the token itself")
		}
		if err := r.roomForToken(uint32(r.limits.MaxTokens.Get()), r.settledWall(c)); err != nil {
			return err
		}
		t = &apiv1.Token{Id: id}
	}
	for _, t := range r.withDescendants(t) {
		t.Revoked = true
		r.saveToken(t)
		r.records.PutBytes(record.NamedKey(record.RevokedKeys, t.Id), []byte(t.Id))
	}
	r.audit(c, 0, "revoke-token", "%s", id)
	return nil
}

// withDescendants returns a token, those that it has made for its tenant, and so on. A thief could otherwise outlast a revocation.
func (r *Registry) withDescendants(t *apiv1.Token) []*apiv1.Token {
	family, children := []*apiv1.Token{t}, map[string][]*apiv1.Token{}
	if t.Tenant == "" || t.Revoked {
		return family
	}
	for _, other := range r.findTokens(func(other *apiv1.Token) bool { return other.Tenant == t.Tenant }) {
		children[other.Parent] = append(children[other.Parent], other)
	}
	for i := 0; i < len(family); i++ {
		family = append(family, children[family[i].Id]...)
		delete(children, family[i].Id)
	}
	return family
}

// settledWall is the settled wall time, with those of the registry's outages that a command's gateway has timed.
func (r *Registry) settledWall(c *request.Command) grid.Time {
	return max(r.env.SettledWall(), min(grid.Time(c.SettledWall), r.env.Wall()))
}

// roomForToken counts one more token. Expired ones are dropped only when their room is needed, and by
// the settled wall time, so that a jump of the clock doesn't bring a revoked token back.
func (r *Registry) roomForToken(limit uint32, settled grid.Time) error {
	if r.state.Tokens >= limit {
		r.limits.MaxTokens.Use()
		r.forgetTokens(func(t *apiv1.Token) bool { return expiredBy(t, settled) })
	}
	if r.state.Tokens >= limit {
		return request.Refuse(request.Response_FULL, "the registry lists %d tokens that have not expired, and has no room for more", r.state.Tokens)
	}
	r.state.Tokens++
	return nil
}

func (r *Registry) forgetTokens(unwanted func(*apiv1.Token) bool) {
	for _, t := range r.findTokens(unwanted) {
		r.records.Delete(record.NamedKey(record.TokenKeys, t.Id))
		r.records.Delete(record.NamedKey(record.RevokedKeys, t.Id))
		r.tokens.Delete(t.Id)
		r.state.Tokens--
	}
}

func (r *Registry) findTokens(wanted func(*apiv1.Token) bool) (found []*apiv1.Token) {
	for _, t := range r.tokens.Scan {
		if wanted(t) {
			found = append(found, t)
		}
	}
	return found
}

func expiredBy(t *apiv1.Token, wall grid.Time) bool {
	return t.Expires != nil && t.Expires.AsTime().Before(time.Unix(0, int64(wall)))
}

func (r *Registry) listTokens(in scope) *apiv1.ListTokensResponse {
	return &apiv1.ListTokensResponse{Tokens: r.findTokens(func(t *apiv1.Token) bool { return in.has(t.Tenant) && !expiredBy(t, r.env.Wall()) })}
}

func (r *Registry) revocations(userKeysKnown uint64) *request.Revocations {
	revoked := &request.Revocations{Metered: r.metered(), TenantsVersion: r.state.TenantsVersion, SettledWall: int64(r.env.SettledWall()), UserKeys: r.userKeys(userKeysKnown)}
	for _, id := range r.records.Scan(record.Key(record.RevokedKeys), nil) {
		revoked.Ids = append(revoked.Ids, string(id))
	}
	return revoked
}

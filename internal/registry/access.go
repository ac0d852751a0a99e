package registry

import (
	"fmt"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/grid"
	"meridian/internal/registry/request"
)

const (
	defaultAuditLimit = 100
	maxAuditLimit     = 10_000
)

// audit records a change, who asked for it, and the order that it started, if any.
func (r *Registry) audit(c *request.Command, order uint64, action, format string, args ...any) {
	r.state.LastAudit++
	number := r.state.LastAudit
	r.shelf.put(key(auditKeys, number), &apiv1.AuditRecord{
		Number: number, At: r.now(), Subject: c.Subject, Token: c.Token, Order: order,
		Action: action, Detail: fmt.Sprintf("%.1000s", fmt.Sprintf(format, args...)),
	})
	if r.limits.MaxAuditRecords.Exceeded(number) {
		r.shelf.delete(key(auditKeys, number-r.limits.MaxAuditRecords.Get()))
	}
}

func (r *Registry) listAudit(q *apiv1.AuditRequest) *apiv1.AuditResponse {
	number, limit := r.state.LastAudit, defaultAuditLimit
	if q.Before != 0 {
		number = min(number, q.Before-1)
	}
	if q.Limit != 0 {
		limit = min(int(q.Limit), maxAuditLimit)
	}
	response := new(apiv1.AuditResponse)
	for ; len(response.Records) < limit; number-- {
		record := new(apiv1.AuditRecord)
		if !r.shelf.get(key(auditKeys, number), record) {
			break
		}
		response.Records = append(response.Records, record)
	}
	return response
}

// mayChange keeps a service, if there is one, for the subject that created it and for operators.
func (r *Registry) mayChange(c *request.Command, address string) error {
	if s, ok := r.addresses.Get(address); ok && s.Creator != c.Subject && !c.Operator {
		return request.Refuse(request.Response_FORBIDDEN, "%q was not deployed by %q: only the subject that deployed it, or an operator, may do this", address, c.Subject)
	}
	return nil
}

// Gateways sign and check tokens. The registry never sees one: it lists them, and says which are revoked.

func (r *Registry) issueToken(c *request.Command, t *apiv1.Token) error {
	if t.Id == "" || len(t.Id) > maxNameBytes || len(t.Subject) > maxNameBytes {
		return invalid("a token has an id and a subject of at most %d bytes", maxNameBytes)
	}
	if r.shelf.get(named(tokenKeys, t.Id), new(apiv1.Token)) {
		return request.Refuse(request.Response_EXISTS, "there is a token %q already", t.Id)
	}
	// The other half of the room is for revocations, which must not be crowded out.
	if err := r.roomForToken(uint32(r.limits.MaxTokens.Get() / 2)); err != nil {
		return err
	}
	t.IssuedBy, t.Revoked = c.Subject, false
	r.shelf.put(named(tokenKeys, t.Id), t)
	r.audit(c, 0, "issue-token", "%s for %s, role %s", t.Id, t.Subject, t.Role)
	return nil
}

// revokeToken can be told to take an id that it doesn't know, since a token can be made with the grid's key alone.
func (r *Registry) revokeToken(c *request.Command, q *apiv1.RevokeTokenRequest) error {
	id := q.Id
	if id == "" || len(id) > maxNameBytes {
		return invalid("%.64q is not a token's id", id)
	}
	t := &apiv1.Token{Id: id}
	if !r.shelf.get(named(tokenKeys, id), t) {
		if !q.Unlisted {
			return notFound("nothing was revoked: no listed token has this id: see meridian token list, or give the token itself")
		}
		if err := r.roomForToken(uint32(r.limits.MaxTokens.Get())); err != nil {
			return err
		}
	}
	t.Revoked = true
	r.shelf.put(named(tokenKeys, id), t)
	r.shelf.putBytes(named(revokedKeys, id), []byte(id))
	r.audit(c, 0, "revoke-token", "%s", id)
	return nil
}

// roomForToken counts one more token. Expired ones are dropped only when their room is needed, and by
// the settled wall time, so that a jump of the clock doesn't bring a revoked token back.
func (r *Registry) roomForToken(limit uint32) error {
	if r.state.Tokens >= limit {
		r.limits.MaxTokens.Use()
		var expired []string
		for t := range each[apiv1.Token](r.shelf, key(tokenKeys), nil) {
			if expiredBy(t, r.env.SettledWall()) {
				expired = append(expired, t.Id)
			}
		}
		for _, id := range expired {
			r.shelf.delete(named(tokenKeys, id))
			r.shelf.delete(named(revokedKeys, id))
			r.state.Tokens--
		}
	}
	if r.state.Tokens >= limit {
		return request.Refuse(request.Response_FULL, "the registry lists %d tokens that have not expired, and has no room for more", r.state.Tokens)
	}
	r.state.Tokens++
	return nil
}

func expiredBy(t *apiv1.Token, wall grid.Time) bool {
	return t.Expires != nil && t.Expires.AsTime().Before(time.Unix(0, int64(wall)))
}

func (r *Registry) listTokens() *apiv1.ListTokensResponse {
	response := new(apiv1.ListTokensResponse)
	for t := range each[apiv1.Token](r.shelf, key(tokenKeys), nil) {
		if !expiredBy(t, r.env.Wall()) {
			response.Tokens = append(response.Tokens, t)
		}
	}
	return response
}

func (r *Registry) revocations() *request.Revocations {
	revoked := new(request.Revocations)
	for _, id := range r.shelf.scan(key(revokedKeys), nil) {
		revoked.Ids = append(revoked.Ids, string(id))
	}
	return revoked
}

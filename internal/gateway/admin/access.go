package admin

import (
	"context"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "meridian/api/v1"
	"meridian/internal/identity/token"
	"meridian/internal/statemachine/registry/request"
)

const defaultTokenLife = 30 * 24 * time.Hour

// mayChange asks the registry whether a service is the caller's, for what is done past its log. The answer holds for
// ever, since a service never changes hands and its address is never used again.
func (s *Server) mayChange(ctx context.Context, address string) error {
	if Caller(ctx).Role.Allows(token.Operate) {
		return nil
	}
	where := &request.Command_Where{Where: &apiv1.WhereRequest{Address: address}}
	return s.submit(ctx, &request.Command{ToChange: true, Kind: where}, nil, commandTimeout)
}

// IssueToken hands a token out only after the registry has listed it, so none exists that can't be found.
func (s *Server) IssueToken(ctx context.Context, r *connect.Request[apiv1.IssueTokenRequest]) (*connect.Response[apiv1.IssueTokenResponse], error) {
	role, err := token.ParseRole(r.Msg.Role)
	if err != nil {
		return nil, invalid("%w", err)
	}
	life := defaultTokenLife
	if r.Msg.Life != nil {
		life = r.Msg.Life.AsDuration()
	}
	if life <= 0 {
		return nil, invalid("a token's life must be positive")
	}
	now := s.cfg.Router.AgreedNow()
	claims := token.Claims{ID: token.NewID(), Subject: r.Msg.Subject, Role: role, Expires: now.Add(life), Rate: int(r.Msg.Rate), InFlight: int(r.Msg.InFlight)}
	claims.Tenant, claims.Service = r.Msg.Tenant, r.Msg.Service
	parent := ""
	if caller := Caller(ctx); caller.Tenant != "" {
		if err := claims.Narrow(&caller); err != nil {
			return nil, connect.NewError(connect.CodePermissionDenied, err)
		}
		parent = caller.ID
	}
	secret, err := s.cfg.Key.Sign(claims)
	if err != nil {
		return nil, invalid("%w", err)
	}
	listed := &apiv1.Token{
		Id: claims.ID, Subject: claims.Subject, Role: string(role), IssuedBy: Caller(ctx).Subject,
		Issued: timestamppb.New(now), Expires: timestamppb.New(claims.Expires), Rate: uint32(claims.Rate), InFlight: uint32(claims.InFlight),
		Tenant: claims.Tenant, Service: claims.Service, Parent: parent,
	}
	err = s.submit(ctx, &request.Command{SettledWall: s.SettledWall(0), Kind: &request.Command_IssueToken{IssueToken: listed}}, listed, commandTimeout)
	if err == nil && listed.Id != claims.ID { // an earlier copy of this request has made the token
		if listed.Expires.AsTime().Sub(listed.Issued.AsTime()) > life { // the registry compares all else
			return nil, errorf(connect.CodeAlreadyExists, "this request's key was used for a token with a longer life: choose another")
		}
		claims.ID, claims.Expires = listed.Id, listed.Expires.AsTime()
		secret, err = s.cfg.Key.Sign(claims)
	}
	return respond(&apiv1.IssueTokenResponse{Secret: secret, Token: listed}, err)
}

// RevokeToken ends a token. What it is given may be a secret, so only an id goes to the registry, or into an error.
func (s *Server) RevokeToken(ctx context.Context, r *connect.Request[apiv1.RevokeTokenRequest]) (*connect.Response[apiv1.RevokeTokenResponse], error) {
	q := r.Msg
	if strings.Contains(q.Id, ".") || len(q.Id) > maxTextBytes {
		claims, err := s.cfg.Key.Verify(strings.TrimSpace(q.Id), time.Time{}) // also if this clock says that it has expired
		if err != nil {
			return nil, invalid("nothing was revoked: this is neither an id nor a whole token of this grid: see meridian token list. A user's token ends only with its key")
		}
		q.Id, q.Unlisted = claims.ID, true
	}
	q.Unlisted = q.Unlisted || q.Id == Caller(ctx).ID
	err := s.submit(ctx, &request.Command{Kind: &request.Command_RevokeToken{RevokeToken: q}}, nil, commandTimeout)
	return respond(&apiv1.RevokeTokenResponse{Id: q.Id}, err)
}

// ListTokens lists the tokens that the registry knows.
func (s *Server) ListTokens(ctx context.Context, r *connect.Request[apiv1.ListTokensRequest]) (*connect.Response[apiv1.ListTokensResponse], error) {
	return query[apiv1.ListTokensResponse](ctx, s, &request.Query{Kind: &request.Query_Tokens{Tokens: r.Msg}})
}

// Audit reads the audit trail.
func (s *Server) Audit(ctx context.Context, r *connect.Request[apiv1.AuditRequest]) (*connect.Response[apiv1.AuditResponse], error) {
	return query[apiv1.AuditResponse](ctx, s, &request.Query{Kind: &request.Query_Audit{Audit: r.Msg}})
}

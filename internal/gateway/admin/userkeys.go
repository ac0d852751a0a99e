package admin

import (
	"cmp"
	"context"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/internal/identity/token"
	"meridian/internal/statemachine/registry/request"
)

// AddUserKey checks the key here, so that a private one goes no further than this gateway's memory.
func (s *Server) AddUserKey(ctx context.Context, r *connect.Request[apiv1.AddUserKeyRequest]) (*connect.Response[apiv1.Tenant], error) {
	key, err := token.ParseUserKey([]byte(r.Msg.PublicKey))
	if err != nil {
		return nil, invalid("%w", err)
	}
	add := &request.AddUserKey{Key: &apiv1.UserKey{Id: cmp.Or(r.Msg.Id, key.Fingerprint()), Algorithm: key.Algorithm(), PublicKey: key.PEM()}}
	if err := token.CheckUserKeyID(add.Key.Id); err != nil {
		return nil, invalid("%w", err)
	}
	if add.Tenant, err = tenantNamed(ctx, r.Msg.Tenant); err != nil {
		return nil, err
	}
	return command[apiv1.Tenant](ctx, s, &request.Command{Kind: &request.Command_AddUserKey{AddUserKey: add}})
}

// RemoveUserKey ends all tokens of a key.
func (s *Server) RemoveUserKey(ctx context.Context, r *connect.Request[apiv1.RemoveUserKeyRequest]) (_ *connect.Response[apiv1.Tenant], err error) {
	if r.Msg.Tenant, err = tenantNamed(ctx, r.Msg.Tenant); err != nil {
		return nil, err
	}
	return command[apiv1.Tenant](ctx, s, &request.Command{Kind: &request.Command_RemoveUserKey{RemoveUserKey: r.Msg}})
}

func tenantNamed(ctx context.Context, given string) (string, error) {
	if tenant := cmp.Or(given, Caller(ctx).Tenant); tenant != "" {
		return tenant, nil
	}
	return "", invalid("only a tenant has users, and this token has no tenant: name one")
}

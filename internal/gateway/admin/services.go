package admin

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"slices"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/internal/identity/token"
	"meridian/internal/platform/process"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/registry/request"
)

// Where goes through the registry's log, so that its answer is never stale.
func (s *Server) Where(ctx context.Context, r *connect.Request[apiv1.WhereRequest]) (*connect.Response[apiv1.WhereResponse], error) {
	if err := new(Caller(ctx)).CheckService([]byte(r.Msg.Address)); err != nil {
		return nil, connect.NewError(connect.CodePermissionDenied, err)
	}
	return command[apiv1.WhereResponse](ctx, s, &request.Command{Kind: &request.Command_Where{Where: r.Msg}})
}

// Deploy creates services.
func (s *Server) Deploy(ctx context.Context, r *connect.Request[apiv1.DeployRequest]) (*connect.Response[apiv1.DeployResponse], error) {
	s.awaitFounding(ctx)
	if len(r.Msg.Services) == 0 && r.Msg.Class == nil && len(r.Msg.Module.GetCode()) > 0 {
		hash, err := s.storeModule(ctx, r.Msg.Module, r.Msg.Revival)
		return respond(&apiv1.DeployResponse{Module: hash}, err)
	}
	response := new(apiv1.DeployResponse)
	return respond(response, s.withModule(ctx, r.Msg.Module, r.Msg.Key, false, func(hash []byte) error {
		r.Msg.Module = &apiv1.Module{Hash: hash}
		c := &request.Command{Kind: &request.Command_Deploy{Deploy: r.Msg}}
		if r.Msg.Class != nil {
			c.ClassSecret = make([]byte, grid.ClassSecretBytes)
			rand.Read(c.ClassSecret)
		}
		if r.Msg.Class != nil || slices.ContainsFunc(r.Msg.Services, func(s *apiv1.NewService) bool { return s.Group == nil }) {
			c.Down, c.Avoid = s.unfitGroups(ctx)
		}
		return s.submit(ctx, c, response, deployTimeout)
	}))
}

// awaitFounding waits a little for a new grid's groups to be added, or its first services would all be placed
// on the first of them.
func (s *Server) awaitFounding(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	for !s.founded.Load() {
		listed := new(apiv1.DirectoryResponse)
		s.query(ctx, &request.Query{Kind: &request.Query_Directory{Directory: new(apiv1.DirectoryRequest)}}, listed, queryTimeout)
		missing := func(id grid.GroupID) bool {
			return !slices.ContainsFunc(listed.Groups, func(g *apiv1.Group) bool { return g.Group == uint32(id) })
		}
		if !slices.ContainsFunc(s.cfg.Groups, missing) {
			s.founded.Store(true)
		} else if !process.Sleep(ctx, askAgain) {
			return
		}
	}
}

// Upgrade gives a service new code.
func (s *Server) Upgrade(ctx context.Context, r *connect.Request[apiv1.UpgradeRequest]) (*connect.Response[apiv1.UpgradeResponse], error) {
	// This comes before the module is stored. A service that is gone may be that of a resend, which its key answers.
	seen, where := new(apiv1.WhereResponse), &request.Command_Where{Where: &apiv1.WhereRequest{Address: r.Msg.Address}}
	if err := s.submit(ctx, &request.Command{ToChange: true, Kind: where}, seen, commandTimeout); err != nil && connect.CodeOf(err) != connect.CodeNotFound {
		return nil, err
	}
	asOf, response := s.seen.Load(), new(apiv1.UpgradeResponse) // that has been through the log, so this index is new
	return respond(response, s.withModule(ctx, r.Msg.Module, "", r.Msg.Revival, func(hash []byte) error {
		r.Msg.Module = &apiv1.Module{Hash: hash}
		return s.submit(ctx, &request.Command{AsOf: asOf, CheckedVersion: &seen.Version, Kind: &request.Command_Upgrade{Upgrade: r.Msg}}, response, deployTimeout)
	}))
}

// withModule stores a module, and submits the command that names it. A refusal of the code speaks for this copy of the request
// only: another may have found room, or a faster machine. So a command with a key is submitted all the same. It gets the answer
// of the first copy or, if the registry lacks the module, is refused for all of them.
func (s *Server) withModule(ctx context.Context, m *apiv1.Module, ownKey string, revival bool, submit func(hash []byte) error) error {
	hash, refusal := s.storeModule(ctx, m, revival)
	if refusal == nil {
		return submit(hash)
	}
	key, _ := ctx.Value(requestKey{}).(string)
	sum, code := sha256.Sum256(m.GetCode()), connect.CodeOf(refusal)
	malformed := len(m.GetCode()) == 0 || len(m.Hash) > 0 && !bytes.Equal(m.Hash, sum[:])
	if key+ownKey == "" || malformed || code != connect.CodeResourceExhausted && code != connect.CodeInvalidArgument {
		return refusal
	}
	if err := submit(sum[:]); connect.CodeOf(err) != connect.CodeNotFound {
		return err
	}
	return refusal
}

// storeModule checks code, gives it to the registry, and returns its hash. That is a command of its own, and
// one that is answered at once: a command is resent while it waits, and would put the code in the log each time.
func (s *Server) storeModule(ctx context.Context, m *apiv1.Module, revival bool) (hash []byte, err error) {
	switch {
	case len(m.GetCode()) == 0 && len(m.GetHash()) == 0:
		return nil, invalid("give a module's code, or its hash")
	case len(m.Code) == 0:
		return m.Hash, nil
	case len(m.Code) > sandbox.MaxModule:
		return nil, invalid("the module has %d bytes, and the most is %d", len(m.Code), sandbox.MaxModule)
	}
	err = s.check(ctx, m.Code)
	if errors.Is(err, sandbox.ErrBloated) && Caller(ctx).Role.Allows(token.Operate) {
		err = nil // an operator sets the budget, and must be able to import or revive what an earlier release has accepted
	}
	if err != nil {
		return nil, err
	}
	stored := new(apiv1.DeployResponse)
	err = s.submit(WithKey(ctx, ""), &request.Command{Kind: &request.Command_Deploy{Deploy: &apiv1.DeployRequest{Module: m, Revival: revival}}}, stored, commandTimeout)
	return stored.Module, err
}

// check takes turns, so that compiling can't crowd out the gateway's calls.
func (s *Server) check(ctx context.Context, code []byte) error {
	done, err := s.checks.take(ctx)
	if err != nil {
		return err
	}
	defer done()
	if err := s.cfg.Check(code); errors.Is(err, sandbox.ErrInvalidModule) {
		return connect.NewError(connect.CodeInvalidArgument, err)
	} else if err != nil {
		return connect.NewError(connect.CodeInternal, err) // this machine's trouble
	}
	return nil
}

// Delete ends a service.
func (s *Server) Delete(ctx context.Context, r *connect.Request[apiv1.DeleteRequest]) (*connect.Response[apiv1.DeleteResponse], error) {
	response := new(apiv1.DeleteResponse)
	return respond(response, s.submit(ctx, &request.Command{Kind: &request.Command_Delete{Delete: r.Msg}}, response, deployTimeout))
}

// ListServices reads the table.
func (s *Server) ListServices(ctx context.Context, r *connect.Request[apiv1.ListServicesRequest]) (*connect.Response[apiv1.ListServicesResponse], error) {
	return query[apiv1.ListServicesResponse](ctx, s, &request.Query{Kind: &request.Query_Services{Services: r.Msg}})
}

// Pin keeps services out of plans.
func (s *Server) Pin(ctx context.Context, r *connect.Request[apiv1.PinRequest]) (*connect.Response[apiv1.PinResponse], error) {
	return command[apiv1.PinResponse](ctx, s, &request.Command{Kind: &request.Command_Pin{Pin: r.Msg}})
}

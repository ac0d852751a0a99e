package admin

import (
	"context"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/internal/identity/token"
	"meridian/internal/platform/process"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/registry/request"
)

// locate returns a service's owners from an epoch on. The registry refuses a caller who may not change the service.
func (s *Server) locate(ctx context.Context, address string, from uint32) (*request.Owners, error) {
	if len(address) > grid.MaxInstanceBytes || len(address) > grid.MaxAddressBytes && !isInstance(address) {
		return nil, invalid("an address has at most %d bytes, and so has an instance's key", grid.MaxAddressBytes)
	}
	caller, owners := Caller(ctx), new(request.Owners)
	q := &request.OwnersQuery{Address: address, FromEpoch: from, Subject: caller.Subject, Tenant: caller.Tenant, Operator: caller.Role.Allows(token.Operate)}
	_, err := s.query(ctx, &request.Query{Kind: &request.Query_Owners{Owners: q}}, owners, queryTimeout)
	return owners, err
}

// Inspect asks the leader of the service's group, and follows the service if that has just left.
func (s *Server) Inspect(ctx context.Context, r *connect.Request[apiv1.InspectRequest]) (*connect.Response[apiv1.InspectResponse], error) {
	switch q := r.Msg; {
	case len(q.Prefix) > sandbox.MaxKey || len(q.From) > sandbox.MaxKey:
		return nil, invalid("a key has at most %d bytes", sandbox.MaxKey)
	case apiv1.InspectRequest_List_name[int32(q.List)] == "":
		return nil, invalid("there is no list %d", q.List)
	case len(q.From) > 0 && q.List == apiv1.InspectRequest_LIST_ALL:
		return nil, invalid("name the list that is to go on")
	}
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	for {
		owners, err := s.locate(ctx, r.Msg.Address, ^uint32(0))
		if err != nil {
			return nil, err
		}
		q := &control.Question{Confirmed: true, Kind: &control.Question_Inspect{Inspect: &control.InspectQuestion{Service: owners.Service, Request: r.Msg}}}
		report, err := s.ask(ctx, grid.GroupID(owners.Groups[0]), q, queryTimeout)
		if err != nil || report.Inspection != nil {
			return respond(withPlainReasons(report.GetInspection()), err)
		}
		if !process.Sleep(ctx, askAgain) {
			return nil, unavailable("group %d has yet to take %q over: see meridian status", owners.Groups[0], r.Msg.Address)
		}
	}
}

func withPlainReasons(page *apiv1.InspectResponse) *apiv1.InspectResponse {
	clean := func(f *apiv1.HandlerFailure) {
		if f != nil {
			f.Reason = plainText(f.Reason)
		}
	}
	for _, t := range page.GetTimers().GetItems() {
		clean(t.Failure)
	}
	for _, c := range page.GetCalls().GetItems() {
		clean(c.Failure)
	}
	for _, r := range page.GetReplies().GetItems() {
		clean(r.Timeout.GetFailure())
	}
	return page
}

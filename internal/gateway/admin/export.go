package admin

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	random "math/rand/v2"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/internal/gateway/router"
	"meridian/internal/identity/token"
	"meridian/internal/platform/process"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
	"meridian/internal/statemachine/registry/request"
	"meridian/internal/storage/store"
)

// pageTimeout is long because the first page of an export waits for a checkpoint.
const pageTimeout = 30 * time.Second

// Export reads one image of a service from the leader of its group, and vouches for it only at the end.
func (s *Server) Export(ctx context.Context, r *connect.Request[apiv1.ExportRequest], out *connect.ServerStream[apiv1.ExportResponse]) error {
	address := r.Msg.Address
	if isInstance(address) {
		return invalid("%.*q is an instance: export its whole class", grid.MaxInstanceBytes, address)
	} else if r.Msg.WholeClass {
		return s.exportClass(ctx, r.Msg, out)
	}
	source, page, err := s.beginExport(ctx, address)
	if err != nil {
		return err
	}
	defer s.tellOfImage(source.node, &control.ExportQuestion{Image: page.Image, Reader: source.reader, GiveUp: true})
	out.ResponseHeader().Set(apiv1.AsOfHeader, strconv.FormatUint(source.asOf, 10)) // for a deletion that relies on this export
	return (&export{Server: s, out: out, dataOnly: r.Msg.DataOnly, noted: address}).send(ctx, address, source, page)
}

// An export is the answer to one request, which has one service or a class's partitions.
type export struct {
	*Server
	out      *connect.ServerStream[apiv1.ExportResponse]
	dataOnly bool
	noted    string // in the audit trail
	begun    bool   // a head has been sent, with the module's code
}

// send sends one service's head, pages and end, given its first page.
func (e *export) send(ctx context.Context, address string, source exportSource, page *control.ExportPage) (err error) {
	leftOut := unfinished(page)
	switch {
	case page.Importing:
		return errorf(connect.CodeFailedPrecondition, "%q is still being imported or revived, and has only part of its state: run that command again", address)
	case leftOut.GetReplies() > 0 && !e.dataOnly:
		return errorf(connect.CodeFailedPrecondition, "an export of %q would leave out %s: ask for the data only (--data-only) to do without. %s", address, leftOut.Words(), control.ForgottenRepliesStay)
	case leftOut != nil && !e.dataOnly:
		return errorf(connect.CodeFailedPrecondition, "an export of %q would leave out %s: ask for the data only (--data-only) to do without", address, leftOut.Words())
	}
	module := &apiv1.Module{Hash: page.Module}
	if !e.begun {
		if _, err := e.query(ctx, &request.Query{Kind: &request.Query_Module{Module: page.Module}}, module, pageTimeout); err != nil {
			return err
		}
		e.note(ctx, "export", e.noted)
		e.begun = true
	}
	head := &apiv1.ExportHead{Address: address, Module: module, Owner: source.owner, Tenant: source.tenant, Class: source.class}
	if source.class == nil {
		head.Migrated = page.Migrated
	}
	if err := e.out.Send(&apiv1.ExportResponse{Part: &apiv1.ExportResponse_Head{Head: head}}); err != nil {
		return err
	}
	var sum store.Sum
	for {
		if sum, err = sendPairs(e.out, page.Pairs, sum); err != nil {
			return err
		}
		if len(page.Next) == 0 {
			break
		}
		if page, err = e.exportPage(ctx, source, page.Image, page.Next); err != nil {
			return err
		}
	}
	if sum.Digest != page.Digest {
		return errorf(connect.CodeDataLoss, "what replica %v sent adds up to %016x, and the service's digest is %016x", source.node, sum.Digest, page.Digest)
	}
	return e.out.Send(&apiv1.ExportResponse{Part: &apiv1.ExportResponse_End{End: &apiv1.ExportEnd{Digest: sum.Digest, Keys: sum.Keys, Bytes: sum.Bytes, LeftOut: leftOut}}})
}

// unfinished returns the work that an export's first page says is under way, or nil if there is none.
func unfinished(first *control.ExportPage) *apiv1.Unfinished {
	if first.Timers == 0 && first.Calls == 0 && first.Replies == 0 {
		return nil
	}
	return &apiv1.Unfinished{Timers: first.Timers, Calls: first.Calls, Replies: first.Replies}
}

// tellOfImage renews an export's image or gives it back, and waits for no answer.
func (s *Server) tellOfImage(node grid.NodeID, q *control.ExportQuestion) {
	s.cfg.Router.AskNode(node, &control.Question{Kind: &control.Question_Export{Export: q}}, queryTimeout, func(*control.Report, error) {})
}

// An exportSource is the one replica that has an export's image.
type exportSource struct {
	node    grid.NodeID
	service uint32 // 0 for one that reads several
	reader  uint64
	owner   string
	tenant  string
	class   *apiv1.Class
	asOf    uint64 // see whereToExport
}

// beginExport follows the service, and its group's leadership, until a replica has pinned an image.
func (s *Server) beginExport(ctx context.Context, address string) (source exportSource, page *control.ExportPage, err error) {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	for {
		where, asOf, err := s.whereToExport(ctx, address)
		if err != nil {
			return source, nil, err
		}
		leader, err := s.leaderOf(ctx, grid.GroupID(where.Group))
		if err == nil {
			source = exportSource{leader, where.Service.Id, random.Uint64() | 1, where.Service.Owner, where.Service.Tenant, where.Service.Class, asOf}
			page, err = s.exportPage(ctx, source, 0, nil)
		}
		if err == nil || !process.Sleep(ctx, 200*time.Millisecond) {
			return source, page, err
		}
	}
}

// whereToExport is refused by the registry for a caller who may not change the service.
// The index is the one that the registry has noted as the export's beginning.
func (s *Server) whereToExport(ctx context.Context, address string) (_ *apiv1.WhereResponse, index uint64, _ error) {
	where, q := new(apiv1.WhereResponse), &request.Command_Where{Where: &apiv1.WhereRequest{Address: address}}
	response, err := s.submitForIndex(ctx, &request.Command{ToChange: true, ToExport: true, Kind: q}, where, commandTimeout)
	return where, response.GetIndex(), err
}

func (s *Server) leaderOf(ctx context.Context, group grid.GroupID) (grid.NodeID, error) {
	if _, err := s.ask(ctx, group, healthQuestion, queryTimeout); err != nil { // so that the router knows who leads
		return grid.NodeID{}, err
	}
	leader, _ := await(ctx, func(done func(grid.Leadership, error)) {
		s.cfg.Router.Leader(group, func(l grid.Leadership) { done(l, nil) })
	})
	return grid.NodeID{Group: group, Index: leader.Index}, nil
}

func (s *Server) exportPage(ctx context.Context, source exportSource, image uint64, from []byte) (*control.ExportPage, error) {
	q := &control.Question{Kind: &control.Question_Export{Export: &control.ExportQuestion{Service: source.service, Image: image, From: from, Reader: source.reader}}}
	report, err := s.askNode(ctx, source.node, q, pageTimeout)
	switch {
	case err != nil:
		return nil, unavailable("replica %v has not answered: export again", source.node)
	case report.Export == nil:
		return nil, unavailable("replica %v: %s: export again", source.node, report.Error)
	}
	return report.Export, nil
}

// importPageBytes is where a page is closed, so that it fits the call that will import it.
const importPageBytes = 512 << 10

// sendPairs sends a run of pairs as pages, and adds them to sum.
func sendPairs(out *connect.ServerStream[apiv1.ExportResponse], pairs []byte, sum store.Sum) (store.Sum, error) {
	var page []byte
	flush := func() (err error) {
		if len(page) > 0 {
			err = out.Send(&apiv1.ExportResponse{Part: &apiv1.ExportResponse_Page{Page: page}})
		}
		page = nil
		return err
	}
	err := store.EachPair(pairs, func(key, value []byte) (err error) {
		if len(page)+len(key)+len(value) > importPageBytes {
			err = flush()
		}
		page, sum = store.AppendPair(page, key, value), sum.Plus(store.SumOf(key, value))
		return err
	})
	if err == nil {
		err = flush()
	}
	return sum, err
}

// Import writes through the service's own mailbox, so what it writes is replicated and moves like any state.
func (s *Server) Import(ctx context.Context, r *connect.Request[apiv1.ImportRequest]) (*connect.Response[apiv1.ImportResponse], error) {
	in := r.Msg
	switch {
	case in.Address == "" || len(in.Address) > grid.MaxAddressBytes:
		return nil, invalid("an address has from 1 to %d bytes", grid.MaxAddressBytes)
	case isInstance(in.Address):
		return nil, invalid("%q is an instance: import into its class's partitions", in.Address)
	case in.Revival && !Caller(ctx).Role.Allows(token.Operate):
		return nil, errorf(connect.CodePermissionDenied, "only an operator may revive a service")
	case len(in.Page) > grid.MaxPageBytes:
		return nil, invalid("a page has at most %d bytes", grid.MaxPageBytes)
	case len(in.Page) > 0 && in.Digest != nil: // no one error would be true of both
		return nil, invalid("send the digest in a request of its own, after the pages")
	}
	if err := s.mayChange(ctx, in.Address); err != nil {
		return nil, err
	}
	if len(in.Page) > 0 {
		method := grid.MethodImport
		if in.Revival {
			method = grid.MethodRevive
		}
		if err := s.call(ctx, in.Address, method, in.Page); err != nil {
			return nil, err
		}
	}
	if in.Digest != nil {
		s.note(ctx, "import", in.Address) // first, since the service may open though nobody is left to hear of it
		opening := s.call(ctx, in.Address, grid.MethodOpen, binary.LittleEndian.AppendUint64(nil, in.GetDigest()))
		return respond(new(apiv1.ImportResponse), opening)
	}
	return connect.NewResponse(new(apiv1.ImportResponse)), nil
}

// callIn makes one of a session's calls, for the request's caller.
func (s *Server) callIn(ctx context.Context, session string, number uint64, address, method string, body []byte) (router.Outcome, error) {
	caller := Caller(ctx)
	call := router.Call{
		Address: []byte(address), Method: []byte(method), Body: body,
		Caller: caller.Caller(), Session: caller.Session([]byte(session)), Number: number, Eras: router.RoutersEra,
		FirstSent: grid.Time(s.cfg.Router.Now().UnixNano()), Timeout: within(ctx, pageTimeout),
	}
	o, err := await(ctx, func(done func(router.Outcome, error)) {
		s.cfg.Router.Call([]router.Call{call}, func(o router.Outcome) { done(o, nil) })
	})
	if err != nil {
		return o, unavailable("the service has not answered, and may or may not have acted")
	}
	return o, nil
}

func unanswered(o router.Outcome) error {
	return unavailable("%s", cmp.Or(strings.ToValidUTF8(string(o.Body), "?"), o.Code.Title()))
}

// call makes one call in a session of its own.
func (s *Server) call(ctx context.Context, address, method string, body []byte) error {
	o, err := s.callIn(ctx, rand.Text(), 1, address, method, body)
	switch {
	case err != nil:
		return err
	case o.Code == outcome.Replied:
		return nil
	case o.Code == outcome.Rejected && string(o.Body) == grid.OpenAlready:
		return errorf(connect.CodeAlreadyExists, "%s", o.Body)
	case o.Code == outcome.Rejected:
		return errorf(connect.CodeFailedPrecondition, "%s", o.Body)
	case o.Code == outcome.UnknownAddress:
		return errorf(connect.CodeNotFound, "there is no service at %q: deploy it with importing set", address)
	}
	return unanswered(o)
}

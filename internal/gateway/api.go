package gateway

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"net/http"
	"strconv"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/internal/gateway/admin"
	"meridian/internal/identity/token"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
	"meridian/internal/protocol/pipeline"
	"meridian/internal/replica/formats"
)

const (
	// smallRequestBytes bounds the requests of procedures that take no module: a full call, in JSON.
	smallRequestBytes = 2 * grid.MaxBodyBytes
	// uploadTimeout is the time to send a request, which may hold a module.
	uploadTimeout = 2 * time.Minute
)

// api is the public API: package admin's procedures, and Call.
type api struct {
	*admin.Server
	gateway *Gateway
}

// api guards the procedures as plain HTTP, where an interceptor would see a request only once it has been read.
func (g *Gateway) api() (string, http.Handler) {
	service := api{g.admin, g}
	options := connect.WithHandlerOptions(codecs(), compressLarge, connect.WithInterceptors(accounting{}))
	path, small := apiv1connect.NewGridHandler(service, connect.WithReadMaxBytes(smallRequestBytes), options)
	_, large := apiv1connect.NewGridHandler(service, connect.WithReadMaxBytes(admin.MaxRequestBytes), options)
	errorWriter, build := connect.NewErrorWriter(), formats.Current.String()
	return path, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(apiv1.FormatsHeader, build)
		if why := g.unready(); why != "" && r.Header.Get(apiv1.UnreadyHeader) == apiv1.PassOver {
			w.Header().Set(apiv1.UnreadyHeader, apiv1.PassOver)
			g.strangers.serve(w, r, func() { errorWriter.Write(w, r, connect.NewError(connect.CodeUnavailable, errors.New(why))) })
			return
		} else if why != "" {
			w.Header().Set(apiv1.UnreadyHeader, "1")
		}
		needed, known := admin.RuleFor(r.URL.Path)
		if !known {
			g.strangers.open(http.NotFound)(w, r)
			return
		}
		if r.ContentLength == 1 && r.Header.Get("Content-Type") == "application/proto" { // the Go client checks an address so, which must not take its token's rate
			g.strangers.serve(w, r, func() {
				errorWriter.Write(w, r, connect.NewError(connect.CodeInvalidArgument, errors.New("a body of one byte is no message")))
			})
			return
		}
		b, d := g.enter(r, needed, apiWeight)
		if d != nil {
			if r.URL.Path == apiv1connect.GridExportProcedure { // a stream's error is in its body, and the client chooses a gateway by the headers
				w.Header().Set("Meridian-Code", d.code.String())
			}
			g.strangers.serve(w, r, func() { errorWriter.Write(w, r, apiError(d.ending())) })
			return
		}
		if r.ProtoMajor == 1 {
			defer b.reserve(w, r)()
		}
		defer visitorOf(r).admit()()
		handler, limit := small, int64(smallRequestBytes)
		if b.Role.Allows(token.Deploy) {
			handler, limit = large, admin.MaxRequestBytes
		}
		if r.URL.Path == apiv1connect.GridSnapshotProcedure || admin.RunsHandler(r.URL.Path) {
			// Compressing a backup or a reply takes several times the CPU that all the rest of it does.
			r.Header.Del("Accept-Encoding")
			r.Header.Del("Grpc-Accept-Encoding")
		}
		out := g.respond(w, b)
		in := g.newAPIRequest(r, out, limit)
		defer in.letGo()
		defer out.keep(0)
		http.NewResponseController(w).SetReadDeadline(time.Now().Add(uploadTimeout))
		g.metrics.requests.WithLabelValues(r.URL.Path[len(path):]).Inc()
		bind := b.bind
		if in.isCall { // as over plain HTTP
			bind = func(ctx context.Context) (context.Context, func()) { return b.bindAfter(ctx, g.tokenGrace) }
		}
		ctx, stop := bind(r.Context())
		defer stop()
		ctx = admin.WithAsOf(admin.WithKey(ctx, r.Header.Get(apiv1.KeyHeader)), r.Header.Get(apiv1.AsOfHeader))
		r = r.WithContext(context.WithValue(admin.WithHold(admin.WithCaller(ctx, b.Claims), in.hold), apiRequestKey{}, in))
		r.Body = in
		handler.ServeHTTP(out, r)
		out.end(r)
	})
}

var compressLarge = connect.WithCompressMinBytes(64 << 10)

// Call is POST /v1/call for those who speak gRPC or Connect.
func (a api) Call(ctx context.Context, r *connect.Request[apiv1.CallRequest]) (*connect.Response[apiv1.CallResponse], error) {
	e := a.call(ctx, r.Msg, r.Header())
	if a.gateway.metrics.count(e.Code); e.Code != outcome.Replied {
		return nil, failureFor(r.Peer(), e)
	}
	return connect.NewResponse(&apiv1.CallResponse{Body: e.Body, Group: uint32(e.Route.Owner), Epoch: uint32(e.Route.Epoch), Era: uint64(e.Era)}), nil
}

func (a api) call(ctx context.Context, r *apiv1.CallRequest, header http.Header) ending {
	b, id := apiRequestOf(ctx).bearer, r.Identity
	c := pipeline.Call{
		Address: []byte(r.Address), Method: []byte(r.Method), Body: r.Body, Deadline: r.DeadlineUnixMs,
		Session: []byte(id.GetSession()), Number: id.GetNumber(), FirstSent: uint64(id.GetFirstSentUnixMs()),
		UsesEras: id != nil && id.Era != nil, Era: grid.Era(id.GetEra()),
	}
	malformed := parseRequestHeaders(header, &c)
	takeForAck(&c, len(c.Body) == 0)
	limitTimeout(ctx, &c)
	room := roomFor(len(c.Body))
	r.Body = nil // only one copy is charged
	d := cmp.Or(malformed, strayHeader(header, id != nil), check(b, &c, id != nil))
	if d == nil {
		d = a.gateway.reserveAlone(b, room)
	}
	if d != nil {
		return d.ending()
	}
	return a.gateway.call(ctx, b, &c, room)
}

func limitTimeout(ctx context.Context, c *pipeline.Call) {
	if deadline, ok := ctx.Deadline(); ok {
		left := uint64(max(1, time.Until(deadline).Milliseconds()))
		c.Timeout = min(left, cmp.Or(c.Timeout, left))
	}
}

func failureFor(peer connect.Peer, e ending) *connect.Error {
	if peer.Protocol == connect.ProtocolGRPC { // HTTP/2 allows no space at either end of a trailer, and clients drop such a one
		e.Body = bytes.Trim(e.Body, " ")
	}
	return apiError(e)
}

// strayHeader refuses the headers of POST /v1/call, for which the API has fields: their sender relies on them.
func strayHeader(header http.Header, identified bool) *denial {
	if header["Meridian-Call"] != nil || header["Meridian-Deadline"] != nil {
		return &denial{outcome.Malformed, "here a call has the fields identity and deadline_unix_ms, and not the headers Meridian-Call and Meridian-Deadline"}
	}
	return keyWithoutIdentity(header, identified)
}

// apiCodes keeps UNAVAILABLE and DEADLINE_EXCEEDED for calls that may have run.
var apiCodes = map[outcome.Code]connect.Code{
	outcome.Rejected:        connect.CodeAborted,
	outcome.Timeout:         connect.CodeDeadlineExceeded,
	outcome.NoReply:         connect.CodeDeadlineExceeded,
	outcome.Expired:         connect.CodeDeadlineExceeded,
	outcome.Unavailable:     connect.CodeResourceExhausted,
	outcome.Busy:            connect.CodeResourceExhausted,
	outcome.Overloaded:      connect.CodeResourceExhausted,
	outcome.RateLimited:     connect.CodeResourceExhausted,
	outcome.Gap:             connect.CodeFailedPrecondition,
	outcome.UnknownSession:  connect.CodeFailedPrecondition,
	outcome.StaleEra:        connect.CodeFailedPrecondition,
	outcome.BadStamp:        connect.CodeInvalidArgument,
	outcome.Malformed:       connect.CodeInvalidArgument,
	outcome.TooLarge:        connect.CodeInvalidArgument,
	outcome.UnknownAddress:  connect.CodeNotFound,
	outcome.Unauthenticated: connect.CodeUnauthenticated,
	outcome.Forbidden:       connect.CodePermissionDenied,
}

// apiError carries a problem's fields as metadata.
func apiError(e ending) *connect.Error {
	p := e.problem()
	err := connect.NewError(cmp.Or(apiCodes[e.Code], connect.CodeUnknown), errors.New(cmp.Or(p.Detail, p.Title)))
	err.Meta().Set("Meridian-Kind", string(p.Kind))
	err.Meta().Set("Meridian-Code", e.Code.String())
	err.Meta().Set("Meridian-Retryable", strconv.FormatBool(p.Retryable))
	setRetryAfter(err.Meta(), e.RetryAfter)
	setRoute(err.Meta(), e.Route)
	setEra(err.Meta(), e.Era)
	return err
}

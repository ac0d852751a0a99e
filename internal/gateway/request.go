package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	apiv1 "meridian/api/v1"
	"meridian/internal/gateway/admin"
	"meridian/internal/protocol/outcome"
)

// What a request to the API can make a gateway hold.
const (
	// requestCopies is how often its bytes are there: as they were read, decoded, encoded for the registry, and framed.
	requestCopies = 4
	// maxValues bounds the values in it, since one of 2 bytes takes valueBytes once it is decoded.
	maxValues  = 400_000
	valueBytes = 128
	// A message with more than fewValues takes one of maxDecoding places, since it is charged for them only afterwards.
	fewValues, maxDecoding = 256, 2
	// gzipRatio is the most that compression can save.
	gzipRatio = 1032
)

// An apiRequest is the body of a request to the API, and what is charged to its token for it. Until the message has been
// decoded, that is the most which the bytes so far could come to. The charge ends when the handler has returned and
// the router has let go of all that it was given, whether or not the client still waits.
type apiRequest struct {
	io.ReadCloser
	gateway  *Gateway
	bearer   *bearer
	response *response

	limit   int64 // of the message, unpacked
	ratio   int64 // of that to the bytes that are read
	isCall  bool
	framed  bool  // as in gRPC, by a byte of flags and four of the size
	size    int64 // that the frame has announced
	read    int64
	room    int64
	holders atomic.Int64
}

type apiRequestKey struct{}

func apiRequestOf(ctx context.Context) *apiRequest { return ctx.Value(apiRequestKey{}).(*apiRequest) }

// newAPIRequest takes over the request's weight. The caller must let go.
func (g *Gateway) newAPIRequest(r *http.Request, out *response, limit int64) *apiRequest {
	a := &apiRequest{ReadCloser: r.Body, gateway: g, bearer: out.bearer, response: out, limit: limit, ratio: 1, isCall: admin.RunsHandler(r.URL.Path)}
	a.framed = strings.HasPrefix(r.Header.Get("Content-Type"), "application/grpc")
	for _, header := range []string{"Content-Encoding", "Connect-Content-Encoding", "Grpc-Encoding"} {
		if encoding := r.Header.Get(header); encoding != "" && encoding != "identity" {
			a.ratio = gzipRatio
		}
	}
	a.holders.Store(1)
	return a
}

func (a *apiRequest) Read(p []byte) (int, error) {
	n, err := a.ReadCloser.Read(p)
	for at := max(a.read, 1); a.framed && at < min(a.read+int64(n), 5); at++ {
		a.size = a.size<<8 | int64(p[at-a.read])
	}
	a.read += int64(n)
	if a.isCall && max(a.read, a.size) > a.limit { // Connect's own error has no Meridian-Kind, and so would leave the call in doubt
		io.Copy(io.Discard, a.ReadCloser) // as Connect would: unread bytes slow a connection that a proxy may share
		return 0, apiError(tooLarge.ending())
	}
	if n > 0 && !a.charge(min(a.read*a.ratio, a.limit), 0) {
		return 0, apiError(a.bearer.tooManyBytes.ending())
	}
	return n, err
}

// charge sets the charge, and reports whether the token has room for that. It has for any one request.
func (a *apiRequest) charge(size, values int64) bool {
	room := roomFor(int(requestCopies*size + valueBytes*values))
	more := room - a.room
	a.room = room
	return a.gateway.addRoom(a.bearer, more, room) || more <= 0
}

// hold keeps the charge until letGo.
func (a *apiRequest) hold() (letGo func()) {
	a.holders.Add(1)
	return a.letGo
}

func (a *apiRequest) letGo() {
	if a.holders.Add(-1) == 0 {
		a.gateway.addRoom(a.bearer, -a.room, 0)
		a.bearer.leave(apiWeight)
	}
}

// received checks a message that has been decoded, and sets its charge to what it has turned out to be.
func (a *apiRequest) received(message any) error {
	switch message.(type) {
	case *apiv1.CallRequest, *apiv1.QueryRequest: // it has the checks and the room of any call
		a.charge(0, 0)
		if why := a.bearer.ended(); why != nil { // while the message came
			return apiError((&denial{outcome.Unauthenticated, why.Error()}).ending())
		}
		return nil
	}
	values, err := admin.Vet(message.(proto.Message))
	if err == nil && !a.charge(int64(proto.Size(message.(proto.Message))), int64(values)) {
		err = apiError(a.bearer.tooManyBytes.ending())
	}
	return err
}

// sending charges a message, and its encoding, before that is made. Its error leaves open what the request has done.
func (a *apiRequest) sending(message any) error {
	if !a.response.keep(2 * int64(proto.Size(message.(proto.Message)))) {
		return connect.NewError(connect.CodeUnavailable, errNoRoom)
	}
	return nil
}

// accounting passes every message of the API by its apiRequest, and has every request wait for its turn.
type accounting struct{}

func (accounting) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, r connect.AnyRequest) (_ connect.AnyResponse, err error) {
		a := apiRequestOf(ctx)
		defer func() { err = a.interrupted(err) }()
		if err := a.received(r.Any()); err != nil {
			return nil, err
		}
		ctx, done, err := a.gateway.admin.Admit(ctx, r.Spec().Procedure)
		if err != nil {
			return nil, err
		}
		defer done()
		response, err := next(ctx, r)
		if err == nil {
			err = a.sending(response.Any())
		}
		if err != nil {
			return nil, err
		}
		return response, nil
	}
}

func (accounting) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) (err error) {
		a := apiRequestOf(ctx)
		defer func() { err = a.interrupted(err) }()
		ctx, done, err := a.gateway.admin.Admit(ctx, conn.Spec().Procedure)
		if err != nil {
			return err
		}
		defer done()
		return next(ctx, accountedStream{conn, a})
	}
}

// interrupted keeps CANCELED for clients. One that can still hear it has canceled nothing: this gateway has, as it hands over
// or stops, or as the token ends. A change may have been made all the same.
func (a *apiRequest) interrupted(err error) error {
	if code := connect.CodeOf(err); code == connect.CodeCanceled || code == connect.CodeUnknown && errors.Is(err, context.Canceled) {
		why := errors.New("the gateway has stopped serving this request")
		if ended := a.bearer.ended(); ended != nil {
			why = fmt.Errorf("%w, since %w", why, ended)
		}
		return connect.NewError(connect.CodeUnavailable, why)
	}
	return err
}

func (accounting) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

type accountedStream struct {
	connect.StreamingHandlerConn
	request *apiRequest
}

func (s accountedStream) Receive(message any) error {
	if err := s.StreamingHandlerConn.Receive(message); err != nil {
		return err
	}
	return s.request.received(message)
}

func (s accountedStream) Send(message any) error {
	if err := s.request.sending(message); err != nil {
		return err
	}
	return s.StreamingHandlerConn.Send(message)
}

// A codec is one of Connect's own, but counts a message's values before it decodes them, and drops unknown fields.
type codec struct {
	name     string
	decoding chan struct{}
}

func codecs() connect.Option {
	decoding := make(chan struct{}, maxDecoding)
	with := func(name string) connect.Option { return connect.WithCodec(codec{name, decoding}) }
	return connect.WithOptions(with("proto"), with("json"), with("json; charset=utf-8"))
}

func (c codec) Name() string { return c.name }

func (c codec) Marshal(message any) ([]byte, error) { return c.MarshalAppend(nil, message) }

// MarshalAppend lets Connect reuse its buffers.
func (c codec) MarshalAppend(b []byte, message any) ([]byte, error) {
	if c.name == "proto" {
		return proto.MarshalOptions{}.MarshalAppend(b, message.(proto.Message))
	}
	return protojson.MarshalOptions{}.MarshalAppend(b, message.(proto.Message))
}

func (c codec) Unmarshal(data []byte, message any) error {
	m, values, decode := message.(proto.Message), 0, proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal
	if c.name == "proto" {
		values = countValues(data, m.ProtoReflect().Descriptor())
	} else {
		values, decode = bytes.Count(data, []byte(",")), protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal
	}
	if values > maxValues {
		return fmt.Errorf("a request has at most %d values, and a list at most %d", maxValues, admin.MaxListed)
	}
	if values > fewValues {
		c.decoding <- struct{}{}
		defer func() { <-c.decoding }()
	}
	return decode(data, m)
}

// countValues stops at what is malformed, as decoding will. No message of the API contains itself.
func countValues(data []byte, message protoreflect.MessageDescriptor) (values int) {
	for len(data) > 0 && values <= maxValues {
		number, kind, size := protowire.ConsumeField(data)
		if size < 0 {
			break
		}
		if field := message.Fields().ByNumber(number); field != nil && kind == protowire.BytesType {
			_, _, tag := protowire.ConsumeTag(data)
			if content, _ := protowire.ConsumeBytes(data[tag:]); field.Message() != nil {
				values += countValues(content, field.Message())
			} else if field.IsPacked() {
				for _, b := range content {
					values += int(^b >> 7) // the last byte of a number
				}
			}
		}
		data, values = data[size:], values+1
	}
	return values
}

// Package request holds what a gateway says to the registry: commands, which go through its log, and
// queries, which any of its replicas answers. Both carry the public API's messages where those fit, so
// that a field is described once.
package request

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"meridian/internal/protocol/control"
)

// Encode returns c as the body of a grid.FrameSubmit.
func (c *Command) Encode() []byte { return control.Append(nil, c) }

// Question returns q as a question for a replica of the registry. The answer is in Report.Registry.
func (q *Query) Question() *control.Question {
	return &control.Question{Kind: &control.Question_Registry{Registry: control.Append(nil, q)}}
}

// A Refusal is the registry's no. Unless its code is Response_UNAVAILABLE, nothing was changed.
type Refusal struct {
	Code   Response_Code
	Reason string
}

func (r *Refusal) Error() string { return r.Reason }

// Refuse returns a *Refusal.
func Refuse(code Response_Code, format string, args ...any) error {
	return &Refusal{Code: code, Reason: fmt.Sprintf(format, args...)}
}

// NewResponse returns a response that holds err, or else body, which may be nil.
func NewResponse(body proto.Message, err error) *Response {
	if refusal, ok := errors.AsType[*Refusal](err); ok {
		return &Response{Code: refusal.Code, Reason: refusal.Reason}
	}
	switch {
	case err != nil:
		return &Response{Code: Response_INVALID, Reason: err.Error()}
	case body == nil:
		return &Response{}
	}
	return &Response{Body: control.Append(nil, body)}
}

// Decode reads a Response, and its body into body unless that is nil. If the registry has refused, the
// error is a *Refusal. The Response is never nil.
func Decode(encoded []byte, body proto.Message) (*Response, error) {
	r := new(Response)
	if err := proto.Unmarshal(encoded, r); err != nil {
		return new(Response), fmt.Errorf("the registry's response: %w", err)
	}
	if r.Code != Response_OK {
		return r, &Refusal{Code: r.Code, Reason: r.Reason}
	}
	if body == nil {
		return r, nil
	}
	return r, proto.Unmarshal(r.Body, body)
}

// Account names whose share of a pool a request takes: its tenant's or, if it has none, its subject's. It is empty for
// operators and for the grid's own work, for whom every pool keeps room.
func Account(operator bool, tenant, subject string) string {
	if operator || tenant != "" {
		return tenant
	}
	return "/" + subject // which is no tenant's name
}

// Account returns that of a command. One that shows no token is the grid's own.
func (c *Command) Account() string {
	return Account(c.Operator || c.Token == "" && c.Tenant == "", c.Tenant, c.Subject)
}

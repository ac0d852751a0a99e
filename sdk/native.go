//go:build !wasm

package sdk

import "embed"

// Serve makes s the module's service. Call it from init: main never runs.
// Outside WebAssembly it does nothing, so that the package can be tested.
func Serve(s Service) {}

// Sources holds the files of this package, for tools
// that build a module where there is no copy of the SDK.
//
//go:embed *.go
var Sources embed.FS

// A Host stands in for the grid when a service runs as ordinary Go.
// Package sdktest has one; services have no use for it.
type Host interface {
	// Identity returns the caller's TENANT:SUBJECT.
	Identity() string
	Get(key string) ([]byte, bool)
	Put(key string, value []byte)
	Delete(key string)
	Next(from, to string) (key string, value []byte, ok bool)
	Call(address, method string, body []byte, onOutcome string, context []byte) error
	CallBy(deadline int64, address, method string, body []byte, onOutcome string, context []byte) error
	Defer() uint64
	DeferUntil(at int64, onTimeout string, body []byte) uint64
	ReplyTo(ticket uint64, body []byte) error
	SetTimer(name string, at int64, method string, body []byte)
	CancelTimer(name string)
	Destroy()
	Publish(topic string, body []byte) error
	Fetch(r Request, onOutcome string, context []byte) error
	Response() Response
}

type host = Host

type message struct {
	self, caller string
	now          int64
	seed         uint64
}

func (m *message) selfAddress() string   { return m.self }
func (m *message) callerAddress() string { return m.caller }

func text(b []byte) string { return string(b) }

func buffer(n int) []byte { return make([]byte, 0, n) }

// NewContext returns the Context of one message, for a Host to run a handler in.
func NewContext(h Host, self, caller string, now int64, seed uint64) *Context {
	return &Context{h, message{self, caller, now, seed}}
}

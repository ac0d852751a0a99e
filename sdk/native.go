//go:build !wasm

package sdk

// Serve makes s the module's service. Call it from init: main never runs.
// Outside WebAssembly it does nothing, so that the package can be tested.
func Serve(s Service) {}

type host interface {
	Get(key string) ([]byte, bool)
	Put(key string, value []byte)
	Delete(key string)
	Next(from, to string) (key string, value []byte, ok bool)
	Call(address, method string, body []byte, onOutcome string, context []byte) error
	Defer() uint64
	ReplyTo(ticket uint64, body []byte) error
	SetTimer(name string, at int64, method string, body []byte)
	CancelTimer(name string)
}

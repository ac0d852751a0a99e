package testservice

import (
	"fmt"

	"meridian/internal/sandbox/wasm"
)

// Variant returns the nth of any number of modules that behave as this one does. Each but the 0th has a function of its
// own that nothing calls, so a grid stores, compiles and loads it apart from the others.
func Variant(module []byte, n int) ([]byte, error) {
	if n == 0 {
		return module, nil
	}
	m, err := wasm.Decode(module)
	if err != nil {
		return nil, fmt.Errorf("making a variant of the module: %w", err)
	}
	m.AddFunc(wasm.Signature{Results: []wasm.Type{wasm.I64}}, nil, wasm.Code{}.I64(int64(n)))
	return m.Encode(), nil
}

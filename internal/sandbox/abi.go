package sandbox

import (
	"fmt"
	"slices"

	"meridian/internal/sandbox/wasm"
)

// The functions that a guest exports. The number is the version of the ABI.
const (
	exportInitialize = "_initialize"
	exportInbox      = "meridian1_inbox"
	exportHandle     = "meridian1_handle"
	exportQueries    = "meridian1_queries" // is never called: it says that the handler knows KindQuery
)

var exports = []struct {
	name      string
	signature signature
	optional  bool
}{
	{exportInitialize, ":", true},
	{exportInbox, ":I", false},
	{exportHandle, "i:I", false},
	{exportQueries, ":", true},
}

// imports are all that a guest may import, by module and name.
var imports = map[string]map[string]hostFunc{
	"meridian1":              serviceImports,
	"wasi_snapshot_preview1": wasiImports,
}

// A hostFunc takes its arguments from args, and leaves its result in args[0].
type hostFunc struct {
	signature signature
	call      func(p *instance, args []uint64)
}

// A signature is parameters, a colon and results, with i for i32 and I for i64.
type signature string

func (s signature) parse() (parsed wasm.Signature) {
	list := &parsed.Params
	for _, c := range s {
		switch c {
		case ':':
			list = &parsed.Results
		case 'i':
			*list = append(*list, wasm.I32)
		case 'I':
			*list = append(*list, wasm.I64)
		}
	}
	return parsed
}

func (s signature) matches(other wasm.Signature) bool {
	parsed := s.parse()
	return slices.Equal(parsed.Params, other.Params) && slices.Equal(parsed.Results, other.Results)
}

// fitToABI checks a module's imports and exports, and drops the exports that the host won't call.
func fitToABI(m *wasm.Module) error {
	for _, i := range m.Imports {
		f, ok := imports[i.Module][i.Name]
		if !ok {
			return fmt.Errorf("it imports %.80q, which doesn't exist", i.Module+"."+i.Name)
		}
		if !f.signature.matches(m.Signatures[i.Signature]) {
			return fmt.Errorf("it imports %s.%s with the wrong signature", i.Module, i.Name)
		}
	}
	var kept []wasm.Export
	for _, want := range exports {
		i := slices.IndexFunc(m.Exports, func(e wasm.Export) bool { return e.Name == want.name && e.Kind == wasm.ExportFunc })
		switch {
		case i < 0 && want.optional:
		case i < 0:
			return fmt.Errorf("it doesn't export %s: build it with the SDK, or see docs/abi.md", want.name)
		case !want.signature.matches(m.SignatureOf(m.Exports[i].Index)):
			return fmt.Errorf("it exports %s with the wrong signature", want.name)
		default:
			kept = append(kept, m.Exports[i])
		}
	}
	m.Exports = kept
	return nil
}

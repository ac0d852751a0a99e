package sandbox

import (
	"os"
	"sync"

	"meridian/internal/sandbox/wasm"
	"meridian/internal/sandbox/x64"
)

// Two compilers make machine code of a rewritten module, with the same results. Ours, package x64, serves on Linux for amd64
// (own.go), and wazero's everywhere else (wazero.go).

// A compiler returns a module's machine code, and fills in its part of an artifact. On the way it calls initialise, which may
// take the data out of the module, and enlarge its memory.
type compiler func(m *wasm.Module, a *artifact, initialise func(executable) error) ([]byte, error)

// compilerVariable chooses wazero's compiler, with the value "wazero". A call then takes a fifth more CPU time: see journal/own-back-end.md.
const compilerVariable = "MERIDIAN_COMPILER"

var usesOwnCompiler = sync.OnceValue(func() bool { return x64.Supported() && os.Getenv(compilerVariable) != "wazero" })

func bestCompiler() compiler {
	if usesOwnCompiler() {
		return buildOwn
	}
	return buildWithWazero
}

// An executable is a module's machine code, from either compiler.
type executable interface {
	// instantiate gives an instance its memory, which has the module's data if that has no snapshot.
	// What frees the two must not refer to the instance.
	instantiate(p *instance) (_ runner, free func(), _ error)
	exports(function string) bool
}

// A runner is an instance's side of an executable.
type runner interface {
	// begin comes before one or more calls, and end once the memory has been reset. Between them p.memory has its meters.
	begin(fuel, credit int64) error
	end()
	// call runs an export with p.args, and a full Stack. It returns nil if that has returned, or if the module lacks it.
	call(export string) *halt
	fuel() int64
	setFuel(int64)
	credit() int64
	// shrink takes grown memory away.
	shrink(size int) error
	// bytes is about the memory that it holds, beside the guest's.
	bytes() int
}

// A halt is why a call has not returned.
type halt struct {
	trap       string   // in wazero's words, or "" if an import has aborted the run
	tooDeep    bool     // by the Stack meter
	overflowed bool     // the real stack, as it can only if package rewrite has counted some frame too small
	stack      []uint32 // the innermost functions
}

package sandbox

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox/guestbuild"
)

var programInputs = flag.Int("inputs", 10, "how many to give each real program")

func TestRealProgramsComputeWhatTheInterpreterDoes(t *testing.T) {
	builds := map[string]func(*testing.T) []byte{"Go": func(t *testing.T) []byte {
		code, err := guestbuild.Dir(t.Context(), "testdata/programs/go")
		if err != nil {
			t.Fatal(err)
		}
		return code
	}}
	for _, level := range []string{"0", "3", "z"} {
		builds["C -O"+level] = builtBy("clang", "library.c", "--target=wasm32-wasi -mexec-model=reactor -mbulk-memory -msign-ext -mnontrapping-fptoint -O"+level)
		builds["Rust -O"+level] = builtBy("rustc", "library.rs", "--target=wasm32-unknown-unknown --edition=2021 --crate-type=cdylib -Copt-level="+level)
	}
	for name, build := range builds {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			code := build(t)
			p, other, interpret, replies := load(t, code), loadWith(t, buildWithWazero, code), interpreted(t, code), map[string]bool{}
			if own, ok := p.(*instance).compiled.executable.(*ownCode); ok && len(own.code) > grid.ModuleMemory(len(code))/2 {
				t.Errorf("its %d bytes make %d of machine code, which is over half of the limit", len(code), len(own.code))
			}
			for i := range *programInputs {
				m := callOf("run", fmt.Sprint(i))
				got, want := runOn(p, newRecorder(), m), string(interpret(m))
				if got.err != "" || got.reply != want || replies[want] {
					t.Fatalf("input %d gave %x and the error %q; the interpreter gave %x, which must be new", i, got.reply, got.err, want)
				}
				if same := runOn(other, newRecorder(), m); same != got {
					t.Fatalf("input %d gave %+v, and with wazero %+v", i, got, same)
				}
				replies[want] = true
			}
		})
	}
}

// builtBy builds a program with the first compiler of its name on the path that can build an empty one, and skips the test if none can.
func builtBy(compiler, source, flags string) func(*testing.T) []byte {
	return func(t *testing.T) []byte {
		empty, module := filepath.Join(t.TempDir(), source), filepath.Join(t.TempDir(), "module.wasm")
		if err := os.WriteFile(empty, nil, 0o600); err != nil {
			t.Fatal(err)
		}
		for _, dir := range filepath.SplitList(os.Getenv("PATH")) {
			build := func(source string) ([]byte, error) {
				return exec.CommandContext(t.Context(), filepath.Join(dir, compiler), append(strings.Fields(flags), "-o", module, source)...).CombinedOutput()
			}
			if _, err := build(empty); err != nil {
				continue
			}
			if output, err := build(filepath.Join("testdata/programs", source)); err != nil {
				t.Fatalf("%v\n%s", err, output)
			}
			code, err := os.ReadFile(module)
			if err != nil {
				t.Fatal(err)
			}
			return code
		}
		t.Skipf("no %s here builds WebAssembly: CONTRIBUTING.md names the packages", compiler)
		return nil
	}
}

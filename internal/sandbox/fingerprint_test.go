package sandbox

import (
	"archive/zip"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"meridian/internal/platform/limits"
	"meridian/internal/sandbox/rewrite"
	"meridian/internal/sandbox/wasm"
	"meridian/internal/statemachine/machine"
)

var recordFingerprint = flag.Bool("record", false, "write the fingerprint of the present entry format")

// Builds with one entry format share a log, so they must get the same results from it. This holds the parts of that which are
// easily changed by accident to a record, which has a line for each.
func TestTheFingerprintOfTheEntryFormat(t *testing.T) {
	lines := slices.Concat(engineVersion(t), rewriterOutput(t), sandboxConstants(), importPrices(t), sharedDefaults())
	slices.Sort(lines)
	path := fmt.Sprintf("testdata/fingerprints/%d.txt", machine.Formats[0])
	if *recordFingerprint {
		if err := os.WriteFile(path, []byte(strings.Join(lines, "\n")+"\n"), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	const command = "\n\n\tgo test ./internal/sandbox -run Fingerprint -record"
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) { // meaning_test.go sees to it that a released format has one
		t.Skipf("format %d is still changing. Record it for its release with:%s", machine.Formats[0], command)
	} else if err != nil {
		t.Fatal(err)
	}
	recorded := strings.FieldsFunc(string(text), func(r rune) bool { return r == '\n' || r == '\r' })
	if changes := missingFrom(lines, recorded, "was") + missingFrom(recorded, lines, "now"); changes != "" {
		t.Fatalf("this build may get other results from a log of format %d than the builds before it:\n\n%s\n"+
			"Undo that, or raise entryFormat in internal/statemachine/machine/entry.go. That may stay only if no release has it yet, or if only a name has changed. "+
			"Then record the fingerprint with:%s", machine.Formats[0], changes, command)
	}
}

func missingFrom(these, those []string, label string) (text string) {
	for _, line := range those {
		if !slices.Contains(these, line) {
			text += fmt.Sprintf("\t%s: %s\n", label, line)
		}
	}
	return text
}

func engineVersion(t *testing.T) []string {
	version, err := exec.Command("go", "list", "-m", "github.com/tetratelabs/wazero").Output() // with any replacement
	if err != nil {
		t.Fatal(err)
	}
	return []string{"engine " + strings.TrimSpace(string(version))}
}

func sharedDefaults() (lines []string) {
	for _, spec := range limits.Specs() {
		if spec.Shared {
			lines = append(lines, fmt.Sprint("limit ", spec.Name, " ", spec.Default))
		}
	}
	return lines
}

// rewriterOutput digests what becomes of each opcode alone, accepted or not, and of some modules from the generators in
// package rewrite. Those are kept in a file, so that the generators are free to change.
func rewriterOutput(t *testing.T) []string {
	corpus, err := zip.OpenReader("testdata/fingerprints/modules.zip")
	if err != nil {
		t.Fatal(err)
	}
	defer corpus.Close()
	digest := sha256.New()
	for _, file := range corpus.File {
		code, _ := fs.ReadFile(corpus, file.Name)
		m, err := wasm.Decode(code)
		if err == nil {
			err = rewrite.Module(m, "entry")
		}
		if err != nil {
			t.Fatal(file.Name, err)
		}
		digest.Write(m.Encode())
	}
	for _, prefix := range []wasm.Op{0, 0xfc00} {
		for op := range wasm.Op(256) {
			m := &wasm.Module{Exports: []wasm.Export{{Name: "entry"}}}
			m.AddFunc(wasm.Signature{}, []wasm.Type{wasm.I32}, append(wasm.Code{}.Op(prefix|op), make([]byte, 8)...))
			if rewrite.Module(m, "entry") == nil {
				digest.Write(m.Encode())
			}
		}
	}
	return []string{fmt.Sprintf("rewriter %x", digest.Sum(nil))}
}

// importPrices has the fuel of a handler that uses an import ten times, in a small service and in a large one.
func importPrices(t *testing.T) (lines []string) {
	for module, imports := range imports {
		for name, f := range imports {
			var call wasm.Code
			signature := f.signature.parse()
			for _, param := range signature.Params {
				if call = call.I32(8); param == wasm.I64 {
					call = call.Op(wasm.I64ExtendI32U)
				}
			}
			call = append(call.Op(wasm.Call, 0), slices.Repeat(wasm.Code{}.Op(wasm.Drop), len(signature.Results))...)
			p := load(t, guest(slices.Repeat(call, 10), func(m *wasm.Module) {
				m.Imports[0] = wasm.Import{Module: module, Name: name, Signature: m.AddSignature(signature)}
			}))
			large := callOf("m", "")
			large.Uncached, large.Largest = true, MaxValue
			lines = append(lines, fmt.Sprint("fuel ", name, " ", runCall(p, "m", "").used, runOn(p, newRecorder(), large).used))
		}
	}
	return lines
}

// sandboxConstants has all those in limits.go, the prices wherever they are, and the bounds on modules.
func sandboxConstants() []string {
	c := &constantReader{files: token.NewFileSet()}
	c.Import("meridian/internal/sandbox")
	return slices.Compact(slices.Sorted(slices.Values(c.lines)))
}

var decisiveConstant = regexp.MustCompile(`^limits\.go | [pP]rice|^(meter|rewrite|wasm)/\S+ [mM]ax`)

// A constantReader is a types.Importer that reads only the sandbox's own source, which is enough to know its constants.
type constantReader struct {
	files *token.FileSet
	lines []string
}

func (c *constantReader) Import(path string) (*types.Package, error) {
	dir, own := strings.CutPrefix(path, "meridian/internal/sandbox")
	if !own {
		return nil, errors.ErrUnsupported
	}
	var parsed []*ast.File
	names, _ := filepath.Glob(filepath.Join("."+dir, "*.go"))
	for _, name := range names {
		if file, err := parser.ParseFile(c.files, name, nil, 0); err == nil && !strings.HasSuffix(name, "_test.go") {
			parsed = append(parsed, file)
		}
	}
	checked, _ := (&types.Config{Importer: c, IgnoreFuncBodies: true, Error: func(error) {}}).Check(path, c.files, parsed, nil)
	for _, name := range checked.Scope().Names() {
		if k, is := checked.Scope().Lookup(name).(*types.Const); is && decisiveConstant.MatchString(c.files.File(k.Pos()).Name()+" "+name) {
			c.lines = append(c.lines, fmt.Sprintf("constant %s.%s %v", checked.Name(), name, k.Val()))
		}
	}
	return checked, nil
}

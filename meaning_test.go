package meridian_test

import (
	"crypto/sha256"
	"fmt"
	"go/ast"
	"go/parser"
	"go/printer"
	"go/token"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// deciding has the folders whose code decides what an entry does. The fingerprint in internal/sandbox holds the limits and the engine.
var deciding = strings.Fields("internal/statemachine internal/sandbox internal/protocol internal/platform/admission")

const (
	sameMeaningFile = "deploy/same-meaning"
	entryFormat     = "internal/statemachine/machine entryFormat" // the name of its declaration
)

// Builds with one format replay each other's logs, so a change to what an entry does would give confirmed calls other results. No test
// can run every entry. So under a released format that code may differ from the release's only where someone has vouched for it.
func TestAReleasedFormatKeepsItsMeaning(t *testing.T) {
	release, present := declarationsAt(t, pinned(t, "deploy/release-commit")), declarationsIn(t, ".")
	vouched, _ := os.ReadFile(sameMeaningFile) // there is none while nothing needs it
	changes := slices.DeleteFunc(changedMeanings(release, present), func(line string) bool { return strings.Contains(string(vouched), line) })
	if len(changes) > 0 {
		t.Fatalf("these have changed since the release, and entryFormat has not:\n\n%s\n\nRaise it in internal/statemachine/machine/entry.go. "+
			"If no entry can get another result from them, even in its words or its fuel, add those lines to %s.", strings.Join(changes, "\n"), sameMeaningFile)
	}
}

// a95f1c3b has the format of a3ed2929, and changes how a host is loaded.
func TestAChangeUnderAReleasedFormatIsNamed(t *testing.T) {
	var names []string
	for _, line := range changedMeanings(declarationsAt(t, "a3ed2929"), declarationsAt(t, "a95f1c3b")) {
		names = append(names, strings.Fields(line)[1])
	}
	if got := fmt.Sprint(names); got != "[Host.loadReporting Host.loadTenancy Load]" {
		t.Errorf("the changes are %s", got)
	}
}

// A format has no fingerprint and no recording while it is still changing. From its release on it has both, and they never change.
func TestTheReleasedFormatsStayRecorded(t *testing.T) {
	const fingerprints, recordings = "internal/sandbox/testdata/fingerprints", "internal/testing/e2e/upgrade/testdata/recorded"
	commit := pinned(t, "deploy/release-commit")
	format := strings.TrimPrefix(declarationsAt(t, commit)[entryFormat], "const entryFormat = ")
	for _, pattern := range []string{fingerprints + "/" + format + ".txt", recordings + "/" + format + ".*.zip"} {
		if found, _ := filepath.Glob(pattern); len(found) != 1 {
			t.Errorf("the last release has the format %s, so there must be one %s: see CONTRIBUTING.md", format, pattern)
		}
	}
	changed, err := exec.Command("git", "diff", "--name-only", "--no-renames", "--diff-filter=a", commit, "--", fingerprints, recordings+"/*.zip").Output()
	if err != nil || len(changed) > 0 {
		t.Errorf("these were released, and have changed since (%v):\n%s", err, changed)
	}
}

// declarations has the source of each, without comments, by its folder and name.
type declarations map[string]string

// changedMeanings returns a line for each declaration that differs, with a digest of its new form. It returns none if the formats differ.
func changedMeanings(before, after declarations) (lines []string) {
	if before[entryFormat] != after[entryFormat] {
		return nil
	}
	both := maps.Clone(before)
	maps.Copy(both, after)
	for _, name := range slices.Sorted(maps.Keys(both)) {
		if before[name] != after[name] {
			lines = append(lines, fmt.Sprintf("%s %.6x", name, sha256.Sum256([]byte(after[name]))))
		}
	}
	return lines
}

func pinned(t *testing.T, pin string) string {
	commit, err := os.ReadFile(pin)
	if err != nil {
		t.Fatal(err)
	}
	return strings.TrimSpace(string(commit))
}

func declarationsAt(t *testing.T, commit string) declarations {
	if err := exec.Command("git", "cat-file", "-e", commit).Run(); err != nil && os.Getenv("CI") == "" {
		t.Skipf("this needs a clone with its history: %v", err)
	}
	dir := t.TempDir()
	script := append([]string{"-c", `dir=$1; shift; git archive "$@" | tar -xC "$dir"`, "sh", dir, commit}, deciding...)
	if output, err := exec.Command("sh", script...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return declarationsIn(t, dir)
}

func declarationsIn(t *testing.T, root string) declarations {
	all := declarations{}
	read := func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") || strings.Contains(path, "/testdata/") {
			return err
		}
		files := token.NewFileSet()
		file, err := parser.ParseFile(files, filepath.Join(root, path), nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for _, d := range file.Decls {
			var source strings.Builder
			if err := printer.Fprint(&source, files, d); err != nil {
				return err
			} else if name := nameOf(d); name != "" {
				all[filepath.Dir(path)+" "+name] += strings.Join(strings.Fields(source.String()), " ")
			}
		}
		return nil
	}
	for _, dir := range deciding {
		if err := fs.WalkDir(os.DirFS(root), dir, read); err != nil {
			t.Fatal(err)
		}
	}
	return all
}

// nameOf returns a declaration's first name, or "" for imports.
func nameOf(d ast.Decl) (name string) {
	if f, is := d.(*ast.FuncDecl); is && f.Recv != nil {
		return firstName(f.Recv.List[0].Type) + "." + f.Name.Name
	} else if g, is := d.(*ast.GenDecl); is && g.Tok == token.IMPORT {
		return ""
	}
	return firstName(d)
}

func firstName(n ast.Node) string {
	for n := range ast.Preorder(n) {
		if id, is := n.(*ast.Ident); is {
			return id.Name
		}
	}
	return ""
}

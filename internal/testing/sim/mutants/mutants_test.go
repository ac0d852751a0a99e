//go:build slow

package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"maps"
	"os"
	"os/exec"
	"path"
	"slices"
	"strings"
	"testing"

	"meridian/internal/testing/sim"
)

// Checking a mutant's types shows whether it compiles, without the seconds that generating its code would take.
func TestEveryMutantStillFitsTheCode(t *testing.T) {
	t.Chdir("../../../..")
	p := loadProgram(t)
	for _, m := range slices.Concat(mutants, wideMutants) {
		if err := p.check(m); err != nil {
			t.Errorf("%s: %v", m.name, err)
		}
	}
}

func TestEveryMutantAndTrialThatIsNamedExists(t *testing.T) {
	if _, err := choose(slices.AppendSeq(slices.Collect(maps.Keys(scenarios)), maps.Keys(trials))); err != nil {
		t.Error(err)
	}
	exists := map[string]bool{}
	for seed := range uint64(100) {
		exists[sim.FirstTrial(seed)] = true
	}
	for name, trial := range trials {
		if !exists[trial] {
			t.Errorf("%s: there is no trial %q", name, trial)
		}
	}
}

func TestTheCheckOfTypesAgreesWithTheCompiler(t *testing.T) {
	t.Chdir("../../../..")
	p := loadProgram(t)
	const file, head = "internal/testing/sim/mutants/main.go", "func (m mutant) wide() bool {"
	for statement, fits := range map[string]bool{"_ = m.name": true, "_ = m.gone": false, "unused := 1": false, "os.Exit(m.name)": false, "(": false} {
		m := mutant{statement, []edit{{file, head, head + statement}}}
		checked, built := p.check(m), m.runGo(t.Context(), t.TempDir(), "build", "-o", os.DevNull, "./"+path.Dir(file))
		if (checked == nil) != fits || (built == nil) != fits {
			t.Errorf("with %s, the check gives %v, and the build %v", statement, checked, built)
		}
	}
}

// A program is this module's source, and the compiled packages that it imports from others.
type program struct {
	positions *token.FileSet
	files     map[string][]string // by import path
	others    types.Importer
}

func loadProgram(t *testing.T) *program {
	listed, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "-export", "-json=ImportPath,GoFiles,Export", "./cmd/meridian", "./internal/testing/sim/mutants").Output()
	p, compiled := &program{positions: token.NewFileSet(), files: map[string][]string{}}, map[string]string{}
	for in := json.NewDecoder(bytes.NewReader(listed)); err == nil && in.More(); {
		var one struct {
			ImportPath, Export string
			GoFiles            []string
		}
		err = in.Decode(&one)
		p.files[one.ImportPath], compiled[one.ImportPath] = one.GoFiles, one.Export
	}
	if err != nil {
		t.Fatal("the program doesn't build: ", err)
	}
	p.others = importer.ForCompiler(p.positions, "gc", func(path string) (io.ReadCloser, error) { return os.Open(compiled[path]) })
	return p
}

// check returns the first error of syntax or types in the packages that a mutant edits.
func (p *program) check(m mutant) error {
	sources, err := m.apply(".")
	if err != nil {
		return err
	}
	edited := editedProgram{p, sources, map[string]*types.Package{}}
	for file := range sources {
		importPath := "meridian/" + path.Dir(file)
		if !slices.Contains(p.files[importPath], path.Base(file)) {
			return fmt.Errorf("%s is no part of the program", file)
		}
		if _, err := edited.Import(importPath); err != nil {
			return err
		}
	}
	return nil
}

type editedProgram struct {
	*program
	sources map[string]string // of the edited files
	checked map[string]*types.Package
}

func (p editedProgram) Import(importPath string) (_ *types.Package, err error) {
	dir, ours := strings.CutPrefix(importPath, "meridian/")
	if !ours {
		return p.others.Import(importPath)
	} else if p.checked[dir] != nil {
		return p.checked[dir], nil
	}
	config := types.Config{Importer: p, IgnoreFuncBodies: true}
	var files []*ast.File
	for _, name := range p.files[importPath] {
		var source any
		if text, ok := p.sources[path.Join(dir, name)]; ok {
			source, config.IgnoreFuncBodies = text, false
		}
		file, err := parser.ParseFile(p.positions, path.Join(dir, name), source, parser.SkipObjectResolution)
		if err != nil {
			return nil, err
		}
		files = append(files, file)
	}
	p.checked[dir], err = config.Check(importPath, p.positions, files, nil)
	return p.checked[dir], err
}

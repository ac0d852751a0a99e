package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"
)

// A test is a top-level test, fuzz target or example.
type test struct {
	pkg, name   string
	dir, binary string
	parallel    bool // it calls t.Parallel itself
}

func (t test) String() string { return t.pkg + " " + t.name }

// A goPackage is what go list says of one.
type goPackage struct {
	ImportPath, Dir           string
	TestGoFiles, XTestGoFiles []string
}

// findTests builds the packages' test programs in dir, and lists their tests.
func findTests(ctx context.Context, o options, patterns []string, dir string) ([]test, error) {
	packages, err := listPackages(ctx, o.tag, patterns)
	if err != nil {
		return nil, err
	}
	untagged := map[string]goPackage{}
	if o.tag != "" {
		// -e, since a package may have no file without the tag.
		plain, err := listPackages(ctx, "", append([]string{"-e"}, patterns...))
		if err != nil {
			return nil, err
		}
		for _, p := range plain {
			untagged[p.ImportPath] = p
		}
	}
	found := make([][]test, len(packages))
	var builds errgroup.Group
	builds.SetLimit(o.serial)
	for i, p := range packages {
		if except := untagged[p.ImportPath]; !slices.Equal(p.testFiles(), except.testFiles()) {
			builds.Go(func() (err error) {
				found[i], err = p.tests(ctx, o, filepath.Join(dir, strconv.Itoa(i), filepath.Base(p.Dir)+".test"), except)
				return err
			})
		}
	}
	err = builds.Wait()
	return slices.Concat(found...), err
}

func listPackages(ctx context.Context, tag string, args []string) (packages []goPackage, err error) {
	listed, err := output(ctx, "", "go", append([]string{"list", "-tags=" + tag, "-json=ImportPath,Dir,TestGoFiles,XTestGoFiles"}, args...)...)
	for in := json.NewDecoder(strings.NewReader(listed)); err == nil && in.More(); {
		var p goPackage
		err = in.Decode(&p)
		packages = append(packages, p)
	}
	return packages, err
}

func (p goPackage) testFiles() []string { return slices.Concat(p.TestGoFiles, p.XTestGoFiles) }

// tests builds the test program, and returns all that it lists but the tests in the files of except.
func (p goPackage) tests(ctx context.Context, o options, binary string, except goPackage) (tests []test, err error) {
	if _, err := output(ctx, "", "go", "test", "-c", "-ldflags=-s -w", "-tags="+o.tag, fmt.Sprint("-race=", o.race), "-o", binary, p.ImportPath); err != nil {
		return nil, err
	}
	parallel, err := p.functions()
	if err != nil {
		return nil, err
	}
	excepted, err := except.functions()
	if err != nil {
		return nil, err
	}
	names, err := output(ctx, p.Dir, binary, "-test.list="+o.run)
	for name := range strings.FieldsSeq(names) {
		if _, skip := excepted[name]; !skip && !strings.HasPrefix(name, "Benchmark") {
			tests = append(tests, test{p.ImportPath, name, p.Dir, binary, parallel[name]})
		}
	}
	return tests, err
}

// functions says of each function in the package's test files whether one of its own statements is t.Parallel().
func (p goPackage) functions() (map[string]bool, error) {
	parallel := map[string]bool{}
	for _, name := range p.testFiles() {
		file, err := parser.ParseFile(token.NewFileSet(), filepath.Join(p.Dir, name), nil, parser.SkipObjectResolution)
		if err != nil {
			return nil, err
		}
		for _, d := range file.Decls {
			if f, ok := d.(*ast.FuncDecl); ok && f.Recv == nil && f.Body != nil {
				parallel[f.Name.Name] = slices.ContainsFunc(f.Body.List, func(s ast.Stmt) bool {
					call, ok := s.(*ast.ExprStmt)
					return ok && types.ExprString(call.X) == "t.Parallel()"
				})
			}
		}
	}
	return parallel, nil
}

func output(ctx context.Context, dir, program string, args ...string) (string, error) {
	var complaints bytes.Buffer
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Dir, cmd.Stderr = dir, &complaints
	printed, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%v: %w\n%s%s", cmd, err, printed, &complaints)
	}
	return string(printed), nil
}

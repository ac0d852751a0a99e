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
	"path"
	"path/filepath"
	"regexp"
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
	TestImports, XTestImports []string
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
		if except := untagged[p.ImportPath]; !slices.Equal(p.testFiles(), except.testFiles()) || p.imports(o.tag) {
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
	listed, err := output(ctx, "", "go", append([]string{"list", "-tags=" + tag, "-json=ImportPath,Dir,TestGoFiles,XTestGoFiles,TestImports,XTestImports"}, args...)...)
	for in := json.NewDecoder(strings.NewReader(listed)); err == nil && in.More(); {
		var p goPackage
		err = in.Decode(&p)
		packages = append(packages, p)
	}
	return packages, err
}

func (p goPackage) testFiles() []string { return slices.Concat(p.TestGoFiles, p.XTestGoFiles) }

// imports reports whether the tests import a package of this name.
func (p goPackage) imports(name string) bool {
	return slices.ContainsFunc(slices.Concat(p.TestImports, p.XTestImports), func(i string) bool { return path.Base(i) == name })
}

// tests builds the test program, and returns all that it lists but the tests in the files of except that the tag doesn't change.
func (p goPackage) tests(ctx context.Context, o options, binary string, except goPackage) (tests []test, err error) {
	if _, err := output(ctx, "", "go", "test", "-c", "-ldflags=-s -w", "-tags="+o.tag, fmt.Sprint("-race=", o.race), "-o", binary, p.ImportPath); err != nil {
		return nil, err
	}
	functions, err := p.functions(o.tag)
	if err != nil {
		return nil, err
	}
	excepted, err := except.functions(o.tag)
	if err != nil {
		return nil, err
	}
	names, err := output(ctx, p.Dir, binary, "-test.list="+o.run)
	for name := range strings.FieldsSeq(names) {
		if f, untagged := excepted[name]; (!untagged || f.asksForTag) && !strings.HasPrefix(name, "Benchmark") {
			tests = append(tests, test{p.ImportPath, name, p.Dir, binary, functions[name].parallel})
		}
	}
	return tests, err
}

// A function is what the source says of a test.
type function struct {
	parallel   bool // one of its own statements is t.Parallel()
	asksForTag bool // it uses the package that has the tag's name, as in slow.Only(t)
}

// functions describes those in the package's test files. Only tests may use the tag's package, since a helper's callers would be missed.
func (p goPackage) functions(tag string) (map[string]function, error) {
	functions := map[string]function{}
	for _, name := range p.testFiles() {
		positions := token.NewFileSet()
		file, err := parser.ParseFile(positions, filepath.Join(p.Dir, name), nil, 0)
		if err != nil {
			return nil, err
		}
		imported := slices.ContainsFunc(file.Imports, func(i *ast.ImportSpec) bool { return path.Base(i.Path.Value) == tag+`"` })
		for _, d := range file.Decls {
			asks := imported && usesPackage(d, tag)
			f, ok := d.(*ast.FuncDecl)
			if ok && f.Recv == nil && testName.MatchString(f.Name.Name) && f.Name.Name != "TestMain" {
				functions[f.Name.Name] = function{slices.ContainsFunc(f.Body.List, callsParallel), asks}
			} else if asks {
				return nil, fmt.Errorf("%v: only a test's own function may use package %s", positions.Position(d.Pos()), tag)
			}
		}
	}
	return functions, nil
}

var testName = regexp.MustCompile(`^(Test|Fuzz|Example)`)

func usesPackage(d ast.Decl, name string) bool {
	for n := range ast.Preorder(d) {
		if s, ok := n.(*ast.SelectorExpr); ok {
			if x, ok := s.X.(*ast.Ident); ok && x.Name == name && x.Obj == nil { // a local variable has an Obj
				return true
			}
		}
	}
	return false
}

func callsParallel(s ast.Stmt) bool {
	call, ok := s.(*ast.ExprStmt)
	return ok && types.ExprString(call.X) == "t.Parallel()"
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

package native

import (
	"bytes"
	"fmt"
	"io"
	"reflect"

	"github.com/tetratelabs/wazero"
)

// Fields are where wazero keeps a module's machine code. They hold what its own cache saves, so the code runs at any
// address, in any process. wazero has no API for them: they are found by name, and every load fails if that stops working.
type Fields struct {
	Code    *[]byte // valid while the module is reachable
	Offsets *[]int  // of each function in Code
}

// FieldsOf finds the fields of a module that was made by wazero's compiler.
func FieldsOf(m wazero.CompiledModule) (f Fields, err error) {
	defer explain(&err)
	module := reflect.ValueOf(m)
	compiled := field(field(module, "compiledEngine").Elem(), "compiledModules").MapIndex(field(field(module, "module"), "ID"))
	return Fields{
		Code:    field(compiled, "executable").Addr().Interface().(*[]byte),
		Offsets: field(compiled, "functionOffsets").Addr().Interface().(*[]int),
	}, nil
}

// field returns a field of the struct that v points to, as if it were exported.
func field(v reflect.Value, name string) reflect.Value {
	f := v.Elem().FieldByName(name)
	return reflect.NewAt(f.Type(), f.Addr().UnsafePointer()).Elem()
}

// Replace has a module run other code, before it has any instance. That must be the code of a module with the same
// signatures, imports, functions, table and globals. Once nothing runs it any more, free closes it.
func (f Fields) Replace(code *Code, offsets []int) (free func()) {
	own := *f.Code
	*f.Code, *f.Offsets = code.bytes, offsets
	return func() {
		*f.Code = own // for wazero's finalizer
		code.Close()
	}
}

// CacheIn returns a cache for one module, which keeps what wazero would write to a file in *saved.
func CacheIn(saved *[]byte) (c wazero.CompilationCache, err error) {
	defer explain(&err)
	c = wazero.NewCompilationCache()
	field(reflect.ValueOf(c), "fileCache").Set(reflect.ValueOf(slot{saved}))
	return c, nil
}

// A slot implements wazero's filecache.Cache.
type slot struct{ saved *[]byte }

func (s slot) Get([32]byte) (io.ReadCloser, bool, error) {
	return io.NopCloser(bytes.NewReader(*s.saved)), len(*s.saved) > 0, nil
}

func (s slot) Add(_ [32]byte, content io.Reader) (err error) {
	*s.saved, err = io.ReadAll(content)
	return err
}

func (s slot) Delete([32]byte) error { return nil }

// explain turns the panic of a reflection into an error.
func explain(err *error) {
	if r := recover(); r != nil {
		*err = fmt.Errorf("this version of wazero keeps its machine code elsewhere: %v", r)
	}
}

package native

import (
	"bytes"
	"reflect"
	"unsafe"

	"github.com/tetratelabs/wazero/api"
)

// Records returns the memory in which wazero keeps what each call of a function needs, but for its stack.
func Records(f api.Function) (records [][]byte, err error) {
	defer explain(&err)
	call := reflect.ValueOf(f)
	engine := field(call, "parent")
	module := field(engine, "module")
	for _, v := range []reflect.Value{call.Elem(), engine.Elem(), field(field(engine, "parent"), "ensureTermination"), field(module, "Closed"), field(module, "TypeIDs").Index(0), field(call, "preambleExecutable").Elem()} {
		records = append(records, unsafe.Slice((*byte)(v.Addr().UnsafePointer()), v.Type().Size()))
	}
	if t := field(module, "Tables"); t.Len() > 0 {
		records = append(records, unsafe.Slice((*byte)(t.Index(0).UnsafePointer()), 16))
	}
	return append(records, field(engine, "opaque").Bytes()), nil
}

// Address returns where the module of f keeps one of its globals, an i64. Through wazero's API that is six pointers away.
func Address(f api.Function, g api.MutableGlobal) (_ *int64, err error) {
	defer explain(&err)
	context := field(field(reflect.ValueOf(f), "parent"), "opaque").Bytes()
	before, value := bytes.Clone(context), g.Get()
	defer g.Set(value)
	at := 0
	for g.Set(^value); context[at] == before[at]; {
		at += 8
	}
	return (*int64)(unsafe.Pointer(&context[at])), nil
}

// Importable returns a host module without the wrapper in which a runtime hands it out, as an ImportResolver must.
func Importable(host api.Module) api.Module {
	return reflect.ValueOf(host).FieldByName("Module").Interface().(api.Module)
}

func Entries(f api.Function, code []byte) [][]byte {
	refs := field(field(field(field(reflect.ValueOf(f), "parent"), "module"), "Tables").Index(0), "References").Interface().([]uintptr)
	for i := range refs {
		if p := *(***byte)(unsafe.Pointer(&refs[i])); p != nil && *p == &code[0] {
			return [][]byte{unsafe.Slice((*byte)(unsafe.Pointer(&refs[i])), 8), unsafe.Slice((*byte)(unsafe.Pointer(p)), 24)}
		}
	}
	return nil
}

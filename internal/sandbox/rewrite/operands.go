package rewrite

import "meridian/internal/sandbox/wasm"

// types follows the types on the operand stack, because a select doesn't say what it chooses between. It checks nothing.
type types struct {
	stack  []wasm.Type
	frames []frame
}

// A frame is the part of the stack that belongs to an open scope.
type frame struct {
	wasm.Signature
	floor int
}

// anyType is what lies below a frame's floor. Only code that can't be reached may take that.
const anyType wasm.Type = 0

func (t *types) push(some ...wasm.Type) { t.stack = append(t.stack, some...) }
func (t *types) floor() int             { return t.frames[len(t.frames)-1].floor }
func (t *types) pop(n int)              { t.stack = t.stack[:max(t.floor(), len(t.stack)-n)] }

func (t *types) peek(depth int) wasm.Type {
	if i := len(t.stack) - 1 - depth; i >= t.floor() {
		return t.stack[i]
	}
	return anyType
}

// selected returns the type that the next instruction gives if it is a select, or else anyType.
func (t *types) selected(in wasm.Instruction) wasm.Type {
	switch in.Op {
	case wasm.TypedSelect:
		return wasm.Type(in.Code[len(in.Code)-1])
	case wasm.Select:
		return t.peek(1)
	}
	return anyType
}

func (f *function) followTypes(in wasm.Instruction) {
	switch t, op := &f.types, in.Op; {
	case op == wasm.LocalGet:
		t.push(f.locals[in.Index])
	case op == wasm.LocalTee:
		t.pop(1)
		t.push(f.locals[in.Index])
	case op == wasm.GlobalGet:
		t.push(f.module.Globals[in.Index].Type)
	case op == wasm.LocalSet, op == wasm.GlobalSet, op == wasm.Drop, op == wasm.BrIf:
		t.pop(1)
	case op.In(wasm.I32Const, wasm.F64Const), op == wasm.MemorySize, op.Operands() > 0:
		t.pop(op.Operands())
		t.push(op.Result())
	case op.IsLoad(), op == wasm.MemoryGrow:
		t.pop(1)
		t.push(op.Result())
	case op.IsStore():
		t.pop(2)
	case op == wasm.MemoryCopy, op == wasm.MemoryFill:
		t.pop(3)
	case op == wasm.Select, op == wasm.TypedSelect:
		selected := t.selected(in)
		t.pop(3)
		t.push(selected)
	default:
		t.followControl(in)
	}
}

func (t *types) followControl(in wasm.Instruction) {
	if in.Op == wasm.If || in.Op == wasm.CallIndirect {
		t.pop(1)
	}
	t.pop(len(in.Signature.Params))
	switch top := t.frames[len(t.frames)-1]; in.Op {
	case wasm.Call, wasm.CallIndirect:
		t.push(in.Signature.Results...)
	case wasm.Block, wasm.Loop, wasm.If:
		t.frames = append(t.frames, frame{in.Signature, len(t.stack)})
		t.push(in.Signature.Params...)
	case wasm.Else:
		t.stack = append(t.stack[:top.floor], top.Params...)
	case wasm.End:
		t.stack, t.frames = append(t.stack[:top.floor], top.Results...), t.frames[:len(t.frames)-1]
	case wasm.Br, wasm.BrTable, wasm.Return, wasm.Unreachable:
		t.stack = t.stack[:top.floor]
	}
}

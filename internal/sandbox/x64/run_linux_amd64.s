#include "funcdata.h"
#include "go_asm.h"
#include "textflag.h"

// R14 points to the end of the control.
#define CONTROL(field) (field-control__size)(R14)

// To Go, run is an ordinary function, which calls serve for each import. Go can't trace a stack through a function that
// sets the stack pointer, so only enter, resume and the guest's own exit do that. None of them is on the stack when Go runs.

// func run(c *control, w *Workspace, function uintptr) int32
TEXT ·run(SB), 0, $16-28
	NO_LOCAL_POINTERS
	MOVQ c+0(FP), R14
	ADDQ $control__size, R14
	MOVQ function+16(FP), DX
	CALL enter<>(SB)

	// The guest comes back here each time, with its reason.
	TESTL DX, DX
	JLT   done
	MOVQ  w+8(FP), AX
	MOVQ  AX, 0(SP)
	MOVL  DX, 8(SP)
	CALL  ·serve(SB)
	MOVQ  c+0(FP), R14
	ADDQ  $control__size, R14
	LEAQ  resume<>(SB), CX
	JMP   CX

done:
	MOVL DX, ret+24(FP)
	RET

TEXT enter<>(SB), NOSPLIT|NOFRAME, $0
	MOVQ 0(SP), AX
	MOVQ AX, CONTROL(control_goBack)
	LEAQ 8(SP), AX
	MOVQ AX, CONTROL(control_goSP)
	MOVQ BP, CONTROL(control_goBP)
	MOVQ CONTROL(control_fuel), R13
	MOVQ CONTROL(control_memory), R15
	MOVQ CONTROL(control_args), AX
	LEAQ CONTROL(0), SP
	CALL DX

	MOVQ AX, CONTROL(control_args)
	MOVQ R13, CONTROL(control_fuel)
	MOVQ CONTROL(control_goBP), BP
	MOVQ CONTROL(control_goBack), AX
	MOVQ CONTROL(control_goSP), CX
	LEAQ -8(CX), SP
	MOVQ AX, 0(SP)
	MOVL $-const_returned, DX
	RET

// resume returns from an import. Go's stack may have moved meanwhile.
TEXT resume<>(SB), NOSPLIT|NOFRAME, $0
	MOVQ SP, CONTROL(control_goSP)
	MOVQ BP, CONTROL(control_goBP)
	MOVQ CONTROL(control_fuel), R13
	MOVQ CONTROL(control_memory), R15
	MOVQ CONTROL(control_args), AX
	MOVQ CONTROL(control_guestSP), SP
	RET

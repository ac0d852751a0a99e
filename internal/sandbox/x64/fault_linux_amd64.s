#include "go_asm.h"
#include "textflag.h"

// Offsets in Linux's siginfo_t and ucontext_t.
#define INFO_CODE 8
#define INFO_ADDRESS 16
#define SAVED_R14 88
#define SAVED_DX 136
#define SAVED_SP 160
#define SAVED_PC 168

// func faultHandler() uintptr
TEXT ·faultHandler(SB), NOSPLIT, $0-8
	LEAQ onFault<>(SB), AX
	MOVQ AX, ret+0(FP)
	RET

// onFault is called by the system, with the signal in DI, its siginfo in SI and the thread's registers at DX. If a guest has
// touched what is reserved around its memory or its stack, the thread goes on at that guest's exit, with a trap as its reason.
// All else is Go's.
TEXT onFault<>(SB), NOSPLIT|NOFRAME, $0
	CMPL INFO_CODE(SI), $0 // it was sent by a process
	JLE  foreign

	// In a guest, the stack pointer lies just below a sealed control, and the code is the one which that names.
	MOVQ SAVED_R14(DX), R8
	SUBQ $control__size, R8
	MOVQ R8, R9
	SUBQ SAVED_SP(DX), R9
	CMPQ R9, $(const_stackBytes+const_guardBytes)
	JHI  foreign
	MOVQ $const_sealMask, R9
	XORQ R8, R9
	CMPQ R9, control_seal(R8)
	JNE  foreign
	MOVQ SAVED_PC(DX), R10
	CMPQ R10, control_codeFrom(R8)
	JCS  foreign
	CMPQ R10, control_codeTo(R8)
	JCC  foreign

	MOVQ INFO_ADDRESS(SI), R9
	SUBQ control_memory(R8), R9
	MOVQ $const_Reserved, R11
	CMPQ R9, R11
	JCC  stack

	// As if the instruction had called the trap, so that the stack says where. The stack must have room for that.
	LEAQ (control__size-const_stackBytes+8)(R8), R9
	CMPQ SAVED_SP(DX), R9
	JCS  overflow
	SUBQ $8, SAVED_SP(DX)
	MOVQ SAVED_SP(DX), R9
	INCQ R10
	MOVQ R10, 0(R9)
	MOVQ $-const_outOfBounds, SAVED_DX(DX)
	JMP  leave

stack:
	LEAQ control__size(R8), R9
	SUBQ INFO_ADDRESS(SI), R9
	CMPQ R9, $(const_stackBytes+const_guardBytes)
	JHI  foreign

overflow:
	MOVQ R8, SAVED_SP(DX)
	MOVQ $-const_StackOverflow, SAVED_DX(DX)

leave:
	MOVQ control_exit(R8), R9
	MOVQ R9, SAVED_PC(DX)
	RET

foreign:
	MOVQ ·nextHandler(SB), R9
	JMP  R9

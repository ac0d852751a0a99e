#include "go_asm.h"
#include "textflag.h"

// func zeroLinesAVX2(b []byte) int
TEXT ·zeroLinesAVX2(SB), NOSPLIT, $0-32
	MOVQ b_base+0(FP), SI
	MOVQ b_len+8(FP), CX

step:
	SUBQ    $const_scanStep, CX
	JLT     done
	VMOVDQU 0(SI), Y0
	VMOVDQU 32(SI), Y1
	VPOR    64(SI), Y0, Y0
	VPOR    96(SI), Y1, Y1
	VPOR    128(SI), Y0, Y0
	VPOR    160(SI), Y1, Y1
	VPOR    192(SI), Y0, Y0
	VPOR    224(SI), Y1, Y1
	VPOR    Y1, Y0, Y0
	VPTEST  Y0, Y0
	JNZ     done
	ADDQ    $const_scanStep, SI
	JMP     step

done:
	VZEROUPPER
	SUBQ b_base+0(FP), SI
	MOVQ SI, ret+24(FP)
	RET

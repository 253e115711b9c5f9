#include "textflag.h"

// func lines(addresses []uintptr)
TEXT ·lines(SB), NOSPLIT, $0-24
	MOVQ addresses_base+0(FP), AX
	MOVQ addresses_len+8(FP), BX
	LEAQ (AX)(BX*8), BX
	JMP  check

next:
	MOVQ (AX), CX
	PREFETCHT0 (CX)
	ADDQ $8, AX

check:
	CMPQ AX, BX
	JNE  next
	RET

// func stretch(from unsafe.Pointer, bytes uintptr)
TEXT ·stretch(SB), NOSPLIT, $0-16
	MOVQ from+0(FP), AX
	MOVQ bytes+8(FP), BX
	ADDQ AX, BX
	ANDQ $-64, AX

next:
	PREFETCHT0 (AX)
	ADDQ $64, AX
	CMPQ AX, BX
	JCS  next
	RET

#include "textflag.h"

// func load(spans *Span, n int)
TEXT ·load(SB), NOSPLIT, $0-16
	MOVQ spans+0(FP), SI
	MOVQ n+8(FP), DX

span:
	DECQ DX
	JLT  done
	MOVQ (SI), AX
	ADDQ $8, SI
	MOVQ AX, CX
	ANDQ $63, CX

line:
	DECQ CX
	JLT  span
	BYTE $0x0f; BYTE $0x0d; BYTE $0x08 // PREFETCHW (AX), which the assembler lacks. Most of the lines will be written.
	ADDQ $64, AX
	JMP  line

done:
	RET

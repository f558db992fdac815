#include "textflag.h"

// func load(spans *Span, n int)
TEXT ·load(SB), NOSPLIT, $0-16
	MOVD spans+0(FP), R0
	MOVD n+8(FP), R1

span:
	CBZ    R1, done
	SUB    $1, R1
	MOVD.P 8(R0), R2
	AND    $63, R2, R3

line:
	CBZ  R3, span
	SUB  $1, R3
	PRFM (R2), PSTL1KEEP
	ADD  $64, R2
	B    line

done:
	RET

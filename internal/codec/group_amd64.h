// BROADCAST fills the 32-bit lanes of a register, given by its X and Y names, with a constant. It clobbers AX.
#define BROADCAST(value, xName, yName) MOVL $(value), AX; VMOVD AX, xName; VPBROADCASTD xName, yName

// LOAD_GROUP_CONSTANTS fills Y10 to Y12, Y14 and Y15 for the macros below. Y15 maps a nibble to its bit count.
#define LOAD_GROUP_CONSTANTS \
	MOVQ        $0x0302020102010100, AX; \
	VMOVQ       AX, X15;                 \
	MOVQ        $0x0403030203020201, AX; \
	VPINSRQ     $1, AX, X15, X15;        \
	VINSERTI128 $1, X15, Y15, Y15;       \
	BROADCAST(0x0f0f0f0f, X14, Y14);     \
	BROADCAST(7, X12, Y12);              \
	BROADCAST(8, X11, Y11);              \
	VPXOR       Y10, Y10, Y10

// LOAD_MAX_SQUARE_SUM fills Y13 with an eighth of the largest Block.LevelSquareSum of a width. It clobbers AX and R13.
#define LOAD_MAX_SQUARE_SUM(width) \
	MOVL         $392, AX;  \
	CMPQ         width, $2; \
	MOVL         $72, R13;  \
	CMOVLEQ      R13, AX;   \
	MOVL         $8, R13;   \
	CMOVLLT      R13, AX;   \
	VMOVD        AX, X13;   \
	VPBROADCASTD X13, Y13

// COUNT_BITS replaces each byte of value with its bit count. It clobbers Y5.
#define COUNT_BITS(value) \
	VPSRLW  $4, value, Y5;     \
	VPAND   Y14, value, value; \
	VPAND   Y14, Y5, Y5;       \
	VPSHUFB value, Y15, value; \
	VPSHUFB Y5, Y15, Y5;       \
	VPADDB  Y5, value, value

// COUNT_DIFFERENCES leaves, for 4 blocks of width 3, the weighted bit count of
// Block.LevelSquareSum in the 64-bit lanes of result. It clobbers Y2 to Y5.
#define COUNT_DIFFERENCES(group, offset, result) \
	VMOVDQU (8+offset)(group), Y2;   \
	VMOVDQU (72+offset)(group), Y3;  \
	VMOVDQU (136+offset)(group), Y4; \
	VPXOR   Y3, Y4, result;          \
	VPXOR   Y2, Y4, Y4;              \
	VPXOR   Y2, Y3, Y3;              \
	COUNT_BITS(result);              \
	COUNT_BITS(Y4);                  \
	COUNT_BITS(Y3);                  \
	VPADDB  result, result, result;  \
	VPADDB  Y4, result, result;      \
	VPADDB  result, result, result;  \
	VPADDB  Y3, result, result;      \
	VPSADBW Y10, result, result

// COUNT_INNER_LEVELS is COUNT_DIFFERENCES for width 2, where the planes differ exactly at the levels ±1.
#define COUNT_INNER_LEVELS(group, offset, result) \
	VMOVDQU (8+offset)(group), result;          \
	VPXOR   (72+offset)(group), result, result; \
	COUNT_BITS(result);                         \
	VPSADBW Y10, result, result

// LEVEL_SQUARE_SUMS leaves Block.LevelSquareSum()/8 of the group's blocks in
// the 32-bit lanes of Y0. It clobbers Y1 to Y5, and its labels allow one use per function.
#define LEVEL_SQUARE_SUMS(group, width) \
	VPXOR     Y0, Y0, Y0;              \
	CMPQ      width, $2;               \
	JLT       subtractCounts;          \
	JGT       countThreePlanes;        \
	COUNT_INNER_LEVELS(group, 0, Y0);  \
	COUNT_INNER_LEVELS(group, 32, Y1); \
	JMP       packCounts;              \
countThreePlanes:                      \
	COUNT_DIFFERENCES(group, 0, Y0);   \
	COUNT_DIFFERENCES(group, 32, Y1);  \
packCounts:                            \
	VPACKUSDW Y1, Y0, Y0;              \
	VPERMQ    $0xd8, Y0, Y0;           \
subtractCounts:                        \
	VPSUBD    Y0, Y13, Y0

// DECODE_SCALES leaves the exponents of the group's scale codes in the 32-bit
// lanes of Y1, and their mantissas in Y2. The mantissa of code 0 is 0.
#define DECODE_SCALES(group) \
	VPMOVZXBD (group), Y1; \
	VPAND     Y12, Y1, Y2; \
	VPOR      Y11, Y2, Y2; \
	VPSIGND   Y1, Y2, Y2;  \
	VPSRLD    $3, Y1, Y1

// REDUCE_MAXIMUM leaves the largest unsigned 32-bit lane of Y0 in AX. It clobbers Y0 and Y1.
#define REDUCE_MAXIMUM \
	VEXTRACTI128 $1, Y0, X1;    \
	VPMAXUD      X1, X0, X0;    \
	VPSHUFD      $0x4e, X0, X1; \
	VPMAXUD      X1, X0, X0;    \
	VPSHUFD      $0xb1, X0, X1; \
	VPMAXUD      X1, X0, X0;    \
	VMOVD        X0, AX

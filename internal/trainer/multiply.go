package trainer

import (
	"gonum.org/v1/gonum/blas"
	"gonum.org/v1/gonum/blas/blas32"
)

// maxKernelElements keeps the right operand of the vector kernel in cache. Larger products use
// gonum, which works in tiles and on all cores.
const maxKernelElements = 1 << 19

// multiplier computes matrix products. The vector kernel makes a step of a small model 2.5 times
// faster than gonum alone, and the attack matrix takes millions of such steps.
type multiplier struct {
	transposed blas32.General
}

// addProduct adds the product of left and right, each transposed as given, to sum.
func (m *multiplier) addProduct(leftForm, rightForm blas.Transpose, left, right, sum blas32.General) {
	if !hasVectorKernel || len(right.Data) > maxKernelElements {
		blas32.Gemm(leftForm, rightForm, 1, left, right, 1, sum)
		return
	}
	if rightForm == blas.Trans {
		resizeMatrix(&m.transposed, right.Cols, right.Rows)
		for row := range right.Rows {
			for column, value := range getRow(right, row) {
				m.transposed.Data[column*right.Rows+row] = value
			}
		}
		right = m.transposed
	}
	rowStride, termStride := left.Stride, 1
	if leftForm == blas.Trans {
		rowStride, termStride = 1, left.Stride
	}
	for column := 0; column < sum.Cols; column += 64 {
		mask := uint64(1)<<min(sum.Cols-column, 64) - 1
		for row := range sum.Rows {
			addRowProduct(&sum.Data[row*sum.Stride+column], &left.Data[row*rowStride], &right.Data[column],
				right.Rows, termStride, right.Stride, mask)
		}
	}
}

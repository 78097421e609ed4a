package trainer

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"gonum.org/v1/gonum/blas"
	"gonum.org/v1/gonum/blas/blas32"
)

func TestAddProductMatchesGonum(t *testing.T) {
	random, forms := rand.New(rand.NewPCG(1, 1)), []blas.Transpose{blas.NoTrans, blas.Trans}
	generateMatrix := func(form blas.Transpose, rows, columns int) blas32.General {
		values := make([]float32, rows*columns)
		if fillNormal(random, values, 1); form == blas.Trans {
			return viewMatrix(values, columns, rows)
		}
		return viewMatrix(values, rows, columns)
	}
	for columns := 1; columns <= 140; columns++ {
		rows, terms, leftForm, rightForm := 1+random.IntN(5), 1+random.IntN(40), forms[random.IntN(2)], forms[random.IntN(2)]
		left, right := generateMatrix(leftForm, rows, terms), generateMatrix(rightForm, terms, columns)
		sum := generateMatrix(blas.NoTrans, rows, columns)
		expected := viewMatrix(slices.Clone(sum.Data), rows, columns)
		blas32.Gemm(leftForm, rightForm, 1, left, right, 1, expected)
		new(multiplier).addProduct(leftForm, rightForm, left, right, sum)
		if !slices.EqualFunc(sum.Data, expected.Data, func(a, b float32) bool { return math.Abs(float64(a-b)) < 1e-4 }) {
			t.Fatalf("%d x %d x %d with forms %c and %c gave %v, expected %v",
				rows, terms, columns, leftForm, rightForm, sum.Data, expected.Data)
		}
	}
}

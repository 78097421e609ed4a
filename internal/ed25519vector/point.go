package ed25519vector

// point holds one curve point per lane, in the extended coordinates of RFC 8032, section 5.1.4, whose formulas are complete.
type point struct{ x, y, z, t elements }

// addend is the form of a point that addPoint takes. selectMultiple relies on its layout.
type addend struct{ yPlusX, yMinusX, z2, t2d elements }

// multiples holds 0 to 8 times a point.
type multiples [9]addend

// workspace holds all operands. It is large and has no pointer, so the allocator aligns it to cache lines.
type workspace struct {
	a, b, c, d, e, f, g, h elements
	sum, multiple          point
	selected               addend
	tables                 [partCount]multiples
}

func (p *point) setIdentity() { *p = point{y: one, z: one} }

func (a *addend) setPoint(p *point) {
	add(&a.yPlusX, &p.y, &p.x)
	subtract(&a.yMinusX, &p.y, &p.x)
	add(&a.z2, &p.z, &p.z)
	multiply(&a.t2d, &p.t, &twiceD)
}

// addPoint adds other to p.
func (w *workspace) addPoint(p *point, other *addend) {
	subtract(&w.a, &p.y, &p.x)
	add(&w.b, &p.y, &p.x)
	multiply(&w.c, &p.t, &other.t2d)
	multiply(&w.d, &p.z, &other.z2)
	multiply(&w.a, &w.a, &other.yMinusX)
	multiply(&w.b, &w.b, &other.yPlusX)
	subtract(&w.f, &w.d, &w.c)
	add(&w.g, &w.d, &w.c)
	subtract(&w.e, &w.b, &w.a)
	add(&w.h, &w.b, &w.a)
	multiply(&p.z, &w.f, &w.g)
	multiply(&p.x, &w.e, &w.f)
	multiply(&p.y, &w.g, &w.h)
	multiply(&p.t, &w.e, &w.h)
}

// doublePoint multiplies p by 2^count. count is positive.
func (w *workspace) doublePoint(p *point, count int) {
	for range count {
		add(&w.e, &p.x, &p.y)
		multiply(&w.a, &p.x, &p.x)
		multiply(&w.b, &p.y, &p.y)
		multiply(&w.c, &p.z, &p.z)
		multiply(&w.e, &w.e, &w.e)
		add(&w.h, &w.a, &w.b)
		subtract(&w.g, &w.a, &w.b)
		add(&w.c, &w.c, &w.c)
		subtract(&w.e, &w.h, &w.e)
		add(&w.f, &w.c, &w.g)
		multiply(&p.y, &w.g, &w.h)
		multiply(&p.x, &w.e, &w.f)
		multiply(&p.z, &w.f, &w.g)
	}
	multiply(&p.t, &w.e, &w.h)
}

// fillMultiples takes the point in w.multiple, and overwrites it.
func (w *workspace) fillMultiples(table *multiples) {
	table[0] = addend{yPlusX: one, yMinusX: one}
	add(&table[0].z2, &one, &one)
	table[1].setPoint(&w.multiple)
	for factor := 2; factor < len(table); factor++ {
		w.addPoint(&w.multiple, &table[1])
		table[factor].setPoint(&w.multiple)
	}
}

// decodePoint sets all lanes of p to the point with the given encoding, which must be one (RFC 8032, section 5.1.3).
func (w *workspace) decodePoint(p *point, encoding *[32]byte) {
	u, v, product := &w.e, &w.f, &w.g
	p.y, p.z, *v = broadcast(decodeElement(encoding)), one, broadcast(curveD)
	multiply(u, &p.y, &p.y)
	multiply(v, v, u)
	add(v, v, &one)
	subtract(u, u, &one)
	// x = u (u v)^((p-5)/8) is a root of u/v or of -u/v.
	multiply(product, u, v)
	w.raiseToRootExponent(&p.x, product)
	multiply(&p.x, &p.x, u)
	if squareAndMultiply(product, &p.x, 1, v); product.getLane(0).encode() != u.getLane(0).encode() {
		multiply(&p.x, &p.x, new(broadcast(rootOfMinusOne)))
	}
	if p.x.getLane(0).encode()[0]&1 != encoding[31]>>7 {
		subtract(&p.x, &zero, &p.x)
	}
	multiply(&p.t, &p.x, &p.y)
}

// encodePoints returns the encoding of each lane of p.
func (w *workspace) encodePoints(p *point) (encodings [LaneCount][32]byte) {
	inverse, cube, x, y := &w.e, &w.f, &w.g, &w.h
	// 1/z = z^(p-2) = (z^((p-5)/8))^8 z^3.
	w.raiseToRootExponent(inverse, &p.z)
	squareAndMultiply(cube, &p.z, 1, &p.z)
	squareAndMultiply(inverse, inverse, 3, cube)
	multiply(x, &p.x, inverse)
	multiply(y, &p.y, inverse)
	for lane := range encodings {
		encodings[lane] = y.getLane(lane).encode()
		encodings[lane][31] |= x.getLane(lane).encode()[0] << 7
	}
	return encodings
}

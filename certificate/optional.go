package certificate

import "encoding/json"

// Optional is a signed field that earlier protocol versions lack. Unlike a pointer, it keeps its struct comparable.
// The zero value is absent, and JSON omits it with the option omitzero.
type Optional[T comparable] struct {
	Value     T
	IsPresent bool
}

// NewOptional returns a present value.
func NewOptional[T comparable](value T) Optional[T] { return Optional[T]{value, true} }

// MarshalJSON implements json.Marshaler.
func (o Optional[T]) MarshalJSON() ([]byte, error) { return json.Marshal(o.Value) }

// UnmarshalJSON implements json.Unmarshaler.
func (o *Optional[T]) UnmarshalJSON(data []byte) error {
	o.IsPresent = true
	return json.Unmarshal(data, &o.Value)
}

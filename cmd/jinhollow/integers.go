package main

import (
	"reflect"
	"regexp"

	"github.com/alecthomas/kong"
)

var zeroPadding = regexp.MustCompile(`^([+-]?)(?:0_?)+(\d)`)

// listIntegerMappers returns the options that make kong read a zero-padded integer as decimal instead of octal.
func listIntegerMappers() (options []kong.Option) {
	defaults := kong.NewRegistry().RegisterDefaults()
	mapper := kong.MapperFunc(func(ctx *kong.DecodeContext, target reflect.Value) error {
		if text, isText := ctx.Scan.Peek().Value.(string); isText {
			ctx.Scan.PushTyped(zeroPadding.ReplaceAllString(text, "$1$2"), ctx.Scan.Pop().Type)
		}
		return defaults.ForValue(target).Decode(ctx, target)
	})
	for kind := reflect.Int; kind <= reflect.Uint64; kind++ {
		options = append(options, kong.KindMapper(kind, mapper))
	}
	return options
}
